package dev.mailrun.replication.checkpoint;

import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.replication.proto.Checkpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which entries a follower executes itself. Execution is deterministic, so a follower that
 * stands where a checkpoint of the leader starts can store that checkpoint's rows instead, and read
 * nothing (journal/follower-apply.md). Checkpoints are only a shortcut: the log stays complete, and
 * a follower executes it when one is lost, when they stop, and when it may have to lead.
 */
public final class CheckpointInbox {
  /** With a report in each tick, it limits catch-up to 32 times the rate of the traffic. */
  private static final int MAX_CHECKPOINTS = 8;

  /**
   * A follower waits for a checkpoint for this many checkpoint intervals. A saturated leader's are
   * late by seconds, and execution would then saturate its followers too.
   */
  private static final int TIMEOUT_INTERVALS = 8;

  private final ReplicationSettings.Apply settings;
  private final ArrayDeque<Checkpoint> checkpoints = new ArrayDeque<>();
  private long sizeBytes;
  private long executionLimit;

  /** The index up to which the follower executes for lack of checkpoints, until one arrives. */
  private long fallbackLimit;

  private long lastProgressNanos;

  public CheckpointInbox(ReplicationSettings.Apply settings, long nowNanos) {
    this.settings = settings;
    this.lastProgressNanos = nowNanos;
  }

  /** Returns the last index that must be executed, because no checkpoint may stand for it. */
  public long getExecutionLimit() {
    return Math.max(executionLimit, fallbackLimit);
  }

  public void requireExecution(long index) {
    executionLimit = Math.max(executionLimit, index);
  }

  /**
   * Queues {@code checkpoint} unless the inbox is full. A slow follower needs the oldest ones: it
   * would never reach the newest by execution, which costs several times as much.
   */
  public void add(Checkpoint checkpoint) {
    if (hasRoom(settings, checkpoints.size(), sizeBytes)) {
      fallbackLimit = 0;
      checkpoints.add(checkpoint);
      sizeBytes += checkpoint.getSerializedSize();
    }
  }

  /** Returns whether an inbox with {@code count} checkpoints of {@code sizeBytes} takes another. */
  public static boolean hasRoom(ReplicationSettings.Apply settings, int count, long sizeBytes) {
    return count < MAX_CHECKPOINTS && sizeBytes < settings.maxBacklogBytes();
  }

  public boolean isEmpty() {
    return checkpoints.isEmpty();
  }

  private void removeFirst() {
    sizeBytes -= checkpoints.removeFirst().getSerializedSize();
  }

  /**
   * Returns the checkpoint that starts at {@code appliedIndex}, if there is one. After a gap, it
   * requires execution up to the end of a checkpoint, which is where the next one starts.
   */
  public @Nullable Checkpoint findNext(long appliedIndex) {
    while (!checkpoints.isEmpty()) {
      Checkpoint first = checkpoints.getFirst();
      if (first.getPreviousIndex() == appliedIndex && appliedIndex >= executionLimit) {
        return first;
      }
      if (first.getPreviousIndex() >= Math.max(appliedIndex, executionLimit)) {
        requireExecution(first.getPreviousIndex());
        return null;
      }
      requireExecution(first.getIndex());
      removeFirst();
    }
    return null;
  }

  /** Removes the result of {@link #findNext}, and its successors while they pass {@code filter}. */
  public List<Checkpoint> takeConsecutive(Predicate<Checkpoint> filter, long nowNanos) {
    List<Checkpoint> consecutive = new ArrayList<>();
    do {
      consecutive.add(checkpoints.getFirst());
      removeFirst();
    } while (!checkpoints.isEmpty()
        && checkpoints.getFirst().getPreviousIndex() == consecutive.getLast().getIndex()
        && filter.test(checkpoints.getFirst()));
    lastProgressNanos = nowNanos;
    return consecutive;
  }

  /**
   * Requires execution up to {@code commitIndex} once the entries have waited too long. They do not
   * wait while the follower executes its way to a queued checkpoint.
   */
  public void limitBacklog(long appliedIndex, long commitIndex, long backlogBytes, long nowNanos) {
    if (backlogBytes == 0 || (appliedIndex < executionLimit && !checkpoints.isEmpty())) {
      lastProgressNanos = nowNanos;
    } else if (isOverdue(backlogBytes, nowNanos)) {
      fallbackLimit = commitIndex;
      lastProgressNanos = nowNanos;
    }
  }

  /** A follower with a full backlog takes no entries, and the leader may need it to commit. */
  private boolean isOverdue(long backlogBytes, long nowNanos) {
    return nowNanos - lastProgressNanos
            > TIMEOUT_INTERVALS * settings.checkpointInterval().toNanos()
        || backlogBytes > settings.maxBacklogBytes();
  }
}
