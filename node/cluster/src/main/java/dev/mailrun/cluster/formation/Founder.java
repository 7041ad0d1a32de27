package dev.mailrun.cluster.formation;

import static dev.mailrun.cluster.AdminErrors.createError;
import static dev.mailrun.cluster.wire.AdminError.Code.ALREADY_INITIALIZED;
import static dev.mailrun.cluster.wire.AdminError.Code.FAILED_PRECONDITION;
import static dev.mailrun.cluster.wire.AdminError.Code.INVALID_ARGUMENT;
import static dev.mailrun.cluster.wire.AdminError.Code.NOT_ENOUGH_NODES;
import static dev.mailrun.cluster.wire.AdminError.Code.UNAVAILABLE;

import dev.mailrun.cluster.map.SettingsEdits;
import dev.mailrun.cluster.peer.SeedClient;
import dev.mailrun.cluster.placement.InitialPlacement;
import dev.mailrun.cluster.placement.PlacementRules;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.Applicant;
import dev.mailrun.cluster.wire.Founding;
import dev.mailrun.cluster.wire.InitRequest;
import dev.mailrun.cluster.wire.SeedRequest;
import dev.mailrun.cluster.wire.SeedResponse;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.Slots;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Executes one init request. Every seed must answer that it is empty, so that no second cluster
 * forms while a member is merely unreachable. The founding record then goes to the seed with the
 * lowest name, which stores only the first that it gets: that write decides between concurrent
 * requests. All other nodes learn the record when they next poll that seed.
 */
public final class Founder {

  private final SeedClient seedClient;
  private final RandomGenerator random;
  private final RandomGenerator secretRandom;
  private final InitRequest request;
  private final Consumer<ClusterMap> onFounded;
  private final Consumer<AdminResponse> onError;
  private final Map<String, Applicant> applicantsByPeerAddress = new TreeMap<>();
  private final Map<String, Applicant> seedsByPeerAddress = new TreeMap<>();
  private final NavigableMap<String, String> seedAddressesByName = new TreeMap<>();
  private int pendingSeedCount;
  private @Nullable AdminResponse seedError;

  public Founder(
      SeedClient seedClient,
      RandomGenerator random,
      RandomGenerator secretRandom,
      InitRequest request,
      Consumer<ClusterMap> onFounded,
      Consumer<AdminResponse> onError) {
    this.seedClient = seedClient;
    this.random = random;
    this.secretRandom = secretRandom;
    this.request = request;
    this.onFounded = onFounded;
    this.onError = onError;
  }

  public void start(List<String> seedAddresses) {
    if (!PlacementRules.isValidReplicationFactor(getReplicationFactor())) {
      onError.accept(
          createError(
              INVALID_ARGUMENT,
              "The replication factor must be 3 or 5, not " + getReplicationFactor()));
      return;
    }
    pendingSeedCount = seedAddresses.size();
    SeedRequest listRequest = SeedRequest.newBuilder().setListApplicants(true).build();
    for (String address : seedAddresses) {
      seedClient.send(address, listRequest, response -> handleListing(address, response));
    }
  }

  private void handleListing(String address, @Nullable SeedResponse response) {
    if (response == null || response.getApplicantsCount() == 0) {
      if (seedError == null) {
        seedError = createError(UNAVAILABLE, "Every seed must be up; " + address + " is not");
      }
    } else if (!response.getClusterId().isEmpty() || response.getExpectedByCluster()) {
      seedError = createAlreadyInitializedError(address);
    } else {
      addApplicants(address, response.getApplicantsList());
    }
    if (--pendingSeedCount > 0) {
      return;
    }
    // What a seed says about itself is current; another seed may remember an earlier process.
    applicantsByPeerAddress.putAll(seedsByPeerAddress);
    AdminResponse error = seedError != null ? seedError : findArgumentError();
    if (error != null) {
      onError.accept(error);
    } else {
      proposeFounding(createFounding());
    }
  }

