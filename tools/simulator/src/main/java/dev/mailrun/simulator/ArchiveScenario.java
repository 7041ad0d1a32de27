package dev.mailrun.simulator;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.ReplicaComparison;
import dev.mailrun.simulator.cluster.SimulatedBackup;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.ClosedRunProbe;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Runs close, are archived and expire while nodes crash, lose or fill their disks, and join, which
 * splits and moves partitions. Duplicates, reads and listings check them throughout, also in a
 * cluster that is restored from a backup. In the end no node has a row or a file of them.
 */
final class ArchiveScenario {
  private static final PartitionPolicy POLICY =
      PartitionEngine.DEFAULT_POLICY.toBuilder()
          .setHistoryRetentionMs(6_000)
          .setRunRetentionMs(12_000)
          .build();
  private static final Duration LOAD_PERIOD = Duration.ofSeconds(7);
  private static final int RUN_COUNT = 40;
  private static final int MAX_EVENT_COUNT = 12;
  private static final int PROBES_PER_RUN = 8;
  private static final String WORKFLOW = "scanned";
  private static final List<FaultKind> FAULT_KINDS =
      List.of(
          FaultKind.KILL_NODE,
          FaultKind.POWER_LOSS_DURING_IO,
          FaultKind.CLUSTER_POWER_LOSS,
          FaultKind.FULL_DISK,
          FaultKind.EMPTY_DISK,
          FaultKind.CORRUPT_FILE,
          FaultKind.ISOLATE_NODE,
          FaultKind.DRAIN_NODE,
          FaultKind.ADD_NODE);

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Operator operator;
  private final List<ClosedRunProbe> probes = new ArrayList<>();
  private int pendingRunCount = RUN_COUNT;

  private ArchiveScenario(Simulation simulation) {
    scheduler = simulation.scheduler;
    random = simulation.random.split();
    operator = new Operator(scheduler, simulation.cluster, random);
  }

  static ClusterShape drawShape(RandomGenerator random) {
    return ClusterShape.draw(random, POLICY);
  }

  /** Small buffers cause the flushes that seal files, and give each file several chunks. */
  static ClusterShape drawRefillShape(RandomGenerator random) {
    return Stream.generate(() -> drawShape(random))
        .filter(ClusterShape::smallBuffers)
        .findFirst()
        .orElseThrow();
  }

  static void runWithRefills(Simulation simulation) {
    new InterruptedRefills(simulation).planRefills(LOAD_PERIOD);
    run(simulation);
  }

  static void run(Simulation simulation) {
    var scenario = new ArchiveScenario(simulation);
    SimulatedCluster cluster = simulation.cluster;
    cluster.addWorker(
        List.of(WorkflowDefinition.of(WORKFLOW, Integer.class, ArchiveScenario::readEvents)));
    for (int index = 0; index < RUN_COUNT; index++) {
      String runId = "archived-" + index;
      scenario.scheduleWithin(LOAD_PERIOD, () -> scenario.startRun(runId));
    }
    scenario.scheduleWithin(LOAD_PERIOD, cluster::addNode);
    for (int count = 0; count < 3; count++) {
      simulation.faults.planFaults(LOAD_PERIOD.multipliedBy(2), FAULT_KINDS, Duration.ofSeconds(2));
    }
    simulation.scheduler.runFor(LOAD_PERIOD);
    checkListing(scenario.operator, List.copyOf(scenario.probes));
    scenario.checkRestoredCluster(cluster);
    simulation.scheduler.runFor(LOAD_PERIOD.dividedBy(2));
    simulation.heal();
    simulation.faults.restartNodes();
    checkListing(scenario.operator, List.copyOf(scenario.probes));
    cluster.waitUntil(
        "every run has closed", () -> scenario.pendingRunCount == 0, Simulation.PROGRESS_TIMEOUT);
    simulation.waitUntilReplicasConverge();
    cluster.waitUntil(
        "every row and file of the expired runs is deleted",
        () -> isEmpty(simulation.faults.listMembers()),
        Simulation.PROGRESS_TIMEOUT);
  }

  private static boolean isEmpty(List<SimulatedNode> nodes) {
    return ReplicaComparison.hasNoRunKeys(nodes)
        && nodes.stream().noneMatch(node -> node.getStorage().hasArchiveFiles());
  }

  private static int readEvents(WorkflowContext context, int eventCount) {
    for (int index = 0; index < eventCount; index++) {
      context.waitFor(EventKey.of("scan", byte[].class));
    }
    return eventCount;
  }

  private void scheduleWithin(Duration period, Runnable action) {
    scheduler.schedule(new Latency(0, period.toNanos()).draw(random), action);
  }

