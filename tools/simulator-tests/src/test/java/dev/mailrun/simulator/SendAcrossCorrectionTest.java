package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.SendRefusedException;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.simulator.workload.OrderWorkflows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Run-to-run sends are pending while an operator corrects cluster time. */
class SendAcrossCorrectionTest {
  private static final String SENDER = "retrying-sender";
  private static final Duration WALL_ERROR = Duration.ofDays(1);
  private static final List<String> SENDER_IDS =
      IntStream.range(0, 60).mapToObj(index -> "sender-" + index).toList();

  private final Set<String> startedRunIds = new HashSet<>();

  /** By sender and send index: whether the receiver's start was acknowledged before the call. */
  private final Map<String, Boolean> followsStartBySend = new HashMap<>();

  private final List<String> wronglyRefusedSends = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void sendsAcrossACorrectionTakeEffectBetweenTheirCallsAndReturns(long seed) {
    Simulation simulation = Simulation.start(Scenario.CORRECTED_BACKUP, seed, null);
    var operator = new Operator(simulation.scheduler, simulation.cluster, simulation.random);
    List<WorkflowDefinition<?>> workflows =
        new ArrayList<>(new OrderWorkflows().createDefinitions());
    workflows.add(
        WorkflowDefinition.of(SENDER, Void.class, (context, _) -> sendUntilAccepted(context)));
    simulation.cluster.addWorker(workflows);
    // A new leader then reads its outbox before its first entry has committed.
    simulation
        .cluster
        .getNodes()
        .forEach(node -> node.getMachine().setExtraNetworkLatency(Latency.ofMillis(5, 20)));
    ClockScenarios.restartWithWallError(simulation, WALL_ERROR);
    operator.executeCommands(SENDER_IDS.stream().map(SendAcrossCorrectionTest::createSenderStart));
    simulation.scheduler.runFor(Duration.ofSeconds(2));

    simulation.cluster.getWorkers().forEach(SimulatedWorker::kill);
    ClockScenarios.correctClocksAndTime(simulation);
    simulation.cluster.getWorkers().forEach(SimulatedWorker::start);
    for (String runId : SENDER_IDS) {
      operator.submitCommand(
          OrderWorkflows.createStart(runId + "-target", 600_000), _ -> startedRunIds.add(runId));
    }
    for (String runId : SENDER_IDS) {
      simulation.cluster.waitUntil(
          runId + " completes", () -> operator.describeRun(runId).hasResult(), Operator.TIMEOUT);
    }

    simulation.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(wronglyRefusedSends).isEmpty();
    assertThat(SENDER_IDS)
        .allMatch(runId -> operator.describeRun(runId + "-target").getEventCount() == 1);
  }

  /**
   * Two nodes keep the earlier time, and commit the send after the others have corrected theirs.
   */
  @ParameterizedTest
  @CsvSource({
    "1, false",
    "2, false",
    "3, false",
    "4, false",
    "5, false",
    "6, false",
    "7, false",
    "8, false",
    "1, true",
    "2, true",
    "3, true",
    "4, true"
  })
  void sendOfNodesThatMissedTheCorrectionFindsAnEarlierReceiver(
      long seed, boolean restartsSenders) {
    Fixture fixture = createFixture(seed);
    Simulation simulation = fixture.simulation();
    SimulatedCluster cluster = simulation.cluster;
    Operator operator = fixture.operator();
    String senderId = fixture.senderId();
    String receiverId = senderId + "-target";
    List<SimulatedNode> minority = fixture.minority();
    List<SimulatedNode> majority = fixture.majority();

    Runnable reconnect =
        cluster.getNetwork().partition(listMachines(minority), listMachines(majority));
    minority.forEach(node -> node.getProcess().pause(false));
    majority.forEach(SimulatedNode::kill);
    restartInNextEpoch(cluster, majority);
    operator.executeCommands(Stream.of(OrderWorkflows.createStart(receiverId, 600_000)));
    majority.forEach(node -> node.getProcess().pause(false));
    minority.forEach(node -> node.getProcess().resume());
    operator.executeCommands(Stream.of(createSenderStart(senderId)));
    cluster.waitUntil(
        "the send is committed",
        () -> operator.describeRun(senderId).getHistoryLength() > 0,
        Operator.TIMEOUT);
    minority.forEach(node -> node.getProcess().pause(false));
    reconnect.run();
    // Attempts from before the rewind would reach the receiver.
    majority.forEach(node -> node.getProcess().resetConnections());
    majority.forEach(node -> node.getProcess().resume());
    simulation.scheduler.runFor(Duration.ofSeconds(4));
    if (restartsSenders) {
      minority.forEach(SimulatedNode::kill);
      minority.forEach(SimulatedNode::start);
    } else {
      minority.forEach(node -> node.getProcess().resume());
    }
    cluster.waitUntil(
        "the sender closes",
        () -> operator.describeRun(senderId).getClosedAt() != 0,
        Operator.TIMEOUT);

    assertThat(operator.describeRun(receiverId).getEventCount()).isEqualTo(1);
  }

