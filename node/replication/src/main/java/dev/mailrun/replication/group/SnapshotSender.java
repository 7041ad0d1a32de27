package dev.mailrun.replication.group;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.checkpoint.ArchiveCodec;
import dev.mailrun.replication.checkpoint.RowCodec;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.AppliedState;
import dev.mailrun.replication.proto.SnapshotChunk;
import dev.mailrun.replication.proto.SnapshotReply;
import dev.mailrun.storage.archive.ArchiveExport;
import dev.mailrun.storage.archive.ArchiveShare;
import dev.mailrun.storage.archive.ArchiveStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams snapshots from views of the store. The link and the receiver's disk pace each transfer
 * through its {@link ChunkWindow}, and all transfers share one rate limit.
 *
 * <p>A transfer begins with the archive, and omits the files that an earlier one has delivered.
 *
 * <p>A transfer includes the {@link SnapshotChanges} that occur meanwhile, so the follower needs
 * the log only from its end, or from the copy of its deferred slots. The log must outlast the whole
 * transfer only in the one attempt after a receiver has fallen behind the changes.
 */
public final class SnapshotSender {
  /** Either side abandons a transfer after this many ticks without a message. */
  public static final int TIMEOUT_TICKS = 50;

  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSender.class);
  private static final int RETRANSMIT_TICKS = 5;
  private static final int MAX_TRANSFERS = 3;

  /** Half of what a receiver installs at once, so that it reads from at least two disks. */
  private static final int MAX_TRANSFERS_PER_RECEIVER = 2;

  /** A transfer is not throttled once the log has grown by one in this many bytes of its limit. */
  private static final int URGENCY_DIVISOR = 4;

  /** The memory for the changes of all transfers, in full checkpoints. */
  private static final int MAX_BUFFERED_CHECKPOINTS = 16;

  /** A transfer is not throttled while its changes exceed this many full checkpoints. */
  private static final int URGENT_CHECKPOINTS = 2;

  /** A follower of a group. */
  public record Target(Group group, int nodeId) {}

  private record FirstView(SnapshotReader reader, @Nullable ArchiveExport archive) {}

  private final HostContext context;
  private final List<Transfer> transfers = new ArrayList<>();
  private final SnapshotRate rate;

  public SnapshotSender(HostContext context) {
    this.context = context;
    this.rate = new SnapshotRate(context);
  }

  /** Starts a transfer if there is capacity. The follower's next replies repeat the request. */
  public void start(Target target) {
    RaftNode leader = target.group().getLeader();
    if (leader == null
        || !leader.getMembership().contains(target.nodeId())
        || transfers.stream().anyMatch(transfer -> transfer.target.equals(target))) {
      return;
    }
    if (transfers.size() >= MAX_TRANSFERS
        || transfers.stream().filter(other -> other.target.nodeId() == target.nodeId()).count()
            >= MAX_TRANSFERS_PER_RECEIVER
        || context.shuttingDown) {
      leader.onSnapshotTransferEnded(target.nodeId());
      return;
    }
    Transfer transfer = new Transfer(target);
    transfers.add(transfer);
    transfer.open();
  }

  public void onReply(SnapshotReply reply) {
    transfers.stream()
        .filter(transfer -> transfer.id == reply.getTransferId())
        .findFirst()
        .ifPresent(transfer -> transfer.onReply(reply));
  }

  public void tick() {
    List.copyOf(transfers).forEach(Transfer::tick);
  }

  public void abortAll() {
    List.copyOf(transfers).forEach(Transfer::end);
  }

  private final class Transfer implements CheckpointSender.Listener {
    final Target target;
    final long id = context.environment.random().nextLong();
    private long startPosition = context.wal.getEndPosition();

    /**
     * Null between ranges, and while a task is using the reader, which then closes it if the
     * transfer has ended.
     */
    private @Nullable SnapshotReader idleReader;

    /** Null once all of it is sent. */
    private @Nullable ArchiveExport archive;

    /** Whether a task is using {@link #archive}, which it then closes if the transfer has ended. */
    private boolean isReadingArchive;

    /** Null if all rows are from the state of the offer. */
    private @Nullable SnapshotChanges changes;

    private AppliedState offeredState = AppliedState.getDefaultInstance();

    /** What remains to be read from the current view. */
    private List<SlotRange> ranges = List.of();

    private final ChunkWindow window = new ChunkWindow(context.settings, context.getNanoTime());
    private long nextSequence;

    /** Whether the chunk of {@link #nextSequence} is being read, or waits for its time. */
    private boolean isPreparing = true;

    private int silentTicks;
    private boolean isAccepted;
    private boolean ended;

    Transfer(Target target) {
      this.target = target;
    }

    void open() {
      context.tasks.call(
          context.environment.executors().storeWriter(),
          () -> {
            SnapshotReader reader = openReader();
            AppliedState state = reader.record.getState();
            ArchiveStore store = context.environment.store();
            return new FirstView(
                reader,
                state.hasSlots() ? store.openExport(Records.decodeSlots(state.getSlots())) : null);
          },
          view -> {
            archive = view.archive();
            if (tryUseReader(view.reader())) {
              sendOffer(view.reader().record.getState(), requireNonNull(archive).getShares());
            }
          });
    }

    private void sendOffer(AppliedState state, List<ArchiveShare> shares) {
      offeredState = state;
      Group group = target.group();
      if (!group.refills.changesOverflowed) {
        long archiveBytes = shares.stream().mapToLong(ArchiveShare::sizeBytes).sum();
        changes = new SnapshotChanges(context.settings, state, group.sizeBytes - archiveBytes);
        group.checkpointSender.listeners.add(this);
      }
      group.refills.changesOverflowed = false;
      scheduleChunk(
          SnapshotChunk.newBuilder()
              .setState(state)
              .setEstimatedBytes(group.sizeBytes)
              .addAllShares(shares.stream().map(ArchiveCodec::encodeShare).toList()));
    }

    private SnapshotReader openReader() {
      return new SnapshotReader(context.environment.store(), target.group().id);
    }

    /** Takes a new reader, and ends the transfer if that does not continue it. */
    private boolean tryUseReader(SnapshotReader reader) {
      idleReader = reader;
      AppliedState state = reader.record.getState();
      if (ended) {
        closeViews();
      } else if (!reader.record.hasState()
          || (changes != null && !changes.isCurrent(state.getIndex(), state))) {
        end();
      }
      return !ended;
    }

    /** A split, or a term as a follower, changes the store without a checkpoint of this replica. */
    @Override
    public void onCheckpoint(long previousIndex, AppliedState state, WriteBatch batch) {
      SnapshotChanges current = requireNonNull(changes);
      if (!current.isCurrent(previousIndex, state)) {
        end();
        return;
      }
      current.addCheckpoint(state, batch);
      long bufferedBytes = transfers.stream().mapToLong(Transfer::getBufferedBytes).sum();
      boolean isLargest =
          transfers.stream().allMatch(t -> t.getBufferedBytes() <= getBufferedBytes());
      if (bufferedBytes > getMaxBufferedBytes() && isLargest) {
        LOG.warn(
            "The snapshot of group {} for node {} is {} bytes of changes behind; it restarts",
            target.group().id,
            target.nodeId(),
            getBufferedBytes());
        // Only a stalled receiver causes this while the archive is sent, and a log is no remedy.
        target.group().refills.changesOverflowed = archive == null;
        end();
      }
    }

    private long getBufferedBytes() {
      return changes == null ? 0 : changes.getSizeBytes();
    }

    private long getMaxBufferedBytes() {
      return MAX_BUFFERED_CHECKPOINTS * context.settings.apply().checkpointBytes();
    }

    /** Returns the first entry that the follower will need after the transfer. */
    private long getPinnedIndex() {
      AppliedState state = changes == null ? offeredState : changes.getState();
      return state.hasSlots() ? state.getIndex() + 1 : Long.MAX_VALUE;
    }

    void onReply(SnapshotReply reply) {
      silentTicks = 0;
      if (reply.getEnded()) {
        end();
      } else if (window.acknowledgeChunks(
          reply,
          context.environment.messenger().getPropagationNanos(target.nodeId()),
          context.getNanoTime())) {
        if (nextSequence == 1 && !isPreparing) {
          onOfferAccepted(reply);
        }
        fillWindow();
      }
    }

    private void fillWindow() {
      if (!ended && !isPreparing && window.hasRoom()) {
        isPreparing = true;
        prepareChunk(SnapshotChunk.newBuilder().setSequence(nextSequence));
      }
    }

    private void onOfferAccepted(SnapshotReply reply) {
      isAccepted = true;
      target.group().refills.acceptedTransferCount++;
      ArchiveExport offered = requireNonNull(archive);
      offered.skipShares(reply.getCopiedShareIndexesList());
      if (changes == null) {
        stopListening();
        ranges = List.of(Records.decodeSlots(offeredState.getSlots()));
      } else {
        closeReader();
      }
    }

    private void prepareChunk(SnapshotChunk.Builder chunk) {
      if (archive != null && (archive.hasMutations() || archive.hasFrames())) {
        readArchiveChunk(archive, chunk);
        return;
      }
      if (archive != null && changes != null) {
        startPosition = context.wal.getEndPosition();
      }
      closeArchive();
      SnapshotChanges current = changes;
      SlotRange abandonedSlots = current == null ? null : current.takeAbandonedSlots();
      if (abandonedSlots != null) {
        LOG.info(
            "{} of group {} changed too fast; copying it again", abandonedSlots, target.group().id);
        chunk.setAbandonedSlots(Records.encodeSlots(abandonedSlots));
        closeReader();
      }
      if (current != null && idleReader == null && !current.areAllSlotsCopied()) {
        context.tasks.call(
            context.environment.executors().storeWriter(),
            this::openReader,
            reader -> {
              if (tryUseReader(reader)) {
                ranges = current.beginRange();
                if (current.isCopyingDeferredSlots()) {
                  stopListening();
                }
                readChunk(chunk);
              }
            });
      } else {
        readChunk(chunk);
      }
    }

    /** The changes follow the export's own mutations, which are earlier. */
    private void readArchiveChunk(ArchiveExport export, SnapshotChunk.Builder chunk) {
      WriteBatch changedRows = export.hasMutations() ? new WriteBatch() : takeChanges();
      int chunkBytes = context.settings.snapshots().chunkBytes();
      isReadingArchive = true;
      context.tasks.run(
          getExecutor(),
          () -> {
            addChanges(chunk, changedRows);
            if (export.hasMutations()) {
              chunk.setRows(RowCodec.encode(export.takeMutations(chunkBytes)));
            } else {
              chunk.setFrames(ArchiveCodec.encodeFrames(export.readFrames(chunkBytes)));
            }
          },
          () -> {
            isReadingArchive = false;
            if (ended) {
              closeViews();
            } else {
              scheduleChunk(chunk);
            }
          });
    }

    private WriteBatch takeChanges() {
      return changes == null ? new WriteBatch() : changes.takeChanges();
    }

    private static void addChanges(SnapshotChunk.Builder chunk, WriteBatch changedRows) {
      if (changedRows.getSizeBytes() > 0) {
        chunk.setChanges(RowCodec.encode(changedRows));
      }
    }

    private void readChunk(SnapshotChunk.Builder chunk) {
      SnapshotReader reader = idleReader;
      idleReader = null;
      List<SlotRange> slots = ranges;
      // The queue can hold earlier changes of a deferred slot, which must precede its deletion.
      boolean readsRows = !isCopyingDeferredSlots() || getBufferedBytes() == 0;
      if (reader != null
          && readsRows
          && isCopyingDeferredSlots()
          && !reader.hasBegun(slots.getFirst())) {
        chunk.setAbandonedSlots(Records.encodeSlots(slots.getFirst()));
      }
      WriteBatch changedRows = takeChanges();
      context.tasks.run(
          getExecutor(),
          () -> {
            addChanges(chunk, changedRows);
            if (reader != null && readsRows) {
              chunk.setRows(reader.readRows(slots, context.settings.snapshots().chunkBytes()));
            }
          },
          () -> onChunkRead(reader, chunk));
    }

    private void onChunkRead(@Nullable SnapshotReader reader, SnapshotChunk.Builder chunk) {
      idleReader = reader;
      if (ended) {
        closeReader();
        return;
      }
      if (reader != null && reader.isExhausted() && ranges.size() > 1) {
        ranges = ranges.subList(1, ranges.size());
      } else if (reader == null || reader.isExhausted()) {
        closeReader();
        finishRange(chunk);
      }
      scheduleChunk(chunk);
    }

    private void finishRange(SnapshotChunk.Builder chunk) {
      if (changes == null) {
        chunk.setLast(true);
        return;
      }
      changes.finishRange();
      // The queue then only shrinks, so the transfer ends under any load.
      if (changes.areAllSlotsCopied()) {
        stopListening();
      }
      if (changes.isComplete()) {
        chunk.setLast(true).setFinalState(changes.getState());
      }
    }

    private boolean isCopyingDeferredSlots() {
      return changes != null && changes.isCopyingDeferredSlots();
    }

    private void stopListening() {
      target.group().checkpointSender.listeners.remove(this);
    }

    private void scheduleChunk(SnapshotChunk.Builder chunk) {
      context
          .environment
          .loop()
          .schedule(
              isUrgent() ? 0 : reserveDelayNanos(chunk),
              () -> {
                SnapshotChunk built = chunk.setTransferId(id).build();
                window.addChunk(built, context.getNanoTime());
                nextSequence++;
                isPreparing = false;
                silentTicks = 0;
                sendChunk(built);
                fillWindow();
              });
    }

    /**
     * The throttle must not let the changes exceed their memory, the entries exceed the log of a
     * transfer that needs it, or the data grow nearly as fast as it is copied. The archive's export
     * does not grow.
     */
    private boolean isUrgent() {
      long logBytes =
          archive != null && changes != null ? 0 : context.wal.getEndPosition() - startPosition;
      return isCopyingDeferredSlots()
          || getBufferedBytes() > URGENT_CHECKPOINTS * context.settings.apply().checkpointBytes()
          || logBytes > context.maxRefillBytes / URGENCY_DIVISOR;
    }

    private long reserveDelayNanos(SnapshotChunk.Builder chunk) {
      long delayNanos = rate.getDelayNanos();
      rate.reserveChunk(chunk);
      return Math.max(delayNanos, window.getPauseEndNanos() - context.getNanoTime());
    }

    private void sendChunk(SnapshotChunk chunk) {
      if (!ended) {
        context.peers.send(
            target.nodeId(), target.group().createMessage().setSnapshotChunk(chunk).build());
        context.requestTurn();
      }
    }

    void tick() {
      target.group().refills.recordTransfer(target.nodeId(), getPinnedIndex());
      if (target.group().getLeader() == null || ++silentTicks > TIMEOUT_TICKS) {
        end();
      } else if (silentTicks % RETRANSMIT_TICKS == 0
          && context.environment.messenger().isWritable(target.nodeId())) {
        window.listChunks().forEach(this::sendChunk);
      }
    }

    void end() {
      if (isAccepted && !ended) {
        target.group().refills.acceptedTransferCount--;
      }
      ended = true;
      transfers.remove(this);
      stopListening();
      closeViews();
      RaftNode leader = target.group().getLeader();
      if (leader != null) {
        leader.onSnapshotTransferEnded(target.nodeId());
      }
    }

    private void closeViews() {
      closeReader();
      closeArchive();
    }

    private void closeArchive() {
      if (archive != null && !isReadingArchive) {
        archive.close();
        archive = null;
      }
    }

    private void closeReader() {
      if (idleReader != null) {
        context.tasks.run(getExecutor(), idleReader::close, () -> {});
        idleReader = null;
      }
    }

    private Executor getExecutor() {
      return context.environment.executors().copier();
    }
  }
}
