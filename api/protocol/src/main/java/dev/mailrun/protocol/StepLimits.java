package dev.mailrun.protocol;

/** The ranges and the identity of the limits on steps. */
public final class StepLimits {
  /** The first worker protocol version that asks for permits. */
  public static final int FIRST_VERSION = 4;

  /** The first worker protocol and state machine version with {@code Permit.start_delay_nanos}. */
  public static final int START_DELAY_VERSION = 5;

  public static final double MIN_PER_SECOND = 0.0001;
  public static final double MAX_PER_SECOND = 1_000_000;
  public static final int MAX_COUNT = 1_000_000;

  /** The most permits that one request asks for. */
  public static final int MAX_REQUESTED_PERMITS = 256;

  private StepLimits() {}

  /** Returns whether {@code limit} has a value within its range. */
  public static boolean hasValidValue(StepLimit limit) {
    return limit.hasCount()
        ? limit.getCount() >= 1 && limit.getCount() <= MAX_COUNT
        : limit.getPerSecond() >= MIN_PER_SECOND && limit.getPerSecond() <= MAX_PER_SECOND;
  }

  /** Returns the rate or the count. */
  public static double getValue(StepLimit limit) {
    return limit.hasCount() ? limit.getCount() : limit.getPerSecond();
  }

  public static String formatKind(StepLimit limit) {
    return limit.hasCount() ? "concurrency" : "rate";
  }

  /** Returns a string that is equal for all values of one limit. */
  public static String formatId(StepLimit limit) {
    return (limit.hasCount() ? "c" : "r") + limit.getName().length() + ":" + limit.getName();
  }

  /** Returns the time between two permits of a rate limit. */
  public static long computeIntervalNanos(StepLimit limit) {
    return (long) Math.ceil(1e9 / limit.getPerSecond());
  }

  /** Returns whether {@code commit} passes the step for which the run may have had a permit. */
  public static boolean usesPermit(CommitTask commit) {
    return commit.getEndCase() != CommitTask.EndCase.END_NOT_SET
        || !commit.getEntriesList().stream().allMatch(HistoryEntry::hasMarker);
  }
}
