package dev.mailrun.cluster.formation;

import static dev.mailrun.cluster.map.MapForks.CLUSTER_ID_PREFIX;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.cluster.map.MapForks;
import dev.mailrun.cluster.map.MapForks.NodeAddresses;
import dev.mailrun.cluster.map.SettingsEdits;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.Admission;
import dev.mailrun.cluster.wire.AdmissionRecord;
import dev.mailrun.cluster.wire.MembershipRecord;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.storage.directory.DataDirectory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Turns the stopped data directories of one cluster into those of another, which has its own ID and
 * addresses and so never exchanges a message with the first. Every directory needs an equal fork.
 *
 * <p>Copies may be of different ages, so every replica becomes suspect. Senders have not reached
 * the copy since it was taken, so its timeouts are held.
 *
 * <p>Forks of one cluster with one name have one cluster ID, but divergent logs. Each directory
 * therefore gets a random token, which the map records once the fork runs. Peers refuse any other
 * token for that node.
 *
 * @param name is part of the new cluster ID
 * @param addressesByNode the new addresses of every node, by its name or ID
 * @param acceptsDataLoss whether partitions serve although the copies have lost deliveries
 * @param isCopiedAfterUpgrade whether the operator states that every partition had reached state
 *     machine version 3 before the first copy was taken
 */
