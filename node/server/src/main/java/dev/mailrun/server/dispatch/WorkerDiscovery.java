package dev.mailrun.server.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeState;
import dev.mailrun.replication.Replica;
import dev.mailrun.server.dispatch.wire.DiscoveryMessage;
import dev.mailrun.server.dispatch.wire.WorkerSighting;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.peer.PeerChannel;
import dev.mailrun.transport.peer.PeerMessenger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Finds a worker for a node whose runs wait for one. In a large cluster each worker attaches to
 * only a few nodes. Nodes gossip where they last saw workers of each workflow; a starved node asks
 * those nodes, which each tell up to two workers to attach. No controller takes part.
 *
 * <p>Gossip goes to the nodes at power-of-four distances in the map's node list, so a node has at
 * most ten such peers in a cluster of 1,000, and news crosses it in a few seconds. A node keeps two
 * workers of each workflow that it uses, and prefers sightings of different workers, so that it
 * need not wait for a handshake or for news when one dies.
 *
 * <p>Each build has sightings of its own, so that a node finds the few workers of a canary for a
 * run whose version marker its own workers lack.
 */
public final class WorkerDiscovery implements PeerMessenger.Receiver {
  /** A worker reconnects to a node that has restarted in less than this. */
  static final long MIN_DISCOVERY_MILLIS = 3_000;

  private static final long ROUND_MILLIS = 500;
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(ROUND_MILLIS);
  private static final int DISTANCE_FACTOR = 4;
  private static final int SIGHTINGS_PER_BUILD = 3;
  private static final int MAX_BUILDS_PER_WORKFLOW = 8;
  private static final int MAX_AGE_ROUNDS = 60;

  /** Of the state machine and of the worker protocol: with standbys and failed referrals. */
  private static final int FIRST_VERSION_WITH_REPORTS = 5;

  private final EventLoop loop;
  private final RandomGenerator random;
  private final PeerMessenger messenger;
  private final Dispatcher dispatcher;
  private final Map<String, List<WorkerSighting>> sightingsByWorkflow = new LinkedHashMap<>();
  private final WorkerReachability reachability = new WorkerReachability();
  private List<NodeInfo> nodes = List.of();
  private List<Integer> gossipPeerIds = List.of();
  private int nodeId;
  private int stateMachineVersion;
  private long roundCount;

  public WorkerDiscovery(
      EventLoop loop, RandomGenerator random, PeerMessenger messenger, Dispatcher dispatcher) {
    this.loop = loop;
    this.random = random;
    this.messenger = messenger;
    this.dispatcher = dispatcher;
  }

  public void start() {
    messenger.register(PeerChannel.DISPATCH, this);
    dispatcher.setFailedReferralListener(this::reportFailedReferrals);
    dispatcher.setFormerHolderListener(this::handOverHolders);
    // If nodes that start together shared a phase, some rounds would get no gossip and others two.
    loop.schedule(random.nextLong(ROUND_NANOS), this::runRound);
  }

  public void updateMap(ClusterMap map, int localNodeId) {
    nodeId = localNodeId;
    stateMachineVersion = map.getStateMachineVersion();
    nodes = map.getNodesList();
    List<Integer> liveNodeIds =
        nodes.stream()
            .filter(node -> node.getState() != NodeState.NODE_STATE_DEAD || node.getId() == nodeId)
            .map(NodeInfo::getId)
            .toList();
    int index = liveNodeIds.indexOf(nodeId);
    gossipPeerIds = new ArrayList<>();
    for (int distance = 1;
        index >= 0 && distance < liveNodeIds.size();
        distance *= DISTANCE_FACTOR) {
      gossipPeerIds.add(liveNodeIds.get((index + distance) % liveNodeIds.size()));
    }
  }

  /** Returns whether the workers of a workflow that this node needs reach only other nodes. */
  public boolean isUnreachable() {
    return reachability.isUnreachable();
  }

  /**
   * Returns whether this node has a responsive worker of {@code workflow}. If not, it asks {@code
   * leaderNodeId}, whose partition it is about to lead, to refer one.
   */
  public boolean requestLeadersWorker(String workflow, int leaderNodeId) {
    WorkerPool pool = dispatcher.findPool(workflow);
    if (pool != null && !dispatcher.listResponsiveWorkers(pool).isEmpty()) {
      return true;
    }
    var request = DiscoveryMessage.newBuilder().addRequestedWorkflows(workflow).build();
    messenger.send(leaderNodeId, PeerChannel.DISPATCH, request);
    return false;
  }

