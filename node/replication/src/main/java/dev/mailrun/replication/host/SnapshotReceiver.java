package dev.mailrun.replication.host;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.raft.Membership;
import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.checkpoint.ArchiveCodec;
import dev.mailrun.replication.checkpoint.RowCodec;
import dev.mailrun.replication.group.Group;
import dev.mailrun.replication.group.GroupLifecycle;
import dev.mailrun.replication.group.GroupTable;
import dev.mailrun.replication.group.HostContext;
import dev.mailrun.replication.group.SnapshotRate;
import dev.mailrun.replication.group.SnapshotSender;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.AppliedState;
import dev.mailrun.replication.proto.GroupMessage;
import dev.mailrun.replication.proto.SnapshotChunk;
import dev.mailrun.replication.proto.SnapshotReply;
import dev.mailrun.storage.archive.ArchiveCopies;
import dev.mailrun.storage.archive.ArchiveImport;
import dev.mailrun.storage.archive.ArchiveStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Installs snapshots directly into the store. The member is stateless from the accepted offer until
 * the last chunk is flushed, and a crash or timeout in between deletes the partial keys. The
 * archive's files join the store only with the last chunk, and otherwise remain for the next
 * transfer.
 */
final class SnapshotReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotReceiver.class);
  private static final int MAX_INSTALLATIONS = 4;

  /** Spans a propagation delay of 70 ms at the default rate limit. */
  private static final int MAX_WINDOW = 8;

  private final class Installation {
    final Group group;
    final int senderId;
    final long term;
    final long transferId;
    final AppliedState state;
    final ArchiveImport archive;
    final List<Integer> copiedShareIndexes;
    final long missingBytes;
    final Map<Long, SnapshotChunk> waitingChunksBySequence = new TreeMap<>();
    long nextChunkNanos;
    long nextSequence;
    boolean writing = true;
    int silentTicks;

    Installation(Group group, int senderId, SnapshotChunk offer) {
      this.group = group;
      this.senderId = senderId;
      this.term = group.durable.getHardState().term();
      this.transferId = offer.getTransferId();
      this.state = offer.getState();
      this.archive =
          new ArchiveImport(
              context.environment.store(),
              Records.decodeSlots(state.getSlots()),
              offer.getSharesList().stream().map(ArchiveCodec::decodeShare).toList());
      this.copiedShareIndexes = archive.listCopiedShares();
      long copiedBytes =
          copiedShareIndexes.stream().mapToLong(i -> offer.getShares(i).getSizeBytes()).sum();
      this.missingBytes = offer.getEstimatedBytes() - copiedBytes - group.sizeBytes;
      this.nextChunkNanos = context.getNanoTime();
    }
  }

  private final HostContext context;
  private final GroupTable groups;
  private final GroupLifecycle lifecycle;
  private final Map<Integer, Installation> installations = new TreeMap<>();
  private final SnapshotRate rate;
  private long installedCount;
  private long lastActiveNanos;

  /**
   * The ticks for which a voter's refusal for lack of space still counts. Leaders repeat offers.
   */
  private int spaceShortageTicks;

  SnapshotReceiver(HostContext context, GroupTable groups, GroupLifecycle lifecycle) {
    this.context = context;
    this.groups = groups;
    this.lifecycle = lifecycle;
    this.rate = new SnapshotRate(context);
    this.lastActiveNanos = context.getNanoTime();
  }

  long getInstalledCount() {
    return installedCount;
  }

  boolean isInstalling() {
    return !installations.isEmpty();
  }

  boolean lacksSpace() {
    return spaceShortageTicks > 0;
  }

  void onChunk(int senderId, GroupMessage message) {
    SnapshotChunk chunk = message.getSnapshotChunk();
    Installation installation = installations.get(message.getGroupId());
    if (installation != null && installation.transferId == chunk.getTransferId()) {
      installation.silentTicks = 0;
      long offset = chunk.getSequence() - installation.nextSequence;
      if (installation.writing || offset != 0) {
        if (offset > 0 && offset < MAX_WINDOW) {
          installation.waitingChunksBySequence.put(chunk.getSequence(), chunk);
        }
        acknowledge(installation);
      } else {
        writeChunk(installation, chunk);
      }
      return;
    }
    Group group = groups.get(message.getGroupId());
    Installation offered =
        group != null && chunk.hasState() ? new Installation(group, senderId, chunk) : null;
    if (offered != null && acceptsOffer(offered, message.getTerm())) {
      begin(offered);
    } else {
      sendEnded(senderId, message.getGroupId(), chunk.getTransferId());
    }
  }

  private boolean acceptsOffer(Installation offered, long term) {
    Group group = offered.group;
    int senderId = offered.senderId;
    AppliedState state = offered.state;
    RaftNode raft = group.getRaft();
    if (raft == null || raft.getLeaderId() != senderId || raft.getTerm() != term) {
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
        || group.log.isAheadOf(state)) {
      return false;
    }
    if (!hasSpaceFor(computeReservedBytes() + offered.missingBytes)) {
      // The reservations of running installations can exceed what they need.
      if (!isInstalling()
          && Membership.decode(state.getMembership()).voters().contains(context.nodeId)) {
        spaceShortageTicks = SnapshotSender.TIMEOUT_TICKS;
      }
      deleteUnusedCopies(Stream.of(offered));
      return false;
    }
    return group.getApplier() == null
        || (raft.offerSnapshot(senderId, term, state.getIndex(), state.getTerm())
            && lifecycle.prepareForSnapshot(group, Records.decodeSlots(state.getSlots())));
  }

  /** An installation keeps its whole reservation: written rows reach the disk only with a flush. */
  private long computeReservedBytes() {
    return installations.values().stream().mapToLong(i -> Math.max(0, i.missingBytes)).sum();
  }

  private boolean hasSpaceFor(long additionalBytes) {
    long freeBytes = context.environment.directory().getDisk().getFreeBytes();
    return freeBytes - additionalBytes >= context.settings.snapshots().minFreeBytes();
  }

  private void begin(Installation installation) {
    LOG.info(
        "Installing a snapshot of group {} at index {} from node {}; {} archive files have arrived before",
        installation.group.id,
        installation.state.getIndex(),
        installation.senderId,
        installation.copiedShareIndexes.size());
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
      deleteUnusedCopies(Stream.empty());
      return;
    }
    AppliedState state = chunk.hasFinalState() ? chunk.getFinalState() : installation.state;
    if (!Membership.decode(state.getMembership()).contains(context.nodeId)) {
      abort(installation);
      return;
    }
    installation.writing = true;
    // An urgent sender ignores the limit, and its debt would stall the transfer afterwards.
    if (context.getNanoTime() - installation.nextChunkNanos >= 0) {
      rate.reserveChunk(chunk);
      installation.nextChunkNanos = context.getNanoTime() + rate.getDelayNanos();
    }
    if (chunk.hasFrames()) {
      changeArchive(
          installation,
          archive -> archive.writeFrames(ArchiveCodec.decodeFrames(chunk.getFrames())),
          () -> writeRows(chunk, () -> onWritten(installation)));
    } else if (chunk.getLast()) {
      Runnable installState =
          () -> lifecycle.installState(installation.group, state, () -> onInstalled(installation));
      writeRows(chunk, () -> changeArchive(installation, ArchiveImport::addToStore, installState));
    } else {
      writeRows(chunk, () -> onWritten(installation));
    }
  }

  /** The store writer must not wait for the fsync of a file, since checkpoints wait for it. */
  private void changeArchive(
      Installation installation, Predicate<ArchiveImport> change, Runnable onChanged) {
    context.tasks.call(
        context.environment.executors().copier(),
        () -> change.test(installation.archive),
        hasSucceeded -> {
          if (hasSucceeded) {
            onChanged.run();
          } else {
            LOG.warn("Archive files from node {} are damaged or incomplete", installation.senderId);
            abort(installation);
          }
        });
  }

  private void writeRows(SnapshotChunk chunk, Runnable onVisible) {
    if (chunk.hasAbandonedSlots() || chunk.hasChanges() || chunk.hasRows()) {
      context.writeStore(_ -> storeRows(context.environment.store(), chunk), onVisible);
    } else {
      onVisible.run();
    }
  }

  private static void storeRows(ArchiveStore store, SnapshotChunk chunk) {
    if (chunk.hasAbandonedSlots()) {
      // The archive is not copied by ranges.
      store.getInner().deleteSlots(Records.decodeSlots(chunk.getAbandonedSlots()));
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
    SnapshotChunk next = installation.waitingChunksBySequence.remove(installation.nextSequence);
    if (next != null) {
      writeChunk(installation, next);
    }
  }

  private void onInstalled(Installation installation) {
    installedCount++;
    end(installation);
  }

  void tick() {
    spaceShortageTicks = Math.max(0, spaceShortageTicks - 1);
    for (Installation installation : List.copyOf(installations.values())) {
      if (installation.writing) {
        // Keeps the sender from repeating the chunk or abandoning the transfer.
        acknowledge(installation);
      } else if (++installation.silentTicks > SnapshotSender.TIMEOUT_TICKS
          || isOrphan(installation)) {
        abort(installation);
      }
    }
    long nowNanos = context.getNanoTime();
    lastActiveNanos = isInstalling() ? nowNanos : lastActiveNanos;
    if (context.peers.diskNearlyFull
        || nowNanos - lastActiveNanos > context.settings.snapshots().resumeTimeout().toNanos()) {
      deleteUnusedCopies(Stream.empty());
    }
  }

  /** Keeps the files that the running installations or {@code offered} ones can use. */
  private void deleteUnusedCopies(Stream<Installation> offered) {
    ArchiveCopies copies = context.environment.store().getCopies();
    if (copies.getCount() > 0) {
      List<ArchiveImport> imports =
          Stream.concat(installations.values().stream(), offered).map(i -> i.archive).toList();
      context.tasks.run(
          context.environment.executors().copier(), copies.removeUnused(imports), () -> {});
    }
  }

  private boolean isOrphan(Installation installation) {
    // A deposed sender abandons the transfer without notice, even if it is elected again.
    return context.shuttingDown
        || installation.group.durable.getHardState().term() != installation.term;
  }

  private void abort(Installation installation) {
    lifecycle.discardState(installation.group, null, () -> {});
    context.tasks.run(
        context.environment.executors().copier(), installation.archive::abandon, () -> {});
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
            .setAcceptsChanges(true)
            .setMaxWindow(MAX_WINDOW)
            .addAllCopiedShareIndexes(
                installation.nextSequence == 1 ? installation.copiedShareIndexes : List.of())
            .setDelayNanos(Math.max(0, installation.nextChunkNanos - context.getNanoTime())));
  }

  private void sendEnded(int nodeId, int groupId, long transferId) {
    sendReply(nodeId, groupId, SnapshotReply.newBuilder().setTransferId(transferId).setEnded(true));
  }

  private void sendReply(int nodeId, int groupId, SnapshotReply.Builder reply) {
    context.peers.send(
        nodeId, GroupMessage.newBuilder().setGroupId(groupId).setSnapshotReply(reply).build());
  }
}
