package dev.mailrun.server;

import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.protocol.MachineUptime;
import java.util.List;
import java.util.function.Supplier;

/** A clock with the supplied intervals, and neither an epoch nor uptimes. */
public record StubClusterClock(Supplier<ClusterClock.Interval> intervals) implements ClusterClock {
  @Override
  public Interval getInterval() {
    return intervals.get();
  }

  @Override
  public void onWorkerUptime(long instanceId, long uptimeNanos, long maxAgeMillis) {}

  @Override
  public long getEpoch() {
    return 0;
  }

  @Override
  public List<MachineUptime> listUptimes(long notBeforeNanos, long notAfterNanos) {
    return List.of();
  }
}
