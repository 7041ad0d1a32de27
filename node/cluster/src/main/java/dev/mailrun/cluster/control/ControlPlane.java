package dev.mailrun.cluster.control;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.cluster.ClusterAdmin;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.Applicant;
import dev.mailrun.cluster.wire.ControlMessage;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.peer.PeerChannel;
import dev.mailrun.transport.peer.PeerMessenger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a member's side of the control protocol: its timer and the CONTROL channel. None of it is on
 * the data path, so partitions serve and fail over while no controller is up.
 */
public final class ControlPlane implements PeerMessenger.Receiver {
  /** A move has several steps, so reconciliation runs more often than reporting. */
  private static final int PASSES_PER_TICK = 5;

  private static final Logger LOG = LoggerFactory.getLogger(ControlPlane.class);

  private final ControlContext context;
  private final EventLoop loop;
  private final ReportRoute route;
  private final Reporter reporter;
  private final MapPublisher publisher;
  private final Reconciler reconciler;
  private final LeaderPreference leaderPreference;
  private final CallClient calls;
  private final ForkElections forkElections;
  private final AdminService admin;
  private long passCount;
  private boolean removed;
  private boolean stopped;

  public ControlPlane(ControlContext context, ControllerHost controllerHost) {
    this.context = context;
    this.loop = context.environment().loop();
    ControlChannel channel = this::send;
    this.route = new ReportRoute(context);
    this.reporter = new Reporter(context, channel, route, controllerHost);
    this.publisher = new MapPublisher(context.history(), channel);
    this.reconciler = new Reconciler(context, channel, route);
    this.leaderPreference = new LeaderPreference(context, channel);
    this.calls = new CallClient(loop, channel, context.environment().random().nextLong());
    this.forkElections = new ForkElections(context, calls);
    this.admin = new AdminService(context, channel, route, controllerHost, calls, forkElections);
  }

  public void start() {
    context.messenger().register(PeerChannel.CONTROL, this);
    context.history().addListener(this::onTopology);
    onTopology(context.getTopology());
    context.replicas().restrictServingLeaders(groupId -> !context.hasMissedSplit(groupId));
    context.replicas().preserveMissedChildren(new MissedChildFinder(context, calls));
    forkElections.start();
    schedulePass();
  }

  /** Stops changing replicas and asking for leadership. */
  public void stop() {
    stopped = true;
  }

  public ClusterAdmin getAdmin() {
    return admin;
  }

  public void requestJoin(Applicant applicant) {
    reporter.addApplicant(applicant);
  }

  @Override
  public void onMessage(int nodeId, ByteString message) throws InvalidProtocolBufferException {
    dispatch(nodeId, ControlMessage.parseFrom(message));
  }

  @Override
  public void onDisconnect(int nodeId) {
    route.onDisconnect(nodeId);
  }

  private void send(int nodeId, ControlMessage.Builder builder) {
    ControlMessage message = builder.build();
    if (nodeId == context.getNodeId()) {
      loop.execute(() -> dispatch(nodeId, message));
    } else {
      context.messenger().send(nodeId, PeerChannel.CONTROL, message);
    }
  }

  private void dispatch(int senderId, ControlMessage message) {
    if (stopped) {
      return;
    }
    switch (message.getKindCase()) {
      case REPORTS -> {
        publisher.subscribe(senderId, message.getReports().getMapVersion());
        reporter.onReports(senderId, message.getReports());
      }
      case REPORT_ACK -> {
        route.onAck(message.getReportAck());
        publisher.sendIfNewer(senderId, message.getReportAck().getMapVersion());
      }
      case MAP_UPDATE -> context.history().apply(message.getMapUpdate());
      case LEADERSHIP_REQUEST_GROUP_ID ->
          leaderPreference.onLeadershipRequest(senderId, message.getLeadershipRequestGroupId());
      case REMOVAL_CHECK_GROUP_ID ->
          reconciler.onRemovalCheck(senderId, message.getRemovalCheckGroupId());
      case REMOVAL_CONFIRMATION ->
          reconciler.onRemovalConfirmation(message.getRemovalConfirmation());
      case CALL -> admin.onCall(senderId, message.getCall());
      case REPLY -> calls.onReply(message.getReply());
      case KIND_NOT_SET -> LOG.debug("Ignoring a message of a later release from {}", senderId);
    }
  }

  private void onTopology(Topology topology) {
    publisher.publish();
    if (!removed && topology.findNode(context.getNodeId()) == null) {
      removed = true;
      LOG.warn(
          "Map version {} no longer lists this node. Stop it; to add it again, empty its data"
              + " directory first",
          topology.getVersion());
    }
  }

  private void schedulePass() {
    loop.schedule(context.timeouts().reportInterval().toNanos() / PASSES_PER_TICK, this::runPass);
  }

  private void runPass() {
    if (stopped) {
      return;
    }
    if (passCount++ % PASSES_PER_TICK == 0) {
      tick();
    }
    forkElections.tick();
    reconciler.reconcileGroups();
    schedulePass();
  }

  private void tick() {
    route.tick();
    context.getPeers().setMapCurrent(route.isMapCurrent());
    publisher.tick();
    reconciler.checkUnlistedReplicas();
    if (!removed) {
      reporter.sendReport();
      reporter.announceController();
      leaderPreference.tick();
    }
  }
}
