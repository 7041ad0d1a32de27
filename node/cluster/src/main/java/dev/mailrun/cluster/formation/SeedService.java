package dev.mailrun.cluster.formation;

import dev.mailrun.cluster.map.NodeLabels;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.peer.PeerListener;
import dev.mailrun.cluster.wire.Admission;
import dev.mailrun.cluster.wire.Applicant;
import dev.mailrun.cluster.wire.Founding;
import dev.mailrun.cluster.wire.Hello;
import dev.mailrun.cluster.wire.IntactReplica;
import dev.mailrun.cluster.wire.SeedRequest;
import dev.mailrun.cluster.wire.SeedResponse;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers empty nodes. Before it is a member, a node only lists them for {@link Founder}.
 * Afterwards it admits those that are in the map, and passes the others to the controller.
 */
public final class SeedService implements PeerListener.SeedHandler {
  private static final long APPLICANT_TTL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_APPLICANTS = 4096;

  private record Application(Applicant applicant, long receivedNanos) {}

  private final EventLoop loop;
  private final Joiner joiner;
  private final MembershipStore store;
  private final Supplier<@Nullable Topology> topologySource;
  private final Supplier<List<IntactReplica>> replicaSource;
  private final Consumer<Applicant> onNewNode;

  /** Ordered by the time of the last application. */
  private final SequencedMap<String, Application> applicationsByAddress = new LinkedHashMap<>();

  public SeedService(
      EventLoop loop,
      Joiner joiner,
      MembershipStore store,
      Supplier<@Nullable Topology> topologySource,
      Supplier<List<IntactReplica>> replicaSource,
      Consumer<Applicant> onNewNode) {
    this.loop = loop;
    this.joiner = joiner;
    this.store = store;
    this.topologySource = topologySource;
    this.replicaSource = replicaSource;
    this.onNewNode = onNewNode;
  }

  @Override
  public void onSeedRequest(SeedRequest request, Consumer<SeedResponse> onResponse) {
    expireApplications();
    switch (request.getKindCase()) {
      case APPLY -> onResponse.accept(handleApplication(request.getApply()));
      case LIST_APPLICANTS -> onResponse.accept(listApplicants());
      case FOUND -> acceptFounding(request.getFound(), () -> onResponse.accept(createResponse()));
      case IDENTIFY -> onResponse.accept(SeedResponse.getDefaultInstance());
      case LIST_REPLICAS -> onResponse.accept(listReplicas());
      case KIND_NOT_SET -> onResponse.accept(createRefusal("the request type is not supported"));
    }
  }

  @Override
  public void onUnexpectedHello(Hello hello) {
    if (hello.getReceiverName().equals(joiner.getApplicant().getNode().getName())) {
      joiner.addMemberAddress(hello.getSenderPeerAddress());
    }
  }

  private SeedResponse handleApplication(Applicant applicant) {
    NodeInfo node = applicant.getNode();
    Topology topology = topologySource.get();
    String refusal = findRefusal(topology, node);
    if (refusal != null) {
      return createRefusal(refusal);
    }
    NodeInfo previous = topology == null ? null : JoinRules.findPreviousIdentity(topology, node);
    if (topology != null && previous != null && !store.isBanned(previous.getId())) {
      Admission admission = createAdmission(topology, previous.getId());
      return createResponse().toBuilder().setAdmission(admission).build();
    }
    applicationsByAddress.putLast(
        node.getPeerAddress(), new Application(applicant, loop.getNanoTime()));
    if (topology != null) {
      onNewNode.accept(applicant);
    }
    return createResponse();
  }

  private static @Nullable String findRefusal(@Nullable Topology topology, NodeInfo node) {
    if (topology != null) {
      return JoinRules.findRefusal(topology, node);
    }
    return NodeLabels.isValid(node) ? null : JoinRules.INVALID_LABEL;
  }

  private Admission createAdmission(Topology topology, int nodeId) {
    Founding founding = store.getFounding();
    Admission.Builder admission = Admission.newBuilder().setNodeId(nodeId).setFounding(founding);
    if (topology.getVersion() != founding.getMap().getVersion()) {
      admission.setMap(topology.getMap());
    }
    return admission.build();
  }

  private SeedResponse listApplicants() {
    SeedResponse.Builder response =
        createResponse().toBuilder()
            .setExpectedByCluster(joiner.isExpectedByCluster())
            .addApplicants(joiner.getApplicant());
    applicationsByAddress.values().forEach(entry -> response.addApplicants(entry.applicant()));
    return response.build();
  }

  private SeedResponse listReplicas() {
    Topology topology = topologySource.get();
    return topology == null
        ? createResponse()
        : createResponse().toBuilder()
            .setNodeId(store.getNodeId())
            .setMap(topology.getMap())
            .addAllIntactReplicas(replicaSource.get())
            .build();
  }

  private void acceptFounding(Founding founding, Runnable onDone) {
    int index = founding.getDiskTokensList().indexOf(store.getDiskToken());
    Admission admission = Admission.newBuilder().setNodeId(index + 1).setFounding(founding).build();
    if (index < 0 || store.getNodeId() != 0 || !joiner.acceptAdmission(admission, onDone)) {
      onDone.run();
    }
  }

  private SeedResponse createResponse() {
    Topology topology = topologySource.get();
    return SeedResponse.newBuilder()
        .setLastNodeId(topology == null ? 0 : topology.getMap().getLastNodeId())
        .setClusterId(store.getMap().getClusterId())
        .setApplicantCount(applicationsByAddress.size())
        .build();
  }

  private SeedResponse createRefusal(String reason) {
    return createResponse().toBuilder().setRefusal(reason).build();
  }

  private void expireApplications() {
    while (!applicationsByAddress.isEmpty()) {
      long receivedNanos = applicationsByAddress.firstEntry().getValue().receivedNanos();
      if (applicationsByAddress.size() < MAX_APPLICANTS
          && loop.getNanoTime() - receivedNanos < APPLICANT_TTL_NANOS) {
        return;
      }
      applicationsByAddress.pollFirstEntry();
    }
  }
}
