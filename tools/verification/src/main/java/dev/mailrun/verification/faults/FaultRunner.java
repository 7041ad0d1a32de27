package dev.mailrun.verification.faults;

import static dev.mailrun.verification.trace.Fault.Scope.CLIENTS;
import static dev.mailrun.verification.trace.Fault.Scope.CRASH;
import static dev.mailrun.verification.trace.Fault.Scope.MAJORITY;
import static dev.mailrun.verification.trace.Fault.Scope.MINORITY;
import static dev.mailrun.verification.trace.Fault.Scope.NONE;
import static dev.mailrun.verification.trace.Fault.Scope.WORKER;
import static dev.mailrun.verification.trace.Fault.Scope.WORKERS;

import dev.mailrun.verification.trace.Fault;
import dev.mailrun.verification.trace.TrueTime;
import dev.mailrun.verification.workload.ManagedProcess;
import dev.mailrun.verification.workload.Task;
import dev.mailrun.verification.workload.WorkerPool;
import dev.mailrun.verification.workload.WorkloadSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Injects one fault at a time, in rounds that contain each kind once in a seeded order. The cluster
 * must become healthy by itself after each.
 */
public final class FaultRunner {
  /** Longer than the 5 s limit, so that the return of a node cannot hide a missed failover. */
  private static final Duration DOWN_TIME = Duration.ofSeconds(6);

  private static final Duration IMPAIRMENT_TIME = Duration.ofSeconds(10);

  /** Long enough for the controller to mark the nodes dead. */
  private static final Duration ZONE_OUTAGE = Duration.ofSeconds(20);

  private static final Duration WORKER_OUTAGE = Duration.ofSeconds(30);
  private static final Duration WORKER_KILL_INTERVAL = Duration.ofSeconds(3);
  private static final Duration WORKER_KILL_PERIOD = Duration.ofSeconds(12);
  private static final int CONNECTION_DROP_COUNT = 8;

  private final LocalCluster cluster;
  private final WorkerPool workers;
  private final WorkloadSettings workload;
  private final FaultLog log;
  private final Random random;
  private boolean recovered = true;

  public FaultRunner(
      LocalCluster cluster,
      WorkerPool workers,
      WorkloadSettings workload,
      FaultLog log,
      long seed) {
    this.cluster = cluster;
    this.workers = workers;
    this.workload = workload;
    this.log = log;
    random = new Random(seed);
  }

  /**
   * Injects {@code roundCount} rounds of faults, and further faults until {@code minDuration} has
   * passed, unless the cluster fails to recover.
   */
  public void injectFaults(
      List<FaultKind> kinds, int roundCount, Duration minDuration, Duration interval)
      throws IOException, InterruptedException {
    long endMillis = TrueTime.getMillis() + minDuration.toMillis();
    var round = new ArrayList<FaultKind>();
    try {
      for (int count = 0;
          count < roundCount * kinds.size() || TrueTime.getMillis() < endMillis;
          count++) {
        if (round.isEmpty()) {
          round.addAll(kinds);
          Collections.shuffle(round, random);
        }
        Thread.sleep(interval.plusMillis(random.nextInt(1_000)));
        cluster.waitUntilHealthy();
        injectFault(round.removeFirst());
        cluster.waitUntilHealthy();
      }
      Thread.sleep(interval);
    } catch (LocalCluster.NoRecoveryException e) {
      recovered = false;
      log.printProgress("FAILED: " + e.getMessage());
    }
  }

  public boolean hasRecovered() {
    return recovered;
  }

