package dev.mailrun.server.partition;

import dev.mailrun.engine.reply.RepliedEvents;
import dev.mailrun.protocol.CommitTask;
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

  /** By run ID, and by the sequence of the event whose reply a listener awaits, or 0. */
  private final Map<String, Map<Long, Set<Runnable>>> listenersByRunId = new LinkedHashMap<>();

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

  /**
   * Runs {@code listener} when the run replies to its event with {@code sequence}, which may be 0,
   * when it closes, or when the leadership ends.
   */
  void addListener(String runId, long sequence, Runnable listener) {
    listenersByRunId
        .computeIfAbsent(runId, _ -> new LinkedHashMap<>())
        .computeIfAbsent(sequence, _ -> new LinkedHashSet<>())
        .add(listener);
  }

  void removeListener(String runId, long sequence, Runnable listener) {
    Map<Long, Set<Runnable>> listenersBySequence = listenersByRunId.get(runId);
    if (listenersBySequence != null) {
      listenersBySequence.computeIfPresent(
          sequence,
          (_, listeners) -> listeners.remove(listener) && listeners.isEmpty() ? null : listeners);
      if (listenersBySequence.isEmpty()) {
        listenersByRunId.remove(runId);
      }
    }
  }

  /** Reports an applied commit. A listener that this runs must remove itself. */
  void onCommit(String runId, CommitTask commit) {
    Map<Long, Set<Runnable>> listenersBySequence = listenersByRunId.get(runId);
    if (listenersBySequence != null) {
      for (long sequence : RepliedEvents.listSequences(commit)) {
        List.copyOf(listenersBySequence.getOrDefault(sequence, Set.of())).forEach(Runnable::run);
      }
    }
  }

  void onRunClosed(String runId) {
    Map<Long, Set<Runnable>> listenersBySequence = listenersByRunId.remove(runId);
    if (listenersBySequence != null) {
      listenersBySequence.values().forEach(listeners -> listeners.forEach(Runnable::run));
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
    List.copyOf(listenersByRunId.keySet()).forEach(this::onRunClosed);
    onCheckpointStart();
    onCheckpointStored();
  }
}
