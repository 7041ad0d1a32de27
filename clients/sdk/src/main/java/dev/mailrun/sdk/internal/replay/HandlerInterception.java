package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.interceptor.HandlerInfo;
import dev.mailrun.sdk.interceptor.HandlerOutcome;
import dev.mailrun.sdk.interceptor.HandlerScope;
import dev.mailrun.sdk.interceptor.WorkerInterceptor;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and closes the interceptors' scopes around one handler, on its thread. */
final class HandlerInterception {
  private static final Logger LOG = LoggerFactory.getLogger(HandlerInterception.class);

  private final List<WorkerInterceptor> interceptors;
  private final List<HandlerScope> openScopes = new ArrayList<>(0);

  HandlerInterception(List<WorkerInterceptor> interceptors) {
    this.interceptors = interceptors;
  }

  void enterScopes(Task task) {
    for (WorkerInterceptor interceptor : interceptors) {
      var handler =
          new HandlerInfo(
              task.getRunId(), task.getWorkflow(), HeaderMaps.getHeaders(task.getInput()));
      runIsolated(() -> openScopes.add(interceptor.enterHandler(handler)));
    }
  }

  void exitScopes(Decision decision) {
    while (!openScopes.isEmpty()) {
      HandlerScope scope = openScopes.removeLast();
      runIsolated(() -> scope.exit(toOutcome(decision)));
    }
  }

  /** A failure here must neither reach the handler nor keep its decision from being reported. */
  private static void runIsolated(Runnable call) {
    try {
      call.run();
    } catch (RuntimeException | Error e) {
      LOG.warn("A WorkerInterceptor failed around a handler", e);
    }
  }

  private static HandlerOutcome toOutcome(Decision decision) {
    Command last =
        decision.commands().isEmpty()
            ? Command.getDefaultInstance()
            : decision.commands().getLast();
    if (last.hasFailTask()) {
      return HandlerOutcome.TASK_FAILED;
    }
    return switch (last.getCommit().getEndCase()) {
      case COMPLETE -> HandlerOutcome.COMPLETED;
      case FAIL -> HandlerOutcome.FAILED;
      case CANCELLED -> HandlerOutcome.CANCELLED;
      case CONTINUE_AS_NEW -> HandlerOutcome.CONTINUED_AS_NEW;
      case END_NOT_SET -> HandlerOutcome.SUSPENDED;
    };
  }
}