  private void injectFault(FaultKind kind) throws IOException, InterruptedException {
    var nodes = new ArrayList<>(cluster.getNodes());
    Collections.shuffle(nodes, random);
    LocalNode node = nodes.getFirst();
    switch (kind) {
      case KILL_NODE -> crashNode(kind, node, () -> Thread.sleep(random.nextInt(2_000)));
      case KILL_LEADER ->
          crashNode(kind, cluster.findBusiestLeader(), () -> Thread.sleep(DOWN_TIME));
      case KILL_IN_STORM -> killLeaderInStorm();
      case KILL_TWO -> killTwoAndReturnOne(node, nodes.getLast());
      case KILL_ALL -> killAndRestart(kind.toString(), nodes, nodes);
      case PAUSE_LEADER -> pauseLeader();
      case PAUSE_FOLLOWERS -> pauseFollowers();
      case ISOLATE_LEADER -> partitionLeader(kind.toString(), true, true);
      case ONE_WAY_PARTITION -> {
        boolean outbound = random.nextBoolean();
        partitionLeader(kind + (outbound ? " from" : " to"), outbound, !outbound);
      }
      case DELAYED_LINK -> slowLeaderLinks(kind, Duration.ofMillis(100), Long.MAX_VALUE);
      case CONGESTED_LINK -> slowLeaderLinks(kind, Duration.ZERO, 20_000);
      case NO_CLIENT_PATH -> partitionLeaderFromClients();
      case CUT_ZONE -> cutLeaderZone();
      case DROP_CONNECTIONS -> log.recordFault(CLIENTS, kind.toString(), this::dropConnections);
      case EMPTY_DISK ->
          crashNode(kind, node, () -> DiskFaults.deleteFiles(node.dataDirectory(), false));
      case RESTORED_DISK, ROLLED_BACK_DISK -> rollBackDisk(kind, node);
      case CORRUPT_DISK -> corruptDisk(node);
      case KILL_WORKERS -> killWorkersRepeatedly(kind, 1, WORKER_KILL_INTERVAL);
      case KILL_WORKER_EACH_SECOND -> killWorkersRepeatedly(kind, 1, Duration.ofSeconds(1));
      case KILL_SEVERAL_WORKERS ->
          killWorkersRepeatedly(
              kind, Math.max(2, workers.getWorkerCount() - 1), WORKER_KILL_INTERVAL);
      case PAUSE_WORKER ->
          log.recordFault(WORKER, kind.toString(), () -> workers.pauseWorker(DOWN_TIME, random));
      case STOP_ALL_WORKERS ->
          log.recordFault(
              WORKERS,
              kind.toString(),
              () -> workers.killWorkers(workers.getWorkerCount(), WORKER_OUTAGE, random));
      case ROLLING_RESTART -> restartNodesGracefully(nodes);
      case ROLLING_DEPLOY -> log.recordFault(NONE, kind.toString(), workers::deployNextRelease);
      case REBALANCE ->
          log.recordFault(
              NONE, kind + " " + node, () -> cluster.moveReplicasThroughSpareNode(node));
    }
  }

  private void restartNodesGracefully(List<LocalNode> nodes)
      throws IOException, InterruptedException {
    for (LocalNode node : nodes) {
      cluster.waitUntilHealthy();
      log.recordFault(
          CRASH,
          FaultKind.ROLLING_RESTART + " " + node,
          () -> {
            node.process().stop();
            cluster.startNodes(List.of(node));
          });
    }
  }

  private void crashNode(Object description, LocalNode node, Task whileDown)
      throws IOException, InterruptedException {
    log.recordFault(
        CRASH,
        description + " " + node,
        () -> {
          node.process().kill();
          whileDown.run();
          cluster.startNodes(List.of(node));
        });
  }

  private void killLeaderInStorm() throws IOException, InterruptedException {
    LocalNode leader = cluster.findBusiestLeader();
    long stormMillis = workload.getNextStormMillis(TrueTime.getMillis());
    TrueTime.sleepUntilMicros((stormMillis + random.nextInt(10, 60)) * 1_000);
    crashNode(FaultKind.KILL_IN_STORM, leader, () -> Thread.sleep(DOWN_TIME));
  }

  private void killTwoAndReturnOne(LocalNode returning, LocalNode absent)
      throws IOException, InterruptedException {
    killAndRestart(
        "kill-two: " + returning + " returns", List.of(returning, absent), List.of(returning));
    Thread.sleep(DOWN_TIME);
    crashNode("kill-two: return of", absent, () -> {});
  }

  private void killAndRestart(String description, List<LocalNode> killed, List<LocalNode> restarted)
      throws IOException, InterruptedException {
    log.recordFault(
        MAJORITY,
        description,
        () -> {
          cluster.killNodes(killed);
          Thread.sleep(random.nextInt(2_000));
          cluster.startNodes(restarted);
        });
  }

  /** The leader wakes with appends and requests from before its successor started to serve. */
  private void pauseLeader() throws IOException, InterruptedException {
    LocalNode leader = cluster.findBusiestLeader();
    Duration duration = Duration.ofMillis(random.nextInt(1_000, 7_000));
    log.recordFault(
        MINORITY,
        "pause-leader " + leader,
        () -> ManagedProcess.pauseAll(List.of(leader.process()), duration));
  }

