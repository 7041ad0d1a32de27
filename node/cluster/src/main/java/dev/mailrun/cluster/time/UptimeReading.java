package dev.mailrun.cluster.time;

import static dev.mailrun.cluster.time.SteadyClock.NANOS_PER_MILLI;

import dev.mailrun.protocol.MachineUptime;
import java.util.List;

/** A machine's uptime, which was read at or after this node's monotonic {@code requestTime}. */
record UptimeReading(long bootId, long uptimeNanos, long requestTime) {
  /**
   * Returns the bounds at an instant between the reading and {@code notAfter}. The lower one is not
   * extrapolated, because the machine may have been suspended since.
   */
  MachineUptime toMessage(int nodeId, long notAfter) {
    long ageNanos = notAfter - requestTime;
    long maxNanos = uptimeNanos + ageNanos + 2 * MachineClocks.getMaxDrift(ageNanos);
    return MachineUptime.newBuilder()
        .setNodeId(nodeId)
        .setBootId(bootId)
        .setMinMs(Math.floorDiv(uptimeNanos, NANOS_PER_MILLI))
        .setMaxMs(Math.ceilDiv(maxNanos, NANOS_PER_MILLI))
        .build();
  }

  /** Adds a peer's bounds with their age, unless the reading arrived after {@code notBefore}. */
  void addTo(
      List<MachineUptime> bounds, int nodeId, long receiveTime, long notBefore, long notAfter) {
    if (receiveTime <= notBefore) {
      long ageMillis = (notBefore - receiveTime) / NANOS_PER_MILLI;
      bounds.add(toMessage(nodeId, notAfter).toBuilder().setAgeMs(ageMillis).build());
    }
  }
}
