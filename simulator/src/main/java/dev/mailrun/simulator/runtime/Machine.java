package dev.mailrun.simulator.runtime;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** A host on the simulated network, which runs one process at a time. */
public final class Machine {
  final SimulatedNetwork network;
  final SplittableRandom random;

  /** By target. They are counts, so that overlapping partitions end independently. */
  final Map<Machine, Integer> blockCounts = new HashMap<>();

  boolean powered = true;
  Latency extraNetworkLatency = Latency.NONE;
  double peerFrameFaultProbability;

  private final String name;
  private final MachineClock clock;

  Machine(SimulatedNetwork network, String name, SplittableRandom random) {
    this.network = network;

    this.name = name;
    this.random = random;
    this.clock = new MachineClock(network.scheduler, random);
  }

  public MachineClock getClock() {
    return clock;
  }

  /** Powers the machine on. {@code onFailure} receives what a task of the process throws. */
  public SimulatedProcess startProcess(Consumer<Throwable> onFailure) {
    powered = true;
    network.resumeStalledConnections();
    return new SimulatedProcess(this, onFailure);
  }

  /** Delays every frame that the machine sends. */
  public void setExtraNetworkLatency(Latency latency) {
    extraNetworkLatency = latency;
  }

  /** Drops or repeats this share of the frames that the machine sends between peer ports. */
  public void setPeerFrameFaultProbability(double probability) {
    peerFrameFaultProbability = probability;
  }

  @Override
  public String toString() {
    return name;
  }
}
