package dev.mailrun.server.backup;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.RowScan;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.server.backup.format.Layer;
import dev.mailrun.server.backup.format.PartitionCut;
import dev.mailrun.server.partition.ChangeJournal;
import dev.mailrun.server.partition.StoredPartition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads one partition's part of a backup from a snapshot: an increment for the slots that have a
 * base, and then a base, which has all rows, for some slots. Rows stay as they are stored. Calls
 * block and must not overlap.
 */
final class PartitionExport {
  /** A restore spends a command and an entry of a set on each row, however small. */
  private static final int ROW_WEIGHT = 256;

  /** The changed rows of a table that are read at once, in chunks. */
  private static final int BUFFERED_CHUNKS = 8;

  /**
   * The bases that one scan copies. A wider range has longer extents in the record log, and a
   * narrower base spares a restore the rows of other slots.
   */
  private static final int BASES_PER_SCAN = 4;

  /** The rows of one object. There may be none, so that no call takes long. */
  record Chunk(int partitionSlot, int index, WriteBatch rows) {
    static final Chunk EMPTY = new Chunk(0, 0, new WriteBatch());
  }

  /** Slots that need a base. {@code baseSequence} is their oldest, or 0 if one has none. */
  record DueBase(PartitionExport partition, SlotRange slots, long baseSequence) {}

  private final KeyValueReader snapshot;
  private final SlotRange slots;
  private final ByteString metadata;
  private final StoredPartition stored;
  private final long sequence;
  private final BackupSettings.Limits limits;
  private final List<Layer> layers = new ArrayList<>();

  // Indexed by the offset of a slot in the partition.
  private final long[] baseSequences;
  private final long[] baseWeights;
  private final long[] incrementWeights;

  private @Nullable ChangeReader changes;
  private @Nullable RowScan baseScan;
  private @Nullable ChangedRowReader changedRows;

  /** The unwritten rows of each base of {@link #baseScan}. */
  private final NavigableMap<Integer, WriteBatch> baseRowsByFirstSlot = new TreeMap<>();

  private int baseEndSlot;
  private int chunkCount;
  private int unchainedSlotCount;
  private int nextIncrementSlot;

  PartitionExport(
      KeyValueReader snapshot,
      SlotRange slots,
      ByteString metadata,
      long sequence,
      BackupSettings.Limits limits) {
    this.snapshot = snapshot;
    this.slots = slots;
    this.metadata = metadata;
    this.stored = new StoredPartition(slots, metadata);
    this.sequence = sequence;
    this.limits = limits;
    baseSequences = new long[slots.size()];
    baseWeights = new long[slots.size()];
    incrementWeights = new long[slots.size()];
    nextIncrementSlot = slots.firstSlot();
  }

  static SlotRange getSlots(PartitionCut cut) {
    return new SlotRange(cut.getFirstSlot(), cut.getEndSlot());
  }

  /** Adopts the bases of those slots of {@code previous} whose changes since then are known. */
  void continueChain(PartitionCut previous) {
    changes =
        new ChangeReader(slots, new StoredPartition(getSlots(previous), previous.getMetadata()));
    BitSet covered = changes.findCoveredSlots(snapshot, stored);
    for (int slot = slots.firstSlot(); slot < slots.endSlot(); slot++) {
      int offset = slot - slots.firstSlot();
      int previousOffset = slot - previous.getFirstSlot();
      if (covered.get(slot)) {
        baseSequences[offset] = previous.getBaseSequences(previousOffset);
        baseWeights[offset] = previous.getBaseWeights(previousOffset);
        incrementWeights[offset] = previous.getIncrementWeights(previousOffset);
      } else if (previous.getBaseSequences(previousOffset) != 0) {
        unchainedSlotCount++;
      }
    }
  }

  /**
   * A base is due if it is missing, if its chain is too long, or once its increments outweigh it.
   * So a restore reads about twice its rows at most, and backups write about twice the changes.
   */
  List<DueBase> listDueBases(long partitionBytes) {
    int slotCount =
        Math.clamp(
            BASES_PER_SCAN * limits.baseBytes() * slots.size() / Math.max(1, partitionBytes),
            1,
            slots.size());
    List<DueBase> due = new ArrayList<>();
    for (int start = 0, end; start < slots.size(); start = end) {
      end = start + 1;
      // Slots that lack a base get it first, without those that have one.
      while (end < Math.min(slots.size(), start + slotCount)
          && (baseSequences[end] == 0) == (baseSequences[start] == 0)) {
        end++;
      }
      long oldest = Arrays.stream(baseSequences, start, end).min().orElseThrow();
      if (oldest == 0
          || sequence - oldest >= limits.chainLength()
          || Arrays.stream(incrementWeights, start, end).sum()
              > Arrays.stream(baseWeights, start, end).sum()) {
        due.add(
            new DueBase(
                this, new SlotRange(slots.firstSlot() + start, slots.firstSlot() + end), oldest));
      }
    }
    return due;
  }

