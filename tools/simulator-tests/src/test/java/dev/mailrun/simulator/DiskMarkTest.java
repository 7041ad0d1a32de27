package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.NodeStatus;
import dev.mailrun.cluster.wire.StatusRequest;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DiskMark;
import dev.mailrun.protocol.DiskState;
import dev.mailrun.protocol.HeldDiskMarks;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MapLineage;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.cluster.NodeCopies;
import dev.mailrun.simulator.cluster.NodeStorage;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import dev.mailrun.storage.disk.MemoryDisk;
import dev.mailrun.transport.client.FrameBatcher;
import dev.mailrun.transport.client.NodeConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The marks that clients carry, and what the operator sees of a disk that waits. */
class DiskMarkTest {
  private final Simulation simulation = Simulation.start(Scenario.REBOOTS, 31, null);
  private final List<SimulatedNode> nodes = simulation.cluster.getNodes();
  private final SimulatedNode node = nodes.getFirst();
  private final Machine clientMachine = simulation.cluster.getNetwork().addMachine("visitor");
  private final List<DiskMark> receivedMarks = new ArrayList<>();
  private SimulatedProcess client;
  private NodeConnection.Context context;

  @BeforeEach
  void startClient() {
    assertThat(nodes).hasSize(3);
    client =
        clientMachine.startProcess(
            failure -> {
              throw new AssertionError(failure);
            });
    context = new NodeConnection.Context(client, client, FrameBatcher.createAdaptive(client));
  }

  @Test
  void alteredMarkIsIgnored() {
    visitNode(_ -> {});
    DiskMark mark =
        receivedMarks.stream()
            .filter(received -> received.getNodeId() == node.getLastNodeId())
            .findFirst()
            .orElseThrow();
    var held = HeldDiskMarks.newBuilder().addMarks(mark.toBuilder().setPosition(1L << 40));
    nodes.getLast().kill();

    visitNode(connection -> connection.editNextFrame().setHeldDiskMarks(held));

    assertThat(node.listReplicas()).isNotEmpty().noneMatch(ReplicaStatus::suspect);
    assertThat(node.readGauge("mailrun.disk.late.marks")).isZero();
  }

  @Test
  void eachAnswerToACommandBringsALaterMark() {
    SimulatedNode leader = simulation.cluster.findLeader("marked").orElseThrow();
    List<Long> positions = new ArrayList<>();
    Command start =
        Command.newBuilder()
            .setRunId("marked")
            .setStart(StartRun.newBuilder().setWorkflow("unhosted"))
            .build();
    var handler =
        new NodeConnection.ResponseHandler() {
          @Override
          public void onResponse(Response response) {
            client.execute(() -> positions.add(getLastPosition(leader)));
          }

          @Override
          public void onConnectionLost(boolean sent, CommandResult reason) {}
        };
    openConnection(
        leader,
        connection -> {
          for (int index = 1; index <= 5; index++) {
            client.schedule(
                Duration.ofMillis(150L * index).toNanos(),
                () -> connection.send(Request.newBuilder().setCommand(start), handler));
          }
        });
    runSeconds(1);

    assertThat(positions).hasSize(5).doesNotHaveDuplicates();
  }

  private long getLastPosition(SimulatedNode source) {
    return receivedMarks.stream()
        .filter(mark -> mark.getNodeId() == source.getLastNodeId())
        .mapToLong(DiskMark::getPosition)
        .max()
        .orElseThrow();
  }

  @Test
  void clientThatVisitedACloneRaisesAnAlertOnceAndStopsNothing() {
    SimulatedNode clone =
        new NodeCopies(simulation.scheduler, simulation.cluster, simulation.random).copyNode(0);
    simulation
        .cluster
        .getNetwork()
        .partition(List.of(clone.getMachine()), nodes.stream().map(n -> n.getMachine()).toList());
    clone.start();
    runSeconds(1);
    clientMachine.overrideHost(node.toString(), clone.getMachine());
    visitNode(_ -> {});
    clientMachine.overrideHost(node.toString(), node.getMachine());
    nodes.getLast().kill();

    visitNode(_ -> {});
    assertThat(node.readGauge("mailrun.disk.late.marks")).isOne();
    assertThat(node.listReplicas()).noneMatch(ReplicaStatus::suspect);

    node.losePower();
    node.start();
    runSeconds(1);
    visitNode(_ -> {});
    runSeconds(2);
    assertThat(simulation.cluster.findLeadersOfAllGroups()).isNotNull();
  }

