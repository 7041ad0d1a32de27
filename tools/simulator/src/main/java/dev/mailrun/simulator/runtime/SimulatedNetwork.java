package dev.mailrun.simulator.runtime;

import com.google.protobuf.MessageLite;
import dev.mailrun.transport.ConnectionHandler;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The machines and the directed links between them. Addresses have the form machine:port. */
public final class SimulatedNetwork {
  /** Only frames on this port may be dropped or repeated within a connection. */
  public static final String PEER_PORT_SUFFIX = ":7422";

  public static final List<String> REGION_NAMES = List.of("east", "central", "west");

  /** By the indexes of two regions. */
  private static final int[][] ROUND_TRIP_MILLIS = {{0, 20, 60}, {20, 0, 70}, {60, 70, 0}};

  record Listener(SimulatedProcess process, Supplier<ConnectionHandler> handlerFactory) {}

  final Scheduler scheduler;

  private final SplittableRandom random;
  private final Latency baseLatency;
  private final List<Machine> machines = new ArrayList<>();
  private final Map<String, Machine> machinesByName = new HashMap<>();
  private final Map<String, Listener> listeners = new HashMap<>();
  private final List<SimulatedConnection> stalledConnections = new ArrayList<>();
  private Consumer<MessageLite> frameListener = _ -> {};

  public SimulatedNetwork(Scheduler scheduler, SplittableRandom random, Latency baseLatency) {
    this.scheduler = scheduler;
    this.random = random;
    this.baseLatency = baseLatency;
  }

  /** Adds a listener that sees every frame when it is sent. */
  public void addFrameListener(Consumer<MessageLite> listener) {
    frameListener = frameListener.andThen(listener);
  }

  void onFrameSent(MessageLite message) {
    frameListener.accept(message);
  }

  public Machine addMachine(String name) {
    Machine machine = new Machine(this, name, random.split());
    machines.add(machine);
    machinesByName.put(name, machine);
    return machine;
  }

  public List<Machine> getMachines() {
    return List.copyOf(machines);
  }

  /**
   * Holds back what {@code sources} send to {@code targets}, as TCP does while packets are lost.
   *
   * @return an action that ends the block
   */
  public Runnable block(List<Machine> sources, List<Machine> targets) {
    addBlockCount(sources, targets, 1);
    return () -> {
      addBlockCount(sources, targets, -1);
      resumeStalledConnections();
    };
  }

  /** Blocks both directions between two sides, and returns an action that ends the partition. */
  public Runnable partition(List<Machine> side, List<Machine> otherSide) {
    Runnable unblockOutbound = block(side, otherSide);
    Runnable unblockInbound = block(otherSide, side);
    return () -> {
      unblockOutbound.run();
      unblockInbound.run();
    };
  }

  private void addBlockCount(List<Machine> sources, List<Machine> targets, int increment) {
    for (Machine source : sources) {
      for (Machine target : targets) {
        source.blockCounts.merge(target, source.equals(target) ? 0 : increment, Integer::sum);
      }
    }
  }

  boolean canDeliver(Machine source, Machine target) {
    return target.powered && source.blockCounts.getOrDefault(target, 0) == 0;
  }

  long drawArrivalNanos(Machine source, Machine target) {
    return scheduler.getNowNanos()
        + ROUND_TRIP_MILLIS[source.getRegionIndex()][target.getRegionIndex()] * 1_000_000L / 2
        + baseLatency.drawNanos(random)
        + source.extraNetworkLatency.drawNanos(random);
  }

  Machine getMachine(String address) {
    return Objects.requireNonNull(findMachine(address), address);
  }

  @Nullable Machine findMachine(String address) {
    return machinesByName.get(address.substring(0, address.lastIndexOf(':')));
  }

  Closeable listen(String address, Listener listener) {
    listeners.put(address, listener);
    return () -> listeners.remove(address, listener);
  }

  @Nullable Listener findListener(String address) {
    Listener listener = listeners.get(address);
    return listener != null && listener.process().isAlive() ? listener : null;
  }

  void addStalledConnection(SimulatedConnection connection) {
    stalledConnections.add(connection);
  }

  void resumeStalledConnections() {
    stalledConnections.forEach(SimulatedConnection::scheduleRetransmission);
    stalledConnections.clear();
  }
}
