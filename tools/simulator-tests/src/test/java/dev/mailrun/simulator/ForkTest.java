package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.protobuf.ByteString;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DiskState;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.cluster.NodeCopies;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.storage.directory.DataDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of nodes, taken or stopped at moments that random seeds hardly ever hit. */
class ForkTest {
  private static final List<String> RUN_IDS =
      IntStream.range(0, 48).mapToObj(index -> "idle-" + index).toList();

  private Simulation simulation;
  private NodeCopies copies;
  private List<SimulatedNode> nodes;
  private int lastForkedGroupId;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void forkThatStoppedAtItsFirstElectionRefusesALaterForkWithItsName(long seed) {
    startCluster(seed);
    List<SimulatedNode> fork = forkAllNodes();
    fork.forEach(SimulatedNode::start);
    runUntil(
        () ->
            fork.stream()
                .flatMap(node -> node.listReplicas().stream())
                .anyMatch(replica -> replica.role() == ReplicaStatus.Role.LEADER));
    fork.forEach(SimulatedNode::losePower);

    copies.repeatFork(fork.getFirst(), 0);
    fork.forEach(SimulatedNode::start);
    simulation.scheduler.runFor(Duration.ofSeconds(3));

    assertThat(fork.getFirst().getMember().getPeerConnectionCount()).isZero();
  }

  @Test
  void forkOfAForkChoosesItsOwnForkId() {
    startCluster(1);
    assertThat(nodes.getFirst().getMember().getMap().getForkId()).isZero();
    List<SimulatedNode> fork = forkAllNodes();
    long firstId = startFork(fork);
    fork.forEach(SimulatedNode::losePower);

    fork.forEach(copy -> copies.forkAgain(copy, "again", false));

    assertThat(startFork(fork)).isNotEqualTo(firstId);
  }

