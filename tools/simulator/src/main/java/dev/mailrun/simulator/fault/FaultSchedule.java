package dev.mailrun.simulator.fault;

import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Clients;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Decides when faults begin and end. Faults overlap, and a third of them strike the leader that has
 * just acknowledged a send.
 */
public final class FaultSchedule {
  private static final int MAX_FAULT_COUNT = 12;
  private static final List<FaultKind> SHARED_NODE_FAULTS =
      List.of(
          FaultKind.POWER_LOSS,
          FaultKind.POWER_LOSS,
          FaultKind.EMPTY_DISK,
          FaultKind.CORRUPT_FILE,
          FaultKind.RESTORED_VOLUME,
          FaultKind.RESTORED_OLD_VOLUME);
  private static final List<FaultKind> CRASHES =
      List.of(
          FaultKind.KILL_NODE,
          FaultKind.POWER_LOSS,
          FaultKind.POWER_LOSS_DURING_IO,
          FaultKind.CLUSTER_POWER_LOSS);

  /** Wall clocks with this error in opposite directions still agree at a start of all nodes. */
  private static final Duration MAX_TOLERATED_WALL_ERROR = Duration.ofMillis(450);

  private static final Duration STAGE_POLL_INTERVAL = Duration.ofMillis(1);
  private static final List<Latency> DURATIONS =
      List.of(
          Latency.ofMillis(0, 100), Latency.ofMillis(100, 1_500), Latency.ofMillis(1_500, 5_000));

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Clients clients;
  private final SplittableRandom random;
  private final Faults faults;
  private final List<Runnable> endActions = new ArrayList<>();
  private final Map<String, Long> counters = new TreeMap<>();
  private boolean majorityDestroyed;
  private boolean healed;