  void beginBase(SlotRange range) {
    int start = range.firstSlot() - slots.firstSlot();
    Arrays.fill(baseSequences, start, start + range.size(), sequence);
    Arrays.fill(baseWeights, start, start + range.size(), 0);
    Arrays.fill(incrementWeights, start, start + range.size(), 0);
    baseScan = snapshot.scanRows(ChangeJournal.RUN_TABLES, range);
    baseEndSlot = range.endSlot();
    int slotCount = Math.ceilDiv(range.size(), BASES_PER_SCAN);
    for (int slot = range.firstSlot(); slot < baseEndSlot; slot += slotCount) {
      baseRowsByFirstSlot.put(slot, new WriteBatch());
    }
  }

  /** Returns null after the last rows of the bases that have begun. */
  @Nullable Chunk readBaseChunk() {
    for (Mutation row; baseScan != null && (row = baseScan.readRow()) != null; ) {
      Map.Entry<Integer, WriteBatch> base =
          baseRowsByFirstSlot.floorEntry(RunKeys.decodeSlot(row.key()));
      addRow(row, base.getValue(), baseWeights);
      if (base.getValue().getSizeBytes() >= limits.chunkBytes()) {
        baseRowsByFirstSlot.put(base.getKey(), new WriteBatch());
        return createBaseChunk(base.getKey(), base.getValue());
      }
    }
    baseScan = null;
    while (!baseRowsByFirstSlot.isEmpty()) {
      Map.Entry<Integer, WriteBatch> base = baseRowsByFirstSlot.pollFirstEntry();
      if (!base.getValue().getMutations().isEmpty()) {
        return createBaseChunk(base.getKey(), base.getValue());
      }
    }
    return null;
  }

  private Chunk createBaseChunk(int firstSlot, WriteBatch rows) {
    int endSlot = requireNonNullElse(baseRowsByFirstSlot.higherKey(firstSlot), baseEndSlot);
    return createChunk(new SlotRange(firstSlot, endSlot), /* isBase= */ true, rows);
  }

  /** Returns null after the last changes. No base may begin before that. */
  @Nullable Chunk readIncrementChunk() {
    if (changedRows == null || !changedRows.hasRows()) {
      changedRows = null;
      return collectKeys() ? Chunk.EMPTY : null;
    }
    var rows = new WriteBatch();
    while (changedRows.hasRows() && rows.getSizeBytes() < limits.chunkBytes()) {
      addRow(changedRows.readRow(), rows, incrementWeights);
    }
    int firstSlot = RunKeys.decodeSlot(rows.getMutations().getFirst().key());
    int lastSlot = RunKeys.decodeSlot(rows.getMutations().getLast().key());
    return createChunk(new SlotRange(firstSlot, lastSlot + 1), /* isBase= */ false, rows);
  }

  /** Returns false if no slot is left. */
  private boolean collectKeys() {
    while (nextIncrementSlot < slots.endSlot() && !needsIncrement(nextIncrementSlot)) {
      nextIncrementSlot++;
    }
    if (changes == null || nextIncrementSlot == slots.endSlot()) {
      return false;
    }
    ChangeReader.ChangedKeys collected =
        changes.collectKeys(
            snapshot, new SlotRange(nextIncrementSlot, slots.endSlot()), limits.changedKeyCount());
    collected.keys().removeIf(key -> !needsIncrement(ChangeReader.decodeSlot(key)));
    changedRows =
        new ChangedRowReader(
            snapshot, collected.keys(), (long) BUFFERED_CHUNKS * limits.chunkBytes());
    nextIncrementSlot = collected.endSlot();
    return true;
  }

  private boolean needsIncrement(int slot) {
    return baseSequences[slot - slots.firstSlot()] != 0;
  }

  private void addRow(Mutation row, WriteBatch rows, long[] weights) {
    rows.add(row);
    weights[RunKeys.decodeSlot(row.key()) - slots.firstSlot()] +=
        ROW_WEIGHT + row.key().length + row.length();
  }

  /** With a layer for each chunk, a restore reads only the chunks of the slots that it loads. */
  private Chunk createChunk(SlotRange range, boolean isBase, WriteBatch rows) {
    layers.add(
        Layer.newBuilder()
            .setFirstSlot(range.firstSlot())
            .setEndSlot(range.endSlot())
            .setFirstChunk(chunkCount)
            .setEndChunk(chunkCount + 1)
            .setIsBase(isBase)
            .build());
    return new Chunk(slots.firstSlot(), chunkCount++, rows);
  }

  PartitionCut createCut() {
    PartitionCut.Builder cut =
        PartitionCut.newBuilder()
            .setFirstSlot(slots.firstSlot())
            .setEndSlot(slots.endSlot())
            .setMetadata(metadata)
            .setPosition(stored.getPosition())
            .setUnchainedSlotCount(unchainedSlotCount);
    Arrays.stream(baseSequences).forEach(cut::addBaseSequences);
    Arrays.stream(baseWeights).forEach(cut::addBaseWeights);
    Arrays.stream(incrementWeights).forEach(cut::addIncrementWeights);
    return cut.addAllLayers(layers).build();
  }
}
