package dev.mailrun.kafka;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/** The Prometheus metrics of a connector. It is thread-safe. */
final class ConnectorMetrics {
  /** How a record has completed. */
  enum Outcome {
    ACCEPTED,
    QUEUED,
    DUPLICATE,
    IGNORED,
    DEAD_LETTER
  }

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Map<Outcome, Counter> recordCounters = new EnumMap<>(Outcome.class);
  private final Counter resetCounter =
      Counter.builder("mailrun.kafka.offset.resets")
          .description("The times that a partition no longer had the next offset")
          .register(registry);

  ConnectorMetrics() {
    new ProcessorMetrics().bindTo(registry);
    for (Outcome outcome : Outcome.values()) {
      recordCounters.put(
          outcome,
          Counter.builder("mailrun.kafka.records")
              .description("The records that have a definite outcome")
              .tag("outcome", outcome.name().toLowerCase(Locale.ROOT))
              .register(registry));
    }
  }

  void countRecord(Outcome outcome) {
    requireNonNull(recordCounters.get(outcome)).increment();
  }

  void countRetry(String reason) {
    registry.counter("mailrun.kafka.retries", "reason", reason).increment();
  }

  void countOffsetReset() {
    resetCounter.increment();
  }

  /** Returns the action that removes the gauges. */
  Runnable addPartitionGauges(TopicPartition partition, Backlog backlog, LagEstimator lag) {
    Tags tags = Tags.of("topic", partition.topic(), "partition", "" + partition.partition());
    List<Meter> gauges =
        List.of(
            addGauge(
                "mailrun.kafka.lag.records",
                "The records without a definite outcome",
                tags,
                lag::computeLagRecords),
            addGauge(
                "mailrun.kafka.lag.seconds",
                "The age up to which a record may lack a definite outcome",
                tags,
                () -> lag.computeLagSeconds(System.currentTimeMillis())),
            addGauge(
                "mailrun.kafka.pending.bytes",
                "The memory of the records that were read and have no definite outcome",
                tags,
                backlog::getSizeBytes));
    return () -> gauges.forEach(registry::remove);
  }

  private Meter addGauge(String name, String description, Tags tags, Supplier<Number> value) {
    return Gauge.builder(name, value).description(description).tags(tags).register(registry);
  }

  String formatMetrics() {
    return registry.scrape();
  }
}
