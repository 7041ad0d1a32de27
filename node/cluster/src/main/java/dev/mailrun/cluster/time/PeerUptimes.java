package dev.mailrun.cluster.time;

import dev.mailrun.cluster.wire.ClockMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Relates the uptime of each peer's machine to cluster time. The machine's monotonic clock outlives
 * the peer's process, so a restarted peer can prove that this node was suspended.
 */
final class PeerUptimes {
  private record Reading(long bootId, long uptimeNanos, long earliestNanos) {
    long extrapolateTo(ClockMessage message) {
      long elapsedNanos = Math.max(message.getUptimeNanos() - uptimeNanos, 0);
      return earliestNanos + elapsedNanos - MachineClocks.getMaxDrift(elapsedNanos);
    }
  }

  private final Map<Integer, Reading> readingsByNodeId = new HashMap<>();

  /** Returns a lower bound on the true time of a restarted peer's {@code message}, or 0. */
  long computeEarliestNanos(int nodeId, ClockMessage message) {
    Reading reading = findReading(nodeId, message);
    return reading != null && message.getRestarted() ? reading.extrapolateTo(message) : 0;
  }

  /** Uptimes are not comparable across a reboot, or a container's move to another machine. */
  private @Nullable Reading findReading(int nodeId, ClockMessage message) {
    Reading reading = readingsByNodeId.get(nodeId);
    return reading != null && reading.bootId() == message.getBootId() ? reading : null;
  }

  void clear() {
    readingsByNodeId.clear();
  }

  void recordReading(int nodeId, ClockMessage message, ClockMembers members) {
    if (message.getBootId() != MachineClocks.UNKNOWN_BOOT_ID && !message.getRestarted()) {
      long earliestNanos = message.getSteadyTimeNanos() - message.getUncertaintyNanos();
      Reading previous = findReading(nodeId, message);
      // An earlier reading is tighter if a slow reply has widened the peer's agreement since.
      if (previous != null && previous.extrapolateTo(message) <= message.getSteadyTimeNanos()) {
        earliestNanos = Math.max(earliestNanos, previous.extrapolateTo(message));
      }
      readingsByNodeId.put(
          nodeId, new Reading(message.getBootId(), message.getUptimeNanos(), earliestNanos));
    }
    if (readingsByNodeId.size() > members.getCount()) {
      readingsByNodeId.keySet().retainAll(Set.copyOf(members.otherNodeIds()));
    }
  }
}
