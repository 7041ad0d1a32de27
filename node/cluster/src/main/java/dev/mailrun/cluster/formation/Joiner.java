package dev.mailrun.cluster.formation;

import com.google.protobuf.TextFormat;
import dev.mailrun.cluster.peer.SeedClient;
import dev.mailrun.cluster.peer.SeedConnection;
import dev.mailrun.cluster.wire.Admission;
import dev.mailrun.cluster.wire.Applicant;
import dev.mailrun.cluster.wire.SeedRequest;
import dev.mailrun.cluster.wire.SeedResponse;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.transport.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the seeds in turn until one of them admits this node, and accepts only one admission. */
public final class Joiner {
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Limits all waiting nodes together to about 500 requests per second. */
  private static final long POLL_INTERVAL_NANOS_PER_APPLICANT = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long MEMBER_CONTACT_TTL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Outlasts an election of a controller and the reconnection of its nodes. */
  private static final long ADMISSION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Logger LOG = LoggerFactory.getLogger(Joiner.class);

  private final EventLoop loop;
  private final SeedClient seedClient;
  private final MembershipStore store;
  private final NodeInfo self;
  private final List<String> seedAddresses;
  private final Runnable onAdmitted;
  private final Map<String, SeedConnection> connectionsByAddress = new TreeMap<>();
  private final Set<String> unansweredSeeds;
  private @Nullable String memberAddress;
  private long memberContactNanos;
  private long firstMemberContactNanos;
  private int pollCount;
  private int applicantCount;
  private int lastNodeId;
  private String lastRefusal = "";
  private boolean stopped;

  public Joiner(
      EventLoop loop,
      SeedClient seedClient,
      MembershipStore store,
      NodeInfo self,
      List<String> seedAddresses,
      Runnable onAdmitted) {
    this.loop = loop;
    this.seedClient = seedClient;
    this.store = store;
    this.self = self;
    this.seedAddresses = seedAddresses;
    this.unansweredSeeds = new HashSet<>(seedAddresses);
    this.onAdmitted = onAdmitted;
  }

  public void start() {
    LOG.info("Waiting to join through {}, or for `mailrun cluster init`", seedAddresses);
    pollCount = Math.floorMod(store.getDiskToken(), seedAddresses.size());
    poll();
  }

  public void stop() {
    stopped = true;
    List.copyOf(connectionsByAddress.values()).forEach(SeedConnection::close);
  }

  Applicant getApplicant() {
    return Applicant.newBuilder()
        .setNode(self)
        .setDiskToken(store.getDiskToken())
        .setLastNodeId(lastNodeId)
        .build();
  }

  /** Records a member that expects this node. It is polled too, in case no seed is a member. */
  void addMemberAddress(String address) {
    if (!isExpectedByCluster()) {
      firstMemberContactNanos = loop.getNanoTime();
    }
    memberAddress = address;
    memberContactNanos = loop.getNanoTime();
  }

  boolean isExpectedByCluster() {
    return memberAddress != null
        && loop.getNanoTime() - memberContactNanos < MEMBER_CONTACT_TTL_NANOS;
  }

  /** Returns false, and never runs {@code onDurable}, if another admission came first. */
  boolean acceptAdmission(Admission admission, Runnable onDurable) {
    if (stopped) {
      return false;
    }
    stop();
    store.saveAdmission(
        admission,
        () -> {
          onAdmitted.run();
          onDurable.run();
        });
    return true;
  }

  private void poll() {
    if (stopped) {
      return;
    }
    sendApplication(seedAddresses.get(Math.floorMod(pollCount++, seedAddresses.size())));
    if (memberAddress != null && isExpectedByCluster()) {
      sendApplication(memberAddress);
    }
    long intervalNanos = applicantCount * POLL_INTERVAL_NANOS_PER_APPLICANT;
    loop.schedule(
        Math.clamp(intervalNanos, MIN_POLL_INTERVAL_NANOS, MAX_POLL_INTERVAL_NANOS), this::poll);
  }

  private void sendApplication(String address) {
    connectionsByAddress.values().removeIf(SeedConnection::isClosed);
    SeedConnection connection = connectionsByAddress.computeIfAbsent(address, seedClient::connect);
    if (connection.isBusy()) {
      return;
    }
    connection.send(
        SeedRequest.newBuilder().setApply(getApplicant()).build(),
        response -> {
          if (response != null) {
            handleResponse(address, response);
          }
        });
  }

  /**
   * After the restore of a founder, two sides of one cluster can expect this node. The side of the
   * seeds takes precedence, and then a side that has a controller.
   */
  private boolean mayJoinThrough(String address, SeedResponse response) {
    return seedAddresses.contains(address)
        || (unansweredSeeds.isEmpty() && response.getMapCurrent())
        || loop.getNanoTime() - firstMemberContactNanos >= ADMISSION_DELAY_NANOS;
  }

  private void handleResponse(String address, SeedResponse response) {
    unansweredSeeds.remove(address);
    applicantCount = response.getApplicantCount();
    lastNodeId = Math.max(lastNodeId, response.getLastNodeId());
    if (response.hasAdmission() && mayJoinThrough(address, response)) {
      acceptAdmission(response.getAdmission(), () -> {});
    } else if (!response.getRefusal().isEmpty() && !response.getRefusal().equals(lastRefusal)) {
      lastRefusal = response.getRefusal();
      LOG.error("Cannot join: {}", TextFormat.escapeBytes(response.getRefusalBytes()));
    }
  }
}
