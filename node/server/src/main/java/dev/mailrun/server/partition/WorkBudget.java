package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * The token bucket that limits a node's background work to the capacity that live traffic leaves.
 *
 * <p>That work shares the loop, the store and the log with live commands. Each has a <i>load</i>,
 * which is 1 at its capacity. The rate changes in proportion to the distance of the highest load
 * from 1, so it settles where the scarcest resource is in full use, whatever an item costs. The
 * minimum rate holds at any load, which P7 needs, unless the loop cannot execute it: more would
 * then finish no sooner, and only queue in the log. See journal/storms.md.
 */
final class WorkBudget {
  /** In tokens per second. A timeout takes two tokens: for its command and for its task. */
  static final double MIN_RATE = 4_000;

  static final double INITIAL_RATE = 16_000;

  /** The capacity of a thread, as a fraction of its time. The rest absorbs bursts and pauses. */
  static final double MAX_UTILIZATION = 0.9;

  /** Tokens are spent once per turn, so this keeps the minimum rate for turns of up to 250 ms. */
  private static final double MAX_SAVED_TOKENS = MIN_RATE / 4;

  /** A busy loop has at most the tokens of this time in its log, where decisions wait for them. */
  static final long MAX_QUEUE_NANOS = MILLISECONDS.toNanos(100);

  /** A loop that is idle for this fraction of its time is not the cause of a slow log. */
  private static final double SPARE_FRACTION = 0.25;

  /** Raises the minimum rate, so that timeouts and purges keep up under any overload. */
  private static final double TOKENS_PER_LIVE_COMMAND = 0.5;

  /** Live tasks beyond the live commands are an unpaced backlog, and each may open a short wait. */
  private static final double TOKENS_PER_DELAYED_TASK = 2;

  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(24);

  /** What a command typically waits before its proposal on a busy node. */
  private static final long LINGER_NANOS = MILLISECONDS.toNanos(8);

  /** An item reaches the store with the next checkpoint, so a faster rate would oscillate. */
  private static final long RATE_TIME_CONSTANT_NANOS = MILLISECONDS.toNanos(250);

  private static final long BASELINE_TIME_CONSTANT_NANOS = SECONDS.toNanos(2);

  private LongSupplier loopBusyNanos = () -> 0;
  private double rate = INITIAL_RATE;
  private double minRate = MIN_RATE;

  /** The part of {@link #minRate} that follows live traffic. */
  private double liveShareRate;

  /** The fraction of the rate that the loop can execute without a longer queue. */
  private double usableFraction = 1;

  private double tokens = getCapacity();
  private long turnNanos;
  private boolean hasCheckpointInFlight;
  private boolean wasStoreBusy;
  private double storeUtilization;

  /** The recent mean of the tokens a second that were taken beyond those of the minimum rate. */
  private double optionalRate;

  /** The time from proposing an entry to applying it, without the effect of a backlog. */
  private double baselineNanos;

  // The current period.
  private long periodStartNanos;
  private long periodStartBusyNanos;
  private long latencySumNanos;
  private long maxCheckpointNanos;
  private int takenTokenCount;
  private int entryCount;
  private int liveCommandCount;
  private int liveTaskCount;
  private boolean wasExhausted;

  WorkBudget(long nowNanos) {
    turnNanos = nowNanos;
    periodStartNanos = nowNanos;
  }

  /** {@code busyNanos} returns the total time that the loop has had work. */
  void setLoopMeter(LongSupplier busyNanos) {
    loopBusyNanos = busyNanos;
    periodStartBusyNanos = busyNanos.getAsLong();
  }

  double getRate() {
    return rate;
  }

  /** Returns whether background work exceeds its minimum, so that a lower rate frees capacity. */
  boolean canYield() {
    return optionalRate > MIN_RATE / 10;
  }

  private double getCapacity() {
    return rate * PERIOD_NANOS / 2e9;
  }

  /** Notes, before {@link #beginTurn}, that a checkpoint has waited for {@code elapsedNanos}. */
  void recordCheckpointInFlight(long elapsedNanos) {
    hasCheckpointInFlight = true;
    maxCheckpointNanos = Math.max(maxCheckpointNanos, elapsedNanos);
  }

