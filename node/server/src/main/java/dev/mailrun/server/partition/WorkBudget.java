package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The token bucket that limits a node's background work. Its rate follows queue delay.
 *
 * <p>Live commands share log entries with that work, so the delay is the time from proposing an
 * entry to applying it, less the same time without a backlog: a slow disk or network is no queue. A
 * slow checkpoint also counts, because the store's threads have a lower priority than the loop and
 * run out of CPU first. The minimum rate holds whatever the delay, which P7 needs.
 */
final class WorkBudget {
  /** In tokens per second. A timeout takes two tokens: for its command and for its task. */
  static final double MIN_RATE = 4_000;

  static final double INITIAL_RATE = 16_000;

  /** Tokens are spent once per turn, so this keeps the minimum rate for turns of up to 250 ms. */
  private static final double MIN_CAPACITY = MIN_RATE / 4;

  /** Raises the minimum rate, so that timeouts and purges keep up under any overload. */
  private static final double TOKENS_PER_LIVE_COMMAND = 0.5;

  /** Live tasks beyond the live commands are an unpaced backlog, and each may open a short wait. */
  private static final double TOKENS_PER_DELAYED_TASK = 2;

  private static final double GROWTH_FACTOR = 1.04;
  private static final double SHRINK_FACTOR = 0.88;
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(24);
  private static final double TOLERANCE_NANOS = 4e6;
  private static final long MAX_CHECKPOINT_NANOS = MILLISECONDS.toNanos(100);
  private static final long BASELINE_TIME_CONSTANT_NANOS = SECONDS.toNanos(2);

  private double rate = INITIAL_RATE;
  private double tokens = getCapacity();
  private long refillNanos;
  private double baselineNanos;

  // The current period.
  private long periodStartNanos;
  private long latencySumNanos;
  private int entryCount;
  private int liveCommandCount;
  private int liveTaskCount;
  private boolean wasExhausted;
  private boolean wasCheckpointSlow;

  WorkBudget(long nowNanos) {
    refillNanos = nowNanos;
    periodStartNanos = nowNanos;
  }

  double getRate() {
    return rate;
  }

  private double getCapacity() {
    return Math.max(rate * PERIOD_NANOS / 2e9, MIN_CAPACITY);
  }

  void refillTokens(long nowNanos) {
    tokens = Math.min(getCapacity(), tokens + rate * (double) (nowNanos - refillNanos) / 1e9);
    refillNanos = nowNanos;
  }

  boolean hasTokens() {
    return tokens > 0;
  }

  /** The balance may become negative. */
  void takeTokens(int tokenCount) {
    tokens -= tokenCount;
    wasExhausted |= !hasTokens();
  }

  void recordLiveTask() {
    liveTaskCount++;
  }

  /** Notes that a checkpoint has been waiting for the store for {@code elapsedNanos}. */
  void recordCheckpointInFlight(long elapsedNanos) {
    wasCheckpointSlow |= elapsedNanos > MAX_CHECKPOINT_NANOS;
  }

  /** Records an entry with {@code liveCount} sends and starts that is applied now. */
  void recordEntry(int liveCount, long proposedNanos, long nowNanos) {
    latencySumNanos += nowNanos - proposedNanos;
    liveCommandCount += liveCount;
    entryCount++;
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      adaptRate((double) latencySumNanos / entryCount, (double) (nowNanos - periodStartNanos));
      periodStartNanos = nowNanos;
      latencySumNanos = 0;
      liveCommandCount = 0;
      liveTaskCount = 0;
      entryCount = 0;
      wasExhausted = false;
      wasCheckpointSlow = false;
    }
  }

  private void adaptRate(double latencyNanos, double elapsedNanos) {
    double delayNanos = latencyNanos - baselineNanos;
    double minRate =
        Math.max(MIN_RATE, TOKENS_PER_LIVE_COMMAND * liveCommandCount * 1e9 / elapsedNanos)
            + TOKENS_PER_DELAYED_TASK
                * Math.max(liveTaskCount - liveCommandCount, 0)
                * 1e9
                / elapsedNanos;
    if (wasCheckpointSlow || delayNanos > TOLERANCE_NANOS) {
      rate *= SHRINK_FACTOR;
    } else if (wasExhausted) {
      rate *= GROWTH_FACTOR;
    } else {
      rate = Math.clamp(INITIAL_RATE, rate / GROWTH_FACTOR, rate * GROWTH_FACTOR);
    }
    rate = Math.max(rate, minRate);
    // A backlog must not raise its own baseline, except slowly once it cannot yield any further.
    // Nor may jitter lower it meanwhile.
    if (wasExhausted) {
      delayNanos = Math.min(delayNanos + TOLERANCE_NANOS, rate > minRate ? 0 : 2 * TOLERANCE_NANOS);
    }
    baselineNanos += delayNanos * Math.min(1, elapsedNanos / BASELINE_TIME_CONSTANT_NANOS);
  }
}
