package dev.mailrun.simulator.cluster;

import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.InitRequest;
import dev.mailrun.protocol.Slots;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.runtime.SimulatedNetwork;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import dev.mailrun.transport.client.ClusterClient;
import dev.mailrun.transport.client.FrameBatcher;
import dev.mailrun.transport.client.NodeConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The machines of one simulation: nodes, spare nodes, workers and SDK clients. */
public final class SimulatedCluster {
  private static final int CLIENT_COUNT = 2;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration FORMATION_TIMEOUT = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private final ClusterShape shape;
  private final SimulatedNetwork network;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<SimulatedNode> spareNodes = new ArrayList<>();
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final List<Gateway> clients = new ArrayList<>();

  public SimulatedCluster(
      Scheduler scheduler,
      ClusterShape shape,
      List<WorkflowDefinition<?>> workflows,
      SplittableRandom random) {
    this.scheduler = scheduler;
    this.shape = shape;
    network = new SimulatedNetwork(scheduler, random.split(), shape.networkLatency());
    for (int i = 0; i < shape.nodeCount() + shape.spareCount(); i++) {
      Machine machine = network.addMachine(NodeConfigs.getNodeName(i));
      machine.setRegionIndex(shape.regionIndexes().isEmpty() ? 0 : shape.regionIndexes().get(i));
      (i < shape.nodeCount() ? nodes : spareNodes)
          .add(
              new SimulatedNode(
                  scheduler,
                  machine,
                  NodeConfigs.create(i, shape),
                  shape.diskLatency(),
                  random.split()));
    }
    List<String> seeds = NodeConfigs.listClientSeeds(shape);
    for (int i = 1; i <= shape.workerCount(); i++) {
      List<WorkflowDefinition<?>> hosted =
          shape.specializedWorkers() ? List.of(workflows.get(i % workflows.size())) : workflows;
      workers.add(new SimulatedWorker(addMachine("worker", i), seeds, hosted));
    }
    for (int i = 1; i <= CLIENT_COUNT; i++) {
      clients.add(createClient(addMachine("client", i), seeds, ""));
    }
  }

  /** Assigns the regions in turn. */
  private Machine addMachine(String role, int number) {
    Machine machine = network.addMachine(role + number);
    if (!shape.regionIndexes().isEmpty()) {
      machine.setRegionIndex((number - 1) % SimulatedNetwork.REGION_NAMES.size());
    }
    return machine;
  }

  /** Starts an SDK client that no workload uses. */
  public Gateway addClient(int regionIndex) {
    Machine machine = network.addMachine("client-" + network.getMachines().size());
    machine.setRegionIndex(regionIndex);
    return createClient(machine, NodeConfigs.listClientSeeds(shape), "");
  }

  /** Starts an SDK client whose token is confined to {@code prefix}, which ends with "/". */
  public Gateway addConfinedClient(String prefix) {
    return createClient(
        network.addMachine("client-" + prefix), NodeConfigs.listClientSeeds(shape), prefix);
  }

  private static Gateway createClient(Machine machine, List<String> seeds, String token) {
    SimulatedProcess loop =
        machine.startProcess(
            failure -> {
              throw new Violation("crash", machine + " stopped", failure);
            });
    var client =
        new ClusterClient(
            new NodeConnection.Context(loop, loop, FrameBatcher.createAdaptive(loop)),
            loop.createRandom(),
            new ClusterClient.Settings(seeds, token));
    return task -> loop.execute(() -> task.accept(client));
  }

  /** Gives all nodes a backup location, and restarts those that are running. */
  public void enableBackups(NodeBackups backups) {
    spareNodes.forEach(node -> node.enableBackups(backups));
    nodes.forEach(node -> enableBackups(node, backups));
  }

  /** Restarts {@code node} with {@code backups}, if it is running. */
  public void enableBackups(SimulatedNode node, NodeBackups backups) {
    node.enableBackups(backups);
    if (node.getProcess() != null) {
      node.kill();
      node.start();
    }
  }

  /** Starts the nodes, and asks them to form a cluster as an operator does. */
  public void initialize() {
    initialize(InitRequest.newBuilder());
  }

  public void initializeForRestore() {
    initialize(InitRequest.newBuilder().setForRestore(true));
  }

  private void initialize(InitRequest.Builder init) {
    nodes.forEach(SimulatedNode::start);
    scheduler.runFor(POLL_INTERVAL);
    init.setReplicationFactor(shape.replicationFactor())
        .setPartitionCount(shape.partitionCount())
        .setExpectedNodeCount(shape.nodeCount());
    executeAdminRequest(nodes.getFirst(), AdminRequest.newBuilder().setInit(init).build(), _ -> {});
  }

  /** Waits until every node is ready, and then starts the workers. */
  public void startWorkers() {
    waitUntil(
        "the cluster forms",
        () -> nodes.stream().allMatch(SimulatedNode::isReady),
        FORMATION_TIMEOUT);
    workers.forEach(SimulatedWorker::start);
  }

