package dev.mailrun.cluster.control;

import dev.mailrun.cluster.ClusterTimeouts;
import dev.mailrun.cluster.MemberEnvironment;
import dev.mailrun.cluster.map.MapDeltas;
import dev.mailrun.cluster.map.MapForks;
import dev.mailrun.cluster.map.MapHistory;
import dev.mailrun.cluster.map.SettingsEdits;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.placement.Observations;
import dev.mailrun.cluster.placement.Planner;
import dev.mailrun.cluster.wire.Applicant;
import dev.mailrun.cluster.wire.ClusterStatus;
import dev.mailrun.cluster.wire.GroupReport;
import dev.mailrun.cluster.wire.MapUpdate;
import dev.mailrun.cluster.wire.NodeReport;
import dev.mailrun.cluster.wire.NodeStatus;
import dev.mailrun.cluster.wire.PartitionHealth;
import dev.mailrun.cluster.wire.PartitionStatus;
import dev.mailrun.cluster.wire.ReportBatch;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.PartitionInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The controller, for the duration of one leadership. In each round it records the reported facts
 * in the map, plans from there, and commits the difference as one delta. It sends no commands: the
 * map states the goal, and each {@link Reconciler} works toward it. A new leader therefore needs no
 * state but the map.
 */
final class Controller {
  /** The ticks that a new leader collects reports before it plans. */
  private static final int WARM_UP_TICKS = 3;

  /** While the map is unchanged and nothing was due, only load and timeouts can change the plan. */
  private static final int IDLE_PLANNING_TICKS = 3;

  private static final int MAX_PENDING_APPLICANTS = 4096;

  /** A recovery can lose map versions that clients hold, and they adopt only a higher one. */
  private static final long BAN_VERSION_INCREMENT = 1_000_000;

  private final MemberEnvironment environment;
  private final ClusterTimeouts timeouts;
  private final MapStateMachine machine;
  private final MapHistory history;
  private final FailureDetector failureDetector;
  private final MoveTimer moveTimer;
  private final LoadTracker loads = new LoadTracker();

  private final ReportTable reports = new ReportTable();
  private final Map<String, Applicant> applicantsByName = new TreeMap<>();
  private final Set<Integer> bannedNodeIds = new TreeSet<>();

  /** The version for which the last round found nothing to change or to wait for, or 0. */
  private long settledVersion;

  private boolean planning;
  private boolean stopped;

  Controller(
      MemberEnvironment environment,
      ClusterTimeouts timeouts,
      MapStateMachine machine,
      MapHistory history) {
    this.environment = environment;
    this.timeouts = timeouts;
    this.machine = machine;
    this.history = history;
    this.moveTimer = new MoveTimer(timeouts);
    this.failureDetector = new FailureDetector(timeouts, history.getTopology().getMap());
  }

  void start() {
    environment.loop().schedule(timeouts.reportInterval().toNanos(), this::tick);
  }

  void stop() {
    stopped = true;
  }

  void addReports(ReportBatch batch) {
    long nowNanos = environment.loop().getNanoTime();
    for (NodeReport report : batch.getReportsList()) {
      // The first report is the sender's own. It has held the others for up to one interval.
      boolean relayed = report.getNodeId() != batch.getReports(0).getNodeId();
      reports.add(report, nowNanos - (relayed ? timeouts.reportInterval().toNanos() : 0));
      bannedNodeIds.addAll(report.getBannedNodeIdsList());
      failureDetector.recordReport(report.getNodeId());
    }
    for (Applicant applicant : batch.getApplicantsList()) {
      if (applicantsByName.size() < MAX_PENDING_APPLICANTS) {
        applicantsByName.put(applicant.getNode().getName(), applicant);
      }
    }
  }

  Topology getTopology() {
    return history.getTopology();
  }

  /** Returns whether {@link #getTopology} is the committed map and a change may be proposed. */
  boolean canPropose() {
    return !machine.isProposalPending() && getTopology().getMap().equals(machine.getMap());
  }

  boolean isWarmedUp() {
    return reports.getTickCount() >= WARM_UP_TICKS;
  }

  boolean hasLeaderReport(int groupId) {
    return reports.indexLeaderReports().containsKey(groupId);
  }

  /** Commits {@code next} as the following version. */
  void proposeMap(ClusterMap next, Runnable onCommitted) {
    Topology before = getTopology();
    boolean addsBan = next.getBannedNodeIdsCount() > before.getMap().getBannedNodeIdsCount();
    long version = before.getVersion() + (addsBan ? BAN_VERSION_INCREMENT : 1);
    ClusterMap versioned = next.toBuilder().setVersion(version).build();
    machine.propose(
        MapUpdate.newBuilder()
            .addDeltas(MapDeltas.computeDelta(before.getMap(), versioned))
            .build(),
        () -> {
          MapChangeLog.logChanges(before, getTopology());
          onCommitted.run();
        });
  }

  ClusterStatus buildStatus() {
    ClusterStatus.Builder status =
        StatusBuilder.buildStatus(getTopology(), reports.indexLeaderReports()::get);
    status.getPartitionsBuilderList().forEach(this::markUnelectableGroup);
    long nowNanos = environment.loop().getNanoTime();
    for (NodeStatus.Builder node : status.getNodesBuilderList()) {
      int nodeId = node.getInfo().getId();
      if (getTopology().isAlive(nodeId)) {
        node.setReportAgeMs(reports.getAgeMillis(nodeId, nowNanos));
        status.setReportAgeMs(Math.max(status.getReportAgeMs(), node.getReportAgeMs()));
      }
      NodeReport report = reports.findReport(nodeId);
      node.setConnectionCount(report == null ? 0 : report.getConnectionCount());
      node.setDiskStateValue(report == null ? 0 : report.getDiskStateValue());
      node.setFitnessValue(report == null ? 0 : report.getFitnessValue());
      if (report != null && report.hasCapacityPercent()) {
        node.setCapacityPercent(report.getCapacityPercent());
      }
    }
    boolean settled = settledVersion == history.getVersion() && StatusBuilder.isAtRest(status);
    return status.setControllerAvailable(true).setSettled(settled).build();
  }

