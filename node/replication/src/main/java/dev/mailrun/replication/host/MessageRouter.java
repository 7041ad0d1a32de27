package dev.mailrun.replication.host;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.raft.Message;
import dev.mailrun.raft.RaftNode;
import dev.mailrun.raft.Trust;
import dev.mailrun.replication.checkpoint.RowCodec;
import dev.mailrun.replication.group.Group;
import dev.mailrun.replication.group.GroupLifecycle;
import dev.mailrun.replication.group.GroupTable;
import dev.mailrun.replication.group.HostContext;
import dev.mailrun.replication.group.SnapshotSender;
import dev.mailrun.replication.log.MessageCodec;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.Checkpoint;
import dev.mailrun.replication.proto.GroupMessage;
import dev.mailrun.replication.proto.PeerBatch;
import dev.mailrun.replication.proto.SnapshotRequest;
import dev.mailrun.transport.peer.PeerMessenger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delivers the peers' messages, and creates the members that a group expects on this node. */
final class MessageRouter implements PeerMessenger.Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(MessageRouter.class);
  private static final int MAX_DEFERRED_REQUESTS = 256;

  private record DeferredRequest(int senderId, GroupMessage message) {}

  private final HostContext context;
  private final GroupTable groups;
  private final GroupLifecycle lifecycle;
  private final DiskVerifier diskVerifier;
  private final SnapshotSender snapshotSender;
  private final SnapshotReceiver snapshotReceiver;

  /** By group: a vote request of this tick that overtook the split which creates the member. */
  private final Map<Integer, DeferredRequest> deferredRequests = new HashMap<>();

  /** By group: an empty append that follows the last one that a backlogged member dropped. */
  private final Map<Integer, DeferredRequest> deferredProbes = new HashMap<>();

  MessageRouter(
      HostContext context,
      GroupTable groups,
      GroupLifecycle lifecycle,
      DiskVerifier diskVerifier,
      SnapshotSender snapshotSender,
      SnapshotReceiver snapshotReceiver) {
    this.context = context;
    this.groups = groups;
    this.lifecycle = lifecycle;
    this.diskVerifier = diskVerifier;
    this.snapshotSender = snapshotSender;
    this.snapshotReceiver = snapshotReceiver;
  }

  @Override
  public void onMessage(int nodeId, ByteString data) throws InvalidProtocolBufferException {
    if (context.stopped) {
      return;
    }
    CodedInputStream input = data.newCodedInput();
    input.enableAliasing(true);
    PeerBatch batch = PeerBatch.parser().parseFrom(input);
    boolean admitted =
        context.peers.admit(
            nodeId, batch, mark -> diskVerifier.onLaterMark(mark, "node " + nodeId));
    diskVerifier.updateAwaitingEvidence();
    if (admitted) {
      for (GroupMessage message : batch.getMessagesList()) {
        route(nodeId, message);
      }
    }
    if (batch.getAwaited()) {
      context.environment.turns().recordAwaitedTurn();
    }
    context.requestPartialTurn();
  }

  @Override
  public void onDisconnect(int nodeId) {
    deferredProbes.values().removeIf(probe -> probe.senderId() == nodeId);

    for (Group group : groups.values()) {
      RaftNode raft = group.getRaft();
      if (raft != null) {
        raft.onPeerDisconnected(nodeId, group.id - 1);
        group.checkpointSender.onDisconnect(nodeId);
      }
    }
    context.requestTurn();
  }

  void onGroupStarted(int groupId) {
    DeferredRequest request = deferredRequests.remove(groupId);
    if (request != null) {
      route(request.senderId(), request.message());
    }
  }

  /** Makes the members that have room again reject their probes, so their leaders retransmit. */
  void routeDeferredProbes() {
    for (DeferredRequest probe : List.copyOf(deferredProbes.values())) {
      Group group = requireNonNull(groups.get(probe.message().getGroupId()));
      if (group.getApplier() == null || !group.getApplier().isLagging()) {
        deferredProbes.remove(group.id);
        route(probe.senderId(), probe.message());
      }
    }
  }

  void tick() {
    deferredRequests.clear();
  }

  private void route(int senderId, GroupMessage message) {
    Group group = groups.get(message.getGroupId());
    if (message.hasSnapshotChunk()) {
      snapshotReceiver.onChunk(senderId, message);
    } else if (message.hasSnapshotReply()) {
      snapshotSender.onReply(message.getSnapshotReply());
    } else if (group != null && message.hasCheckpoint()) {
      routeCheckpoint(group, message.getCheckpoint());
    } else if (group == null || group.getRaft() == null) {
      routeToAbsentMember(senderId, message, group == null);
    } else if (requiresReset(group, message)) {
      lifecycle.resetMember(group);
    } else if (group.isSupersededBy(message)) {
      resetSupersededMember(group, senderId);
    } else if (message.hasSnapshotRequest()) {
      snapshotSender.start(new SnapshotSender.Target(group, senderId));
    } else if (group.getApplier() == null || group.isDormant()) {
      routeToStatelessMember(group, senderId, message);

    } else if (!message.hasAppend()) {
      deliver(group, senderId, message);
    } else if (group.getApplier().isBacklogged()) {
      deferredProbes.put(group.id, new DeferredRequest(senderId, createProbeAfter(message)));
    } else {
      deferredProbes.remove(group.id);
      deliver(group, senderId, group.getApplier().isLagging() ? copyMessage(message) : message);
    }
  }

  private void resetSupersededMember(Group group, int senderId) {
    LOG.warn(
        "This disk is the only voter of group {}, but node {} has a later configuration. Commands"
            + " that only this disk holds are discarded",
        group.id,
        senderId);
    if (group.durable.getTrust() != Trust.LOST) {
      group.markLost();
      diskVerifier.onDataLost(0, "node " + senderId);
    }
    lifecycle.resetMember(group);
  }

  private static GroupMessage createProbeAfter(GroupMessage message) {
    GroupMessage.Append.Builder append = message.getAppend().toBuilder();
    if (append.getEntriesCount() > 0) {
      append
          .setPreviousIndex(append.getPreviousIndex() + append.getEntriesCount())
          .setPreviousTerm(append.getEntriesList().getLast().getTerm());
    }
    return message.toBuilder().setAppend(append.clearEntries()).build();
  }

  private void routeCheckpoint(Group group, Checkpoint checkpoint) {
    if (!RowCodec.isIntact(checkpoint.getRows())) {
      return;
    }
    if (group.getApplier() != null) {
      group.getApplier().onCheckpoint(checkpoint);
      if (context.checkpointFiles.hasSpaceForFollowers()) {
        group.retainedCheckpoints.addIfMissed(checkpoint);
      }
    } else if (group.fastForwardIndex != 0) {
      group.inbox.add(checkpoint);
    }
  }

  private static boolean requiresReset(Group group, GroupMessage message) {
    return message.getToLearner()
        && group.hasUnverifiedLog
        && group.durable.isSuspect()
        && message.getTerm() >= group.durable.getHardState().term();
  }

  /**
   * An entry that waits long would otherwise keep its whole frame, with checkpoints, in the heap.
   */
  private static GroupMessage copyMessage(GroupMessage message) {
    return Records.parse(GroupMessage.parser(), message.toByteString());
  }

  /** If a local replica holds the slots, the group is its child and a split will create it. */
  private void routeToAbsentMember(int senderId, GroupMessage message, boolean unknown) {
    if (unknown && message.hasOutline() && !context.shuttingDown) {
      SlotRange slots = Records.decodeSlots(message.getOutline().getSlots());
      if (!groups.isOccupied(slots, message.getGroupId())) {
        lifecycle.addStatelessGroup(message.getGroupId(), slots);
      }
    }
    if (message.hasVoteRequest() && deferredRequests.size() < MAX_DEFERRED_REQUESTS) {
      deferredRequests.put(message.getGroupId(), new DeferredRequest(senderId, message));
    }
  }

  private void routeToStatelessMember(Group group, int senderId, GroupMessage message) {
    boolean predatesRemoval =
        message.hasOutline()
            && message.getOutline().getConfigurationVersion() <= group.removedVersion;
    if (message.hasAppend() || predatesRemoval) {
      return;
    }
    group.recordContact();
    deliver(group, senderId, message);
    if (message.hasHeartbeat() && !group.busy) {
      context.peers.send(
          senderId,
          group.createMessage().setSnapshotRequest(SnapshotRequest.getDefaultInstance()).build());
    }
  }

  /** A member without state knows no voters, and a candidate may have been removed long ago. */
  private static boolean isFromTrustedVoter(Group group, int senderId, GroupMessage wire) {
    if (wire.hasVoteRequest()) {
      return wire.getVoteRequest().getTrusted()
          && (group.getApplier() == null
              || requireNonNull(group.getRaft()).getMembership().isVoter(senderId));
    }
    return wire.hasHeartbeat() || (wire.hasVoteReply() && !wire.getVoteReply().getSuspect());
  }

  private void deliver(Group group, int senderId, GroupMessage wire) {
    if (!group.hasMetTrustedVoter) {
      group.hasMetTrustedVoter = isFromTrustedVoter(group, senderId, wire);
    }
    if (wire.hasHeartbeatReply()) {
      GroupMessage.HeartbeatReply reply = wire.getHeartbeatReply();
      group.handover.onHeartbeatReply(
          senderId, reply.getUnelectable() ? 0 : reply.getAppliedIndex());
      group.checkpointSender.onHeartbeatReply(senderId, reply.getAppliedIndex());
    } else if (wire.hasHeartbeat()) {
      group.setLeaderCommitIndex(wire.getHeartbeat().getCommitIndex());
      group.retainedCheckpoints.onAppliedByAll(wire.getHeartbeat().getMinAppliedIndex());
    } else if (wire.hasAppend()) {
      group.setLeaderCommitIndex(wire.getAppend().getCommitIndex());
    }
    Message message = MessageCodec.decode(wire);
    if (message != null) {
      // A log that resetMember has emptied says nothing about the disk.
      boolean isLossKnown =
          group.durable.getTrust() == Trust.LOST
              || (group.durable.isSuspect() && group.getLastIndex() == 0);
      requireNonNull(group.getRaft()).receive(senderId, message);
      if (!isLossKnown && group.durable.getTrust() == Trust.LOST) {
        // The leader holds an acknowledgement of entries that the log lacks.
        diskVerifier.onDataLost(0, "node " + senderId);
      }
    }
  }
}
