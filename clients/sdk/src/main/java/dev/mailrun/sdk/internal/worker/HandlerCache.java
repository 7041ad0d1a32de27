package dev.mailrun.sdk.internal.worker;

import dev.mailrun.protocol.SkippedRanges;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.internal.replay.HandlerExecution;
import dev.mailrun.sdk.internal.replay.RunIdentity;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocked handlers of suspended runs with long histories, bounded in number and in bytes, and
 * evicted oldest first. A cached handler has seen only committed entries, so it stays valid if
 * another worker extends the history.
 *
 * <p>A handler may retain all that it has seen, and is charged for that. Beside the budget, the
 * latest handler that exceeds it is kept, because its replay would need the same memory again.
 *
 * <p>Handlers are numbered, so that a node learns of evictions from one number in later commits. It
 * then sends the whole history at once, instead of a suffix that the worker cannot use.
 */
final class HandlerCache {
  /**
   * The uncached tasks that are not admitted after each eviction. A cache that admits every handler
   * of many more runs than it holds evicts each before its next task. With few admissions, the runs
   * with the most frequent tasks stay. See journal/traffic-mixes.md.
   */
  private static final int REFUSALS_PER_EVICTION = 32;

  /**
   * A handler that waits for the entry at {@code position}, and has seen {@code sizeBytes}. Its
   * decoding rules are those of {@code stateMachineVersion}, and its history is that of {@code
   * recoveryId}.
   */
  record BlockedHandler(
      HandlerExecution execution,
      int position,
      long sizeBytes,
      long number,
      int stateMachineVersion,
      long recoveryId) {
    /**
     * Returns whether the history of {@code task} continues what the handler has passed. It does
     * not if another worker has finished the scope in which the handler waits.
     */
    boolean canResume(Task task) {
      return position <= task.getHistoryLength()
          && recoveryId == task.getRecoveryId()
          && stateMachineVersion == task.getStateMachineVersion()
          && !SkippedRanges.of(task).contains(position);
    }
  }

  private final int maxCount;
  private final long maxBytes;
  private final SequencedMap<RunIdentity, BlockedHandler> handlers = new LinkedHashMap<>();
  private @Nullable RunIdentity oversizedRun;
  private long chargedBytes;
  private long firstNumber;
  private long nextNumber;
  private long pendingRefusalCount;

  HandlerCache(int maxCount, long maxBytes) {
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
  }

  boolean isEnabled() {
    return maxCount > 0;
  }

  /** Returns whether the handler of an uncached task should block in order to be cached. */
  boolean admitHandler() {
    if (pendingRefusalCount > 0) {
      pendingRefusalCount--;
      return false;
    }
    return isEnabled();
  }

  boolean isEmpty() {
    return handlers.isEmpty();
  }

  long allocateNumber() {
    return nextNumber++;
  }

  /** Returns a number above those of all handlers that were evicted for lack of space. */
  long getFirstNumber() {
    return firstNumber;
  }

  void put(RunIdentity run, BlockedHandler handler) {
    evict(run);
    if (isOversized(handler)) {
      if (oversizedRun != null) {
        evict(oversizedRun);
      }
      oversizedRun = run;
    }
    handlers.put(run, handler);
    chargedBytes += computeCharge(handler);
    while (handlers.size() > maxCount || chargedBytes > maxBytes) {
      firstNumber = Math.max(firstNumber, handlers.firstEntry().getValue().number() + 1);
      evict(handlers.firstEntry().getKey());
      pendingRefusalCount =
          Math.min(
              pendingRefusalCount + REFUSALS_PER_EVICTION, (long) REFUSALS_PER_EVICTION * maxCount);
    }
  }

  @Nullable BlockedHandler remove(RunIdentity run) {
    BlockedHandler handler = handlers.remove(run);
    if (handler != null) {
      chargedBytes -= computeCharge(handler);
      oversizedRun = isOversized(handler) ? null : oversizedRun;
    }
    return handler;
  }

  void clear() {
    List.copyOf(handlers.keySet()).forEach(this::evict);
  }

  private void evict(RunIdentity run) {
    BlockedHandler handler = remove(run);
    if (handler != null) {
      handler.execution().abandon();
    }
  }

  private long computeCharge(BlockedHandler handler) {
    return isOversized(handler) ? 0 : handler.sizeBytes();
  }

  private boolean isOversized(BlockedHandler handler) {
    return handler.sizeBytes() > maxBytes;
  }
}
