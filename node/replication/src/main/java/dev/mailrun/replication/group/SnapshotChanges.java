package dev.mailrun.replication.group;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.AppliedState;
import dev.mailrun.storage.StoreKeys;
import dev.mailrun.storage.archive.ArchiveStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a snapshot current during its transfer, so that it needs no log. The slots are copied in
 * ascending ranges, each from a new view of the store. A checkpoint's changes to a slot are queued
 * if the slot has been copied, held while it is being copied, and otherwise dropped, since a later
 * view contains them. Each slot thus gets its rows, and then exactly the later checkpoints.
 *
 * <p>A single slot whose changes exceed their memory or a chunk is deferred. The deferred slots are
 * copied last, from a view of the final state, so the log must outlast only their copy.
 *
 * <p>The archive of all slots is copied from the first view, so its changes are always queued.
 *
 * <p>The store writer must open the views, so that they are ordered with the checkpoints.
 */
final class SnapshotChanges {
  /** The changes of one chunk, or of one slot in a checkpoint, leave room in a frame for rows. */
  private static final int MAX_CHUNK_BYTES = 8 << 20;

  /** With n ranges and an even load, a range holds 1/n² of the changes during the transfer. */
  private static final int MAX_INITIAL_RANGE_COUNT = 16;

  /** Smaller ranges would only make the reads less sequential. */
  private static final int MIN_CHUNKS_PER_RANGE = 64;

  /** Ranges with few changes grow up to this multiple of that, which bounds the age of a view. */
  private static final int MAX_RANGE_GROWTH = 8;

  /** A range that holds more than this many full checkpoints is divided, or else deferred. */
  private static final int MAX_HELD_CHECKPOINTS = 4;

  private static final int RANGE_SHRINK_DIVISOR = 4;

  private final long checkpointBytes;
  private final SlotRange slots;
  private final int maxRangeSlotCount;

  /** Each batch has one slot's changes in one checkpoint, which the store must write atomically. */
  private final ArrayDeque<WriteBatch> queuedBatches = new ArrayDeque<>();

  private final ArrayDeque<WriteBatch> heldBatches = new ArrayDeque<>();
  private long queuedBytes;
  private long heldBytes;
  private AppliedState state;
  private int copiedEndSlot;
  private int rangeEndSlot;
  private int rangeSlotCount;
  private @Nullable SlotRange abandonedSlots;

  /** They are below {@link #copiedEndSlot}. The receiver may have obsolete rows of them. */
  private final SortedSet<Integer> deferredSlots = new TreeSet<>();

  private boolean isCopyingDeferredSlots;

  SnapshotChanges(ReplicationSettings settings, AppliedState state, long sizeBytes) {
    this.checkpointBytes = settings.apply().checkpointBytes();
    this.state = state;
    slots = Records.decodeSlots(state.getSlots());
    long minRangeBytes = (long) MIN_CHUNKS_PER_RANGE * settings.snapshots().chunkBytes();
    rangeSlotCount = divideSlots(sizeBytes / minRangeBytes);
    maxRangeSlotCount = divideSlots(sizeBytes / (MAX_RANGE_GROWTH * minRangeBytes));
    copiedEndSlot = slots.firstSlot();
    rangeEndSlot = copiedEndSlot;
  }

  private int divideSlots(long rangeCount) {
    return Math.ceilDiv(slots.size(), Math.clamp(rangeCount, 1, MAX_INITIAL_RANGE_COUNT));
  }

  /** Returns the state that the copied slots have once the receiver has the queued changes. */
  AppliedState getState() {
    return state;
  }

  long getSizeBytes() {
    return queuedBytes + heldBytes;
  }

  /** Returns whether the view is the final one, after which no checkpoint may be added. */
  boolean isCopyingDeferredSlots() {
    return isCopyingDeferredSlots;
  }

  boolean areAllSlotsCopied() {
    return copiedEndSlot == slots.endSlot() && deferredSlots.isEmpty();
  }

  boolean isComplete() {
    return areAllSlotsCopied() && queuedBatches.isEmpty();
  }

  /** Returns whether {@code other} describes the same slots at {@link #getState}'s index. */
  boolean isCurrent(long index, AppliedState other) {
    return index == state.getIndex() && other.getSlots().equals(state.getSlots());
  }