  /** The leader proposes expiries that cannot commit, steps down, and is often elected again. */
  private void pauseFollowers() throws IOException, InterruptedException {
    LocalNode leader = cluster.findBusiestLeader();
    List<ManagedProcess> others =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(leader))
            .map(LocalNode::process)
            .toList();
    Duration duration = Duration.ofMillis(random.nextInt(1_000, 4_000));
    log.recordFault(
        MAJORITY, "pause-followers of " + leader, () -> ManagedProcess.pauseAll(others, duration));
  }

  /** Clients still reach the leader. Its held appends arrive after its successor has served. */
  private void partitionLeader(String description, boolean outbound, boolean inbound)
      throws IOException, InterruptedException {
    LocalNode leader = cluster.findBusiestLeader();
    int index = cluster.getNodes().indexOf(leader);
    NetworkProxy proxy = cluster.getProxy();
    log.recordFault(
        MINORITY,
        description + " " + leader,
        () -> {
          proxy.blockLinks(
              (sender, receiver) ->
                  sender != NetworkProxy.CLIENT
                      && receiver != NetworkProxy.CLIENT
                      && ((outbound && sender == index) || (inbound && receiver == index)));
          Thread.sleep(DOWN_TIME);
          proxy.unblockLinks();
        });
  }

  private void slowLeaderLinks(FaultKind kind, Duration delay, long bytesPerSecond)
      throws IOException, InterruptedException {
    LocalNode leader = cluster.findBusiestLeader();
    int index = cluster.getNodes().indexOf(leader);
    log.recordFault(
        MINORITY,
        kind + " " + leader,
        () -> {
          cluster.getProxy().setSlowLink(new NetworkProxy.SlowLink(index, delay, bytesPerSecond));
          Thread.sleep(IMPAIRMENT_TIME);
          cluster.getProxy().setSlowLink(NetworkProxy.SlowLink.NONE);
        });
  }

  /** The other nodes still reach the leader, so no election timeout replaces it. */
  private void partitionLeaderFromClients() throws IOException, InterruptedException {
    LocalNode leader = cluster.findBusiestLeader();
    Set<Integer> ends = Set.of(cluster.getNodes().indexOf(leader), NetworkProxy.CLIENT);
    NetworkProxy proxy = cluster.getProxy();
    log.recordFault(
        CLIENTS,
        FaultKind.NO_CLIENT_PATH + " " + leader,
        () -> {
          proxy.blockLinks((sender, receiver) -> ends.contains(sender) && ends.contains(receiver));
          Thread.sleep(IMPAIRMENT_TIME);
          proxy.unblockLinks();
        });
  }

  /** The return lasts until the zone has caught up, and has taken its leaderships back. */
  private void cutLeaderZone() throws IOException, InterruptedException {
    int zone = LocalCluster.getZone(cluster.getNodes().indexOf(cluster.findBusiestLeader()));
    IntPredicate isInside = end -> end != NetworkProxy.CLIENT && LocalCluster.getZone(end) == zone;
    NetworkProxy proxy = cluster.getProxy();
    log.recordFault(
        Fault.Scope.ZONE,
        FaultKind.CUT_ZONE + " " + zone + Fault.formatSlots(cluster.listLedSlots(zone)),
        () -> {
          proxy.blockLinks((sender, receiver) -> isInside.test(sender) != isInside.test(receiver));
          Thread.sleep(ZONE_OUTAGE);
          proxy.unblockLinks();
        });
    log.recordFault(Fault.Scope.RETURN, "return of zone " + zone, cluster::waitUntilHealthy);
  }

  /** Under load, each drop loses some answers and tasks whose outcomes are already recorded. */
  private void dropConnections() throws IOException, InterruptedException {
    for (int count = 0; count < CONNECTION_DROP_COUNT; count++) {
      Thread.sleep(random.nextInt(200, 800));
      cluster.getProxy().dropClientConnections();
    }
  }

  /** A restored directory consists of new files. A rolled-back one keeps its identity. */
  private void rollBackDisk(FaultKind kind, LocalNode node)
      throws IOException, InterruptedException {
    Path directory = node.dataDirectory();
    Path backup = directory.resolveSibling("backup");
    crashNode("back up", node, () -> DiskFaults.copyFiles(directory, backup));
    cluster.waitUntilHealthy();
    Thread.sleep(random.nextInt(3_000));
    crashNode(
        kind,
        node,
        () -> {
          DiskFaults.deleteFiles(directory, kind == FaultKind.ROLLED_BACK_DISK);
          DiskFaults.copyFiles(backup, directory);
        });
    DiskFaults.deleteFiles(backup, false);
  }

  /** The file count is not seeded, so the offsets have a generator of their own. */
  private void corruptDisk(LocalNode node) throws IOException, InterruptedException {
    List<Path> parts = DiskFaults.listParts(node.dataDirectory());
    Path part = parts.get(random.nextInt(parts.size()));
    cluster.allowOneExit(node);
    var offsets = new Random(random.nextLong());
    crashNode(
        "corrupt-disk: " + part.getFileName() + " of",
        node,
        () -> DiskFaults.corruptFiles(part, offsets));
  }

  /** The workers start again at once, so this extends no time limit and is not in the fault log. */
  private void killWorkersRepeatedly(FaultKind kind, int workerCount, Duration interval)
      throws IOException, InterruptedException {
    log.printProgress(kind.toString());
    for (long count = WORKER_KILL_PERIOD.dividedBy(interval); count > 0; count--) {
      workers.killWorkers(workerCount, Duration.ZERO, random);
      Thread.sleep(interval);
    }
  }
}
