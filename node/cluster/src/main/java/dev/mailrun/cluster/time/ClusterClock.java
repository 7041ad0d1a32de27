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

  /**
   * Identifies the start at which the wall clocks last established cluster time. It is 0 if
   * unknown, or if nodes of an earlier release did that.
   */
  long getEpoch();

  /**
   * Returns bounds on the uptimes of this machine, the sampled peers and the workers, at an instant
   * between two readings of {@link MachineClocks#monotonicNanos}.
   */
  List<MachineUptime> listUptimes(long notBeforeNanos, long notAfterNanos);

  /**
   * Asks {@code nodeId} for its upper bound of true time. The answer, which may never arrive, is
   * reported to the listener with {@code round}, a positive number that does not decrease.
   */
  void requestUpperBound(int nodeId, long round);

  void setUpperBoundListener(UpperBoundListener listener);

  /** Receives the answers to {@link #requestUpperBound}. */
  interface UpperBoundListener {
    /**
     * For the next 3 s, each interval with its possible lag reaches a bound that {@code nodeId} has
     * read since the request.
     */
    void onUpperBound(int nodeId, long round);
  }

  /**
   * Takes a worker's bounds. By themselves they move nothing: they have the interval confirmed
   * again, or support this node's wall clock.
   */
  default void onWitnessedTime(WitnessedTime time) {}

  /**
   * Takes a reading of a worker's monotonic clock, for each of its frames. An {@code instanceId} of
   * 0 stands for a frame without a reading.
   */
  void onWorkerUptime(long instanceId, long uptimeNanos, long maxAgeMillis);

  /**
   * Lower bounds on true time that a worker has carried forward on its monotonic clock.
   *
   * @param earliestMillis the bound that derives from {@code receivedMillis}, of any epoch
   * @param epochEarliestMillis the bound that derives from the cluster time of {@code epoch}
   */
  record WitnessedTime(
      long earliestMillis, long receivedMillis, long epoch, long epochEarliestMillis) {}

  /**
   * Milliseconds since the epoch, rounded outward: earliest ≤ true time ≤ latest +
   * possibleLagMillis.
   *
   * @param possibleLagMillis normally 0; how far a majority of wall clocks is beyond {@code latest}
   *     after a suspension of those machines or a wrong step, which no node can tell apart
   */
  record Interval(long earliest, long latest, long possibleLagMillis) {}
}
