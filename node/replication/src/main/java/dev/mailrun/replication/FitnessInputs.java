package dev.mailrun.replication;

import dev.mailrun.protocol.Fitness;

/** What the node knows about its fitness outside of replication. It is polled in every tick. */
public interface FitnessInputs {
  /** Returns how long the state machines now wait for a read from the store. */
  default long pollReadLatencyNanos() {
    return 0;
  }

  /** Returns the recent use of the loop's core or of all the node's cores, whichever is higher. */
  default int pollCpuLoadPercent() {
    return 0;
  }

  /** Returns whether the JVM is still compiling a leader's code, which counts as catching up. */
  default boolean isWarmingUp() {
    return false;
  }

  /** Returns NO_WORKERS or NO_CLIENTS if they reach other nodes but not this one, or else FIT. */
  default Fitness getReachability() {
    return Fitness.FITNESS_FIT;
  }
}
