package dev.mailrun.simulator.history;

/**
 * The facts about a run that only ever advance. Once any client or handler has learned them, every
 * later read must reflect them.
 *
 * @param outcomeCount the number of script operations that are recorded and are not an open wait
 */
public record RunProgress(boolean started, long eventCount, int outcomeCount, boolean closed) {
  static final RunProgress NONE = new RunProgress(false, 0, 0, false);

  RunProgress merge(RunProgress other) {
    return new RunProgress(
        started || other.started,
        Math.max(eventCount, other.eventCount),
        Math.max(outcomeCount, other.outcomeCount),
        closed || other.closed);
  }

  boolean includes(RunProgress other) {
    return merge(other).equals(this);
  }
}