  public FaultSchedule(
      Scheduler scheduler, SimulatedCluster cluster, Clients clients, SplittableRandom random) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.clients = clients;
    this.random = random;
    this.faults = new Faults(scheduler, cluster, random);
  }

  /** Returns how often each kind of fault occurred. */
  public Map<String, Long> collectCounters() {
    Map<String, Long> result = new TreeMap<>(counters);
    result.put("seeds.with_clock_lag", getMaxClockLag().isZero() ? 0L : 1L);
    return result;
  }

  /** Returns how far the faults so far can have made cluster time lag behind true time. */
  public Duration getMaxClockLag() {
    return faults.getMaxClockLag();
  }

  /** Copies each disk when it has its first replica, so that every peer learns of a later state. */
  public void takeOldBackups() {
    List<SimulatedNode> remaining = new ArrayList<>(faults.listNodes());
    scheduler.runUntil(
        () -> {
          remaining.removeIf(this::takeOldBackup);
          return remaining.isEmpty();
        },
        Duration.ofSeconds(1));
  }

  private boolean takeOldBackup(SimulatedNode node) {
    boolean hasReplica = !node.listReplicas().isEmpty();
    if (hasReplica) {
      faults.takeBackup(FaultKind.RESTORED_OLD_VOLUME, node);
    }
    return hasReplica;
  }

  /** In a quarter of the seeds, the nodes get witness directories at their next start. */
  public void drawWitnessDirectories() {
    if (random.nextInt(4) == 0) {
      cluster.getNodes().forEach(SimulatedNode::addWitnessDirectory);
    }
  }

  /** Plans faults of a few random kinds, so that rare combinations repeat within one seed. */
  public void planRandomFaults(Duration period, FaultKind... requiredKinds) {
    List<FaultKind> kinds = new ArrayList<>(List.of(requiredKinds));
    Stream.generate(() -> faults.draw(List.of(FaultKind.values())))
        .limit(random.nextInt(2, 8))
        .forEach(kinds::add);
    Latency time = new Latency(0, period.toNanos());
    for (FaultKind kind :
        List.of(FaultKind.RESTORED_FILES, FaultKind.RESTORED_VOLUME, FaultKind.RESTORED_STORE)) {
      for (SimulatedNode node :
          kinds.contains(kind) ? faults.listNodes() : List.<SimulatedNode>of()) {
        faults.takeBackup(kind, node);
        scheduler.schedule(time.draw(random), () -> faults.takeBackup(kind, node));
      }
    }
    for (int count = random.nextInt(2, MAX_FAULT_COUNT + 1); count > 0; count--) {
      FaultKind kind = faults.draw(kinds);
      if (kind == FaultKind.REMOVE_NODE) {
        faults.recordPlannedRemoval();
      }
      scheduler.schedule(time.draw(random), () -> injectRandomly(kind));
    }
  }

  /** Plans up to three faults of the given kinds, on any node. */
  public void planFaults(Duration period, List<FaultKind> kinds, Duration maxDuration) {
    for (int count = random.nextInt(4); count > 0; count--) {
      Duration duration = new Latency(0, maxDuration.toNanos()).draw(random);
      scheduler.schedule(
          new Latency(0, period.toNanos()).draw(random),
          () -> inject(faults.draw(kinds), faults.draw(faults.listNodes()), duration));
    }
  }

  private void injectRandomly(FaultKind kind) {
    Duration duration = faults.draw(DURATIONS).draw(random);
    if (random.nextInt(10) == 0) {
      switchQuorum(duration);
    } else if (random.nextInt(3) == 0) {
      clients.onNextAcceptance(
          run ->
              cluster.findLeader(run.getRunId()).ifPresent(node -> inject(kind, node, duration)));
    } else {
      inject(kind, faults.draw(faults.listNodes()), duration);
    }
  }

  /**
   * Lets a bare majority accept a send, and then makes another majority take over. The two overlap
   * in one node, which loses power or data at that moment.
   */
  private void switchQuorum(Duration duration) {
    List<SimulatedNode> nodes = new ArrayList<>(faults.listNodes());
    Collections.shuffle(nodes, random);
    int minorityCount = cluster.getShape().replicationFactor() / 2;
    if (nodes.size() <= 2 * minorityCount) {
      return;
    }
    SimulatedNode sharedNode = nodes.removeLast();
    boolean changesVolumeId = random.nextInt(3) == 0;
    if (changesVolumeId) {
      faults.takeBackupForNewVolume(sharedNode);
    } else {
      faults.takeBackup(FaultKind.RESTORED_VOLUME, sharedNode);
    }
    List<Runnable> reconnectActions = new ArrayList<>();
    for (SimulatedNode laggingNode : nodes.subList(0, minorityCount)) {
      reconnectActions.add(inject(FaultKind.ISOLATE_NODE, laggingNode, Duration.ofSeconds(4)));
    }
    reconnectActions.add(
        random.nextBoolean()
            ? inject(FaultKind.SLOW_DISK, sharedNode, Duration.ofSeconds(4))
            : () -> {});
    FaultKind kind = faults.draw(SHARED_NODE_FAULTS);
    Runnable switchOver =
        () -> {
          for (SimulatedNode holder : nodes.subList(minorityCount, 2 * minorityCount)) {
            inject(FaultKind.ISOLATE_NODE, holder, duration.plusSeconds(2));
          }
          inject(kind, sharedNode, Duration.ofMillis(10));
          reconnectActions.forEach(Runnable::run);
        };
    scheduler.schedule(
        DURATIONS.get(1).draw(random), () -> clients.onNextAcceptance(_ -> switchOver.run()));
  }

  /** Crashes the first node that reaches a random stage of a split or move. */
  public void planCrashAtRandomStage() {
    crashAtStage(faults.draw(List.of(ReconfigurationStage.values())));
  }

  private void crashAtStage(ReconfigurationStage stage) {
    for (SimulatedNode node : faults.listNodes()) {
      if (stage.isReachedBy(node)) {
        Duration duration = faults.draw(DURATIONS).draw(random);
        if (!inject(faults.draw(CRASHES), node, duration).equals(Faults.SKIPPED)) {
          counters.merge("crashes." + stage, 1L, Long::sum);
        }
        return;
      }
    }
    if (!healed) {
      scheduler.schedule(STAGE_POLL_INTERVAL, () -> crashAtStage(stage));
    }
  }

  /**
   * Destroys {@code nodes} at once and returns true, provided that every committed entry keeps a
   * copy. Their groups may then need a forced recovery.
   */
  public boolean tryDestroy(List<SimulatedNode> nodes) {
    if (!SurvivingCopies.exist(
        cluster, nodes.stream().map(SimulatedNode::getLastNodeId).toList())) {
      return false;
    }
    destroyNodes(nodes);
    return true;
  }

  public void destroyNodes(List<SimulatedNode> nodes) {
    scheduler.trace("FAULT", FaultKind.DESTROY_NODE, nodes);
    nodes.forEach(faults::destroyWithoutBudget);
    majorityDestroyed = true;
  }

  /** Injects a fault that ends after {@code duration}, with {@link #heal} or with the result. */
  public Runnable inject(FaultKind kind, SimulatedNode node, Duration duration) {
    if (healed) {
      return Faults.SKIPPED;
    }
    if (kind != FaultKind.SINGLE_WITNESS_ROLLBACK) {
      return track(kind, node, faults.inject(kind, node), duration);
    }
    Runnable endAction =
        new SingleWitnessRollback(scheduler, cluster, faults, random)
            .begin(node, faults.draw(faults.listNodes()));
    return track(kind, node, endAction, SingleWitnessRollback.DURATION);
  }

  /** Records a fault that has begun, and schedules its end. */
  private Runnable track(
      FaultKind kind, SimulatedNode node, Runnable endAction, Duration duration) {
    if (endAction.equals(Faults.SKIPPED)) {
      return endAction;
    }
    scheduler.trace("FAULT", kind, node, "for", duration);
    counters.merge("faults." + kind, 1L, Long::sum);
    Runnable tracedEndAction =
        () -> {
          scheduler.trace("END", kind, node);
          endAction.run();
        };
    endActions.add(tracedEndAction);
    Runnable endOnce =
        () -> {
          if (endActions.remove(tracedEndAction)) {
            tracedEndAction.run();
          }
        };
    scheduler.schedule(duration, endOnce);
    return endOnce;
  }

  /**
   * Ends all faults. With {@code keepOneNodeDown}, a bare majority must do if no data was lost, as
   * when two of three nodes die and only one returns.
   */
  public void heal(boolean keepOneNodeDown) {
    healed = true;
    boolean hasDataLoss = faults.hasDataLoss() || majorityDestroyed;
    endActions.forEach(Runnable::run);
    endActions.clear();
    restartNodes();
    cluster.getWorkers().forEach(SimulatedWorker::start);
    if (keepOneNodeDown && !hasDataLoss) {
      cluster.getNodes().stream()
          .filter(node -> node.getUptime().isZero())
          .findFirst()
          .ifPresent(SimulatedNode::losePower);
    }
    correctClocksIfTimeCannotResume();
    scheduler.trace("HEALTHY");
  }

  /**
   * After a restart of all nodes, time resumes only once the wall clocks of a majority of all nodes
   * agree. In any other state a wrong clock stays wrong, and must cause no lasting delay.
   */
  public void correctClocksIfTimeCannotResume() {
    List<SimulatedNode> nodes = cluster.getNodes();
    // An added node may not have joined, and a removed one may have left.
    List<SimulatedNode> runningMembers =
        nodes.stream()
            .limit(cluster.getShape().nodeCount())
            .filter(node -> node.getProcess() != null && !faults.isRemovalRequested(node))
            .toList();
    long correctClockCount =
        runningMembers.stream()
            .filter(
                node -> node.getMachine().getClock().isWallErrorWithin(MAX_TOLERATED_WALL_ERROR))
            .count();
    if (2 * correctClockCount <= nodes.size()
        && runningMembers.stream().noneMatch(this::hasSynchronizedClock)) {
      scheduler.trace("all wall clocks are corrected");
      nodes.forEach(node -> node.getMachine().getClock().setWallError(Duration.ZERO, 0));
    }
  }

  /** A process that has run since the start of the simulation was ready before the first fault. */
  private boolean hasSynchronizedClock(SimulatedNode node) {
    return node.isReady() || node.getUptime().toMillis() == scheduler.getElapsedMillis();
  }

  /** Returns all nodes but one that was told to leave and knows that it has left. */
  public List<SimulatedNode> listMembers() {
    return cluster.getNodes().stream()
        .filter(node -> node.isInMap() || !faults.isRemovalRequested(node))
        .toList();
  }

  /** Starts every node that is down and was not destroyed. */
  public void restartNodes() {
    faults.listNodes().forEach(SimulatedNode::start);
  }

  /** Returns whether every node that lost data has been refilled, or else was destroyed. */
  public boolean hasRecovered() {
    return faults.hasDestroyedNode() || !faults.hasDataLoss();
  }
}
