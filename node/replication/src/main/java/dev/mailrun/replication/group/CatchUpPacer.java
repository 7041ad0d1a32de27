package dev.mailrun.replication.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Limits the rate of all retained checkpoints that a node sends, so that followers catch up with
 * the capacity that live traffic leaves. The rate grows while it is the limit, and shrinks while
 * the node's own proposals take longer than they did without a catch-up. It always exceeds that of
 * the node's new checkpoints, so a catch-up ends.
 *
 * <p>The follower with the shortest backlog goes first. Groups thus become current one after
 * another, and each can get another leader long before the last. See journal/zone-return.md.
 */
public final class CatchUpPacer {
  private static final double GROWTH_FACTOR = 1.25;
  private static final double SHRINK_FACTOR = 0.5;

  /** Proposals count as delayed above this multiple of their baseline, plus the tolerance. */
  private static final double MAX_LATENCY_FACTOR = 1.25;

  private static final long TOLERANCE_NANOS = MILLISECONDS.toNanos(4);
  private static final double MIN_RATE_FACTOR = 1.25;

  /** A long queue leaves gaps of up to this length between sends, and between proposals. */
  private static final int MEMORY_TICKS = 10;

  /** Keeps up the rate on a busy loop, whose timers are late. */
  private static final double MAX_BURST_TICKS = 0.25;

  /** The weight of one tick in the baseline, and in the mean rate of new checkpoints. */
  private static final double SMOOTHING_WEIGHT = 0.05;

  /**
   * The next retained checkpoint of one follower.
   *
   * @param backlogCount the number of retained checkpoints that the follower lacks
   * @param isNeeded returns false to cancel the send, at the latest in the next tick
   */
  record Send(int sizeBytes, int backlogCount, BooleanSupplier isNeeded, Runnable action) {}

  private final EventLoop loop;
  private final double minBytesPerTick;
  private final double tickNanos;

  /** At most one for each follower of each group. */
  private final List<Send> waitingSends = new ArrayList<>();

  private double bytesPerTick;
  private double meanNewBytesPerTick;
  private double baselineNanos = Double.NaN;
  private double debtBytes;
  private long repaidNanos;
  private boolean isTimerSet;
  private int unusedTicks = MEMORY_TICKS;

  /** For how many further ticks without a proposal the last one counts as delayed. */
  private int delayedTicks;

  // The current tick.
  private long newBytes;
  private long latencySumNanos;
  private long minLatencyNanos;
  private int proposalCount;
  private boolean wasUsed;
  private boolean wasExhausted;

  /** {@code minBytesPerTick} is the lowest rate of a node with few new checkpoints. */
  CatchUpPacer(EventLoop loop, long minBytesPerTick, long tickNanos) {
    this.loop = loop;
    this.minBytesPerTick = (double) minBytesPerTick;
    this.tickNanos = (double) tickNanos;
    this.bytesPerTick = this.minBytesPerTick;
    this.repaidNanos = loop.getNanoTime();
  }

  /** Runs the action of {@code send} once the rate allows it and no shorter backlog waits. */
  void submitSend(Send send) {
    waitingSends.add(send);
    startDueSends();
  }

  private void startDueSends() {
    long nowNanos = loop.getNanoTime();
    double repaidBytes = bytesPerTick * (double) (nowNanos - repaidNanos) / tickNanos;
    debtBytes = Math.max(debtBytes - repaidBytes, -MAX_BURST_TICKS * bytesPerTick);
    repaidNanos = nowNanos;
    while (debtBytes <= 0 && !waitingSends.isEmpty()) {
      Send send = Collections.min(waitingSends, Comparator.comparingInt(Send::backlogCount));
      waitingSends.remove(send);
      debtBytes += send.sizeBytes();
      wasUsed = true;
      send.action().run();
    }
    wasExhausted |= !waitingSends.isEmpty();
    if (!waitingSends.isEmpty() && !isTimerSet) {
      isTimerSet = true;
      // The rate may grow before a large debt is repaid.
      loop.schedule(
          (long) Math.ceil(tickNanos * Math.min(1, debtBytes / bytesPerTick)),
          () -> {
            isTimerSet = false;
            startDueSends();
          });
    }
  }

  /** {@code sizeBytes} counts the checkpoint for each follower that is paced, and at least once. */
  void recordNewCheckpoint(int sizeBytes) {
    newBytes += sizeBytes;
  }

  /** Records the time from proposing an entry to applying it. */
  void recordProposal(long latencyNanos) {
    latencySumNanos += latencyNanos;
    minLatencyNanos = proposalCount == 0 ? latencyNanos : Math.min(minLatencyNanos, latencyNanos);
    proposalCount++;
  }

  public void tick() {
    waitingSends.removeIf(send -> !send.isNeeded().getAsBoolean());
    boolean isBacklogged = wasExhausted || !waitingSends.isEmpty();
    unusedTicks = wasUsed || isBacklogged ? 0 : Math.min(unusedTicks + 1, MEMORY_TICKS);
    if (proposalCount > 0) {
      judgeLatencies();
    } else {
      delayedTicks = Math.max(0, delayedTicks - 1);
    }
    if (delayedTicks > 0) {
      bytesPerTick *= SHRINK_FACTOR;
    } else if (isBacklogged) {
      bytesPerTick *= GROWTH_FACTOR;
    } else if (unusedTicks == MEMORY_TICKS) {
      bytesPerTick /= GROWTH_FACTOR;
    }
    meanNewBytesPerTick = smooth(meanNewBytesPerTick, (double) newBytes);
    bytesPerTick =
        Math.max(bytesPerTick, Math.max(minBytesPerTick, MIN_RATE_FACTOR * meanNewBytesPerTick));
    newBytes = 0;
    latencySumNanos = 0;
    proposalCount = 0;
    wasUsed = false;
    wasExhausted = false;
  }

  /**
   * A queue delays every proposal, and jitter only some, so the fastest one decides. The baseline
   * is a mean, which a catch-up must not change.
   */
  private void judgeLatencies() {
    if (unusedTicks == MEMORY_TICKS) {
      double meanNanos = (double) latencySumNanos / proposalCount;
      baselineNanos = Double.isNaN(baselineNanos) ? meanNanos : smooth(baselineNanos, meanNanos);
    }
    double limitNanos = MAX_LATENCY_FACTOR * baselineNanos + (double) TOLERANCE_NANOS;
    delayedTicks = (double) minLatencyNanos > limitNanos ? MEMORY_TICKS : 0;
  }

  private static double smooth(double mean, double sample) {
    return mean + SMOOTHING_WEIGHT * (sample - mean);
  }
}