  /** Runs the simulation until {@code condition} holds, and fails it after {@code timeout}. */
  public void waitUntil(String description, BooleanSupplier condition, Duration timeout) {
    long endNanos = scheduler.getNowNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (scheduler.getNowNanos() >= endNanos) {
        traceReplicas();
        throw new Violation("progress", "timed out after " + timeout + " until " + description);
      }
      scheduler.runFor(POLL_INTERVAL);
    }
  }

  public void traceReplicas() {
    nodes.forEach(node -> node.listReplicas().forEach(status -> scheduler.trace(node, status)));
  }

  public void executeAdminRequest(
      SimulatedNode node, AdminRequest request, Consumer<AdminResponse> onResponse) {
    node.execute(target -> target.getClusterMember().getAdmin().execute(request, onResponse));
  }

  public ClusterShape getShape() {
    return shape;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns the nodes that have ever been started. */
  public List<SimulatedNode> getNodes() {
    return List.copyOf(nodes);
  }

  public List<SimulatedWorker> getWorkers() {
    return List.copyOf(workers);
  }

  public List<Gateway> getClients() {
    return List.copyOf(clients);
  }

  public List<Gateway> getNodeGateways() {
    return nodes.stream()
        .<Gateway>map(node -> task -> node.execute(target -> task.accept(target.getClient())))
        .toList();
  }

  /** Starts another worker, which hosts only {@code workflows}. */
  public void addWorker(List<WorkflowDefinition<?>> workflows) {
    addWorker(workflows, "");
  }

  /**
   * Does the same with a token that is confined to {@code prefix}, which is empty or ends with "/".
   */
  public SimulatedWorker addWorker(List<WorkflowDefinition<?>> workflows, String prefix) {
    workers.add(
        new SimulatedWorker(
            network.addMachine("worker" + (workers.size() + 1)),
            NodeConfigs.listClientSeeds(shape),
            workflows));
    workers.getLast().accessToken = prefix;
    workers.getLast().start();
    return workers.getLast();
  }

  /** Starts a spare node, if one is left. It joins through the seeds. */
  public void addNode() {
    if (!spareNodes.isEmpty()) {
      nodes.add(spareNodes.removeFirst());
      nodes.getLast().start();
    }
  }

  /** Returns the running node that leads the run's partition in the highest term. */
  public Optional<SimulatedNode> findLeader(String runId) {
    int slot = Slots.computeSlot(runId);
    return nodes.stream()
        .filter(node -> getLeaderTerm(node, slot) > 0)
        .max(Comparator.comparingLong(node -> getLeaderTerm(node, slot)));
  }

  private static long getLeaderTerm(SimulatedNode node, int slot) {
    return node.listReplicas().stream()
        .filter(status -> status.role() == ReplicaStatus.Role.LEADER)
        .filter(status -> status.slots().contains(slot))
        .mapToLong(ReplicaStatus::term)
        .sum();
  }

  /**
   * Returns the leaders by group ID, or null unless each group has exactly one. A paused leader's
   * view is stale, so it does not count.
   */
  public @Nullable Map<Integer, ReplicaStatus> findLeadersOfAllGroups() {
    Map<Integer, ReplicaStatus> leaders = new TreeMap<>();
    int slotCount = 0;
    for (SimulatedNode node : nodes) {
      for (ReplicaStatus replica : node.listReplicas()) {
        if (replica.role() == ReplicaStatus.Role.LEADER && !node.isPaused()) {
          if (leaders.put(replica.groupId(), replica) != null) {
            return null;
          }
          slotCount += replica.slots().endSlot() - replica.slots().firstSlot();
        }
      }
    }
    // The controller group has one slot of its own.
    return slotCount == Slots.COUNT + 1 ? leaders : null;
  }

  /**
   * Returns whether every group has a leader, and either lacks {@code member} or has refilled it.
   */
  public boolean isInSyncOrRemoved(SimulatedNode member, int nodeId) {
    Map<Integer, ReplicaStatus> leadersByGroupId = findLeadersOfAllGroups();
    if (leadersByGroupId == null) {
      return false;
    }
    Collection<ReplicaStatus> leaders = leadersByGroupId.values();
    List<Integer> groupIds = member.listReplicas().stream().map(ReplicaStatus::groupId).toList();
    return leaders.stream().noneMatch(ReplicaStatus::changePending)
        && leaders.stream()
            .allMatch(
                status -> !status.voters().contains(nodeId) || groupIds.contains(status.groupId()))
        && leaders.stream()
            .flatMap(status -> status.followers().stream())
            .allMatch(follower -> follower.nodeId() != nodeId || follower.caughtUp());
  }

  /** Returns the highest map version that a running node knows. */
  public long getMapVersion() {
    long version = 0;
    for (SimulatedNode node : nodes) {
      ClusterMember member = node.getMember();
      if (member != null && member.getMap() != null) {
        version = Math.max(version, member.getMap().getVersion());
      }
    }
    return version;
  }
}