  /** Adds the tokens since the previous turn. */
  void beginTurn(long nowNanos) {
    double elapsedNanos = (double) (nowNanos - turnNanos);
    turnNanos = nowNanos;
    // A late turn finds live commands waiting, so the time that it has lost is not spare.
    double fullCount =
        Math.max(rate * Math.min(elapsedNanos, (double) LINGER_NANOS), minRate * elapsedNanos);
    double earnedCount = Math.max(usableFraction * fullCount, liveShareRate * elapsedNanos) / 1e9;
    double capacity = Math.max(getCapacity(), Math.min(earnedCount, MAX_SAVED_TOKENS));
    tokens += earnedCount;
    if (tokens > capacity) {
      // An unused rate says nothing about the capacity.
      double decayedRate = rate * Math.exp(-elapsedNanos / RATE_TIME_CONSTANT_NANOS);
      rate = Math.min(rate, Math.max(decayedRate, Math.max(INITIAL_RATE, minRate)));
      tokens = capacity;
    }
    storeUtilization +=
        ((wasStoreBusy ? 1 : 0) - storeUtilization)
            * computeWeight(elapsedNanos, RATE_TIME_CONSTANT_NANOS);
    wasStoreBusy = hasCheckpointInFlight;
    hasCheckpointInFlight = false;
  }

  boolean hasTokens() {
    return tokens > 0;
  }

  /** The balance may become negative. */
  void takeTokens(int tokenCount) {
    tokens -= tokenCount;
    takenTokenCount += tokenCount;
    wasExhausted |= !hasTokens();
  }

  void recordLiveTask() {
    liveTaskCount++;
  }

  /** Records an entry with {@code liveCount} sends and starts that is applied now. */
  void recordEntry(int liveCount, long proposedNanos, long nowNanos) {
    latencySumNanos += nowNanos - proposedNanos;
    liveCommandCount += liveCount;
    entryCount++;
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      long busyNanos = loopBusyNanos.getAsLong();
      double elapsedNanos = (double) (nowNanos - periodStartNanos);
      adaptRate(
          (double) latencySumNanos / entryCount,
          (double) (busyNanos - periodStartBusyNanos) / elapsedNanos,
          elapsedNanos);
      periodStartNanos = nowNanos;
      periodStartBusyNanos = busyNanos;
      latencySumNanos = 0;
      maxCheckpointNanos = 0;
      liveCommandCount = 0;
      liveTaskCount = 0;
      takenTokenCount = 0;
      entryCount = 0;
      wasExhausted = false;
    }
  }

  private void adaptRate(double latencyNanos, double loopUtilization, double elapsedNanos) {
    // The log is at its capacity when queueing doubles the time of a command. A slow disk or
    // network is no queue. One pause must undo neither many periods nor the baseline.
    double maxDelayNanos = baselineNanos + LINGER_NANOS;
    double delayNanos = Math.min(latencyNanos - baselineNanos, 2 * maxDelayNanos);
    double logLoad = delayNanos / maxDelayNanos;
    // Utilization ends at 1, so only the age of a checkpoint tells how far the store is behind.
    double storeLoad =
        Math.max(
            storeUtilization / MAX_UTILIZATION,
            (double) maxCheckpointNanos / RATE_TIME_CONSTANT_NANOS);
    // A loop that does not linger fills its time with small turns, and has room for larger ones.
    double loopLoad = Math.min(loopUtilization / MAX_UTILIZATION, latencyNanos / LINGER_NANOS);
    double load = Math.max(loopLoad, Math.max(storeLoad, logLoad));
    // A pause, or an idle time, counts as no more than two periods.
    double weight = Math.min(elapsedNanos, 2.0 * PERIOD_NANOS) / RATE_TIME_CONSTANT_NANOS;
    double adaptedRate = rate * Math.exp((1 - load) * weight);
    if (!wasExhausted) {
      adaptedRate = Math.min(adaptedRate, Math.max(INITIAL_RATE, rate));
    }
    double commandRate = TOKENS_PER_LIVE_COMMAND * liveCommandCount * 1e9 / elapsedNanos;
    int delayedTaskCount = Math.max(liveTaskCount - liveCommandCount, 0);
    double taskRate = TOKENS_PER_DELAYED_TASK * delayedTaskCount * 1e9 / elapsedNanos;
    liveShareRate = commandRate + taskRate;
    minRate = Math.max(MIN_RATE, commandRate) + taskRate;
    usableFraction =
        Math.min(
            Math.max(MAX_QUEUE_NANOS / latencyNanos, (1 - loopUtilization) / SPARE_FRACTION), 1);
    optionalRate +=
        (takenTokenCount * 1e9 / elapsedNanos - minRate - optionalRate)
            * computeWeight(elapsedNanos, RATE_TIME_CONSTANT_NANOS);
    rate = Math.max(adaptedRate, minRate);
    // A backlog must not raise its own baseline, unless it can hardly yield any further.
    if (delayNanos < 0 || !wasExhausted || rate < 1.1 * minRate) {
      baselineNanos += delayNanos * computeWeight(elapsedNanos, BASELINE_TIME_CONSTANT_NANOS);
    }
  }

  /** Returns the weight of a sample that covers {@code elapsedNanos} in a moving average. */
  private static double computeWeight(double elapsedNanos, long timeConstantNanos) {
    return Math.min(1, elapsedNanos / (double) timeConstantNanos);
  }
}
