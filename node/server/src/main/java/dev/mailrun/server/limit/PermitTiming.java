package dev.mailrun.server.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.Permit;

/**
 * The delays that one queue has measured, for its next request to a rate limit. It outlives the
 * queue, which is empty while its only run has a task.
 */
public final class PermitTiming {
  private static final long MARGIN_NANOS = MILLISECONDS.toNanos(20);

  long roundTripNanos;

  /** Whether the permits of the last grant had expired at its arrival. */
  boolean wasGrantLate;

  private long requiredValidityNanos;
  private long lastAnnouncementNanos = Long.MAX_VALUE;

  /** The measured duration of an announcement, or 0. */
  long announcementNanos;

  /** Notes the time from the dispatch of a task until its step's announcement was committed. */
  public void recordAnnouncement(long durationNanos) {
    // After one slow commit, the next announced step must not wait for long.
    announcementNanos = Math.min(durationNanos, lastAnnouncementNanos);
    lastAnnouncementNanos = durationNanos;
  }

  /** Returns how long before its start time the task of an at-most-once step should begin. */
  public long getLeadNanos() {
    // A request for permits also takes a round trip and a majority, but may be to this node.
    return lastAnnouncementNanos == Long.MAX_VALUE ? 2 * roundTripNanos : announcementNanos;
  }

  /**
   * Notes that {@code permit} has started no step, and could not have before {@code useNanos}.
   *
   * @param isRepeated whether the previous permit on the same path has expired too. That tells a
   *     lasting delay from a pause
   */
  public void recordMiss(Permit permit, long useNanos, boolean isRepeated) {
    // One paused worker at most doubles the validity.
    long increaseNanos =
        Math.min(useNanos - permit.getExpiresAtNanos() + MARGIN_NANOS, permit.getValidityNanos());
    if (increaseNanos > 0) {
      long nanos = permit.getValidityNanos() + increaseNanos;
      requiredValidityNanos =
          Math.max(
              requiredValidityNanos,
              isRepeated ? nanos : Math.min(nanos, PermitValidity.MAX_SINGLE_MISS_VALIDITY_NANOS));
    }
  }

  /** Returns what the misses since the previous call needed, or 0. */
  long takeRequiredValidityNanos() {
    long nanos = requiredValidityNanos;
    requiredValidityNanos = 0;
    return nanos;
  }
}
