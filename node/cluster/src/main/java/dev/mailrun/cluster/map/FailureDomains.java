package dev.mailrun.cluster.map;

import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeState;
import dev.mailrun.protocol.PartitionInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Assigns each node its failure domains: one name for each {@link Level}.
 *
 * <p>A node's host is its configured host ID. Without one, nodes share a host if they advertise one
 * address or report one boot ID, which joins containers and the aliases of a machine. If all report
 * the same boot ID, each address counts as one, so that a machine can model several.
 */
public final class FailureDomains {
  /** The levels, from the outermost, whose separation has the highest priority. */
  public enum Level {
    REGION,
    ZONE,
    HOST,
    /** Separates nodes whose host is misjudged, as while only some have their host ID. */
    ADDRESS
  }

  private static final Set<String> LOOPBACK_ALIASES = Set.of("localhost", "[::1]");

  private final Collection<NodeInfo> nodes;
  private final Map<String, Long> bootIdsByAddress = new HashMap<>();
  private final Map<Long, String> hostIdsByBootId = new HashMap<>();
  private final Map<Long, String> firstAddressesByBootId = new HashMap<>();

  /** Nodes of 0.3.0 report no boot ID, and are no evidence of a second kernel. */
  private final boolean hasOneKernel;

  private final long namedRegionCount;

  public FailureDomains(Collection<NodeInfo> nodes) {
    this.nodes = nodes;
    // A dead node may have the boot ID from before a reboot, so a live node's overwrites it.
    nodes.stream()
        .filter(node -> node.getBootId() != 0)
        .sorted(Comparator.comparing(node -> node.getState() != NodeState.NODE_STATE_DEAD))
        .forEach(node -> bootIdsByAddress.put(getAddress(node), node.getBootId()));
    BinaryOperator<String> chooseFirst = BinaryOperator.minBy(Comparator.naturalOrder());
    bootIdsByAddress.forEach(
        (address, bootId) -> firstAddressesByBootId.merge(bootId, address, chooseFirst));
    nodes.stream()
        .filter(node -> node.getBootId() != 0 && !node.getHostId().isEmpty())
        .forEach(node -> hostIdsByBootId.merge(node.getBootId(), node.getHostId(), chooseFirst));
    hasOneKernel = firstAddressesByBootId.size() == 1 && hostIdsByBootId.isEmpty();
    namedRegionCount =
        nodes.stream().map(NodeInfo::getRegion).filter(name -> !name.isEmpty()).distinct().count();
  }

  /**
   * Returns the names of the domains of {@code node}, in the order of {@link Level}. One named
   * region separates nothing, so the nodes of a cluster can get its name one by one.
   */
  public List<String> getPath(NodeInfo node) {
    String region = hasSeveralRegions() ? node.getRegion() : "";
    // Regions may use the same names for their zones. No label has a space.
    return List.of(region, region + " " + node.getZone(), getHost(node), getAddress(node));
  }

  public boolean hasSeveralRegions() {
    return namedRegionCount > 1;
  }

  public String getHost(NodeInfo node) {
    if (!node.getHostId().isEmpty()) {
      return node.getHostId();
    }
    String address = getAddress(node);
    long bootId = hasOneKernel ? 0 : bootIdsByAddress.getOrDefault(address, 0L);
    return hostIdsByBootId.getOrDefault(
        bootId, firstAddressesByBootId.getOrDefault(bootId, address));
  }

  public long countHosts(Collection<NodeInfo> someNodes) {
    return someNodes.stream().map(this::getHost).distinct().count();
  }

  /**
   * Returns the critical hosts, each with the number of {@code groups} that have no majority
   * without it, before or after their moves. A cluster on one host has none, since it is not meant
   * to survive that loss.
   */
  public SortedMap<String, Integer> countGroupsByCriticalHost(Collection<PartitionInfo> groups) {
    SortedMap<String, Integer> groupCounts = new TreeMap<>();
    if (countHosts(nodes) > 1) {
      Map<Integer, String> hostsByNodeId = new HashMap<>();
      nodes.forEach(node -> hostsByNodeId.put(node.getId(), getHost(node)));
      for (PartitionInfo group : groups) {
        Set<String> hosts = findCriticalHosts(group.getReplicaNodeIdsList(), hostsByNodeId);
        hosts.addAll(findCriticalHosts(group.getTargetNodeIdsList(), hostsByNodeId));
        hosts.forEach(host -> groupCounts.merge(host, 1, Integer::sum));
      }
    }
    return groupCounts;
  }

  private static Set<String> findCriticalHosts(
      List<Integer> voterIds, Map<Integer, String> hostsByNodeId) {
    Map<String, Integer> voterCounts = new HashMap<>();
    voterIds.stream()
        .map(hostsByNodeId::get)
        .filter(Objects::nonNull)
        .forEach(host -> voterCounts.merge(host, 1, Integer::sum));
    voterCounts.values().removeIf(count -> 2 * count < voterIds.size());
    return new HashSet<>(voterCounts.keySet());
  }

  /** Returns the advertised name or IP address, without the port. No name is resolved. */
  private static String getAddress(NodeInfo node) {
    String peerAddress = node.getPeerAddress().toLowerCase(Locale.ROOT);
    String address = peerAddress.substring(0, Math.max(0, peerAddress.lastIndexOf(':')));
    return LOOPBACK_ALIASES.contains(address) ? "127.0.0.1" : address;
  }
}