  /** Returns the slots to copy from a view that {@linkplain #isCurrent is current}. */
  List<SlotRange> beginRange() {
    if (copiedEndSlot == slots.endSlot()) {
      isCopyingDeferredSlots = true;
      return deferredSlots.stream().map(slot -> new SlotRange(slot, slot + 1)).toList();
    }
    rangeEndSlot = Math.min(slots.endSlot(), copiedEndSlot + rangeSlotCount);
    return List.of(new SlotRange(copiedEndSlot, rangeEndSlot));
  }

  /** Notes that the range's last rows have been read. It has no effect on an abandoned range. */
  void finishRange() {
    if (isCopyingDeferredSlots) {
      deferredSlots.clear();
    }
    if (abandonedSlots == null && heldBytes < checkpointBytes) {
      rangeSlotCount = Math.min(maxRangeSlotCount, 2 * rangeSlotCount);
    }
    copiedEndSlot = rangeEndSlot;
    queuedBatches.addAll(heldBatches);
    queuedBytes += heldBytes;
    clearHeldBatches();
  }

  /** Returns, once, the slots whose rows the receiver must delete. Their view is obsolete. */
  @Nullable SlotRange takeAbandonedSlots() {
    SlotRange result = abandonedSlots;
    abandonedSlots = null;
    return result;
  }

  /** Takes the checkpoint that leads from {@link #getState} to {@code newState}. */
  void addCheckpoint(AppliedState newState, WriteBatch checkpoint) {
    state = newState;
    SortedMap<Integer, WriteBatch> batchesBySlot = new TreeMap<>();
    for (Mutation mutation : checkpoint.getMutations()) {
      int slot = StoreKeys.decodeSlot(mutation.key());
      if (ArchiveStore.isArchiveMutation(mutation)) {
        var batch = new WriteBatch();
        batch.add(mutation);
        queueBatch(batch);
      } else if (mutation.table() != Table.REPLICAS
          && slot < rangeEndSlot
          && !deferredSlots.contains(slot)) {
        batchesBySlot.computeIfAbsent(slot, _ -> new WriteBatch()).add(mutation);
      }
    }
    batchesBySlot.forEach(this::addBatch);
    boolean hasOversizedBatch =
        batchesBySlot.tailMap(copiedEndSlot).values().stream()
            .anyMatch(batch -> batch.getSizeBytes() > MAX_CHUNK_BYTES);
    if (hasOversizedBatch || heldBytes > MAX_HELD_CHECKPOINTS * checkpointBytes) {
      abandonedSlots = new SlotRange(copiedEndSlot, rangeEndSlot);
      rangeSlotCount = Math.ceilDiv(abandonedSlots.size(), RANGE_SHRINK_DIVISOR);
      if (abandonedSlots.size() == 1) {
        deferredSlots.add(copiedEndSlot++);
      }
      rangeEndSlot = copiedEndSlot;
      clearHeldBatches();
    }
  }

  /** Removes the oldest queued changes, up to the size of two checkpoints. */
  WriteBatch takeChanges() {
    long maxBytes = Math.min(MAX_CHUNK_BYTES, 2 * checkpointBytes);
    var changes = new WriteBatch();
    while (!queuedBatches.isEmpty()
        && (changes.getSizeBytes() == 0
            || changes.getSizeBytes() + queuedBatches.getFirst().getSizeBytes() <= maxBytes)) {
      queuedBatches.removeFirst().getMutations().forEach(changes::add);
    }
    queuedBytes -= changes.getSizeBytes();
    return changes;
  }

  private void addBatch(int slot, WriteBatch batch) {
    if (slot >= copiedEndSlot) {
      heldBatches.add(batch);
      heldBytes += batch.getSizeBytes();
    } else if (batch.getSizeBytes() > MAX_CHUNK_BYTES) {
      deferredSlots.add(slot);
    } else {
      queueBatch(batch);
    }
  }

  private void queueBatch(WriteBatch batch) {
    queuedBatches.add(batch);
    queuedBytes += batch.getSizeBytes();
  }

  private void clearHeldBatches() {
    heldBatches.clear();
    heldBytes = 0;
  }
}
