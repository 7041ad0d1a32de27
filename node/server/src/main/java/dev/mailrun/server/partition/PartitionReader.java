package dev.mailrun.server.partition;

import dev.mailrun.replication.Replica;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Notifies the reads on a leader of what they wait for. Every callback runs exactly once. */
final class PartitionReader {
  private final Replica replica;
  private final BooleanSupplier isLeader;
  private final BooleanSupplier isRefusing;
  private final Map<String, Set<Runnable>> closeListenersByRunId = new LinkedHashMap<>();
  private List<Runnable> awaitingCheckpointStart = new ArrayList<>();
  private List<Runnable> awaitingCheckpointStored = new ArrayList<>();

  PartitionReader(Replica replica, BooleanSupplier isLeader, BooleanSupplier isRefusing) {
    this.replica = replica;
    this.isLeader = isLeader;
    this.isRefusing = isRefusing;
  }

  /** Reports true once every entry that was committed before this call has been applied. */
  void confirmLeadership(Consumer<Boolean> callback) {
    if (isLeader.getAsBoolean()) {
      replica.confirmRead(confirmed -> callback.accept(confirmed && isLeader.getAsBoolean()));
    } else {
      callback.accept(false);
    }
  }

  /** Reports true once the store shows whole runs, with all entries committed before this call. */
  void awaitCheckpoint(Consumer<Boolean> callback) {
    confirmLeadership(
        confirmed -> {
          if (confirmed && !isRefusing.getAsBoolean()) {
            afterCheckpoint(() -> callback.accept(isLeader.getAsBoolean()));
          } else {
            callback.accept(false);
          }
        });
  }

  /** Runs {@code action} once a new checkpoint is stored, or the leadership ends. */
  void afterCheckpoint(Runnable action) {
    awaitingCheckpointStart.add(action);
    replica.requestCheckpoint();
  }

  /** Runs {@code listener} when the run closes, or the leadership ends. */
  void addCloseListener(String runId, Runnable listener) {
    closeListenersByRunId.computeIfAbsent(runId, _ -> new LinkedHashSet<>()).add(listener);
  }

  void removeCloseListener(String runId, Runnable listener) {
    closeListenersByRunId.computeIfPresent(
        runId,
        (_, listeners) -> listeners.remove(listener) && listeners.isEmpty() ? null : listeners);
  }

  void onRunClosed(String runId) {
    Set<Runnable> listeners = closeListenersByRunId.remove(runId);
    if (listeners != null) {
      listeners.forEach(Runnable::run);
    }
  }

  void onCheckpointStart() {
    awaitingCheckpointStored.addAll(awaitingCheckpointStart);
    awaitingCheckpointStart = new ArrayList<>();
  }

  void onCheckpointStored() {
    List<Runnable> listings = awaitingCheckpointStored;
    awaitingCheckpointStored = new ArrayList<>();
    listings.forEach(Runnable::run);
  }

  void abort() {
    List.copyOf(closeListenersByRunId.keySet()).forEach(this::onRunClosed);
    onCheckpointStart();
    onCheckpointStored();
  }
}