  @Test
  void connectedClientForwardsTheMarkOfAPeerThatCannotReachTheRestoredNode() {
    SimulatedNode peer = nodes.get(1);
    simulation.cluster.getWorkers().forEach(SimulatedWorker::kill);
    NodeStorage volume = node.getStorage().copyBlocks();
    MemoryDisk stateDisk = node.copyStateDisk();
    node.kill();
    node.start();
    runSeconds(2);
    nodes.getLast().kill();
    List<Machine> otherMachines = new ArrayList<>(simulation.cluster.getNetwork().getMachines());
    otherMachines.removeAll(List.of(clientMachine, node.getMachine()));
    simulation.cluster.getNetwork().partition(List.of(node.getMachine()), otherMachines);
    node.replaceStorage(volume);
    node.replaceStateDisk(stateDisk);
    node.start();
    simulation.scheduler.runFor(Duration.ofMillis(500));
    openConnection(node, _ -> {});
    simulation.scheduler.runFor(Duration.ofMillis(400));
    assertThat(receivedMarks).isNotEmpty();
    assertThat(node.getMember().getDiskState()).isEqualTo(DiskState.DISK_STATE_VERIFYING);

    openConnection(peer, _ -> {});
    runSeconds(2);

    assertThat(node.getMember().getDiskState()).isEqualTo(DiskState.DISK_STATE_LOST);
  }

  @Test
  void statusAndReadinessNameTheNodeThatWaitsUntilItIsConfirmed() {
    simulation.cluster.getWorkers().forEach(SimulatedWorker::kill);
    nodes.forEach(SimulatedNode::kill);
    node.moveVolume();
    nodes.subList(0, 2).forEach(SimulatedNode::start);
    runSeconds(4);

    assertThat(queryDiskStates(nodes.get(1)))
        .containsExactlyInAnyOrder(
            DiskState.DISK_STATE_UNCONFIRMED, DiskState.DISK_STATE_OK, DiskState.DISK_STATE_OK);
    assertThat(node.getMember().findUnreadyCause())
        .contains(node.toString(), "mailrun cluster confirm-disks");

    node.confirmDisk();
    runSeconds(4);

    assertThat(node.getMember().findUnreadyCause()).isNull();
    assertThat(queryDiskStates(node)).containsOnly(DiskState.DISK_STATE_OK);
  }

  @Test
  void oneCommandEndsTheWaitOfAllNodesAfterAPowerLossOfTheWholeSite() {
    simulation.cluster.getWorkers().forEach(SimulatedWorker::losePower);
    nodes.forEach(SimulatedNode::losePower);
    List<SimulatedNode> returningNodes = nodes.subList(0, 2);
    returningNodes.forEach(SimulatedNode::start);
    runSeconds(10);
    assertThat(queryDiskStates(node))
        .containsExactlyInAnyOrder(
            DiskState.DISK_STATE_UNCONFIRMED,
            DiskState.DISK_STATE_UNCONFIRMED,
            DiskState.DISK_STATE_OK);

    List<AdminResponse> responses = new ArrayList<>();
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getConfirmDisksBuilder();
    simulation.cluster.executeAdminRequest(node, request.build(), responses::add);
    runSeconds(7);

    assertThat(returningNodes).allMatch(SimulatedNode::isReady);
    assertThat(responses.getFirst().getStatus().getControllerAvailable()).isTrue();
    assertThat(responses.getFirst().getStatus().getNodesList())
        .allMatch(status -> status.getDiskState() == DiskState.DISK_STATE_OK);
  }

