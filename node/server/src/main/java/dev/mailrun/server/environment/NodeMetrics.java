package dev.mailrun.server.environment;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.mailrun.protocol.FailureLog;
import dev.mailrun.protocol.LimitStatus;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.StepLimit;
import dev.mailrun.protocol.StepLimits;
import dev.mailrun.transport.EventLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.slf4j.LoggerFactory;

/** The meters of the data path. Each describes only the partitions that this node leads. */
public final class NodeMetrics {
  private static final Duration[] LATENCY_BUCKETS =
      LongStream.of(1, 2, 5, 10, 20, 50, 100, 250, 500, 1_000, 2_500, 5_000, 30_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private static final int MAX_METERED_LIMITS = 256;

  private final MeterRegistry registry;
  private final WorkflowMetrics workflows;
  private final Timer ackLatency;
  private final Timer decisionLateness;
  private final Timer recordLateness;
  private final Counter dispatchedTasks;
  private final Counter lostTasks;
  private final Counter cancellationRetries;
  private final Map<ResultCode, Counter> sendCounters = new EnumMap<>(ResultCode.class);

  private int limitCount;

  public NodeMetrics(MeterRegistry registry, EventLoop loop) {
    this.registry = registry;
    workflows =
        new WorkflowMetrics(registry, loop, LoggerFactory.getLogger(FailureLog.class)::warn);
    ackLatency = createTimer("mailrun.send.ack", "From a send's arrival to its answer");
    decisionLateness =
        createTimer("mailrun.timer.lateness", "From a deadline until log time passed it");
    recordLateness =
        createTimer("mailrun.timer.record.lateness", "From a deadline to its history entry");
    dispatchedTasks = createCounter("mailrun.tasks.dispatched", "Tasks given to workers");
    lostTasks = createCounter("mailrun.tasks.lost", "Tasks taken back from lost workers");
    cancellationRetries =
        createCounter(
            "mailrun.cancellation.retries", "Retries of steps in runs that are being cancelled");
  }

  private Counter createCounter(String name, String description, String... tags) {
    return Counter.builder(name).description(description).tags(tags).register(registry);
  }

  public WorkflowMetrics getWorkflows() {
    return workflows;
  }

  /** Registers a gauge. The registry must be read on the node's loop. */
  public void addGauge(String name, String description, Supplier<Number> value) {
    Gauge.builder(name, value).description(description).register(registry);
  }

  public void recordSend(ResultCode code, long latencyNanos) {
    Counter counter = sendCounters.get(code);
    if (counter == null) {
      String outcome = code.name().substring("RESULT_CODE_".length()).toLowerCase(Locale.ROOT);
      counter = createCounter("mailrun.sends", "Sends by outcome", "outcome", outcome);
      sendCounters.put(code, counter);
    }
    counter.increment();
    if (code == ResultCode.RESULT_CODE_ACCEPTED || code == ResultCode.RESULT_CODE_DUPLICATE) {
      ackLatency.record(latencyNanos, NANOSECONDS);
    }
  }

  public void recordTimeout(long decisionLatenessMillis, long recordLatenessMillis) {
    decisionLateness.record(decisionLatenessMillis, MILLISECONDS);
    recordLateness.record(recordLatenessMillis, MILLISECONDS);
  }

  /** Registers the meters of a limit, unless too many have some. The result removes them. */
  public Runnable addLimit(Supplier<LimitStatus> status) {
    if (limitCount == MAX_METERED_LIMITS) {
      return () -> {};
    }
    limitCount++;
    StepLimit limit = status.get().getLimit();
    Tags tags = Tags.of("limit", limit.getName(), "kind", StepLimits.formatKind(limit));
    List<Meter> meters =
        List.of(
            Gauge.builder("mailrun.limit.value", () -> StepLimits.getValue(status.get().getLimit()))
                .description("The rate or count of a limit on steps")
                .tags(tags)
                .register(registry),
            Gauge.builder("mailrun.limit.used", () -> status.get().getUsedCount())
                .description("Permits that are held, or were issued in the last second")
                .tags(tags)
                .register(registry),
            Gauge.builder("mailrun.limit.waiting.runs", () -> status.get().getWaitingCount())
                .description("Runs that wait for a permit")
                .tags(tags)
                .register(registry));
    return () -> {
      limitCount--;
      meters.forEach(registry::remove);
    };
  }

  public void countDispatchedTask() {
    dispatchedTasks.increment();
  }

  /** Counts the backoff of a step in a run that is being cancelled. */
  public void countCancellationRetry() {
    cancellationRetries.increment();
  }

  public void countLostTask() {
    lostTasks.increment();
  }

  private Timer createTimer(String name, String description) {
    return Timer.builder(name)
        .description(description)
        .serviceLevelObjectives(LATENCY_BUCKETS)
        .register(registry);
  }
}
