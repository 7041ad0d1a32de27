package dev.mailrun.sdk.interceptor;

import dev.mailrun.sdk.workflow.StepContext;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * Wraps the handlers and steps of a worker, for tracing, metrics or a thread's context. It must be
 * thread-safe. Nothing that it does is recorded, except through the outcome of a step.
 */
public interface WorkerInterceptor {
  /**
   * Runs on the handler's thread before the handler executes. That happens many times in a run:
   * each time it is replayed from the top, or is resumed after a wait. An exception from this
   * method or from the scope is logged, and does not affect the run.
   */
  default HandlerScope enterHandler(HandlerInfo handler) {
    return outcome -> {};
  }

  /**
   * Runs one attempt of a step by calling {@code next} once, on the attempt's thread. A replay
   * never calls it. What it returns or throws is the outcome of the attempt.
   */
  default @Nullable Object interceptStep(StepContext step, Callable<@Nullable Object> next)
      throws Exception {
    return next.call();
  }
}
