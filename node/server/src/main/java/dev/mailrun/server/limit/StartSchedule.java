package dev.mailrun.server.limit;

import static dev.mailrun.server.limit.PermitValidity.DEFAULT_VALIDITY_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * Spaces the start times of a rate limit so that no second has more than 1.2 times the rate, plus
 * one. The steps that share a second with the step of an earlier permit have start times within
 * that permit's span: its validity and one second. So each span holds only that many start times.
 */
final class StartSchedule {
  /** One second, and 5 ms for the drift of clocks. */
  private static final long SECOND_NANOS = MILLISECONDS.toNanos(1_005);

  /** The end of the latest span of each length, if start times can still fall into it. */
  private final Map<Long, Long> spanEndsByLength = new HashMap<>();

  private long lastStartNanos;
  private boolean hasOwnStart;

  /**
   * Earlier leaders may have issued permits of {@code validityNanos} up to {@code lastStartNanos}.
   */
  StartSchedule(long lastStartNanos, long validityNanos) {
    this.lastStartNanos = lastStartNanos;
    addSpan(validityNanos);
  }

  /** Returns the earliest start time of the next permit. */
  long getNextStartNanos(long intervalNanos) {
    // A long interval does not delay a limit's first permit beyond the predecessors' spans.
    long gapNanos = hasOwnStart ? intervalNanos : 0;
    for (Map.Entry<Long, Long> span : spanEndsByLength.entrySet()) {
      double stretch = (double) span.getKey() / (DEFAULT_VALIDITY_NANOS + SECOND_NANOS);
      long stretchedNanos = (long) Math.ceil(intervalNanos * stretch);
      gapNanos = Math.max(gapNanos, Math.min(stretchedNanos, span.getValue() - lastStartNanos));
    }
    return lastStartNanos + gapNanos;
  }

  /** Returns whether the step of an issued permit may share a second with one that starts now. */
  boolean hasOpenSpan(long nowNanos) {
    return spanEndsByLength.values().stream().anyMatch(endNanos -> endNanos - nowNanos > 0);
  }

  void addStart(long startNanos, long validityNanos) {
    lastStartNanos = startNanos;
    hasOwnStart = true;
    spanEndsByLength.values().removeIf(endNanos -> endNanos - startNanos <= 0);
    addSpan(validityNanos);
  }

  private void addSpan(long validityNanos) {
    long lengthNanos = validityNanos + SECOND_NANOS;
    spanEndsByLength.put(lengthNanos, lastStartNanos + lengthNanos);
  }
}
