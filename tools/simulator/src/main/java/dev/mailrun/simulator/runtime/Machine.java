package dev.mailrun.simulator.runtime;

import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A host on the simulated network, which runs one process at a time. */
public final class Machine {
  /** From a fast retransmission to Linux's shortest retransmission timeout. */
  private static final Latency LOSS_RECOVERY_DELAY = Latency.ofMillis(5, 200);

  final SimulatedNetwork network;
  final SplittableRandom random;

  /** By target. They are counts, so that overlapping partitions end independently. */
  final Map<Machine, Integer> blockCounts = new HashMap<>();

  boolean powered = true;
  private int regionIndex;
  Latency extraNetworkLatency = Latency.NONE;
  double peerFrameFaultProbability;
  private double packetLossProbability;
  private long bytesPerSecond = Long.MAX_VALUE;
  private long linkIdleNanos;

  private final Map<String, String> hostOverrides = new HashMap<>();
  private final String name;
  private final MachineClock clock;
  UnaryOperator<MessageLite> frameTransformer = UnaryOperator.identity();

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

  /**
   * Makes {@code host} lead to {@code target} on this machine, as a line of its hosts file does.
   */
  public void overrideHost(String host, Machine target) {
    hostOverrides.put(host, target.name);
  }

  String resolveAddress(String address) {
    String host = hostOverrides.get(address.substring(0, address.lastIndexOf(':')));
    return host == null ? address : replaceHost(address, host);
  }

  /** Returns the port of {@code address} on this machine. */
  String getLocalAddress(String address) {
    return replaceHost(address, name);
  }

  private static String replaceHost(String address, String host) {
    return host + address.substring(address.lastIndexOf(':'));
  }

  /** Returns an index into {@link SimulatedNetwork#REGION_NAMES}, which is 0 unless it was set. */
  public int getRegionIndex() {
    return regionIndex;
  }

  public void setRegionIndex(int regionIndex) {
    this.regionIndex = regionIndex;
  }

  /** Delays every frame that the machine sends. */
  public void setExtraNetworkLatency(Latency latency) {
    extraNetworkLatency = latency;
  }

  /** Delays this share of the frames that the machine sends until TCP has retransmitted them. */
  public void setPacketLossProbability(double probability) {
    packetLossProbability = probability;
  }

  /** Limits what the machine sends. All its connections share one queue. */
  public void setBytesPerSecond(long limit) {
    bytesPerSecond = limit;
    linkIdleNanos = 0;
  }

  /** Queues a frame on the machine's link, and returns for how long that delays it. */
  long enqueueFrame(int sizeBytes) {
    long nowNanos = network.scheduler.getNowNanos();
    linkIdleNanos = Math.max(linkIdleNanos, nowNanos) + getTransferNanos(sizeBytes);
    return linkIdleNanos - nowNanos;
  }

  long getTransferNanos(int sizeBytes) {
    return sizeBytes * 1_000_000_000L / bytesPerSecond;
  }

  /** Returns for how long a frame waits for the retransmission of a lost packet, or 0. */
  long drawLossDelayNanos() {
    boolean lost = packetLossProbability > 0 && random.nextDouble() < packetLossProbability;
    return lost ? LOSS_RECOVERY_DELAY.drawNanos(random) : 0;
  }

  /** Drops or repeats this share of the frames that the machine sends between peer ports. */
  public void setPeerFrameFaultProbability(double probability) {
    peerFrameFaultProbability = probability;
  }

  /** Rewrites each frame that this machine sends. */
  public void setFrameTransformer(UnaryOperator<MessageLite> transformer) {
    frameTransformer = transformer;
  }

  @Override
  public String toString() {
    return name;
  }
}
