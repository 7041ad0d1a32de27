package dev.mailrun.simulator.fault;

import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Clients;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Decides when faults begin and end. Faults overlap, and a third of them strike the leader that has
 * just acknowledged a send.
 *
 * <p>One combination is left out because it is undetectable: a loss of data that only peers can
 * notice, while the peers that know of that data are unreachable or have forgotten it. Such a fault
 * therefore overlaps no other until the node has restarted and heard from its peers.
 */
public final class FaultSchedule {
  private static final int MAX_FAULT_COUNT = 12;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Enough for a restarted node to hear from every peer. */
  private static final Duration WITNESS_TIME = Duration.ofMillis(700);

  private static final List<Latency> DURATIONS =
      List.of(
          Latency.ofMillis(0, 100), Latency.ofMillis(100, 1_500), Latency.ofMillis(1_500, 5_000));

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Clients clients;
  private final SplittableRandom random;
  private final Faults faults;
  private final List<Runnable> endActions = new ArrayList<>();
  private final Map<FaultKind, Long> injectedCounts = new EnumMap<>(FaultKind.class);
  private long exclusiveUntilNanos;
  private boolean healed;

  public FaultSchedule(
      Scheduler scheduler, SimulatedCluster cluster, Clients clients, SplittableRandom random) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.clients = clients;
    this.random = random;
    this.faults = new Faults(scheduler, cluster, random);
  }

  public Map<FaultKind, Long> getInjectedCounts() {
    return injectedCounts;
  }

  /** Call it while the cluster forms, so that every peer learns of a later state of each node. */
  public void takeOldBackups() {
    faults.listNodes().forEach(node -> faults.takeBackup(FaultKind.RESTORED_OLD_VOLUME, node));
  }

  /** Plans faults of a few random kinds, so that rare combinations repeat within one seed. */
  public void planRandomFaults(Duration period, FaultKind... requiredKinds) {
    List<FaultKind> kinds = new ArrayList<>(List.of(requiredKinds));
    Stream.generate(() -> faults.draw(List.of(FaultKind.values())))
        .limit(random.nextInt(2, 8))
        .forEach(kinds::add);
    Latency time = new Latency(0, period.toNanos());
    for (FaultKind kind : List.of(FaultKind.RESTORED_FILES, FaultKind.RESTORED_VOLUME)) {
      for (SimulatedNode node :
          kinds.contains(kind) ? faults.listNodes() : List.<SimulatedNode>of()) {
        faults.takeBackup(kind, node);
        scheduler.schedule(time.draw(random), () -> faults.takeBackup(kind, node));
      }
    }
    for (int count = random.nextInt(2, MAX_FAULT_COUNT + 1); count > 0; count--) {
      FaultKind kind = faults.draw(kinds);
      scheduler.schedule(time.draw(random), () -> injectRandomly(kind));
    }
  }

  private void injectRandomly(FaultKind kind) {
    Duration duration = faults.draw(DURATIONS).draw(random);
    if (random.nextInt(3) == 0) {
      clients.onNextAcceptance(
          run ->
              cluster.findLeader(run.getRunId()).ifPresent(node -> inject(kind, node, duration)));
    } else {
      inject(kind, faults.draw(faults.listNodes()), duration);
    }
  }

  /** Injects a fault that ends after {@code duration}, or with {@link #heal}. */
  public void inject(FaultKind kind, SimulatedNode node, Duration duration) {
    if (healed) {
      return;
    }
    if (scheduler.getNowNanos() < exclusiveUntilNanos
        || (kind.isLocallyInvisible() && !isQuiet())) {
      scheduler.schedule(RETRY_DELAY, () -> inject(kind, node, duration));
    } else {
      begin(kind, node, kind.isLocallyInvisible() ? duration.dividedBy(10) : duration);
    }
  }

  private boolean isQuiet() {
    return endActions.isEmpty()
        && cluster.getNodes().stream()
            .allMatch(node -> node.getUptime().compareTo(WITNESS_TIME) > 0 && !node.hasSlowDisk());
  }

  private void begin(FaultKind kind, SimulatedNode node, Duration duration) {
    Runnable endAction = faults.inject(kind, node);
    if (endAction.equals(Faults.SKIPPED)) {
      return;
    }
    if (kind.isLocallyInvisible()) {
      exclusiveUntilNanos = scheduler.getNowNanos() + duration.plus(WITNESS_TIME).toNanos();
    }
    scheduler.trace("FAULT", kind, node, "for", duration);
    injectedCounts.merge(kind, 1L, Long::sum);
    Runnable tracedEndAction =
        () -> {
          scheduler.trace("END", kind, node);
          endAction.run();
        };
    endActions.add(tracedEndAction);
    scheduler.schedule(
        duration,
        () -> {
          if (endActions.remove(tracedEndAction)) {
            tracedEndAction.run();
          }
        });
  }

  /**
   * Ends all faults. With {@code keepOneNodeDown}, a bare majority must do if no data was lost, as
   * when two of three nodes die and only one returns.
   */
  public void heal(boolean keepOneNodeDown) {
    healed = true;
    boolean hasDataLoss = faults.hasDataLoss();
    endActions.forEach(Runnable::run);
    endActions.clear();
    restartNodes();
    cluster.getWorkers().forEach(SimulatedWorker::start);
    if (keepOneNodeDown && !hasDataLoss) {
      cluster.getNodes().stream()
          .filter(node -> node.getUptime().isZero())
          .filter(_ -> cluster.getNodes().stream().allMatch(FaultSchedule::hasCorrectClock))
          .findFirst()
          .ifPresent(SimulatedNode::losePower);
    }
    scheduler.trace("HEALTHY");
  }

  private static boolean hasCorrectClock(SimulatedNode node) {
    return node.getMachine().getClock().isWallCorrect();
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
