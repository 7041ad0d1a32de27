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
import dev.mailrun.server.dispatch.wire.DiscoveryMessage;
import dev.mailrun.server.dispatch.wire.WorkerSighting;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.peer.PeerChannel;
import dev.mailrun.transport.peer.PeerMessenger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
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
 * most ten such peers in a cluster of 1,000, and news crosses it in a few seconds. A node prefers
 * sightings of different workers, so that it need not wait for news when its worker dies.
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

  /** A referred or restarted worker opens its connection in fewer rounds than this. */
  private static final int UNREACHABLE_ROUNDS = 3;

  /** The timeout of a TLS handshake. */
  private static final int MAX_HANDSHAKE_ROUNDS = 20;

  private final EventLoop loop;
  private final RandomGenerator random;
  private final PeerMessenger messenger;
  private final Dispatcher dispatcher;
  private final Map<String, List<WorkerSighting>> sightingsByWorkflow = new LinkedHashMap<>();
  private Set<String> sightedWorkflows = new HashSet<>();
  private Set<String> previouslySightedWorkflows = Set.of();

  /** The recent rounds in which workers answered other nodes, and none answered this one. */
  private final Map<String, Integer> missedRoundsByWorkflow = new HashMap<>();

  private List<NodeInfo> nodes = List.of();
  private List<Integer> gossipPeerIds = List.of();
  private int nodeId;
  private int stateMachineVersion;
  private long roundCount;

  /** The consecutive rounds at which a connection to the client port had not sent its hello. */
  private long handshakeRoundCount;

  public WorkerDiscovery(
      EventLoop loop, RandomGenerator random, PeerMessenger messenger, Dispatcher dispatcher) {
    this.loop = loop;
    this.random = random;
    this.messenger = messenger;
    this.dispatcher = dispatcher;
  }

  public void start() {
    messenger.register(PeerChannel.DISPATCH, this);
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
    return missedRoundsByWorkflow.values().stream().anyMatch(count -> count >= UNREACHABLE_ROUNDS);
  }

  /**
   * Returns whether this node has a responsive worker of {@code workflow}. If not, it asks {@code
   * leaderNodeId}, whose partition it is about to lead, to refer one.
   */
  public boolean requestLeadersWorker(String workflow, int leaderNodeId) {
    WorkerPool pool = dispatcher.findPool(workflow);
    if (pool != null && dispatcher.hasResponsiveWorker(pool)) {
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
    handshakeRoundCount = dispatcher.hasPendingHandshake() ? handshakeRoundCount + 1 : 0;
    List<WorkerSighting> gossip = new ArrayList<>();
    for (WorkerPool pool : dispatcher.listPools()) {
      List<WorkerSighting> sightings = getSightings(pool.workflow);
      sightings.replaceAll(old -> old.toBuilder().setAgeRounds(old.getAgeRounds() + 1).build());
      sightings.removeIf(sighting -> sighting.getAgeRounds() > MAX_AGE_ROUNDS);
      gossip.addAll(sightings);
      pool.hasRemoteWorker = sightings.stream().anyMatch(this::isRecent);
      boolean served = dispatcher.hasResponsiveWorker(pool);
      if (served) {
        addLocalSightings(pool, gossip);
      }
      requestBuilds(pool, sightings);
      boolean starved = pool.pollStarved();
      if (served) {
        pool.hasBeenServed = true;
        missedRoundsByWorkflow.remove(pool.workflow);
      } else if (!mayFirstWorkerBeConnecting(pool)) {
        countMissedRound(pool.workflow, starved || !pool.getSessions().isEmpty());
      }
      if (starved || missedRoundsByWorkflow.containsKey(pool.workflow)) {
        requestWorker(pool, sightings);
      } else if (sightings.isEmpty() && pool.getSessions().isEmpty() && !pool.hasAssignments()) {
        sightingsByWorkflow.remove(pool.workflow);
        dispatcher.removePool(pool);
      }
    }
    previouslySightedWorkflows = sightedWorkflows;
    sightedWorkflows = new HashSet<>();
    for (DiscoveryMessage message : SightingCodec.encodeSightings(gossip, stateMachineVersion)) {
      sendToNodes(gossipPeerIds, message);
    }
  }

  private void addLocalSightings(WorkerPool pool, List<WorkerSighting> gossip) {
    pool.getSessions().stream()
        .collect(groupingBy(worker -> worker.hello.getBuildId(), LinkedHashMap::new, toList()))
        .entrySet()
        .stream()
        .limit(MAX_BUILDS_PER_WORKFLOW)
        .forEach(
            build ->
                gossip.add(
                    WorkerSighting.newBuilder()
                        .setWorkflow(pool.workflow)
                        .setNodeId(nodeId)
                        .setBuildId(build.getKey())
                        .setWorkerHash(pickRandom(build.getValue()).hello.getWorkerId().hashCode())
                        .build()));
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
   * A worker that is referred to hundreds of nodes connects to all at once, and then needs seconds
   * for the handshakes. It reaches this node, and a successor would be waiting for it too. After
   * the loss of a worker, a pending handshake proves nothing: a proxy accepts connections on a
   * broken path.
   */
  private boolean mayFirstWorkerBeConnecting(WorkerPool pool) {
    return !pool.hasBeenServed
        && handshakeRoundCount > 0
        && handshakeRoundCount <= MAX_HANDSHAKE_ROUNDS;
  }

  /**
   * Counting starts only if {@code needsWorker}, but continues after the leaderships have left. One
   * round without a sighting is no evidence: jitter can move a peer's gossip into the next round.
   */
  private void countMissedRound(String workflow, boolean needsWorker) {
    int count = missedRoundsByWorkflow.getOrDefault(workflow, 0);
    if (sightedWorkflows.contains(workflow) && (needsWorker || count > 0)) {
      missedRoundsByWorkflow.put(workflow, Math.min(count + 1, 2 * UNREACHABLE_ROUNDS));
    } else if (!previouslySightedWorkflows.contains(workflow)) {
      missedRoundsByWorkflow.compute(workflow, (_, _) -> count > 1 ? count - 1 : null);
    }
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
  }

  private void addSighting(WorkerSighting sighting) {
    if (sighting.getNodeId() == nodeId
        || dispatcher.getOrCreatePool(sighting.getWorkflow()) == null) {
      return;
    }
    List<WorkerSighting> sightings = getSightings(sighting.getWorkflow());
    if (sightings.stream().allMatch(old -> old.getAgeRounds() > sighting.getAgeRounds())) {
      sightedWorkflows.add(sighting.getWorkflow());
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
    if (pool == null || !pool.hasWorker(filter)) {
      return;
    }
    List<WorkerSession> workers = pool.getSessions().stream().filter(filter).toList();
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

  private List<WorkerSighting> getSightings(String workflow) {
    return sightingsByWorkflow.computeIfAbsent(workflow, _ -> new ArrayList<>());
  }
}