  /** A partition whose majority has lost data stays without a leader although its nodes are up. */
  private void markUnelectableGroup(PartitionStatus.Builder partition) {
    PartitionInfo group = partition.getInfo();
    long voterCount =
        group.getReplicaNodeIdsList().stream()
            .filter(id -> getTopology().isAlive(id) && !reports.isSuspect(id, group.getId()))
            .count();
    if (partition.getLeaderNodeId() == 0 && 2 * voterCount <= group.getReplicaNodeIdsCount()) {
      partition.setHealth(PartitionHealth.PARTITION_HEALTH_UNAVAILABLE);
    }
  }

  private void tick() {
    if (stopped) {
      return;
    }
    reports.tick();
    loads.tick(getTopology(), reports.indexLeaderReports());

    failureDetector.tick(machine.getMap());
    if (!machine.isProposalPending() && !planning && isWarmedUp()) {
      if (canPropose()) {
        runRound();
      } else {
        adoptNewerMap();
      }
    }
    start();
  }

  private void runRound() {
    ClusterMap map = machine.getMap();
    Observations observations = collectObservations();
    ClusterMap next = MapEdits.completeChanges(map, observations.reportsByGroupId());
    next = MapEdits.banNodes(next, bannedNodeIds);
    next = MapEdits.updateNodes(next, failureDetector::isDead, reports::findReport);
    next = MapEdits.addNodes(next, applicantsByName.values(), environment.random());
    next = MapEdits.raiseStateMachineVersion(next, environment.random());
    next = MapForks.assignForkId(next, environment.random());
    next = SettingsEdits.applyReports(next, observations.reportsByGroupId().values());
    next = SettingsEdits.initializeSettings(next);
    next = SettingsEdits.initializeRandomSecret(next, environment.secretRandom());
    next = SettingsEdits.raiseRunRetention(next);
    applicantsByName.clear();
    if (settledVersion == map.getVersion()
        && next.equals(map)
        && reports.getTickCount() % IDLE_PLANNING_TICKS != 0) {
      return;
    }
    // A round takes up to 100 ms at 1,000 nodes, and this loop also serves partitions.
    ClusterMap input = next;
    // The planner postpones moves to a node until it has reported and caught up.
    boolean isReady =
        observations.loadKnown()
            && observations.freeBytesByNodeId().size() >= countLiveNodes(map)
            && !reports.hasCatchingUpNode();
    planning = true;
    environment.runBlocking(
        () -> Planner.plan(new Topology(input), observations),
        plan -> finishRound(map, plan, observations, isReady));
  }

  private Observations collectObservations() {
    Map<Integer, LeaderReport> leaders = reports.indexLeaderReports();
    Map<Integer, GroupReport> groups = new HashMap<>();
    leaders.forEach((groupId, leader) -> groups.put(groupId, leader.report()));
    Map<Integer, Integer> leaderIds = new HashMap<>();
    leaders.forEach((groupId, leader) -> leaderIds.put(groupId, leader.leaderNodeId()));
    return new Observations(
        groups,
        leaderIds,
        loads.indexLoadRatios(),
        reports.indexFreeDiskBytes(),
        reports.indexCapacityPercents(),
        reports.listImpairedNodeIds(),
        reports.listLeadershipAcceptorIds(),
        failureDetector.findLostNodeIds(machine.getMap()),
        moveTimer.findStalledGroupIds(getTopology(), leaders, reports.getTickCount()),
        loads.hasEstimates(),
        reports.getTickCount());
  }

  private void finishRound(
      ClusterMap base, ClusterMap plan, Observations observations, boolean isReady) {
    planning = false;
    if (stopped || !canPropose() || history.getVersion() != base.getVersion()) {
      return;
    }
    if (!plan.equals(base)) {
      proposeMap(LoadTracker.recordRatios(plan, getTopology(), observations), () -> {});
    } else {
      settledVersion = isReady && isInSync(base, observations) ? base.getVersion() : 0;
    }
  }

  /** The planner moves no replica of a group that has a member out of sync. */
  private static boolean isInSync(ClusterMap map, Observations observations) {
    return map.getPartitionsList().stream()
        .allMatch(
            partition -> {
              GroupReport report = observations.reportsByGroupId().get(partition.getId());
              return report != null
                  && report.getInSyncNodeIdsCount() >= partition.getReplicaNodeIdsCount();
            });
  }

  /** After a forced recovery or a fork, the nodes' map may differ from the committed one. */
  private void adoptNewerMap() {
    // The committed map is ahead if a leader of an earlier release adopted a diverged one.
    long version = Math.max(history.getVersion(), machine.getMap().getVersion()) + 1;
    ClusterMap.Builder map = getTopology().getMap().toBuilder().setVersion(version);
    machine.propose(MapUpdate.newBuilder().setMap(map).build(), () -> {});
  }

  private long countLiveNodes(ClusterMap map) {
    return map.getNodesList().stream().filter(node -> getTopology().isAlive(node.getId())).count();
  }
}
