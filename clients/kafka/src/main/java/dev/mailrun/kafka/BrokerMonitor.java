package dev.mailrun.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a broker that no longer hears from Kafka's controller. Such a broker goes on answering for
 * the partitions that it has lost, without an error. Its offset in the metadata log stands still,
 * while the controller appends to that log twice a second. It is thread-safe.
 */
final class BrokerMonitor {
  private static final long UNKNOWN = -1;

  private static final class Broker {
    boolean isRequestPending;
    boolean hasResult;

    /** It is UNKNOWN if the last request failed. */
    long metadataOffset = UNKNOWN;

    /** The highest offset of any broker when the last answered request began. */
    long expectedOffset = UNKNOWN;

    long lastCurrentNanos;
  }

  private final IntFunction<CompletableFuture<Optional<Long>>> offsetReader;
  private final Map<Integer, Broker> brokersById = new HashMap<>();
  private long maxOffset = UNKNOWN;

  /** {@code offsetReader} asks one broker for its offset in the metadata log. */
  BrokerMonitor(IntFunction<CompletableFuture<Optional<Long>>> offsetReader) {
    this.offsetReader = offsetReader;
  }

  /** Asks {@code replicaIds}, and the former replicas that still answer. */
  synchronized void requestOffsets(Set<Integer> replicaIds, long nowNanos) {
    for (int id : replicaIds) {
      if (!brokersById.containsKey(id)) {
        var broker = new Broker();
        broker.lastCurrentNanos = nowNanos;
        brokersById.put(id, broker);
      }
    }
    long expectedOffset = maxOffset;
    brokersById.forEach(
        (id, broker) -> {
          if (!broker.isRequestPending
              && (replicaIds.contains(id) || broker.metadataOffset != UNKNOWN)) {
            broker.isRequestPending = true;
            var _ =
                offsetReader
                    .apply(id)
                    .exceptionally(_ -> Optional.empty())
                    .thenAccept(
                        offset ->
                            recordOffset(broker, offset.orElse(UNKNOWN), expectedOffset, nowNanos));
          }
        });
  }

  private synchronized void recordOffset(
      Broker broker, long offset, long expectedOffset, long requestNanos) {
    broker.isRequestPending = false;
    broker.hasResult = true;
    broker.metadataOffset = offset;
    broker.expectedOffset = expectedOffset;
    maxOffset = Math.max(maxOffset, offset);
    if (!isBehind(broker)) {
      broker.lastCurrentNanos = requestNanos;
    }
  }

  private boolean isBehind(Broker broker) {
    long expectedOffset = broker.expectedOffset == UNKNOWN ? maxOffset : broker.expectedOffset;
    return broker.metadataOffset != UNKNOWN && broker.metadataOffset < expectedOffset;
  }

  /** Returns whether an end offset can only have come from the partition's present leader. */
  synchronized boolean areBrokersCurrent() {
    return brokersById.values().stream().allMatch(broker -> broker.hasResult && !isBehind(broker));
  }

  /** Returns the ID of a broker that has been behind since before {@code timeNanos}, or null. */
  synchronized @Nullable Integer findStaleBroker(long timeNanos) {
    for (Map.Entry<Integer, Broker> entry : brokersById.entrySet()) {
      if (isBehind(entry.getValue()) && timeNanos - entry.getValue().lastCurrentNanos > 0) {
        return entry.getKey();
      }
    }
    return null;
  }
}
