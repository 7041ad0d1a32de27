package dev.mailrun.server.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.DiskMark;
import dev.mailrun.protocol.HeldDiskMarks;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.replication.host.DiskVerifier;
import dev.mailrun.replication.proto.SyncMark;
import dev.mailrun.server.environment.NodeEnvironment;
import dev.mailrun.transport.client.DiskMarkTracker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives clients and workers the signed marks of this node and its peers, and passes those that they
 * return to the {@link DiskVerifier}. Any mark from after a snapshot reveals its restore. So every
 * subscriber gets the marks twice a second, and within a budget each frame has those that cover its
 * answers and tasks.
 */
public final class DiskMarkExchange {
  private static final long RENEWAL_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** The budget: a node adds 500 marks a second to frames, which is about 30 KB. */
  private static final long NANOS_PER_MARK = MILLISECONDS.toNanos(2);

  private final ClusterMember member;
  private final NodeEnvironment environment;
  private final Supplier<@Nullable DiskVerifier> verifier;

  /** The subscribers that have got an answer since their last marks. */
  private final Set<Subscriber> answeredSubscribers = new LinkedHashSet<>();

  private Map<Integer, SyncMark> unsignedMarks = Map.of();
  private List<DiskMark> marks = List.of();
  private final Map<Integer, Long> forkTokensByNodeId = new HashMap<>();
  private @Nullable NodeSigner signer;
  private long indexedMapVersion;
  private long renewalCount;
  private long publishedRenewalCount;
  private long budgetSpentUntilNanos;

  /** {@code verifier} returns null until the node has joined. */
  public DiskMarkExchange(
      ClusterMember member,
      NodeEnvironment environment,
      Supplier<@Nullable DiskVerifier> verifier) {
    this.member = member;
    this.environment = environment;
    this.verifier = verifier;
    budgetSpentUntilNanos = environment.loop().getNanoTime();
  }

  /** Signs the current marks, now and periodically. */
  void publishMarks() {
    environment.loop().schedule(RENEWAL_INTERVAL_NANOS, this::publishMarks);
    renewMarks();
    publishedRenewalCount = renewalCount;
    // A client that has become idle must still learn the marks that cover its last answer.
    for (Subscriber subscriber : answeredSubscribers) {
      subscriber.answered = false;
      if (subscriber.isOutdated()) {
        subscriber.requestFrame.run();
      }
    }
    answeredSubscribers.clear();
  }

  private void renewMarks() {
    DiskVerifier source = verifier.get();
    Map<Integer, SyncMark> current = source == null ? Map.of() : source.listCurrentMarks();
    if (!current.equals(unsignedMarks)) {
      unsignedMarks = current;
      marks = signMarks(current);
      renewalCount++;
    }
  }

  /** Returns whether the budget allows sending marks newer than {@code sentRenewalCount}. */
  private boolean tryRenewWithinBudget(long sentRenewalCount) {
    long now = environment.loop().getNanoTime();
    long unspentNanos = Math.min(now - budgetSpentUntilNanos, RENEWAL_INTERVAL_NANOS);
    if (unspentNanos < 0) {
      return false;
    }
    renewMarks();
    if (sentRenewalCount == renewalCount) {
      return false;
    }
    budgetSpentUntilNanos = now - unspentNanos + marks.size() * NANOS_PER_MARK;
    return true;
  }

  private List<DiskMark> signMarks(Map<Integer, SyncMark> marksByNodeId) {
    Map<Integer, Long> forkTokens = indexForkTokens();
    List<DiskMark> signed = new ArrayList<>();
    marksByNodeId.forEach(
        (nodeId, mark) -> {
          DiskMark.Builder next =
              DiskMark.newBuilder()
                  .setNodeId(nodeId)
                  .setIncarnationId(mark.getIncarnationId())
                  .setGeneration(mark.getGeneration())
                  .setPosition(mark.getPosition());
          String statement = createStatement(next.build(), forkTokens);
          signed.add(next.setSignature(getSigner().signStatement(statement)).build());
        });
    return signed;
  }