  private void runRound() {
    loop.schedule(ROUND_NANOS, this::runRound);
    if (!nodes.isEmpty() && ++roundCount * ROUND_MILLIS > computeDiscoveryMillis()) {
      dispatcher.onWorkflowsDiscovered();
    }
    List<WorkerSighting> gossip = new ArrayList<>();
    for (WorkerPool pool : dispatcher.listPools()) {
      List<WorkerSighting> sightings = getSightings(pool.workflow);
      sightings.replaceAll(old -> old.toBuilder().setAgeRounds(old.getAgeRounds() + 1).build());
      sightings.removeIf(sighting -> sighting.getAgeRounds() > MAX_AGE_ROUNDS);
      gossip.addAll(sightings);
      pool.hasRemoteWorker = sightings.stream().anyMatch(this::isRecent);
      List<WorkerSession> workers = dispatcher.listResponsiveWorkers(pool);
      addLocalSightings(pool.workflow, workers, gossip);
      requestBuilds(pool, sightings);
      boolean starved = pool.pollStarved();
      if (workers.isEmpty()) {
        reachability.recordRoundWithoutWorker(
            pool.workflow,
            /* needsWorker= */ starved || !pool.getSessions().isEmpty(),
            /* assumesFailure= */ sightings.stream()
                .anyMatch(sighting -> isRecent(sighting) && !sighting.getReportsFailures()));
      } else {
        reachability.recordResponsiveWorker(pool.workflow);
      }
      if (++pool.idleRoundCount <= MAX_AGE_ROUNDS && workers.size() == 1) {
        requestStandby(workers.getFirst(), sightings);
      }
      if (starved || reachability.isWorkerAbsent(pool.workflow)) {
        requestWorker(pool, sightings);
      } else if (sightings.isEmpty() && pool.getSessions().isEmpty() && !pool.hasAssignments()) {
        sightingsByWorkflow.remove(pool.workflow);
        dispatcher.removePool(pool);
      }
    }
    reachability.endRound();
    for (DiscoveryMessage message : SightingCodec.encodeSightings(gossip, stateMachineVersion)) {
      sendToNodes(gossipPeerIds, message);
    }
  }

  private void addLocalSightings(
      String workflow, List<WorkerSession> workers, List<WorkerSighting> gossip) {
    workers.stream()
        .collect(groupingBy(worker -> worker.hello.getBuildId(), LinkedHashMap::new, toList()))
        .values()
        .stream()
        .limit(MAX_BUILDS_PER_WORKFLOW)
        .forEach(ofBuild -> gossip.add(createSighting(workflow, pickRandom(ofBuild))));
  }

  private WorkerSighting createSighting(String workflow, WorkerSession worker) {
    return WorkerSighting.newBuilder()
        .setWorkflow(workflow)
        .setNodeId(nodeId)
        .setBuildId(worker.hello.getBuildId())
        .setWorkerHash(computeWorkerHash(worker))
        .setReportsFailures(
            Math.min(stateMachineVersion, worker.hello.getProtocolVersion())
                >= FIRST_VERSION_WITH_REPORTS)
        .build();
  }

  private static int computeWorkerHash(WorkerSession worker) {
    return worker.hello.getWorkerId().hashCode();
  }

  /**
   * Asks for a second worker, so that the death of {@code onlyWorker} delays no task. Otherwise the
   * survivor of two workers would need a handshake with most nodes at once. Only a node that has
   * sent its own sighting in the last round is asked, so no peer connection opens for this.
   */
  private void requestStandby(WorkerSession onlyWorker, List<WorkerSighting> sightings) {
    List<WorkerSighting> candidates =
        sightings.stream()
            .filter(sighting -> sighting.getAgeRounds() == 1)
            .filter(sighting -> sighting.getWorkerHash() != computeWorkerHash(onlyWorker))
            .toList();
    if (!candidates.isEmpty() && stateMachineVersion >= FIRST_VERSION_WITH_REPORTS) {
      WorkerSighting standby = pickRandom(candidates);
      var request = DiscoveryMessage.newBuilder().addRequestedStandbys(standby).build();
      messenger.send(standby.getNodeId(), PeerChannel.DISPATCH, request);
    }
  }

