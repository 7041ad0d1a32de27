package dev.mailrun.cluster.time;

import dev.mailrun.protocol.MachineUptime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Bounds on true time that a majority of clocks agree on. Confined to the node's loop. */
public interface ClusterClock {
  /** Returns the current bounds, or null while they are not confirmed. */
  @Nullable Interval getInterval();

  /** Returns whether the bounds are confirmed, apart from a confirmation of one round trip. */
  default boolean isAvailable() {
    return getInterval() != null;
  }

  /** Returns the time epoch of the bounds, which each correction by an operator raises. */
  long getEpoch();

  /**
   * Records that a log has reached {@code millis} in {@code epoch}. The clock adopts a higher
   * epoch, and has no bounds of that epoch that are more than 1 s below {@code millis}.
   */
  void recordLogTime(long epoch, long millis);

  /** Returns null unless a majority of wall clocks is known to agree. */
  @Nullable WallComparison compareToWallClocks();

  /**
   * Returns bounds on the uptimes of this machine and the sampled peers, at an instant between two
   * readings of {@link MachineClocks#monotonicNanos}.
   */
  List<MachineUptime> listUptimes(long notBeforeNanos, long notAfterNanos);

  /**
   * Asks {@code nodeId} for its upper bound of true time. The answer, which may never arrive, is
   * reported to the listener with {@code round}, a positive number that does not decrease.
   *
   * @param maxReplyDelayNanos if positive, the request leaves in the next SEND phase, and its
   *     answer may wait this long for another message to this node
   */
  void requestUpperBound(int nodeId, long round, long maxReplyDelayNanos);

  void setUpperBoundListener(UpperBoundListener listener);

  /** Receives the answers to {@link #requestUpperBound}. */
  interface UpperBoundListener {
    /**
     * Returns whether a deadline needs the answer. If so, each interval of the next 3 s reaches,
     * with its possible lag, a bound that {@code nodeId} has read since the request.
     */
    boolean acceptUpperBound(int nodeId, long round);
  }

  /**
   * Takes a lower bound on true time that a worker has carried forward on its monotonic clock. By
   * itself it moves nothing: it has the interval confirmed again, or supports this node's wall
   * clock.
   */
  default void onWorkerTime(long epoch, long earliestMillis) {}

  /**
   * Cluster time beside a majority of the wall clocks.
   *
   * @param aheadMillis how far cluster time or a log's time is ahead of them, or 0
   * @param awaitsCorrection whether there is no cluster time because a log's time is ahead
   */
  record WallComparison(long aheadMillis, boolean awaitsCorrection) {}

  /**
   * Milliseconds since the epoch, rounded outward: earliest ≤ true time ≤ latest +
   * possibleLagMillis.
   *
   * @param possibleLagMillis normally 0; how far true time is beyond {@code latest} if machines
   *     were suspended, which no node can tell from a wrong step of their wall clocks
   * @param isLagDisputed whether that lag is real only if both clocks of a machine have stopped
   */
  record Interval(long earliest, long latest, long possibleLagMillis, boolean isLagDisputed) {}
}