  /** The receiver starts while the send is pending, so either answer is right if it is true. */
  @Test
  void answerToASendOfSuspendedNodesMatchesALaterReceiver() {
    for (long seed = 1; seed <= 8; seed++) {
      Fixture fixture = createFixture(seed);
      SimulatedCluster cluster = fixture.simulation().cluster;
      Operator operator = fixture.operator();
      String senderId = fixture.senderId();
      String receiverId = senderId + "-target";
      fixture.majority().forEach(SimulatedNode::kill);
      operator.executeCommands(Stream.of(createSenderStart(senderId)));
      cluster.waitUntil(
          "the send is committed",
          () -> operator.describeRun(senderId).getHistoryLength() > 0,
          Operator.TIMEOUT);
      fixture.simulation().scheduler.runFor(Duration.ofSeconds(2));

      fixture.minority().forEach(node -> node.getProcess().pause(true));
      restartInNextEpoch(cluster, fixture.majority());
      operator.executeCommands(Stream.of(OrderWorkflows.createStart(receiverId, 600_000)));
      fixture.minority().forEach(node -> node.getProcess().resume());
      cluster.waitUntil(
          "the sender closes",
          () -> operator.describeRun(senderId).getClosedAt() != 0,
          Operator.TIMEOUT);

      fixture.simulation().scheduler.runFor(Duration.ofSeconds(5));
      RunDescription sender = operator.describeRun(senderId);
      assertThat(operator.describeRun(receiverId).getEventCount())
          .as("seed %d", seed)
          .isEqualTo(sender.hasResult() ? 1 : 0);
      assertThat(sender.getFailure().getMessage()).matches("|.*run_not_found.*");
    }
  }

  /** The two nodes of {@code minority} are a majority of the sender's replicas. */
  private record Fixture(
      Simulation simulation,
      Operator operator,
      String senderId,
      List<SimulatedNode> minority,
      List<SimulatedNode> majority) {}

  /** Starts a cluster whose clocks are 45 s ahead. */
  private static Fixture createFixture(long seed) {
    Simulation simulation = Simulation.start(Scenario.LOST_MAJORITY, seed, null);
    SimulatedCluster cluster = simulation.cluster;
    var operator = new Operator(simulation.scheduler, cluster, simulation.random);
    cluster.addWorker(
        List.of(
            WorkflowDefinition.of(
                SENDER,
                Void.class,
                (context, _) -> {
                  context.send(context.runId() + "-target", EventKey.of("scan", Long.class), 0L);
                  return 0L;
                })));
    Duration wallError = Duration.ofSeconds(45);
    ClockScenarios.restartWithWallError(simulation, wallError);
    simulation.scheduler.runFor(wallError.plusSeconds(5));
    String senderId =
        SENDER_IDS.stream()
            .filter(
                runId ->
                    !listReplicaNodes(cluster, runId)
                        .equals(listReplicaNodes(cluster, runId + "-target")))
            .findFirst()
            .orElseThrow();
    String receiverId = senderId + "-target";
    List<SimulatedNode> minority =
        listReplicaNodes(cluster, senderId).stream()
            .sorted(Comparator.comparing(listReplicaNodes(cluster, receiverId)::contains))
            .limit(2)
            .toList();
    List<SimulatedNode> majority =
        cluster.getNodes().stream().filter(node -> !minority.contains(node)).toList();
    return new Fixture(simulation, operator, senderId, minority, majority);
  }

  /** The controller may lack its majority, so the epoch reaches the clocks without a map. */
  private static void restartInNextEpoch(SimulatedCluster cluster, List<SimulatedNode> nodes) {
    ClockScenarios.setWallError(cluster.getNodes(), Duration.ZERO);
    nodes.forEach(SimulatedNode::start);
    cluster.waitUntil(
        "the nodes have started",
        () -> nodes.stream().allMatch(SimulatedNode::isInMap),
        Operator.TIMEOUT);
    for (SimulatedNode node : nodes) {
      node.getProcess().execute(() -> node.getMember().getClock().recordLogTime(1, 0));
    }
  }

  private static List<Machine> listMachines(List<SimulatedNode> nodes) {
    return nodes.stream().map(SimulatedNode::getMachine).toList();
  }

  private static List<SimulatedNode> listReplicaNodes(SimulatedCluster cluster, String runId) {
    int slot = Slots.computeSlot(runId);
    return cluster.getNodes().stream()
        .filter(
            node ->
                node.listReplicas().stream().anyMatch(replica -> replica.slots().contains(slot)))
        .toList();
  }

  private long sendUntilAccepted(WorkflowContext context) {
    String runId = context.runId();
    for (long index = 0; ; index++) {
      String sendId = runId + "/" + index;
      boolean followsStart =
          followsStartBySend.computeIfAbsent(sendId, _ -> startedRunIds.contains(runId));
      try {
        return context.send(runId + "-target", EventKey.of("scan", Long.class), index);
      } catch (SendRefusedException _) {
        if (followsStart) {
          wronglyRefusedSends.add(sendId);
        }
      }
    }
  }

  private static Command createSenderStart(String runId) {
    return Command.newBuilder()
        .setRunId(runId)
        .setStart(StartRun.newBuilder().setWorkflow(SENDER))
        .build();
  }
}
