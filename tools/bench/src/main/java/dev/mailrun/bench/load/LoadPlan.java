package dev.mailrun.bench.load;

/**
 * The traffic of one generator process. Rates are per second, and include duplicates.
 *
 * @param skew the fraction of unique sends that go to the busy runs
 * @param hotRunRate additional sends to the hot run
 * @param maxInFlight above this many open requests, scheduled sends are skipped and counted
 */
public record LoadPlan(
    double rate,
    int warmupSeconds,
    int durationSeconds,
    double duplicateFraction,
    double skew,
    double hotRunRate,
    Surge surge,
    int maxInFlight) {

  /** Another rate for a part of the measured phase. {@code startSecond} counts from that phase. */
  public record Surge(double rate, int startSecond, int durationSeconds) {}

  public int getTotalSeconds() {
    return warmupSeconds + durationSeconds;
  }

  /** Returns the rate in a second that is counted from the start of the warm-up. */
  public double getRate(int second) {
    int surgeSecond = second - warmupSeconds - surge.startSecond;
    return surgeSecond >= 0 && surgeSecond < surge.durationSeconds ? surge.rate : rate;
  }

  public double estimateSendCount() {
    return rate * getTotalSeconds() + surge.rate * surge.durationSeconds;
  }
}
