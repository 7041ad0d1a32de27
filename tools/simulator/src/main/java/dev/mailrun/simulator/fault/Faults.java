package dev.mailrun.simulator.fault;

import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.SetIntentRequest;
import dev.mailrun.protocol.NodeIntent;
import dev.mailrun.simulator.cluster.NodeStorage;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.MachineClock;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.runtime.SimulatedNetwork;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Injects single faults. Each injection returns the action that ends the fault. */
final class Faults {
  /** Returned when the budget or the state of the target rules the fault out. */
  static final Runnable SKIPPED = () -> {};

  private static final List<Duration> CLOCK_JUMPS =
      List.of(Duration.ofHours(1), Duration.ofSeconds(3), Duration.ofMillis(300));

  private static final Duration ERROR_HANDLING_TIME = Duration.ofMillis(1);

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final SplittableRandom random;
  private final DataLossBudget dataLossBudget;
  private final ClockBudget clockBudget;
  private final Map<FaultKind, Map<SimulatedNode, NodeStorage>> backups =
      new EnumMap<>(FaultKind.class);
  private final List<SimulatedNode> destroyedNodes = new ArrayList<>();
  private final List<SimulatedNode> removedNodes = new ArrayList<>();

  Faults(Scheduler scheduler, SimulatedCluster cluster, SplittableRandom random) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.network = cluster.getNetwork();
    this.random = random;
    this.dataLossBudget = new DataLossBudget(cluster);
    this.clockBudget = new ClockBudget(scheduler, cluster);
  }

  /** Returns the nodes that were not destroyed. */
  List<SimulatedNode> listNodes() {
    return cluster.getNodes().stream().filter(node -> !destroyedNodes.contains(node)).toList();
  }

  boolean hasDataLoss() {
    return !dataLossBudget.isUnused();
  }

  void recordPlannedRemoval() {
    clockBudget.recordPlannedRemoval();
  }

  Duration getMaxClockLag() {
    return clockBudget.getMaxLag();
  }

  boolean hasDestroyedNode() {
    return !destroyedNodes.isEmpty();
  }

  boolean isRemovalRequested(SimulatedNode node) {
    return removedNodes.contains(node);
  }

  /** Takes the backup that a later fault of {@code kind} restores. */
  void takeBackup(FaultKind kind, SimulatedNode node) {
    NodeStorage storage = node.getStorage();
    getBackups(kind)
        .put(node, kind == FaultKind.RESTORED_FILES ? storage.copyFiles() : storage.copyBlocks());
  }

  /** Takes the snapshot of a {@link FaultKind#RESTORED_VOLUME} that gets another volume ID. */
  void takeBackupForNewVolume(SimulatedNode node) {
    getBackups(FaultKind.RESTORED_VOLUME).put(node, node.getStorage().copyToNewVolume());
  }

  private Map<SimulatedNode, NodeStorage> getBackups(FaultKind kind) {
    return backups.computeIfAbsent(kind, _ -> new HashMap<>());
  }

  <T> T draw(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  Runnable inject(FaultKind kind, SimulatedNode node) {
    Machine machine = node.getMachine();
    List<Machine> target = List.of(machine);
    return switch (kind) {
      case KILL_NODE -> stop(node, node::kill);
      case POWER_LOSS -> stop(node, node::losePower);
      case POWER_LOSS_DURING_IO -> restartAfter(node, node::losePowerDuringIo);
      case CLUSTER_POWER_LOSS -> cutPower(listNodes());
      case ZONE_POWER_LOSS -> cutPower(listZone(node));
      case GRACEFUL_RESTART -> restartAfter(node, node::shutDown);
      case PAUSE_NODE -> pause(node.getProcess());
      case SUSPEND_MACHINE -> suspend(node);
      case SUSPEND_CLUSTER -> suspendCluster(node);
      case SLEEP_CLUSTER -> sleepCluster();
      case ISOLATE_NODE -> network.partition(target, listNodeMachines());
      case ONE_WAY_PARTITION ->
          random.nextBoolean()
              ? network.block(target, network.getMachines())
              : network.block(network.getMachines(), target);
      case PARTIAL_PARTITION -> network.partition(target, List.of(draw(listNodeMachines())));
      case RANDOM_PARTITION -> partitionRandomly();
      case RESET_CONNECTIONS -> resetConnections(node.getProcess());
      case SLOW_NETWORK ->
          slowNetwork(random.nextBoolean() ? machine : draw(network.getMachines()));
      case DROP_AND_REPEAT_FRAMES -> {
        machine.setPeerFrameFaultProbability(random.nextDouble(0.02, 0.5));
        yield () -> machine.setPeerFrameFaultProbability(0);
      }
      case SLOW_DISK -> slowDisks(random.nextBoolean() ? List.of(node) : listNodes());
      case FULL_DISK -> fillDisk(node);
      case FAILED_SYNC -> failSyncs(node);
      case EMPTY_DISK -> replaceStorage(node, NodeStorage::createEmpty);
      case RESTORED_FILES, RESTORED_OLD_VOLUME, RESTORED_VOLUME, RESTORED_STORE ->
          restoreBackup(kind, node);
      case CORRUPT_FILE -> replaceStorage(node, () -> corruptFile(node.getStorage()));
      case LOST_STORE -> replaceStorage(node, () -> node.getStorage().withEmptyStore());
      case DESTROY_NODE -> destroy(node);
      case CLOCK_JUMP -> breakClock(node, drawClockJump(), 0);
      case CLOCK_DRIFT -> breakClock(node, Duration.ZERO, random.nextDouble(-0.1, 0.1));
      case KILL_WORKER -> killWorker(draw(cluster.getWorkers()));
      case PAUSE_WORKER -> pause(draw(cluster.getWorkers()).getProcess());
      case BLOCK_HANDLERS -> draw(cluster.getWorkers()).blockHandlers();
      case SINGLE_WITNESS_ROLLBACK -> throw new IllegalArgumentException(kind + " needs a witness");
      case WORKER_CLOCK_JUMP -> {
        draw(cluster.getWorkers()).getMachine().getClock().setWallError(drawClockJump(), 0);
        yield Faults::keepFault;
      }
      case ADD_NODE -> {
        cluster.addNode();
        yield Faults::keepFault;
      }
      case DRAIN_NODE -> drain(node);
      case REMOVE_NODE -> remove(node);
    };
  }

  /** The end action of a fault that is instantaneous or permanent. */
  private static void keepFault() {}

  private List<Machine> listNodeMachines() {
    return listNodes().stream().map(SimulatedNode::getMachine).toList();
  }

  private List<SimulatedNode> listZone(SimulatedNode member) {
    return member.getZone().isEmpty()
        ? List.of(member)
        : listNodes().stream().filter(node -> node.getZone().equals(member.getZone())).toList();
  }

  private void start(SimulatedNode node) {
    if (!destroyedNodes.contains(node)) {
      node.start();
    }
  }

  private Runnable stop(SimulatedNode node, Runnable stopAction) {
    stopAction.run();
    return () -> start(node);
  }

  /** For a fault that stops the process some time later, or not at all. */
  private Runnable restartAfter(SimulatedNode node, Runnable fault) {
    SimulatedProcess process = node.getProcess();
    if (process == null) {
      return SKIPPED;
    }
    fault.run();
    return () -> {
      if (process.isAlive()) {
        node.kill();
      }
      start(node);
    };
  }

  private Runnable cutPower(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::losePower);
    return () -> nodes.forEach(this::start);
  }

  private static Runnable pause(@Nullable SimulatedProcess process) {
    if (process == null) {
      return SKIPPED;
    }
    process.pause(false);
    return process::resume;
  }

  private Runnable suspend(SimulatedNode node) {
    SimulatedProcess process = node.getProcess();
    if (process == null) {
      return SKIPPED;
    }
    clockBudget.recordSuspension(node, process);
    process.pause(true);
    return () -> {
      clockBudget.recordResumption();
      process.resume();
    };
  }

  private Runnable sleepCluster() {
    List<Runnable> wakeActions = new ArrayList<>();
    for (SimulatedNode node : listNodes()) {
      SimulatedProcess process = node.getProcess();
      MachineClock clock = node.getMachine().getClock();
      if (process != null && !process.isPaused()) {
        clock.beginSleep();
        process.pause(true);
        wakeActions.add(process::resume);
        wakeActions.add(clock::endSleep);
      }
    }
    return () -> wakeActions.forEach(Runnable::run);
  }

  private Runnable suspendCluster(SimulatedNode optionalNode) {
    boolean includesAll = random.nextBoolean();
    List<Runnable> resumeActions =
        listNodes().stream()
            .filter(node -> includesAll || !node.equals(optionalNode))
            .map(this::suspend)
            .toList();
    return () -> resumeActions.forEach(Runnable::run);
  }

  private Runnable partitionRandomly() {
    List<Machine> side = new ArrayList<>();
    List<Machine> otherSide = new ArrayList<>();
    network
        .getMachines()
        .forEach(machine -> (random.nextBoolean() ? side : otherSide).add(machine));
    scheduler.trace("partition", side, otherSide);
    return network.partition(side, otherSide);
  }

  private static Runnable resetConnections(@Nullable SimulatedProcess process) {
    if (process == null) {
      return SKIPPED;
    }
    process.resetConnections();
    return Faults::keepFault;
  }

  private Runnable slowNetwork(Machine machine) {
    machine.setExtraNetworkLatency(Latency.ofMillis(0, draw(List.of(10, 100, 1_200))));
    return () -> machine.setExtraNetworkLatency(Latency.NONE);
  }

  private Runnable slowDisks(List<SimulatedNode> nodes) {
    Latency latency = Latency.ofMillis(5, draw(List.of(50, 400, 2_000)));
    nodes.forEach(node -> node.setSlowDiskLatency(latency));
    return () -> nodes.forEach(node -> node.setSlowDiskLatency(null));
  }

  /** Leaves either no space, or less than the reserve at which the node refuses sends. */
  private Runnable fillDisk(SimulatedNode node) {
    NodeStorage storage = node.getStorage();
    node.expectIoErrors();
    storage
        .disk()
        .setCapacityBytes(storage.getUsedBytes() + (random.nextBoolean() ? 0 : 256 << 10));
    return () -> {
      storage.disk().setCapacityBytes(1L << 40);
      // A write that has just failed stops the process only when its loop handles the error.
      SimulatedProcess process = node.getProcess();
      if (process == null) {
        start(node);
      } else {
        scheduler.schedule(ERROR_HANDLING_TIME, () -> restartIfStopped(node, process));
      }
    };
  }

  private void restartIfStopped(SimulatedNode node, SimulatedProcess process) {
    if (!process.isAlive()) {
      start(node);
    }
  }

  private Runnable failSyncs(SimulatedNode node) {
    return restartAfter(
        node,
        () -> {
          node.expectIoErrors();
          node.getStorage().disk().failSyncs();
        });
  }

  private Runnable replaceStorage(SimulatedNode node, Supplier<NodeStorage> createStorage) {
    if (!dataLossBudget.tryCharge(node)) {
      return SKIPPED;
    }
    Runnable restart = stop(node, random.nextBoolean() ? node::kill : node::losePower);
    node.replaceStorage(createStorage.get());
    return restart;
  }

  private Runnable restoreBackup(FaultKind kind, SimulatedNode node) {
    NodeStorage backup = getBackups(kind).remove(node);
    if (backup == null) {
      return SKIPPED;
    }
    return replaceStorage(
        node,
        () ->
            kind == FaultKind.RESTORED_STORE
                ? new NodeStorage(node.getStorage().disk(), backup.store())
                : backup);
  }

  private NodeStorage corruptFile(NodeStorage storage) {
    scheduler.trace(storage.corruptFile(random));
    return storage;
  }

  private Runnable destroy(SimulatedNode node) {
    if (!dataLossBudget.tryCharge(node)) {
      return SKIPPED;
    }
    destroyWithoutBudget(node);
    return Faults::keepFault;
  }

  void destroyWithoutBudget(SimulatedNode node) {
    node.losePower();
    destroyedNodes.add(node);
  }

  private Duration drawClockJump() {
    return draw(CLOCK_JUMPS).multipliedBy(random.nextBoolean() ? 1 : -1);
  }

  /** Half of the wrong clocks stay wrong, which must cause no lasting delay. */
  private Runnable breakClock(SimulatedNode node, Duration error, double drift) {
    if (!clockBudget.tryBreakWallClock(node)) {
      return SKIPPED;
    }
    scheduler.trace(node, "has a clock error of", error, "and a drift of", drift);
    MachineClock clock = node.getMachine().getClock();
    clock.setWallError(error, drift);
    return random.nextBoolean() ? Faults::keepFault : () -> clock.setWallError(Duration.ZERO, 0);
  }

  private Runnable killWorker(SimulatedWorker worker) {
    if (random.nextBoolean()) {
      worker.kill();
    } else {
      worker.losePower();
    }
    return worker::start;
  }

  private Runnable drain(SimulatedNode node) {
    if (removedNodes.contains(node)) {
      return SKIPPED;
    }
    setIntent(node, NodeIntent.NODE_INTENT_DRAIN);
    return random.nextBoolean()
        ? Faults::keepFault
        : () -> setIntent(node, NodeIntent.NODE_INTENT_SERVE);
  }

  private Runnable remove(SimulatedNode node) {
    removedNodes.add(node);
    setIntent(node, NodeIntent.NODE_INTENT_REMOVE);
    return Faults::keepFault;
  }

  private void setIntent(SimulatedNode node, NodeIntent intent) {
    var request = SetIntentRequest.newBuilder().setNode(node.toString()).setIntent(intent);
    cluster.executeAdminRequest(
        draw(listNodes()),
        AdminRequest.newBuilder().setSetIntent(request).build(),
        response -> scheduler.trace(intent, "of", node, response.getError().getMessage()));
  }
}
