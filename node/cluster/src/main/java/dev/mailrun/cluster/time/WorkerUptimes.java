package dev.mailrun.cluster.time;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.MachineUptime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The monotonic clocks of the workers that have recently sent a frame. Only the worker that opened
 * a wait can tell whether that preceded a suspension, so all workers are listed or none.
 */
final class WorkerUptimes {
  static final int MAX_WORKER_COUNT = 16;
  static final long LIFETIME_NANOS = SECONDS.toNanos(3);

  private record Sample(UptimeReading reading, long receiveTime) {}

  private final Map<Long, Sample> samplesByInstanceId = new TreeMap<>();
  private long incompleteUntilTime;

  /** An {@code instanceId} of 0 stands for a frame without a reading. */
  void recordReading(long instanceId, long uptimeNanos, long maxAgeMillis, long now) {
    if (samplesByInstanceId.size() == MAX_WORKER_COUNT) {
      removeExpiredSamples(now);
    }
    if (instanceId == 0
        || (samplesByInstanceId.size() == MAX_WORKER_COUNT
            && !samplesByInstanceId.containsKey(instanceId))) {
      incompleteUntilTime = now + 2 * LIFETIME_NANOS;
      return;
    }
    long requestTime = now - SteadyClock.toNanos(maxAgeMillis + 1);
    var reading = new UptimeReading(MachineClocks.UNKNOWN_BOOT_ID, uptimeNanos, requestTime);
    Sample previous = samplesByInstanceId.get(instanceId);
    // The frames of a worker's old and new connections arrive in any order.
    if (previous != null && previous.reading.uptimeNanos() > uptimeNanos) {
      reading = previous.reading;
    }
    samplesByInstanceId.put(instanceId, new Sample(reading, now));
  }

  /** Returns the bounds at an instant between two monotonic times. */
  List<MachineUptime> listUptimes(long notBefore, long notAfter) {
    removeExpiredSamples(notAfter);
    if (notAfter < incompleteUntilTime
        || samplesByInstanceId.values().stream()
            .anyMatch(sample -> sample.receiveTime > notBefore)) {
      return List.of();
    }
    return samplesByInstanceId.entrySet().stream()
        .map(
            entry ->
                entry.getValue().reading.toMessage(0, notAfter).toBuilder()
                    .setWorkerInstanceId(entry.getKey())
                    .build())
        .toList();
  }

  private void removeExpiredSamples(long now) {
    for (var samples = samplesByInstanceId.values().iterator(); samples.hasNext(); ) {
      long expiryTime = samples.next().receiveTime + LIFETIME_NANOS;
      if (now > expiryTime) {
        samples.remove();
        // Other readings may be as old as the last wait that this worker opened.
        incompleteUntilTime = Math.max(incompleteUntilTime, expiryTime + LIFETIME_NANOS);
      }
    }
  }
}
