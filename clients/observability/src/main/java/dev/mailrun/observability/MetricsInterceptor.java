package dev.mailrun.observability;

import dev.mailrun.sdk.interceptor.HandlerInfo;
import dev.mailrun.sdk.interceptor.HandlerScope;
import dev.mailrun.sdk.interceptor.WorkerInterceptor;
import dev.mailrun.sdk.workflow.StepContext;
import io.micrometer.core.instrument.LongTaskTimer;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Times the handlers and the step attempts of a worker, and counts those that are executing. */
public final class MetricsInterceptor implements WorkerInterceptor {
  /** A handler may put an ID into a step's name, which would add time series without limit. */
  private static final int MAX_STEP_NAMES = 100;

  private static final String OTHER_STEPS = "(other)";

  private final Meter.MeterProvider<Timer> handlerTimers;
  private final Meter.MeterProvider<Timer> stepTimers;
  private final MeterRegistry registry;
  private final LongTaskTimer activeHandlers;
  private final LongTaskTimer activeSteps;
  private final Map<String, Set<String>> stepNamesByWorkflow = new ConcurrentHashMap<>();

  /** Creates an interceptor whose meters are in {@code registry}. Workers may share a registry. */
  public MetricsInterceptor(MeterRegistry registry) {
    this.registry = registry;
    handlerTimers =
        Timer.builder("mailrun.worker.handlers")
            .description("Executions of handlers, with their steps and without their waits")
            .withRegistry(registry);
    stepTimers =
        Timer.builder("mailrun.worker.steps")
            .description("Attempts of steps")
            .withRegistry(registry);
    activeHandlers =
        LongTaskTimer.builder("mailrun.worker.active.handlers")
            .description("Executing handlers")
            .register(registry);
    activeSteps =
        LongTaskTimer.builder("mailrun.worker.active.steps")
            .description("Executing attempts of steps")
            .register(registry);
  }

  @Override
  public HandlerScope enterHandler(HandlerInfo handler) {
    LongTaskTimer.Sample active = activeHandlers.start();
    Timer.Sample sample = Timer.start(registry);
    return outcome -> {
      active.stop();
      sample.stop(
          handlerTimers.withTags(
              "workflow", handler.workflow(), "outcome", outcome.name().toLowerCase(Locale.ROOT)));
    };
  }

  @Override
  public @Nullable Object interceptStep(StepContext step, Callable<@Nullable Object> next)
      throws Exception {
    LongTaskTimer.Sample active = activeSteps.start();
    Timer.Sample sample = Timer.start(registry);
    String outcome = "failed";
    try {
      Object result = next.call();
      outcome = "completed";
      return result;
    } finally {
      active.stop();
      sample.stop(
          stepTimers.withTags(
              "workflow",
              step.workflow(),
              "step",
              selectStepTag(step),
              "outcome",
              step.isAborted() ? "aborted" : outcome));
    }
  }

  private String selectStepTag(StepContext step) {
    Set<String> names =
        stepNamesByWorkflow.computeIfAbsent(
            step.workflow(), workflow -> ConcurrentHashMap.newKeySet());
    if (names.size() < MAX_STEP_NAMES) {
      names.add(step.stepName());
    }
    return names.contains(step.stepName()) ? step.stepName() : OTHER_STEPS;
  }
}
