package dev.mailrun.sdk.internal.worker;

import static java.util.stream.Collectors.toSet;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Chooses the nodes that a worker attaches to: all of a small cluster, or a random subset of a
 * large one plus the nodes that asked for this worker. Requested nodes are bounded; idle ones are
 * dropped, and the oldest gives way to a new request, so a few workers rotate over many nodes.
 *
 * <p>Every connection costs its node a heartbeat each second. So where hundreds of workers share a
 * small cluster, each omits some of the nodes that have enough others.
 */
final class NodeSelector {
  static final int MAX_NODES_FOR_FULL_ATTACHMENT = 16;
  static final int SUBSET_SIZE = 4;
  static final int MIN_LEADING_NODES = 2;
  static final int MIN_RESPONSIVE_NODES = 2;
  static final int MAX_WORKERS_PER_NODE = 64;
  static final int MIN_WORKERS_PER_NODE = 16;
  static final int MAX_REQUESTED_NODES = 1024;
  static final long REQUESTED_IDLE_NANOS = TimeUnit.SECONDS.toNanos(60);
  static final long REQUESTED_MIN_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_ATTACHED_SEEDS = 3;

  private static final class RequestedNode {
    final long requestedNanos;
    long lastUsedNanos;

    RequestedNode(long nowNanos) {
      requestedNanos = nowNanos;
      lastUsedNanos = nowNanos;
    }
  }

  private final RandomGenerator random;
  private final List<String> seeds;
  private final Set<String> subset = new LinkedHashSet<>();

  /** The members of {@link #subset} that have enough other workers. */
  private final List<String> omitted = new ArrayList<>();

  private final SequencedMap<String, RequestedNode> requestedNodes = new LinkedHashMap<>();
  private List<String> candidates = List.of();

  /** The preferred leaders, if the cluster has leader regions. Only they have tasks. */
  private Set<String> leaderAddresses = Set.of();

  private boolean spansRegions;

  NodeSelector(List<String> seedAddresses, RandomGenerator random) {
    this.random = random;
    this.seeds = new ArrayList<>(seedAddresses);
    Collections.shuffle(seeds, random);
  }

  void setMap(ClusterMap map) {
    // A node that was declared dead leads again as soon as it returns, before the map says so.
    boolean isSmall = map.getNodesCount() <= MAX_NODES_FOR_FULL_ATTACHMENT;
    candidates =
        map.getNodesList().stream()
            .filter(node -> isSmall || node.getState() != NodeState.NODE_STATE_DEAD)
            .map(NodeInfo::getClientAddress)
            .distinct()
            .toList();
    spansRegions = map.getNodesList().stream().map(NodeInfo::getRegion).distinct().count() > 1;
    leaderAddresses = map.getLeaderRegionsCount() == 0 ? Set.of() : listLeaderAddresses(map);
    subset.retainAll(new LinkedHashSet<>(candidates));
    if (isSmall) {
      omitted.retainAll(subset);
    } else {
      omitted.clear();
    }
    fillSubset();
  }

  /** Returns the seeds and the nodes of the map that may be selected. */
  Set<String> listKnownAddresses() {
    Set<String> addresses = new LinkedHashSet<>(seeds);
    addresses.addAll(candidates);
    return addresses;
  }

  boolean spansRegions() {
    return spansRegions;
  }

  private static Set<String> listLeaderAddresses(ClusterMap map) {
    Set<Integer> leaderIds =
        map.getPartitionsList().stream().map(p -> p.getReplicaNodeIds(0)).collect(toSet());
    return map.getNodesList().stream()
        .filter(node -> leaderIds.contains(node.getId()))
        .map(NodeInfo::getClientAddress)
        .collect(toSet());
  }

