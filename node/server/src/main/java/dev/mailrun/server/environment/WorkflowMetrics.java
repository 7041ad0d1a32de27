package dev.mailrun.server.environment;

import dev.mailrun.engine.command.RunActivity;
import dev.mailrun.protocol.FailureLog;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.transport.EventLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The meters with the label {@code workflow}. It is confined to the node loop.
 *
 * <p>All meters of a workflow are registered together, at 0, when a worker first hosts it or a run
 * first uses it. Prometheus computes no increase for a series that first appears with a high value.
 */
public final class WorkflowMetrics {
  /** The label value of the workflows beyond the limits. */
  public static final String OTHER_WORKFLOWS = "(other)";

  static final int MAX_WORKFLOWS = 200;

  /** Any client can start runs with new names, which must not displace the hosted workflows. */
  static final int MAX_UNHOSTED_WORKFLOWS = 50;

  private final MeterRegistry registry;
  private final EventLoop loop;
  private final FailureLog failureLog;
  private final Map<String, Meters> metersByWorkflow = new HashMap<>();
  private final Set<String> neverHostedWorkflows = new HashSet<>();
  private final Meters otherMeters;

  WorkflowMetrics(MeterRegistry registry, EventLoop loop, Consumer<String> failureOutput) {
    this.registry = registry;
    this.loop = loop;
    this.failureLog = new FailureLog(failureOutput);
    otherMeters = new Meters(OTHER_WORKFLOWS);
    metersByWorkflow.put(OTHER_WORKFLOWS, otherMeters);
  }

  public void registerHostedWorkflow(String workflow) {
    neverHostedWorkflows.remove(workflow);
    if (metersByWorkflow.size() <= MAX_WORKFLOWS) {
      metersByWorkflow.computeIfAbsent(workflow, Meters::new);
    }
  }

  /** Counts what a command has done that this node has applied as the leader. */
  public void recordActivity(String runId, RunActivity activity) {
    Meters meters = selectMeters(activity.workflow());
    if (activity.started()) {
      meters.starts.increment();
    }
    Counter closes = meters.closesByStatus.get(activity.closedStatus());
    if (closes != null) {
      closes.increment();
    }
    if (activity.timeoutCount() > 0) {
      meters.timeouts.increment(activity.timeoutCount());
    }
    if (activity.stepFailureCount() > 0) {
      meters.stepFailures.increment(activity.stepFailureCount());
    }
    if (activity.failedTask()) {
      meters.taskFailures.increment();
    }
    if (activity.failure() != null) {
      if (failureLog.isEmpty()) {
        loop.schedule(TimeUnit.SECONDS.toNanos(FailureLog.PERIOD_SECONDS), failureLog::endPeriod);
      }
      failureLog.recordFailure(
          activity.failedTask() ? FailureLog.Subject.TASK : FailureLog.Subject.RUN,
          runId,
          activity.workflow(),
          activity.failure());
    }
  }

  /** Replaces the values of all gauges. The maps have the number of runs by workflow. */
  public void setRunCounts(
      Map<String, Long> backlogs, Map<String, Long> parkedCounts, Predicate<String> hasNoWorker) {
    for (Meters meters : metersByWorkflow.values()) {
      meters.backlog = 0;
      meters.unhostedBacklog = 0;
      meters.parkedCount = 0;
    }
    backlogs.forEach(
        (workflow, count) -> {
          Meters meters = selectMeters(workflow);
          meters.backlog += count;
          if (!workflow.equals(OTHER_WORKFLOWS) && hasNoWorker.test(workflow)) {
            meters.unhostedBacklog += count;
          }
        });
    parkedCounts.forEach((workflow, count) -> selectMeters(workflow).parkedCount += count);
  }

  private Meters selectMeters(String workflow) {
    Meters meters = metersByWorkflow.get(workflow);
    if (meters != null) {
      return meters;
    }
    if (metersByWorkflow.size() > MAX_WORKFLOWS
        || neverHostedWorkflows.size() == MAX_UNHOSTED_WORKFLOWS) {
      return otherMeters;
    }
    neverHostedWorkflows.add(workflow);
    return metersByWorkflow.computeIfAbsent(workflow, Meters::new);
  }

  private final class Meters {
    final Counter starts;
    final Counter timeouts;
    final Counter stepFailures;
    final Counter taskFailures;
    final Map<RunStatus, Counter> closesByStatus = new EnumMap<>(RunStatus.class);
    long backlog;
    long unhostedBacklog;
    long parkedCount;

    Meters(String workflow) {
      Tags tags = Tags.of("workflow", workflow);
      starts = createCounter("starts", "Runs that have started", tags);
      timeouts =
          createCounter("timeouts", "Waits for events or children that have timed out", tags);
      stepFailures = createCounter("step.failures", "Failed attempts of steps", tags);
      taskFailures =
          createCounter(
              "task.failures",
              "Tasks whose handler has crashed or departed from its history",
              tags);
      addCloseCounter(RunStatus.RUN_STATUS_COMPLETED, tags.and("status", "completed"));
      addCloseCounter(RunStatus.RUN_STATUS_FAILED, tags.and("status", "failed"));
      addCloseCounter(RunStatus.RUN_STATUS_CANCELLED, tags.and("status", "cancelled"));
      addGauge("backlog", "Runs that need a worker", tags, () -> backlog);
      addGauge(
          "unhosted.backlog",
          "Runs that need a worker while none hosts their workflow",
          tags,
          () -> unhostedBacklog);
      addGauge("parked.runs", "Parked runs", tags, () -> parkedCount);
    }

    private void addCloseCounter(RunStatus status, Tags tags) {
      closesByStatus.put(status, createCounter("closes", "Runs that have closed, by status", tags));
    }

    private Counter createCounter(String name, String description, Tags tags) {
      return Counter.builder("mailrun.workflow." + name)
          .description(description)
          .tags(tags)
          .register(registry);
    }

    private void addGauge(String name, String description, Tags tags, Supplier<Number> value) {
      Gauge.builder("mailrun.workflow." + name, value)
          .description(description)
          .tags(tags)
          .register(registry);
    }
  }
}