  private void startRun(String runId) {
    int eventCount = random.nextInt(MAX_EVENT_COUNT) + 1;
    Command.Builder start = Command.newBuilder().setRunId(runId);
    start.getStartBuilder().setWorkflow(WORKFLOW).setInput(Payloads.encode(eventCount));
    operator.submitCommand(start.build(), _ -> sendEvents(runId, 1, eventCount));
  }

  private void sendEvents(String runId, int sequence, int eventCount) {
    if (sequence > eventCount) {
      waitUntilClosed(runId);
    } else {
      operator.submitCommand(
          ClosedRunProbe.createSend(runId, sequence).build(),
          _ -> sendEvents(runId, sequence + 1, eventCount));
    }
  }

  private void waitUntilClosed(String runId) {
    operator.submitQuery(
        ClosedRunProbe.createHistoryQuery(runId),
        page -> {
          if (page.hasRun() && page.getRun().getClosedAt() == 0) {
            scheduler.schedule(Duration.ofMillis(100), () -> waitUntilClosed(runId));
            return;
          }
          pendingRunCount--;
          // An outage can outlast the history.
          if (page.getHistoryCount() > 0) {
            probes.add(new ClosedRunProbe(scheduler, operator, POLICY, page));
            planProbes(probes.getLast());
          }
        });
  }

  private void planProbes(ClosedRunProbe probe) {
    Duration period = Duration.ofMillis(POLICY.getRunRetentionMs() * 5 / 4);
    long eventCount = probe.getOriginal().getRun().getEventCount();
    for (int count = 0; count < PROBES_PER_RUN; count += 2) {
      scheduleWithin(period, probe::readHistory);
      scheduleWithin(period, () -> probe.repeatSend(1 + random.nextLong(eventCount)));
    }
    if (random.nextInt(5) == 0) {
      scheduleWithin(period, probe::deliverLateEvent);
    }
  }

  /** Each filter matches all runs, and takes another path through the archive. */
  private static void checkListing(Operator operator, List<ClosedRunProbe> probes) {
    long minClosedAt =
        probes.stream().mapToLong(p -> p.getOriginal().getRun().getClosedAt()).min().orElse(1);
    checkListing(operator, probes, ListRuns.newBuilder().setLimit(7));
    checkListing(operator, probes, ListRuns.newBuilder().setLimit(9).setWorkflow(WORKFLOW));
    checkListing(operator, probes, ListRuns.newBuilder().setClosedAfter(minClosedAt - 1));
  }

  private static void checkListing(
      Operator operator, List<ClosedRunProbe> probes, ListRuns.Builder filter) {
    Map<String, Consumer<Boolean>> checksByRunId = new LinkedHashMap<>();
    probes.forEach(p -> checksByRunId.put(p.getOriginal().getRun().getRunId(), p.beginListing()));
    List<String> runIds = new ArrayList<>();
    QueryResult page = QueryResult.getDefaultInstance();
    do {
      filter.setCursor(page.getNextCursor());
      page = operator.executeQuery(Query.newBuilder().setListRuns(filter).build());
      page.getRunsList().stream().map(RunDescription::getRunId).forEach(runIds::add);
    } while (page.hasNextCursor());
    if (runIds.stream().distinct().count() < runIds.size()) {
      throw new Violation("archive", "a listing repeats a run: " + runIds);
    }
    checksByRunId.forEach((runId, check) -> check.accept(runIds.contains(runId)));
  }

  private void checkRestoredCluster(SimulatedCluster source) {
    List<ClosedRunProbe> backedUp = List.copyOf(probes);
    List<RunRow> rows = new SimulatedBackup(scheduler, random).readRows(source);
    if (rows.isEmpty()) {
      return;
    }
    var target = new SimulatedCluster(scheduler, drawShape(random), List.of(), random.split());
    var targetOperator = new Operator(scheduler, target, random);
    target.initializeForRestore();
    target.waitUntil(
        "the cluster forms",
        () -> target.getNodes().stream().allMatch(SimulatedNode::isReady),
        Operator.TIMEOUT);
    targetOperator.restoreRows(rows, PartitionEngine.STATE_MACHINE_VERSION);
    List<ClosedRunProbe> restored =
        backedUp.stream()
            .map(p -> new ClosedRunProbe(scheduler, targetOperator, POLICY, p.getOriginal()))
            .toList();
    for (ClosedRunProbe probe : restored) {
      probe.readHistory();
      probe.repeatSend(1);
    }
    checkListing(targetOperator, restored);
    target.waitUntil("every probe is answered", targetOperator::isIdle, Operator.TIMEOUT);
    target.getNodes().forEach(SimulatedNode::kill);
  }
}