public record Fork(
    String name,
    Map<String, NodeAddresses> addressesByNode,
    boolean acceptsDataLoss,
    boolean isCopiedAfterUpgrade) {
  private static final Pattern CLUSTER_ID =
      Pattern.compile(CLUSTER_ID_PREFIX + ".+-of-([0-9a-f]{8})");

  /** From this state machine version, a delivery records the log position of its other side. */
  private static final int MIN_VERIFIABLE_VERSION = 3;

  public Fork {
    if (!name.matches("[A-Za-z0-9_.-]{1,64}")) {
      throw new IllegalArgumentException(
          "The name of a fork must be 1 to 64 letters, digits, periods, hyphens and underscores");
    }
    if (addressesByNode.values().stream().map(NodeAddresses::peer).distinct().count()
        < addressesByNode.size()) {
      throw new IllegalArgumentException("Two nodes have the same new address");
    }
  }

  /**
   * Returns the ID of the fork {@code name} of the cluster {@code originalId}. Backups are stored
   * by ID, so forks of different clusters must differ in it. A fork of a fork keeps the digest, so
   * the directories of one cluster get one ID even if only some have been forked before.
   */
  static String deriveClusterId(String name, String originalId) {
    Matcher fork = CLUSTER_ID.matcher(originalId);
    String digest =
        fork.matches()
            ? fork.group(1)
            : UUID.nameUUIDFromBytes(originalId.getBytes(UTF_8)).toString().substring(0, 8);
    return CLUSTER_ID_PREFIX + name + "-of-" + digest;
  }

  public static String readClusterId(DataDirectory directory) {
    return new MembershipFiles(directory).getMembership().getMap().getClusterId();
  }

  /**
   * Forks {@code directory} if {@code getAddresses} moves its node, and holds no timeouts. It is
   * for a caller that owns all directories of a stopped cluster, and restarts them on other ports.
   */
  public static void moveNode(
      DataDirectory directory, String name, Function<NodeInfo, NodeAddresses> getAddresses) {
    MembershipRecord membership = new MembershipFiles(directory).getMembership();
    ClusterMap map = membership.getMap();
    NodeInfo self = new Topology(map).findNode(membership.getNodeId());
    if (self != null && !getAddresses.apply(self).equals(NodeAddresses.of(self))) {
      Map<Integer, NodeAddresses> addressesByNodeId =
          map.getNodesList().stream().collect(Collectors.toMap(NodeInfo::getId, getAddresses));
      ClusterMap moved =
          MapForks.replaceIdentity(
              map, deriveClusterId(name, map.getClusterId()), addressesByNodeId);
      // A cluster that returns to an earlier name continues the backups of that name.
      writeMap(directory, membership, moved.toBuilder().setForkId(map.getForkId()).build(), 0);
    }
  }

  /**
   * Rewrites {@code directory}, and returns its node. Repeating the call changes nothing, and is
   * refused once the node has started: that fork may have released its timeouts.
   */
  public NodeInfo applyTo(
      DataDirectory directory, int stateMachineVersion, RandomGenerator random) {
    var files = new MembershipFiles(directory);
    MembershipRecord membership = files.getMembership();
    ClusterMap map = membership.getMap();
    var topology = new Topology(map);
    if (topology.findNode(membership.getNodeId()) == null) {
      throw new IllegalArgumentException(directory.getDisk() + " holds no member of a cluster");
    }
    Map<Integer, NodeAddresses> addressesByNodeId = resolveNodes(topology);
    String clusterId = deriveClusterId(name, map.getClusterId());
    // The forks of 0.4.0 have no digest.
    if (!map.getClusterId().equals(clusterId)
        && !map.getClusterId().equals(CLUSTER_ID_PREFIX + name)) {
      if (!acceptsDataLoss) {
        checkVerifiable(directory, files);
      }
      map = MapForks.replaceIdentity(map, clusterId, addressesByNodeId);
      List<Integer> liveNodeIds =
          addressesByNodeId.keySet().stream()
              .filter(nodeId -> nodeId == membership.getNodeId() || topology.isAlive(nodeId))
              .sorted()
              .toList();
      writeMap(
          directory,
          membership.toBuilder().clearForkedNodeIds().addAllForkedNodeIds(liveNodeIds).build(),
          SettingsEdits.holdTimeoutsOfCopy(map, stateMachineVersion, acceptsDataLoss),
          random.nextLong(1, Long.MAX_VALUE));
    } else if (directory.getOrigin() != DataDirectory.Origin.FORK
        || !map.getSettings().getTimeoutsHeld()) {
      throw new IllegalArgumentException(
          "%s has already run in a fork named %s; choose another name to fork it again"
              .formatted(directory.getDisk(), name));
    } else if (!addressesByNodeId.equals(MapForks.indexAddresses(map))) {
      throw new IllegalArgumentException(
          "%s already belongs to a fork named %s, with other addresses; choose another name"
              .formatted(directory.getDisk(), name));
    } else if (map.getSettings().getForkAcceptsDataLoss() != acceptsDataLoss) {
      throw new IllegalArgumentException(
          "%s already belongs to a fork named %s; choose another name to change --accept-data-loss"
              .formatted(directory.getDisk(), name));
    }
    return Objects.requireNonNull(new Topology(map).findNode(membership.getNodeId()));
  }

  /**
   * Throws if the copies may have lost a delivery that left no log position.
   *
   * <p>Release 0.3.0 goes on delivering without positions until a partition follows the map to
   * version 3, and the partition does not record when that was. A map of a later version needs no
   * statement: all nodes have restarted with a release that accepts no command below version 3.
   */
  private void checkVerifiable(DataDirectory directory, MembershipFiles files) {
    int version = files.getMembership().getMap().getStateMachineVersion();
    if (version < MIN_VERIFIABLE_VERSION) {
      throw new IllegalArgumentException(
          ("%s is a copy of 0.1.0 or 0.2.0, whose logs cannot show whether copies of different"
                  + " ages have lost deliveries between runs. Add --accept-data-loss for every"
                  + " directory; copies that were taken while all nodes were stopped lose nothing")
              .formatted(directory.getDisk()));
    }
    if (version == MIN_VERIFIABLE_VERSION
        && files.getAdmissionVersion() < MIN_VERIFIABLE_VERSION
        && !isCopiedAfterUpgrade) {
      throw new IllegalArgumentException(
          ("%s is a copy of a node that may have been upgraded from 0.1.0 or 0.2.0 to 0.3.0. Copies"
                  + " from the switch to state machine version 3 cannot show whether they have lost"
                  + " deliveries between runs. Add --copied-after-upgrade if the first copy was taken"
                  + " after all partitions had switched, or while all nodes were stopped. Otherwise"
                  + " use later copies, or add --accept-data-loss for every directory")
              .formatted(directory.getDisk()));
    }
  }

  private Map<Integer, NodeAddresses> resolveNodes(Topology topology) {
    Map<Integer, NodeAddresses> addressesByNodeId = new HashMap<>();
    addressesByNode.forEach(
        (nameOrId, addresses) -> {
          NodeInfo node = topology.findNodeByNameOrId(nameOrId);
          if (node == null
              && topology.getMap().getClusterId().startsWith(CLUSTER_ID_PREFIX + name)) {
            // The same command has already replaced this default name.
            node = topology.findNodeByName(addresses.peer());
          }
          if (node != null) {
            addressesByNodeId.put(node.getId(), addresses);
          }
        });
    List<NodeInfo> nodes = topology.getMap().getNodesList();
    if (addressesByNodeId.size() != nodes.size() || addressesByNode.size() != nodes.size()) {
      throw new IllegalArgumentException(
          "Give one new address for each of these nodes: "
              + nodes.stream()
                  .map(node -> "%s (ID %d)".formatted(node.getName(), node.getId()))
                  .collect(Collectors.joining(", ")));
    }
    return addressesByNodeId;
  }

  /** The last write makes the fork take effect. */
  private static void writeMap(
      DataDirectory directory, MembershipRecord membership, ClusterMap map, long forkToken) {
    directory.markAsCopy();
    var admission = Admission.newBuilder().setNodeId(membership.getNodeId()).setMap(map);
    directory.write(
        MembershipFiles.ADMISSION_FILE,
        AdmissionRecord.newBuilder()
            .setAdmission(admission)
            .setForkToken(forkToken)
            .build()
            .toByteString());
    directory.write(
        MembershipFiles.MEMBERSHIP_FILE,
        membership.toBuilder()
            .setMap(map)
            .setBootstrapPending(false)
            .clearForkTokens()
            .clearSupersedingNodeId()
            .build()
            .toByteString());
  }
}