  @Test
  void commandAlsoConfirmsTheDisksThatAreStillVerifying() {
    simulation.cluster.getWorkers().forEach(SimulatedWorker::losePower);
    nodes.forEach(SimulatedNode::losePower);
    List<SimulatedNode> returningNodes = nodes.subList(0, 2);
    returningNodes.forEach(SimulatedNode::start);
    runSeconds(1);

    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getConfirmDisksBuilder();
    simulation.cluster.executeAdminRequest(node, request.build(), _ -> {});
    simulation.scheduler.runFor(Duration.ofMillis(200));
    assertThat(returningNodes)
        .allMatch(next -> next.getMember().getDiskState() == DiskState.DISK_STATE_VERIFYING);
    runSeconds(10);

    assertThat(returningNodes).allMatch(SimulatedNode::isReady);
  }

  @Test
  void readinessOfTheFirstRestartedNodeNamesTheMissingMajority() {
    nodes.forEach(SimulatedNode::kill);
    node.start();
    runSeconds(4);

    assertThat(node.getMember().findUnreadyCause())
        .contains("majority", "podManagementPolicy: Parallel")
        .doesNotContain("cluster init");

    nodes.subList(1, 3).forEach(SimulatedNode::start);
    runSeconds(4);

    assertThat(node.getMember().findUnreadyCause()).isNull();
  }

  /** The outage drops the worker's packets, so its connection attempts get no answer. */
  @Test
  void workerReturnsItsMarksWellWithinTheTimeoutAfterAnyOutage() {
    Machine worker = simulation.cluster.getWorkers().getFirst().getMachine();
    simulation.cluster.getWorkers().stream().skip(1).forEach(SimulatedWorker::kill);
    List<MessageLite> answers = new ArrayList<>();
    simulation
        .cluster
        .getNetwork()
        .addFrameListener(
            frame -> {
              if (frame instanceof ClientFrame answer
                  && answer.getHeldDiskMarks().getMarksList().stream()
                      .anyMatch(mark -> mark.getNodeId() == node.getLastNodeId())
                  && answer.hasSentNanos()) {
                answers.add(answer);
              }
            });
    for (int outageMillis = 16_000; outageMillis < 19_000; outageMillis += 200) {
      Runnable endOutage =
          simulation.cluster.getNetwork().partition(List.of(worker), List.of(node.getMachine()));
      simulation.scheduler.runFor(Duration.ofMillis(outageMillis));
      answers.clear();
      endOutage.run();
      simulation.scheduler.runFor(Duration.ofMillis(1_500));

      assertThat(answers).as("marks after an outage of %d ms", outageMillis).isNotEmpty();
    }
  }

  private List<DiskState> queryDiskStates(SimulatedNode target) {
    List<AdminResponse> responses = new ArrayList<>();
    simulation.cluster.executeAdminRequest(
        target,
        AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build(),
        responses::add);
    runSeconds(7);
    return responses.getFirst().getStatus().getNodesList().stream()
        .map(NodeStatus::getDiskState)
        .toList();
  }

  private void visitNode(Consumer<NodeConnection> editHello) {
    openConnection(node, editHello);
    runSeconds(1);
  }

  /** Stays connected for 0.9 s. {@code editHello} runs before the first frame is sent. */
  private void openConnection(SimulatedNode target, Consumer<NodeConnection> editHello) {
    var listener =
        new NodeConnection.Listener() {
          @Override
          public void onFrame(NodeConnection connection, NodeFrame frame) {
            receivedMarks.addAll(frame.getDiskMarksList());
          }

          @Override
          public void onClose(NodeConnection connection, CommandResult reason) {}
        };
    client.execute(
        () -> {
          var connection =
              new NodeConnection(
                  target + ":7421",
                  context,
                  ClientHello.newBuilder()
                      .setProtocolVersion(Limits.WORKER_PROTOCOL_VERSION)
                      .setLineage(MapLineage.getDefaultInstance())
                      .build(),
                  listener);
          editHello.accept(connection);
          client.schedule(Duration.ofMillis(900).toNanos(), connection::close);
        });
  }

  private void runSeconds(int seconds) {
    simulation.scheduler.runFor(Duration.ofSeconds(seconds));
  }
}