  /** Tells {@code pool} the builds that only other nodes have, and asks for those that it needs. */
  private void requestBuilds(WorkerPool pool, List<WorkerSighting> sightings) {

    List<WorkerSighting> remote =
        sightings.stream()
            .filter(this::isRecent)
            .filter(
                sighting ->
                    !sighting.getBuildId().isEmpty()
                        && !pool.hasWorker(createBuildFilter(sighting)))
            .toList();
    Set<String> buildIds = remote.stream().map(WorkerSighting::getBuildId).collect(toSet());
    Set<String> requestedBuildIds = pool.remoteBuilds.update(buildIds, computeDiscoveryMillis());
    for (WorkerSighting sighting : remote) {
      if (requestedBuildIds.contains(sighting.getBuildId())) {
        var request = DiscoveryMessage.newBuilder().addRequestedBuilds(sighting).build();
        messenger.send(sighting.getNodeId(), PeerChannel.DISPATCH, request);
      }
    }
  }

  /** Returns the time within which this node learns of a worker at any other. */
  private long computeDiscoveryMillis() {
    int maxHopCount = (DISTANCE_FACTOR - 1) * gossipPeerIds.size();
    return MIN_DISCOVERY_MILLIS + maxHopCount * ROUND_MILLIS;
  }

  private boolean isRecent(WorkerSighting sighting) {
    return sighting.getAgeRounds() * ROUND_MILLIS <= computeDiscoveryMillis();
  }

  private static Predicate<WorkerSession> createBuildFilter(WorkerSighting sighting) {
    return worker -> worker.hello.getBuildId().equals(sighting.getBuildId());
  }

  /**
   * A node without a worker asks every source, because any of them may have lost its own. Without a
   * sighting it asks its gossip peers: a node that the map lists as dead receives no gossip.
   */
  private void requestWorker(WorkerPool pool, List<WorkerSighting> sightings) {
    var request = DiscoveryMessage.newBuilder().addRequestedWorkflows(pool.workflow).build();
    List<Integer> sourceIds = sightings.stream().map(WorkerSighting::getNodeId).distinct().toList();
    if (pool.getSessions().isEmpty()) {
      sendToNodes(sourceIds.isEmpty() ? gossipPeerIds : sourceIds, request);
    } else if (!sourceIds.isEmpty()) {
      messenger.send(pickRandom(sourceIds), PeerChannel.DISPATCH, request);
    }
  }

  private void sendToNodes(List<Integer> nodeIds, DiscoveryMessage message) {
    nodeIds.forEach(targetId -> messenger.send(targetId, PeerChannel.DISPATCH, message));
  }