  /**
   * Omits or restores at most one node of a small cluster.
   *
   * @param workerCounts the number of workers that each responsive node reports, by address
   */
  void adjustSubset(Map<String, Integer> workerCounts) {
    List<String> responsive =
        subset.stream().filter(a -> workerCounts.containsKey(a) && !omitted.contains(a)).toList();
    List<String> overloadedNodes =
        responsive.stream()
            .filter(a -> workerCounts.getOrDefault(a, 0) > MAX_WORKERS_PER_NODE)
            .toList();
    boolean needsNode =
        responsive.size() < MIN_RESPONSIVE_NODES
            || responsive.stream()
                .allMatch(a -> workerCounts.getOrDefault(a, 0) < MIN_WORKERS_PER_NODE);
    if (needsNode && !omitted.isEmpty()) {
      omitted.remove(random.nextInt(omitted.size()));
    } else if (!overloadedNodes.isEmpty()
        && responsive.size() > MIN_RESPONSIVE_NODES
        && candidates.size() <= MAX_NODES_FOR_FULL_ATTACHMENT) {
      omitted.add(chooseOverloadedNode(overloadedNodes, workerCounts));
    }
  }

  /** Takes the fuller of two random nodes. All workers would leave the fullest one together. */
  private String chooseOverloadedNode(
      List<String> overloadedNodes, Map<String, Integer> workerCounts) {
    String first = overloadedNodes.get(random.nextInt(overloadedNodes.size()));
    String second = overloadedNodes.get(random.nextInt(overloadedNodes.size()));
    return workerCounts.getOrDefault(first, 0) >= workerCounts.getOrDefault(second, 0)
        ? first
        : second;
  }

  /** Returns whether the selection changed. */
  boolean onAttachRequest(String address, long nowNanos) {
    if (omitted.remove(address)) {
      return true;
    }
    if (subset.contains(address) || requestedNodes.containsKey(address)) {
      return false;
    }
    if (requestedNodes.size() == MAX_REQUESTED_NODES) {
      long oldestNanos = requestedNodes.firstEntry().getValue().requestedNanos;
      if (nowNanos - oldestNanos < REQUESTED_MIN_LIFETIME_NANOS) {
        return false;
      }
      requestedNodes.pollFirstEntry();
    }
    requestedNodes.put(address, new RequestedNode(nowNanos));
    return true;
  }

  void onTaskActivity(String address, long lastTaskNanos) {
    RequestedNode node = requestedNodes.get(address);
    if (node != null) {
      node.lastUsedNanos = lastTaskNanos;
    }
  }

  /** Prefers other nodes to {@code address}, where there is a choice. */
  void onFailure(String address) {
    requestedNodes.remove(address);
    if (subset.remove(address)) {
      fillSubset();
    }
    if (seeds.remove(address)) {
      seeds.add(address);
    }
  }

  /**
   * Returns the addresses to attach to.
   *
   * @param responsiveAddresses the nodes that answer; seeds are added unless one is from the map
   */
  Set<String> select(Set<String> responsiveAddresses, long nowNanos) {
    requestedNodes.values().removeIf(node -> nowNanos - node.lastUsedNanos > REQUESTED_IDLE_NANOS);
    Set<String> selected = new LinkedHashSet<>(subset);
    omitted.forEach(selected::remove);
    if (Collections.disjoint(subset, responsiveAddresses)) {
      selected.addAll(seeds.subList(0, Math.min(seeds.size(), MAX_ATTACHED_SEEDS)));
    }
    selected.addAll(requestedNodes.keySet());
    return selected;
  }

  private void fillSubset() {
    if (candidates.size() <= MAX_NODES_FOR_FULL_ATTACHMENT) {
      subset.addAll(candidates);
      return;
    }
    List<String> shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, random);
    for (String address : shuffled) {
      if (subset.size() < SUBSET_SIZE) {
        subset.add(address);
      }
    }
    // The other nodes stay, since they take over if the leaders' region is lost.
    long leaderCount = subset.stream().filter(leaderAddresses::contains).count();
    shuffled.stream()
        .filter(address -> leaderAddresses.contains(address) && !subset.contains(address))
        .limit(Math.max(0, MIN_LEADING_NODES - leaderCount))
        .toList()
        .forEach(subset::add);
  }
}