  @Test
  void directoryOfAStartedForkIsRefusedUnderItsOwnName() {
    startCluster(1);
    List<SimulatedNode> fork = forkAllNodes();
    fork.forEach(copy -> copies.forkAgain(copy, "rollback", false));
    startFork(fork);
    fork.forEach(SimulatedNode::losePower);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> copies.forkAgain(fork.getFirst(), "rollback", false))
        .withMessageContaining("has already run in a fork named rollback");
  }

  /** Returns the fork's ID. */
  private long startFork(List<SimulatedNode> fork) {
    fork.forEach(SimulatedNode::start);
    simulation.scheduler.runFor(Duration.ofSeconds(1));
    runUntil(() -> fork.getFirst().getMember().getMap().getForkId() != 0);
    // Every node stores the map in this time.
    simulation.scheduler.runFor(Duration.ofSeconds(2));
    return fork.getFirst().getMember().getMap().getForkId();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void forkFollowsItsMapIfOneCopyHasASplitWhoseMapIsInNone(long seed) {
    List<SimulatedNode> fork = forkAndCauseSplits(seed);
    int index = runUntilSplit(fork.size());
    simulation.scheduler.runFor(Duration.ofMillis(200));
    verifyForkWithCurrentCopy(fork, index);
  }

  @Test
  void forkFollowsItsMapIfOneCopyHasLoggedASplitButNotAppliedIt() {
    for (long seed = 1; seed <= 5; seed++) {
      int index = runUntilSplit(forkAndCauseSplits(seed).size());
      long copyNanos = simulation.scheduler.getNowNanos() - 1;
      // The same seed repeats the split at the same time.
      List<SimulatedNode> fork = forkAndCauseSplits(seed);
      simulation.scheduler.runFor(Duration.ofNanos(copyNanos - simulation.scheduler.getNowNanos()));
      verifyForkWithCurrentCopy(fork, index);
    }
  }

  private List<SimulatedNode> forkAndCauseSplits(long seed) {
    startCluster(seed);
    new Operator(simulation.scheduler, simulation.cluster, simulation.random)
        .executeCommands(RUN_IDS.stream().map(ForkTest::createStart));
    simulation.scheduler.runFor(Duration.ofSeconds(2));
    List<SimulatedNode> fork = forkAllNodes();
    lastForkedGroupId = getMap(nodes.getFirst()).getPartitionsCount();
    simulation.cluster.addNode();
    simulation.cluster.addNode();
    // The joins cause splits. No replica may move to a node that the fork lacks.
    runUntil(() -> getMap(nodes.getFirst()).getNodesCount() == fork.size() + 2);
    simulation.cluster.getNodes().stream().skip(fork.size()).forEach(SimulatedNode::kill);
    return fork;
  }

  /** Returns the index of a node that has applied the split. */
  private int runUntilSplit(int nodeCount) {
    Predicate<ReplicaStatus> isNewGroup = replica -> replica.groupId() > lastForkedGroupId;
    runUntil(() -> findNodeWithReplica(isNewGroup, nodeCount) >= 0);
    return findNodeWithReplica(isNewGroup, nodeCount);
  }

  private void verifyForkWithCurrentCopy(List<SimulatedNode> fork, int index) {
    replaceAllButMembership(fork.get(index), nodes.get(index));

    fork.forEach(SimulatedNode::start);
    simulation.scheduler.runFor(Duration.ofSeconds(10));

    var topology = new Topology(getMap(fork.getFirst()));
    assertThat(fork.get(index).listReplicas())
        .filteredOn(replica -> replica.slots().size() > 0)
        .extracting(ReplicaStatus::slots)
        .isSubsetOf(topology.listGroups().stream().map(Topology::getSlots).toList());
    assertThat(RUN_IDS)
        .allMatch(runId -> CopyScenarios.describeRun(simulation, fork.getFirst(), runId).hasRun());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void forkResumesIfOneCopyHasAVoterThatNoMapLists(long seed) {
    startCluster(seed);
    List<SimulatedNode> fork = forkAllNodes();
    simulation.cluster.addNode();
    simulation.cluster.addNode();
    Predicate<ReplicaStatus> hasNewVoter =
        replica -> replica.voters().stream().anyMatch(nodeId -> nodeId > fork.size());
    runUntil(() -> findNodeWithReplica(hasNewVoter, fork.size()) >= 0);
    int index = findNodeWithReplica(hasNewVoter, fork.size());
    simulation.scheduler.runFor(Duration.ofMillis(200));
    replaceAllButMembership(fork.get(index), nodes.get(index));

    fork.forEach(SimulatedNode::start);
    simulation.scheduler.runFor(Duration.ofSeconds(3));

    assertThat(RUN_IDS)
        .map(runId -> CopyScenarios.describeRun(simulation, fork.getFirst(), runId).getCode())
        .containsOnly(ResultCode.RESULT_CODE_RUN_NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void forkResumesIfTwoReplicasOfAGroupHaveNoCopy(long seed) {
    startCluster(seed);
    new Operator(simulation.scheduler, simulation.cluster, simulation.random)
        .executeCommands(RUN_IDS.stream().map(ForkTest::createStart));
    simulation.scheduler.runFor(Duration.ofSeconds(2));
    List<Integer> emptyNodeIds =
        new ArrayList<>(nodes.getFirst().listReplicas().getLast().voters());
    emptyNodeIds.remove(Integer.valueOf(nodes.getFirst().getLastNodeId()));
    List<SimulatedNode> fork = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      boolean hasCopy = !emptyNodeIds.contains(nodes.get(index).getLastNodeId());
      fork.add(hasCopy ? copies.forkNode(index) : copies.createEmptyForkNode(index, 0));
    }

    fork.forEach(SimulatedNode::start);
    simulation.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(RUN_IDS)
        .allMatch(runId -> CopyScenarios.describeRun(simulation, fork.getFirst(), runId).hasRun());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void leadersAgreeOnTheForkCountIfOneDirectoryWasForkedTwice(long seed) {
    startCluster(seed);
    List<SimulatedNode> fork = forkAllNodes();
    copies.forkAgain(fork.getFirst(), "mistyped", /* acceptsDataLoss= */ false);
    fork.forEach(node -> copies.forkAgain(node, "corrected", /* acceptsDataLoss= */ false));
    fork.forEach(SimulatedNode::start);

    Set<Long> forkCounts = new HashSet<>();
    for (int step = 0; step < 500; step++) {
      simulation.scheduler.runFor(Duration.ofMillis(10));
      for (SimulatedNode node : fork) {
        if (node.listReplicas().stream().anyMatch(r -> r.role() == ReplicaStatus.Role.LEADER)) {
          forkCounts.add(getMap(node).getSettings().getRevision() >> 32);
        }
      }
    }

    assertThat(forkCounts).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {20_122_837, 20_155_063, 20_187_945})
  void forkServesARunWhoseDeliveryOnlyALearnerHas(long seed) {
    assertThatNoException()
        .isThrownBy(() -> Simulation.run(Scenario.FORK_ACROSS_DELIVERIES, seed, null));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 17, 30})
  void forkMayRefuseIfOnlyAVoterWithAnUnappliedPromotionHasADelivery(long seed) {
    assertThatNoException()
        .isThrownBy(() -> Simulation.run(Scenario.FORK_ACROSS_TRANSFER, seed, null));
  }

  @Test
  void forkServesAQueryThatIsRetriedAfterAnOverload() {
    assertThatNoException()
        .isThrownBy(() -> Simulation.run(Scenario.FORK_ACROSS_DELIVERIES, 126, null));
  }

  @Test
  void unforkedCopiesOfAllVolumesWaitForTheOperator() {
    List<SimulatedNode> clones = cloneAllVolumes();
    clones.forEach(SimulatedNode::start);
    simulation.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(clones)
        .allMatch(clone -> clone.getMember().getDiskState() == DiskState.DISK_STATE_UNCONFIRMED)
        .flatMap(SimulatedNode::listReplicas)
        .noneMatch(replica -> replica.role() == ReplicaStatus.Role.LEADER);
  }

  /** Copies of whole machines whose names lead to each other equal the cluster after a move. */
  @Test
  void unforkedCopiesOfAllNodesServeBesideTheClusterWithoutChangingIt() {
    List<SimulatedNode> clones = cloneAllVolumes();
    for (int index = 0; index < clones.size(); index++) {
      clones.get(index).replaceStateDisk(nodes.get(index).copyStateDisk());
    }
    clones.forEach(SimulatedNode::start);
    simulation.scheduler.runFor(Duration.ofSeconds(5));

    List<CommandResult> results = new ArrayList<>();
    long timeoutNanos = Duration.ofSeconds(10).toNanos();
    clones
        .getFirst()
        .execute(node -> node.getClient().submit(createStart("run"), timeoutNanos, results::add));
    runUntil(() -> !results.isEmpty());
    nodes
        .getFirst()
        .execute(node -> node.getClient().submit(createStart("run"), timeoutNanos, results::add));
    runUntil(() -> results.size() == 2);

    assertThat(results).map(CommandResult::getCode).containsOnly(ResultCode.RESULT_CODE_STARTED);
  }

  private List<SimulatedNode> cloneAllVolumes() {
    startCluster(1);
    List<SimulatedNode> clones =
        IntStream.range(0, nodes.size()).mapToObj(copies::copyNode).toList();
    for (SimulatedNode clone : clones) {
      for (int index = 0; index < clones.size(); index++) {
        clone
            .getMachine()
            .overrideHost(nodes.get(index).toString(), clones.get(index).getMachine());
      }
    }
    return clones;
  }

  private void startCluster(long seed) {
    simulation = Simulation.start(Scenario.MISSED_SPLIT, seed, null);
    simulation.scheduler.runFor(Duration.ofSeconds(3));
    copies = new NodeCopies(simulation.scheduler, simulation.cluster, simulation.random.split());
    nodes = simulation.cluster.getNodes();
  }

  private List<SimulatedNode> forkAllNodes() {
    return IntStream.range(0, nodes.size()).mapToObj(copies::forkNode).toList();
  }

  /** Returns the index of a node among the first {@code nodeCount} that is no controller, or -1. */
  private int findNodeWithReplica(Predicate<ReplicaStatus> condition, int nodeCount) {
    List<Integer> controllerIds = getMap(nodes.getFirst()).getControllerNodeIdsList();
    return IntStream.range(0, nodeCount)
        .filter(i -> !controllerIds.contains(nodes.get(i).getLastNodeId()))
        .filter(i -> nodes.get(i).listReplicas().stream().anyMatch(condition))
        .findFirst()
        .orElse(-1);
  }

  /** Leaves {@code copy} as if it had been taken now, with a map that was delayed. */
  private static void replaceAllButMembership(SimulatedNode copy, SimulatedNode original) {
    List<String> names = List.of("admission", "membership");
    List<ByteString> contents;
    try (DataDirectory directory = DataDirectory.open(copy.getStorage().disk())) {
      contents = names.stream().map(directory::read).toList();
    }
    copy.replaceStorage(original.getStorage().copyBlocks());
    try (DataDirectory directory = DataDirectory.open(copy.getStorage().disk())) {
      directory.markAsCopy();
      IntStream.range(0, names.size()).forEach(i -> directory.write(names.get(i), contents.get(i)));
    }
  }

  private void runUntil(BooleanSupplier condition) {
    assertThat(simulation.scheduler.runUntil(condition, Duration.ofMinutes(2))).isTrue();
  }

  private static ClusterMap getMap(SimulatedNode node) {
    return node.getMember().getMap();
  }

  private static Command createStart(String runId) {
    return Command.newBuilder()
        .setRunId(runId)
        .setStart(StartRun.newBuilder().setWorkflow("without-worker"))
        .build();
  }
}
