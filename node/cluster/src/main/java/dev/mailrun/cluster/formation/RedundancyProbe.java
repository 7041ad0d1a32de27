package dev.mailrun.cluster.formation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.cluster.MemberSettings;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.peer.SeedClient;
import dev.mailrun.cluster.wire.IntactReplica;
import dev.mailrun.cluster.wire.MembershipRecord;
import dev.mailrun.cluster.wire.SeedRequest;
import dev.mailrun.cluster.wire.SeedResponse;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.FailedReadException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks a node's peers whether its data is redundant: each of its groups has at least two other
 * voters, and each of those answers that its replica is intact. It needs no file of the node.
 *
 * <p>A node asks before it serves, and its replicas are suspect after it has discarded data. So it
 * reports no intact replica until its refill, and two voters of a group never both pass.
 */
public final class RedundancyProbe {
  private static final SeedRequest REQUEST = SeedRequest.newBuilder().setListReplicas(true).build();

  private final SeedClient seedClient;
  private final MemberSettings settings;
  private final Consumer<Boolean> onResult;
  private final Set<String> requestedAddresses = new HashSet<>();
  private final Map<Integer, List<IntactReplica>> replicasByNodeId = new TreeMap<>();

  /** The newest map among the answers. */
  private ClusterMap map = ClusterMap.getDefaultInstance();

  /** Empty until the stored map or an answer has named the cluster. */
  private String clusterId = "";

  private int pendingCount;

  public RedundancyProbe(
      SeedClient seedClient, MemberSettings settings, Consumer<Boolean> onResult) {
    this.seedClient = seedClient;
    this.settings = settings;
    this.onResult = onResult;
  }

  /** Returns the map on {@code disk}, or an empty map if its file is missing or damaged. */
  public static ClusterMap readStoredMap(Disk disk) {
    try {
      ByteString contents = DataDirectory.readFile(disk, MembershipFiles.MEMBERSHIP_FILE);
      return MembershipRecord.parseFrom(contents == null ? ByteString.EMPTY : contents).getMap();
    } catch (CorruptionException | FailedReadException | InvalidProtocolBufferException e) {
      return ClusterMap.getDefaultInstance();
    }
  }

  /**
   * Calls {@code onResult} once. The first requests go to the node's peers in {@code storedMap}. If
   * that does not list the node, they go to the seeds, which in a fork may be its original's.
   */
  public void start(ClusterMap storedMap) {
    clusterId = storedMap.getClusterId();
    pendingCount++;
    if (findOwnNodeId(storedMap) == 0) {
      settings.seedAddresses().forEach(this::sendRequest);
    } else {
      new Topology(storedMap)
          .getControllerGroup()
          .getReplicaNodeIdsList()
          .forEach(id -> sendRequest(storedMap, id));
      requestFromPeers(storedMap);
    }
    finishRequest();
  }

  private void requestFromPeers(ClusterMap source) {
    for (PartitionInfo group : listOwnGroups(source)) {
      Topology.listInvolvedNodeIds(group).forEach(nodeId -> sendRequest(source, nodeId));
    }
  }

  private void sendRequest(ClusterMap source, int nodeId) {
    source.getNodesList().stream()
        .filter(node -> node.getId() == nodeId)
        .forEach(node -> sendRequest(node.getPeerAddress()));
  }

  private void sendRequest(String address) {
    if (!address.equals(settings.peerAddress()) && requestedAddresses.add(address)) {
      pendingCount++;
      seedClient.send(address, REQUEST, this::handleResponse);
    }
  }

  private void handleResponse(@Nullable SeedResponse response) {
    if (response != null
        && findOwnNodeId(response.getMap()) != 0
        && (clusterId.isEmpty() || clusterId.equals(response.getClusterId()))) {
      clusterId = response.getClusterId();
      replicasByNodeId.put(response.getNodeId(), response.getIntactReplicasList());
      if (response.getMap().getVersion() > map.getVersion()) {
        map = response.getMap();
        requestFromPeers(map);
      }
    }
    finishRequest();
  }

  private void finishRequest() {
    if (--pendingCount == 0) {
      onResult.accept(isRedundant());
    }
  }

  private boolean isRedundant() {
    int ownNodeId = findOwnNodeId(map);
    if (ownNodeId == 0) {
      return false;
    }
    Set<Integer> groupIds = new TreeSet<>();
    listOwnGroups(map).forEach(group -> groupIds.add(group.getId()));
    Map<Integer, Set<Integer>> votersByGroupId = new TreeMap<>();
    Map<Integer, Set<Integer>> intactNodesByGroupId = new TreeMap<>();
    replicasByNodeId.forEach(
        (nodeId, replicas) -> {
          for (IntactReplica replica : replicas) {
            int groupId = replica.getGroupId();
            intactNodesByGroupId.computeIfAbsent(groupId, _ -> new TreeSet<>()).add(nodeId);
            Set<Integer> otherIds = votersByGroupId.computeIfAbsent(groupId, _ -> new TreeSet<>());
            otherIds.addAll(replica.getVoterIdsList());
            if (otherIds.remove(ownNodeId)) {
              groupIds.add(groupId);
            }
          }
        });
    return groupIds.stream()
        .allMatch(
            groupId -> {
              Set<Integer> otherIds = votersByGroupId.getOrDefault(groupId, Set.of());
              return otherIds.size() >= 2
                  && intactNodesByGroupId.getOrDefault(groupId, Set.of()).containsAll(otherIds);
            });
  }

  private List<PartitionInfo> listOwnGroups(ClusterMap source) {
    int ownNodeId = findOwnNodeId(source);
    return new Topology(source)
        .listGroups().stream()
            .filter(group -> Topology.listInvolvedNodeIds(group).contains(ownNodeId))
            .toList();
  }

  /** Returns the latest ID of this node's name and address in {@code source}, or 0. */
  private int findOwnNodeId(ClusterMap source) {
    return source.getNodesList().stream()
        .filter(node -> node.getPeerAddress().equals(settings.peerAddress()))
        .filter(node -> node.getName().equals(settings.name()))
        .mapToInt(NodeInfo::getId)
        .max()
        .orElse(0);
  }
}
