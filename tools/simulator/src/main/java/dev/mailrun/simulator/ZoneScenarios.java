package dev.mailrun.simulator;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.CancelRun;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.DrawnLimits;
import dev.mailrun.simulator.cluster.Gateway;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.history.RunHistory;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.workload.Auditor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A zone is cut off from all other machines under an open-loop load, and returns. No send may wait
 * over 5 s or be refused. From the return until the zone leads again, their p99 is at most 100 ms.
 * In half of the seeds workers reach the zone later than others do, and it must not lead before.
 */
final class ZoneScenarios {
  private static final Duration SEND_INTERVAL = Duration.ofMillis(20);
  private static final Duration SEND_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);
  private static final Duration MAX_RETURN_P99 = Duration.ofMillis(100);
  private static final Duration WORKER_DELAY = Duration.ofSeconds(6);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A retry that finds no run cannot tell what an earlier attempt has found. */
  private static final Set<ResultCode> ABSENT_RUN_CODES =
      Set.of(ResultCode.RESULT_CODE_RUN_NOT_FOUND, ResultCode.RESULT_CODE_UNKNOWN);

  private static final String ABSENT_PREFIX = "absent-";
  private static final int LOAD_RUN_COUNT = 50;
  private static final int PAYLOAD_BYTES = 256;

  /** The admission limit of {@link #returnBesideOverload}. Its reserve has the same size. */
  private static final int COMMAND_LIMIT = 32;

  /** Even a node that answers at once refuses more of this than the client's retries absorb. */
  private static final int FLOOD_SEND_COUNT = 3 * COMMAND_LIMIT;

  private static final Duration SATURATION_DURATION = Duration.ofSeconds(20);
  private static final Duration RUN_LOAD_DURATION = Duration.ofMillis(4);
  private static final int SATURATING_COMMAND_COUNT = 8;

  /** With its reserve, it allows the slowest node a backlog of 3.2 s. */
  private static final int SATURATION_COMMAND_LIMIT = 200;

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final List<Long> returnWaitsNanos = new ArrayList<>();
  private final List<String> allRunIds = new ArrayList<>();
  private boolean isLoaded = true;
  private boolean isReturning;
  private int openCount;

  private ZoneScenarios(Simulation simulation) {
    this.simulation = simulation;
    this.cluster = simulation.cluster;
    waitUntilPlacementSettles();
  }

  static ClusterShape drawShape(RandomGenerator random) {
    return ClusterShape.drawWithZones(random).withLimits(DrawnLimits.PRODUCTION);
  }

  static ClusterShape drawOverloadShape(RandomGenerator random) {
    return ClusterShape.drawWithZones(random)
        .withLimits(DrawnLimits.PRODUCTION.withMaxCommandCount(COMMAND_LIMIT));
  }

  static ClusterShape drawSaturationShape(RandomGenerator random) {
    return new ClusterShape(
        3,
        0,
        3,
        List.of(),
        List.of(),
        3,
        12,
        2,
        /* specializedWorkers= */ false,
        Latency.ofMicros(50, 500),
        Latency.ofMicros(200, 1_000),
        /* smallBuffers= */ false,
        PartitionEngine.DEFAULT_POLICY,
        DrawnLimits.PRODUCTION.withMaxCommandCount(SATURATION_COMMAND_LIMIT));
  }

  static void cutAndReturn(Simulation simulation) {
    var scenario = new ZoneScenarios(simulation);
    simulation.cluster.getClients().forEach(scenario::startLoad);
    scenario.cutZone(/* areWorkersLate= */ simulation.random.nextBoolean());
    scenario.awaitReturn();
    scenario.checkReturnWaits();
  }

  /**
   * From the return, one client floods a partition with duplicates. Its own sends may be refused as
   * overloaded, but must not wait, and those of the other clients must be served.
   */
  static void returnBesideOverload(Simulation simulation) {
    var scenario = new ZoneScenarios(simulation);
    List<Gateway> clients = simulation.cluster.getClients();
    int endSlot = scenario.getEndSlotOfFirstPartition() / 2;
    List<String> floodedRunIds = scenario.startRuns("flood-", FLOOD_SEND_COUNT, endSlot);
    clients.stream().skip(1).forEach(scenario::startLoad);
    scenario.cutZone(/* areWorkersLate= */ false);
    scenario.repeatSends(clients.getFirst(), FLOOD_SEND_COUNT, floodedRunIds::get, true);
    scenario.awaitReturn();
    if (!simulation.scenarioCounters.containsKey("zone.overloaded")) {
      throw new Violation("zone", "the flood overloaded no node");
    }
  }

  /**
   * While the zone takes its leaderships back, the commands come to need all the time of every
   * node, and one node is half as fast. They may be refused as overloaded, but none may wait.
   */
  static void returnToSaturatedNodes(Simulation simulation) {
    returnToSaturatedNodes(
        simulation,
        simulation.cluster.getClients(),
        Command.newBuilder().setCancel(CancelRun.getDefaultInstance()).build());
  }

  /**
   * A cancellation waits for its run before its proposal, and a send waits in the log. The sends go
   * through nodes, since an SDK client repeats one in doubt until its deadline if the run is
   * absent.
   */
  static void returnToNodesSaturatedBySends(Simulation simulation) {
    returnToSaturatedNodes(
        simulation,
        simulation.cluster.getNodeGateways().subList(0, simulation.cluster.getClients().size()),
        Command.newBuilder().setSend(SendEvent.newBuilder().setName("a")).build());
  }

  private static void returnToSaturatedNodes(
      Simulation simulation, List<Gateway> gateways, Command template) {
    var scenario = new ZoneScenarios(simulation);
    scenario.cutZone(/* areWorkersLate= */ false);
    simulation.scheduler.runFor(Latency.ofMillis(0, 12_000).draw(simulation.random));
    scenario.saturateNodes(gateways, template);
    scenario.awaitReturn();
  }

  /** A cluster with few initial partitions has split them by the time its placement settles. */
  private int getEndSlotOfFirstPartition() {
    return cluster.getNodes().stream()
        .flatMap(node -> node.listReplicas().stream())
        .filter(replica -> replica.role() == ReplicaStatus.Role.LEADER)
        .map(ReplicaStatus::slots)
        .filter(slots -> slots.firstSlot() == 0)
        .findFirst()
        .orElseThrow()
        .endSlot();
  }

  private void saturateNodes(List<Gateway> gateways, Command template) {
    SimulatedNode hotNode = cluster.findLeader("absent").orElseThrow();
    for (SimulatedNode node : cluster.getNodes()) {
      node.setRunLoadDuration(RUN_LOAD_DURATION.multipliedBy(node.equals(hotNode) ? 2 : 1));
    }
    for (long count = SATURATION_DURATION.dividedBy(SEND_INTERVAL); count > 0; count--) {
      for (Gateway client : gateways) {
        for (int index = 0; index < SATURATING_COMMAND_COUNT; index++) {
          submitForAbsentRun(client, template);
        }
      }
      simulation.scheduler.runFor(SEND_INTERVAL);
    }
    cluster.getNodes().forEach(node -> node.setRunLoadDuration(Duration.ZERO));
  }

  /** Each replica that executes the command reads the store. */
  private void submitForAbsentRun(Gateway gateway, Command template) {
    Command.Builder command =
        template.toBuilder().setRunId(ABSENT_PREFIX + simulation.random.nextInt());
    submitCommand(gateway, command.build(), true);
  }

  private void cutZone(boolean areWorkersLate) {
    simulation.createWorkloads().planRace(10, 6);
    simulation.scheduler.runFor(Latency.ofMillis(1_000, 2_000).draw(simulation.random));
    List<SimulatedNode> nodes = cluster.getNodes();
    String zone = nodes.get(simulation.random.nextInt(nodes.size())).getZone();
    List<Machine> inside =
        nodes.stream()
            .filter(node -> node.getZone().equals(zone))
            .map(SimulatedNode::getMachine)
            .toList();
    List<Machine> outside = new ArrayList<>(cluster.getNetwork().getMachines());
    outside.removeAll(inside);
    simulation.allowFailoverDelay();
    simulation.scheduler.trace("FAULT", zone, "is cut off");
    Runnable endPartition = cluster.getNetwork().partition(inside, outside);
    List<Machine> workers =
        outside.stream().filter(machine -> machine.toString().startsWith("worker")).toList();
    Runnable endWorkerPartition = cluster.getNetwork().partition(inside, workers);
    // The nodes are marked dead, and return before their replicas are rebuilt elsewhere.
    simulation.scheduler.runFor(Latency.ofMillis(6_000, 9_000).draw(simulation.random));
    simulation.scheduler.trace("FAULT", zone, "returns");
    endPartition.run();
    isReturning = true;
    if (areWorkersLate) {
      checkZoneLeadsNoRun(zone);
    }
    endWorkerPartition.run();
  }

  /** The zone catches up meanwhile, but could execute no handler. */
  private void checkZoneLeadsNoRun(String zone) {
    for (long count = WORKER_DELAY.dividedBy(POLL_INTERVAL); count > 0; count--) {
      simulation.scheduler.runFor(POLL_INTERVAL);
      for (RunHistory run : simulation.history.getRuns()) {
        if (cluster
            .findLeader(run.getRunId())
            .filter(node -> node.getZone().equals(zone))
            .isPresent()) {
          throw new Violation("zone", zone + " leads " + run.getRunId() + " without a worker");
        }
      }
    }
  }

  private void awaitReturn() {
    simulation.createWorkloads().planRace(10, 6);
    waitUntilPlacementSettles();
    simulation.scheduler.runFor(Duration.ofSeconds(1));
    isLoaded = false;
    cluster.waitUntil("every send is answered", () -> openCount == 0, SEND_TIMEOUT.plus(MAX_WAIT));
    for (String runId : allRunIds) {
      executeCommand(
          Command.newBuilder().setRunId(runId).setTerminate(TerminateRun.getDefaultInstance()));
    }
  }

  private void waitUntilPlacementSettles() {
    new Auditor(cluster, simulation.history).waitUntilPlacementSettles();
  }

  private void startLoad(Gateway client) {
    List<String> runIds = startRuns("load-", LOAD_RUN_COUNT, Slots.COUNT);
    repeatSends(client, 2, _ -> runIds.get(simulation.random.nextInt(runIds.size())), false);
  }

  /** Starts runs below {@code endSlot} that no worker hosts, so their events stay unread. */
  private List<String> startRuns(String prefix, int count, int endSlot) {
    List<String> runIds =
        Stream.iterate(allRunIds.size(), index -> index + 1)
            .map(index -> prefix + index)
            .filter(runId -> Slots.computeSlot(runId) < endSlot)
            .limit(count)
            .toList();
    allRunIds.addAll(runIds);
    for (String runId : runIds) {
      executeCommand(
          Command.newBuilder()
              .setRunId(runId)
              .setStart(StartRun.newBuilder().setWorkflow("unhosted")));
    }
    return runIds;
  }

  private void executeCommand(Command.Builder command) {
    var isDone = new AtomicBoolean();
    cluster
        .getClients()
        .getLast()
        .execute(
            client ->
                client.submit(command.build(), SEND_TIMEOUT.toNanos(), _ -> isDone.set(true)));
    simulation.scheduler.runUntil(isDone::get, SEND_TIMEOUT);
  }

  private void repeatSends(
      Gateway client, int count, IntFunction<String> getRunId, boolean isFlood) {
    if (isLoaded) {
      for (int index = 0; index < count; index++) {
        sendEvent(client, getRunId.apply(index), isFlood);
      }
      simulation.scheduler.schedule(
          SEND_INTERVAL, () -> repeatSends(client, count, getRunId, isFlood));
    }
  }

  private void sendEvent(Gateway gateway, String runId, boolean isFlood) {
    byte[] payload = new byte[isFlood ? 0 : PAYLOAD_BYTES];
    simulation.random.nextBytes(payload);
    Command.Builder command = Command.newBuilder().setRunId(runId);
    command
        .getSendBuilder()
        .setName("a")
        .setReferenceId(isFlood ? "repeated" : "")
        .getPayloadBuilder()
        .setContentType("application/octet-stream")
        .setData(ByteString.copyFrom(payload));
    submitCommand(gateway, command.build(), isFlood);
  }

  private void submitCommand(Gateway gateway, Command command, boolean isFlood) {
    long startNanos = simulation.scheduler.getNowNanos();
    boolean isInReturn = isReturning;
    openCount++;
    gateway.execute(
        client ->
            client.submit(
                command,
                SEND_TIMEOUT.toNanos(),
                result -> {
                  long waitNanos = simulation.scheduler.getNowNanos() - startNanos;
                  openCount--;
                  checkAnswer(command, result.getCode(), waitNanos, isFlood);
                  if (isInReturn) {
                    returnWaitsNanos.add(waitNanos);
                  }
                }));
  }

  private void checkAnswer(Command command, ResultCode code, long waitNanos, boolean isFlood) {
    boolean isOverloaded = isFlood && code == ResultCode.RESULT_CODE_OVERLOADED;
    if (waitNanos > MAX_WAIT.toNanos()
        || !(isOverloaded
            || code == ResultCode.RESULT_CODE_ACCEPTED
            || (command.getRunId().startsWith(ABSENT_PREFIX) && ABSENT_RUN_CODES.contains(code))
            || code == ResultCode.RESULT_CODE_DUPLICATE)) {
      throw new Violation(
          "zone", "a send got %s after %d ms".formatted(code, waitNanos / 1_000_000));
    }
    simulation.scenarioCounters.merge(
        isOverloaded ? "zone.overloaded" : "zone.served", 1L, Long::sum);
  }

  private void checkReturnWaits() {
    returnWaitsNanos.sort(null);
    Duration p99 = Duration.ofNanos(returnWaitsNanos.get(returnWaitsNanos.size() * 99 / 100));
    if (p99.compareTo(MAX_RETURN_P99) > 0) {
      throw new Violation(
          "zone",
          "sends had a p99 of %d ms at the return, and the limit is %d ms"
              .formatted(p99.toMillis(), MAX_RETURN_P99.toMillis()));
    }
  }
}
