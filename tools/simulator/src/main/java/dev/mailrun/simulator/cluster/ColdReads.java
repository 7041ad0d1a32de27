package dev.mailrun.simulator.cluster;

import dev.mailrun.simulator.runtime.Latency;

/** Charges a node for each run that it loads, so that executing commands can saturate it. */
final class ColdReads {
  private long nanosPerRun;
  private long unchargedNanos;

  void setNanosPerRun(long nanosPerRun) {
    this.nanosPerRun = nanosPerRun;
  }

  /** Returns whether the lookup of one run misses the page cache. */
  boolean recordLookup() {
    unchargedNanos += nanosPerRun;
    return nanosPerRun > 0;
  }

  /** Returns {@code latency} plus the cost of the lookups since the previous call. */
  Latency chargeLookups(Latency latency) {
    long nanos = unchargedNanos;
    unchargedNanos = 0;
    return new Latency(latency.minNanos() + nanos, latency.maxNanos() + nanos);
  }
}
