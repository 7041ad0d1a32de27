package dev.mailrun.replication.group;

import dev.mailrun.transport.DeadlineTimer;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Delays a batch of the log for the leaders whose entries are about to arrive, so that they all
 * share one sync. Leaders that linger propose once in each period, so one is expected a linger
 * after its previous entries. See journal/light-load.md.
 */
final class SyncDelay {
  /** The linger divided by this bounds the delay, and the expected deviation from a period. */
  private static final int LINGER_DIVISOR = 4;

  private final EventLoop loop;
  private final TurnScheduler turns;
  private final DeadlineTimer timer;
  private final Map<Integer, Long> arrivalNanosByLeaderId = new HashMap<>();

  /** The leaders that have records in the next batch. */
  private final Set<Integer> batchLeaderIds = new HashSet<>();

  private long batchStartNanos;
  private long writtenAwaitedTurnCount;

  SyncDelay(EventLoop loop, TurnScheduler turns) {
    this.loop = loop;
    this.turns = turns;
    this.timer = new DeadlineTimer(loop, turns::requestPartialTurn);
  }

  /** Notes that a group of {@code leaderId}, which may be this node, has unwritten records. */
  void recordUnwritten(int leaderId) {
    if (batchLeaderIds.isEmpty()) {
      batchStartNanos = loop.getNanoTime();
    }
    if (batchLeaderIds.add(leaderId) && !isBatchAwaited()) {
      arrivalNanosByLeaderId.put(leaderId, loop.getNanoTime());
    }
  }

  /** Returns true if the caller must write the batch now. Otherwise a partial turn follows. */
  boolean tryEndBatch() {
    if (batchLeaderIds.isEmpty()) {
      return true;
    }
    long remainingNanos =
        batchStartNanos + turns.getLingerNanos() / LINGER_DIVISOR - loop.getNanoTime();
    if (remainingNanos > 0 && !isBatchAwaited() && isLeaderExpected()) {
      timer.runWithin(remainingNanos);
      return false;
    }
    timer.cancel();
    batchLeaderIds.clear();
    writtenAwaitedTurnCount = turns.getAwaitedTurnCount();
    return true;
  }

  /** The entries of an awaited turn are not periodic, and must not wait. */
  private boolean isBatchAwaited() {
    return turns.getAwaitedTurnCount() != writtenAwaitedTurnCount;
  }

  private boolean isLeaderExpected() {
    long lingerNanos = turns.getLingerNanos();
    long toleranceNanos = lingerNanos / LINGER_DIVISOR;
    long previousStartNanos = batchStartNanos - lingerNanos;
    arrivalNanosByLeaderId.values().removeIf(nanos -> previousStartNanos - nanos > toleranceNanos);
    return arrivalNanosByLeaderId.values().stream()
        .anyMatch(nanos -> nanos - previousStartNanos <= toleranceNanos);
  }
}