  private <T> T pickRandom(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  @Override
  public void onMessage(int senderId, ByteString bytes) throws InvalidProtocolBufferException {
    DiscoveryMessage message = DiscoveryMessage.parseFrom(bytes);
    SightingCodec.decodeSightings(message).forEach(this::addSighting);
    message
        .getRequestedWorkflowsList()
        .forEach(workflow -> referWorker(workflow, _ -> true, senderId));
    for (WorkerSighting build : message.getRequestedBuildsList()) {
      referWorker(build.getWorkflow(), createBuildFilter(build), senderId);
    }
    for (WorkerSighting standby : message.getRequestedStandbysList()) {
      referWorker(
          standby.getWorkflow(),
          worker -> computeWorkerHash(worker) == standby.getWorkerHash(),
          senderId);
    }
    if (message.getHolderIdsCount() > 0) {
      dispatcher.onHoldersAlive(message.getHoldersPartitionId(), message.getHolderIdsList());
    }
    if (message.getUnreachableWorkflowHashesCount() > 0) {
      reachability.recordFailedAttempt(new HashSet<>(message.getUnreachableWorkflowHashesList()));
    }
  }

  private void addSighting(WorkerSighting sighting) {
    if (sighting.getNodeId() == nodeId
        || dispatcher.getOrCreatePool(sighting.getWorkflow()) == null) {
      return;
    }
    List<WorkerSighting> sightings = getSightings(sighting.getWorkflow());
    if (sightings.stream().allMatch(old -> old.getAgeRounds() > sighting.getAgeRounds())) {
      reachability.recordSighting(sighting.getWorkflow());
    }
    Predicate<WorkerSighting> isSameBuild = old -> old.getBuildId().equals(sighting.getBuildId());
    Predicate<WorkerSighting> isSameSource =
        isSameBuild.and(old -> old.getNodeId() == sighting.getNodeId());
    sightings.removeIf(isSameSource.and(old -> old.getAgeRounds() > sighting.getAgeRounds()));
    if (sightings.stream().noneMatch(isSameSource)) {
      sightings.add(sighting);
      sightings.sort(Comparator.comparingInt(WorkerSighting::getAgeRounds));
      List<WorkerSighting> ofBuild = sightings.stream().filter(isSameBuild).toList();
      if (ofBuild.size() > SIGHTINGS_PER_BUILD) {
        sightings.remove(ofBuild.get(selectEvictionIndex(ofBuild)));
      } else if (sightings.size() > SIGHTINGS_PER_BUILD * MAX_BUILDS_PER_WORKFLOW) {
        sightings.removeLast();
      }
    }
  }

  /** Returns the oldest sighting of a worker that has a younger one, or else the oldest of all. */
  private static int selectEvictionIndex(List<WorkerSighting> sightings) {
    for (int index = sightings.size() - 1; index > 0; index--) {
      for (WorkerSighting younger : sightings.subList(0, index)) {
        if (younger.getWorkerHash() == sightings.get(index).getWorkerHash()) {
          return index;
        }
      }
    }
    return sightings.size() - 1;
  }

  private void referWorker(String workflow, Predicate<WorkerSession> filter, int starvedNodeId) {
    WorkerPool pool = dispatcher.findPool(workflow);
    List<WorkerSession> workers =
        pool == null
            ? List.of()
            : dispatcher.listResponsiveWorkers(pool).stream().filter(filter).toList();
    if (workers.isEmpty()) {
      return;
    }
    List<WorkerSession> available =
        workers.stream().filter(worker -> worker.canTakeTask(workflow)).toList();
    // A busy worker is referred too, since the available ones may not reach the starved node.
    WorkerSession selected = pickRandom(workers);
    sendReferral(selected, starvedNodeId);
    if (!available.isEmpty() && !available.contains(selected)) {
      sendReferral(pickRandom(available), starvedNodeId);
    }
  }

  private void sendReferral(WorkerSession worker, int starvedNodeId) {
    nodes.stream()
        .filter(node -> node.getId() == starvedNodeId)
        .forEach(node -> worker.link.sendAttachAddress(node.getClientAddress()));
  }

  private void handOverHolders(Replica replica, List<WorkerSession> holders) {
    if (stateMachineVersion < FIRST_VERSION_WITH_REPORTS) {
      return;
    }
    new HolderHandover(
            loop,
            () -> replica.getLeaderNodeId() == nodeId ? 0 : replica.getLeaderNodeId(),
            holders,
            (successorId, attached) -> reportHolders(replica.getGroupId(), successorId, attached))
        .scheduleReport();
  }

  /** A holder whose last commit has been applied would not connect without the referral. */
  private void reportHolders(int partitionId, int successorId, List<WorkerSession> holders) {
    var report = DiscoveryMessage.newBuilder().setHoldersPartitionId(partitionId);
    for (WorkerSession holder : holders) {
      report.addHolderIds(holder.hello.getInstanceId());
      sendReferral(holder, successorId);
    }
    messenger.send(successorId, PeerChannel.DISPATCH, report.build());
  }

  private void reportFailedReferrals(WorkerSession worker, List<String> clientAddresses) {
    if (stateMachineVersion < FIRST_VERSION_WITH_REPORTS) {
      return;
    }
    Set<String> addresses = new HashSet<>(clientAddresses);
    var report = DiscoveryMessage.newBuilder();
    worker.getWorkflows().forEach(name -> report.addUnreachableWorkflowHashes(name.hashCode()));
    sendToNodes(
        nodes.stream()
            .filter(node -> node.getId() != nodeId && addresses.contains(node.getClientAddress()))
            .map(NodeInfo::getId)
            .toList(),
        report.build());
  }

  private List<WorkerSighting> getSightings(String workflow) {
    return sightingsByWorkflow.computeIfAbsent(workflow, _ -> new ArrayList<>());
  }
}
