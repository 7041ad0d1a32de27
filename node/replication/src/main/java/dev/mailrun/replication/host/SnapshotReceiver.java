package dev.mailrun.replication.host;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.raft.Membership;
import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.checkpoint.RowCodec;
import dev.mailrun.replication.group.Group;
import dev.mailrun.replication.group.GroupLifecycle;
import dev.mailrun.replication.group.GroupTable;
import dev.mailrun.replication.group.HostContext;
import dev.mailrun.replication.group.SnapshotSender;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.AppliedState;
import dev.mailrun.replication.proto.GroupMessage;
import dev.mailrun.replication.proto.SnapshotChunk;
import dev.mailrun.replication.proto.SnapshotReply;
import dev.mailrun.storage.StateStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Installs snapshots directly into the store. The member is stateless from the accepted offer until
 * the last chunk is flushed, and a crash or timeout in between deletes the partial keys.
 */
final class SnapshotReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotReceiver.class);
  private static final int MAX_INSTALLATIONS = 4;

  private static final class Installation {
    final Group group;
    final int senderId;
    final long term;
    final long transferId;
    final AppliedState state;
    final long reservedBytes;
    long nextSequence;
    boolean writing = true;
    int silentTicks;

    Installation(Group group, int senderId, SnapshotChunk offer) {
      this.group = group;
      this.senderId = senderId;
      this.term = group.durable.getHardState().term();
      this.transferId = offer.getTransferId();
      this.state = offer.getState();
      this.reservedBytes = Math.max(0, offer.getEstimatedBytes() - group.sizeBytes);
    }
  }

  private final HostContext context;
  private final GroupTable groups;
  private final GroupLifecycle lifecycle;
  private final Map<Integer, Installation> installations = new TreeMap<>();
  private long installedCount;

  SnapshotReceiver(HostContext context, GroupTable groups, GroupLifecycle lifecycle) {
    this.context = context;
    this.groups = groups;
    this.lifecycle = lifecycle;
  }

  long getInstalledCount() {
    return installedCount;
  }

  boolean isInstalling() {
    return !installations.isEmpty();
  }

  void onChunk(int senderId, GroupMessage message) {
    SnapshotChunk chunk = message.getSnapshotChunk();
    Installation installation = installations.get(message.getGroupId());
    if (installation != null && installation.transferId == chunk.getTransferId()) {
      installation.silentTicks = 0;
      if (installation.writing || chunk.getSequence() != installation.nextSequence) {
        acknowledge(installation);
      } else {
        writeChunk(installation, chunk);
      }
      return;
    }
    Group group = groups.get(message.getGroupId());
    if (group != null && chunk.hasState() && acceptsOffer(group, senderId, message)) {
      begin(new Installation(group, senderId, chunk));
    } else {
      sendEnded(senderId, message.getGroupId(), chunk.getTransferId());
    }
  }

  private boolean acceptsOffer(Group group, int senderId, GroupMessage message) {
    SnapshotChunk offer = message.getSnapshotChunk();
    AppliedState state = offer.getState();
    RaftNode raft = group.getRaft();
    if (raft == null || raft.getLeaderId() != senderId || raft.getTerm() != message.getTerm()) {
      return false;
    }
    Installation abandoned = installations.get(group.id);
    if (abandoned != null && !abandoned.writing) {
      abort(abandoned);
    }
    if (group.busy
        || context.shuttingDown
        || installations.size() >= MAX_INSTALLATIONS
        || state.getConfigurationVersion() <= group.removedVersion
        || !Membership.decode(state.getMembership()).contains(context.nodeId)
        || groups.isOccupied(Records.decodeSlots(state.getSlots()), group.id)
        || group.hasCommittedSplit()
        || group.log.isAheadOf(state)
        || !hasSpaceFor(computeReservedBytes() + offer.getEstimatedBytes() - group.sizeBytes)) {
      return false;
    }
    return group.getApplier() == null
        || (raft.offerSnapshot(senderId, message.getTerm(), state.getIndex(), state.getTerm())
            && lifecycle.prepareForSnapshot(group, Records.decodeSlots(state.getSlots())));
  }

  /** An installation keeps its whole reservation: written rows reach the disk only with a flush. */
  private long computeReservedBytes() {
    return installations.values().stream().mapToLong(i -> i.reservedBytes).sum();
  }

  private boolean hasSpaceFor(long additionalBytes) {
    long freeBytes = context.environment.directory().getDisk().getFreeBytes();
    return freeBytes - additionalBytes >= context.settings.snapshots().minFreeBytes();
  }

  private void begin(Installation installation) {
    LOG.info(
        "Installing a snapshot of group {} at index {} from node {}",
        installation.group.id,
        installation.state.getIndex(),
        installation.senderId);
    installations.put(installation.group.id, installation);
    SlotRange slots = Records.decodeSlots(installation.state.getSlots());
    lifecycle.discardState(installation.group, slots, () -> onWritten(installation));
  }

  private void writeChunk(Installation installation, SnapshotChunk chunk) {
    if (!RowCodec.isIntact(chunk.getRows()) || !RowCodec.isIntact(chunk.getChanges())) {
      LOG.warn("Snapshot chunk from node {} has a wrong checksum", installation.senderId);
      abort(installation);
      return;
    }
    if (!hasSpaceFor(0)) {
      LOG.warn("The disk has no space for the snapshot of group {}", installation.group.id);
      abort(installation);
      return;
    }
    AppliedState state = chunk.hasFinalState() ? chunk.getFinalState() : installation.state;
    if (!Membership.decode(state.getMembership()).contains(context.nodeId)) {
      abort(installation);
      return;
    }
    installation.writing = true;
    context.writeStore(
        store -> storeChunk(store, chunk),
        () -> {
          if (chunk.getLast()) {
            lifecycle.installState(installation.group, state, () -> onInstalled(installation));
          } else {
            onWritten(installation);
          }
        });
  }

  private static void storeChunk(StateStore store, SnapshotChunk chunk) {
    if (chunk.hasAbandonedSlots()) {
      store.deleteSlots(Records.decodeSlots(chunk.getAbandonedSlots()));
    }
    if (chunk.hasChanges()) {
      store.write(RowCodec.decode(chunk.getChanges()));
    }
    store.write(RowCodec.decode(chunk.getRows()).markFromScan());
  }

  private void onWritten(Installation installation) {
    installation.writing = false;
    installation.silentTicks = 0;
    installation.nextSequence++;
    acknowledge(installation);
  }

  private void onInstalled(Installation installation) {
    installedCount++;
    end(installation);
  }

  void tick() {
    for (Installation installation : List.copyOf(installations.values())) {
      if (installation.writing) {
        // Keeps the sender from repeating the chunk or abandoning the transfer.
        acknowledge(installation);
      } else if (++installation.silentTicks > SnapshotSender.TIMEOUT_TICKS
          || isOrphan(installation)) {
        abort(installation);
      }
    }
  }

  private boolean isOrphan(Installation installation) {
    // A deposed sender abandons the transfer without notice, even if it is elected again.
    return context.shuttingDown
        || installation.group.durable.getHardState().term() != installation.term;
  }

  private void abort(Installation installation) {
    lifecycle.discardState(installation.group, null, () -> {});
    end(installation);
  }

  private void end(Installation installation) {
    installations.remove(installation.group.id);
    sendEnded(installation.senderId, installation.group.id, installation.transferId);
  }

  private void acknowledge(Installation installation) {
    sendReply(
        installation.senderId,
        installation.group.id,
        SnapshotReply.newBuilder()
            .setTransferId(installation.transferId)
            .setNextSequence(installation.nextSequence)
            .setAcceptsChanges(true));
  }

  private void sendEnded(int nodeId, int groupId, long transferId) {
    sendReply(nodeId, groupId, SnapshotReply.newBuilder().setTransferId(transferId).setEnded(true));
  }

  private void sendReply(int nodeId, int groupId, SnapshotReply.Builder reply) {
    context.peers.send(
        nodeId, GroupMessage.newBuilder().setGroupId(groupId).setSnapshotReply(reply).build());
  }
}