  private void addApplicants(String seedAddress, List<Applicant> applicants) {
    applicants.forEach(
        entry -> applicantsByPeerAddress.put(entry.getNode().getPeerAddress(), entry));
    NodeInfo seed = applicants.getFirst().getNode();
    seedsByPeerAddress.put(seed.getPeerAddress(), applicants.getFirst());
    seedAddressesByName.put(seed.getName(), seedAddress);
  }

  private @Nullable AdminResponse findArgumentError() {
    int nodeCount = applicantsByPeerAddress.size();
    if (nodeCount < request.getExpectedNodeCount()) {
      return createError(
          NOT_ENOUGH_NODES,
          "%d of %d expected nodes are waiting"
              .formatted(nodeCount, request.getExpectedNodeCount()));
    }
    int maxCount = Math.min(Slots.COUNT, nodeCount * PlacementRules.MAX_PARTITIONS_PER_NODE);
    if (getPartitionCount() < 1 || getPartitionCount() > maxCount) {
      return createError(
          INVALID_ARGUMENT,
          "The partition count for %d nodes must be from 1 to %d, not %d"
              .formatted(nodeCount, maxCount, getPartitionCount()));
    }
    Map<String, NodeInfo> nodesByName = new HashMap<>();
    for (NodeInfo node : listNodes()) {
      if (node.getSupportedStateMachineVersion() < Limits.MIN_SUPPORTED_VERSION) {
        return createError(
            FAILED_PRECONDITION,
            "Node %s runs a release before 0.4.0; upgrade it".formatted(node.getName()));
      }
      NodeInfo namesake = nodesByName.put(node.getName(), node);
      if (namesake != null) {
        return createError(
            FAILED_PRECONDITION,
            "The nodes at %s and %s are both named %s"
                .formatted(namesake.getPeerAddress(), node.getPeerAddress(), node.getName()));
      }
    }
    return null;
  }

  private Founding createFounding() {
    String clusterId = HexFormat.of().toHexDigits(random.nextLong());
    ClusterMap map =
        InitialPlacement.createMap(
            clusterId, listNodes(), getReplicationFactor(), getPartitionCount());
    Founding.Builder founding = Founding.newBuilder().setMap(map);
    founding
        .getMapBuilder()
        .getSettingsBuilder()
        .setRandomSecret(SettingsEdits.createRandomSecret(map, secretRandom));
    if (request.getForRestore()) {
      founding.getMapBuilder().getSettingsBuilder().setAwaitingRestore(true);
    }
    map.getNodesList().stream()
        .map(node -> applicantsByPeerAddress.get(node.getPeerAddress()))
        .forEach(applicant -> founding.addDiskTokens(applicant.getDiskToken()));
    return founding.build();
  }

  private void proposeFounding(Founding founding) {
    String address = seedAddressesByName.firstEntry().getValue();
    seedClient.send(
        address,
        SeedRequest.newBuilder().setFound(founding).build(),
        response -> {
          if (response == null || response.getClusterId().isEmpty()) {
            onError.accept(createError(UNAVAILABLE, "The seed " + address + " did not confirm"));
          } else if (response.getClusterId().equals(founding.getMap().getClusterId())) {
            onFounded.accept(founding.getMap());
          } else {
            onError.accept(createAlreadyInitializedError(address));
          }
        });
  }

  private List<NodeInfo> listNodes() {
    return applicantsByPeerAddress.values().stream().map(Applicant::getNode).toList();
  }

  private int getReplicationFactor() {
    return request.getReplicationFactor() == 0
        ? PlacementRules.DEFAULT_REPLICATION_FACTOR
        : request.getReplicationFactor();
  }

  private int getPartitionCount() {
    int defaultCount = applicantsByPeerAddress.size() * PlacementRules.DEFAULT_PARTITIONS_PER_NODE;
    return request.getPartitionCount() == 0
        ? Math.min(Slots.COUNT, defaultCount)
        : request.getPartitionCount();
  }

  private static AdminResponse createAlreadyInitializedError(String seedAddress) {
    return createError(ALREADY_INITIALIZED, "The seed " + seedAddress + " belongs to a cluster");
  }
}