  private void verifyMarks(HeldDiskMarks held) {
    DiskVerifier target = Objects.requireNonNull(verifier.get());
    Map<Integer, Long> forkTokens = held.getMarksCount() == 0 ? Map.of() : indexForkTokens();
    held.getMarksList().stream()
        .limit(DiskMarkTracker.MAX_MARKS_PER_NODE)
        .filter(mark -> mark.getNodeId() == member.getNodeId())
        .filter(m -> getSigner().isValidSignature(createStatement(m, forkTokens), m.getSignature()))
        .map(
            mark ->
                SyncMark.newBuilder()
                    .setIncarnationId(mark.getIncarnationId())
                    .setGeneration(mark.getGeneration())
                    .setPosition(mark.getPosition())
                    .build())
        .forEach(mark -> target.onClientMark(mark, held.getUninterrupted()));
  }

  /** Forks with one name have one cluster ID, and differ only in their tokens. */
  private static String createStatement(DiskMark mark, Map<Integer, Long> forkTokens) {
    return "mark "
        + List.of(
            mark.getNodeId(),
            forkTokens.getOrDefault(mark.getNodeId(), 0L),
            mark.getIncarnationId(),
            mark.getGeneration(),
            mark.getPosition());
  }

  /** Marks are renewed hundreds of times a second, so this reads each map's nodes only once. */
  private Map<Integer, Long> indexForkTokens() {
    ClusterMap map = getMap();
    if (map.getVersion() != indexedMapVersion) {
      indexedMapVersion = map.getVersion();
      forkTokensByNodeId.clear();
      for (NodeInfo node : map.getNodesList()) {
        if (node.getForkToken() != 0) {
          forkTokensByNodeId.put(node.getId(), node.getForkToken());
        }
      }
    }
    return forkTokensByNodeId;
  }

  private NodeSigner getSigner() {
    String clusterId = getMap().getClusterId();
    if (signer == null || !signer.getClusterId().equals(clusterId)) {
      signer = new NodeSigner(clusterId, environment.networks().nodeToken());
    }
    return signer;
  }

  private ClusterMap getMap() {
    return Objects.requireNonNull(member.getMap());
  }

  /** {@code requestFrame} makes the session send a frame in this turn. */
  Subscriber createSubscriber(Runnable requestFrame) {
    return new Subscriber(requestFrame);
  }

  /** The exchange with one authenticated session. A client of 0.3.0 never subscribes. */
  final class Subscriber {
    private final Runnable requestFrame;
    private boolean invited;
    private boolean subscribed;
    private boolean answered;
    private long sentRenewalCount;

    private Subscriber(Runnable requestFrame) {
      this.requestFrame = requestFrame;
    }

    /** Must precede the frame's requests. */
    void readFrame(ClientFrame frame) {
      if (!frame.hasHeldDiskMarks()) {
        return;
      }
      verifyMarks(frame.getHeldDiskMarks());
      if (!subscribed) {
        subscribed = true;
        if (marks.isEmpty()) {
          renewMarks();
          publishedRenewalCount = renewalCount;
        }
        requestFrame.run();
      }
    }

    void recordAnswer() {
      if (subscribed && !answered) {
        answered = true;
        answeredSubscribers.add(this);
      }
    }

    /**
     * A client replaces its evidence with new marks, so a loss that it has shown must be durable.
     */
    private boolean canReceiveMarks() {
      return subscribed && !Objects.requireNonNull(verifier.get()).hasUnsyncedLoss();
    }

    private boolean isOutdated() {
      return sentRenewalCount < publishedRenewalCount && canReceiveMarks();
    }

    void writeFrame(NodeFrame.Builder frame) {
      if (!invited) {
        invited = true;
        frame.setMarkedNodeId(member.getNodeId());
      } else if (canReceiveMarks() && (tryRenewWithinBudget(sentRenewalCount) || isOutdated())) {
        sentRenewalCount = renewalCount;
        frame.addAllDiskMarks(marks);
      }
    }
  }
}
