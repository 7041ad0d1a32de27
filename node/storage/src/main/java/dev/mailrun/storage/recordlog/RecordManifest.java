package dev.mailrun.storage.recordlog;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.storage.disk.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The segments of the record log, and which of their records are obsolete. Its changes become
 * {@link ManifestRow rows} in the batch of the ordered store that commits them. So the log needs no
 * tombstones, and its segments can be cleaned and recovered in any order. One thread uses it at a
 * time.
 */
final class RecordManifest {
  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + Long.BYTES + 3 * Integer.BYTES;
  private static final int MAX_OBSOLETE_LIST_COUNT = 256;

  /** The secret of this log's checksums and hashes. */
  final long salt;

  final SegmentFiles files;
  private final Map<Integer, RecordSegment> segments = new LinkedHashMap<>();

  // Since the last write.
  private final Set<RecordSegment> changedSegments = new LinkedHashSet<>();
  private final List<RecordEntry> obsoleteEntries = new ArrayList<>();

  /** The number of lists since the bitmaps were written. */
  private int obsoleteListCount;

  private final boolean isStored;
  private @Nullable SlotRange recoveredDeletedSlots;
  private int nextSegmentId;

  /** Reads the header, or prepares a new log if {@code ordered} has none. */
  RecordManifest(KeyValueReader ordered, Disk disk, RandomGenerator random) {
    ByteBuffer header = ManifestRow.HEADER.readAll(ordered).get(0);
    isStored = header != null;
    if (header == null) {
      salt = random.nextLong();
    } else if (header.get() == FORMAT_VERSION) {
      salt = header.getLong();
      nextSegmentId = header.getInt();
      int firstSlot = header.getInt();
      int endSlot = header.getInt();
      recoveredDeletedSlots = endSlot == 0 ? null : new SlotRange(firstSlot, endSlot);
    } else {
      throw new IllegalStateException(
          "the record log has format version %d; this release supports version %d"
              .formatted(header.get(0), FORMAT_VERSION));
    }
    files = new SegmentFiles(disk, salt);
  }

  /** Returns whether the ordered store had a log when it was opened. */
  boolean isStored() {
    return isStored;
  }

  /** Returns slots that the recovered log has deleted, and the ordered store possibly has not. */
  @Nullable SlotRange getRecoveredDeletedSlots() {
    return recoveredDeletedSlots;
  }

  void recoverSegments(KeyValueReader ordered) {
    Map<Integer, ByteBuffer> extents = ManifestRow.SEGMENT.readAll(ordered);
    extents.forEach(
        (id, extent) -> addSegment(id, files.openFile(id, RecordSegment.decodeFileNumber(extent))));
    ManifestRow.OBSOLETE_BITMAP
        .readAll(ordered)
        .forEach((id, bitmap) -> getSegment(id).obsoleteOrdinals.or(BitSet.valueOf(bitmap)));
    ManifestRow.OBSOLETE_LIST.readAll(ordered).values().forEach(this::recoverObsoleteList);
    extents.forEach((id, extent) -> getSegment(id).recoverExtent(extent));
    files.deleteUnusedFiles();
  }

  /** Returns the segments from the oldest to the newest. */
  Collection<RecordSegment> getSegments() {
    return segments.values();
  }

  int getNextSegmentId() {
    return nextSegmentId;
  }

  RecordSegment createSegment() {
    int id = nextSegmentId;
    nextSegmentId = Math.incrementExact(id);
    return addSegment(id, files.createFile(id));
  }

  /** Notes that the extent of {@code segment} has changed. */
  void markChanged(RecordSegment segment) {
    changedSegments.add(segment);
  }

  void markObsolete(RecordEntry entry) {
    markObsoleteInBitmap(entry);
    obsoleteEntries.add(entry);
  }

  /** Like {@link #markObsolete}, if the caller adds {@link #writeBitmaps} to the same commit. */
  void markObsoleteInBitmap(RecordEntry entry) {
    RecordSegment segment = getSegment(entry.segmentId());
    segment.markObsolete(entry);

    if (segment.getLiveBytes() == 0) {
      markChanged(segment);
    }
  }

  /**
   * Adds the changes since the last call to {@code batch}, except for the header. Returns the IDs
   * of the sealed segments without a live record, which it drops.
   */
  List<Integer> writeChanges(WriteBatch batch) {
    List<Integer> droppedIds = new ArrayList<>();
    for (RecordSegment segment : changedSegments) {
      if (segment.isSealed() && segment.getLiveBytes() == 0) {
        segments.remove(segment.id);

        ManifestRow.SEGMENT.deleteRow(batch, segment.id);
        ManifestRow.OBSOLETE_BITMAP.deleteRow(batch, segment.id);
        droppedIds.add(segment.id);
      } else {
        ManifestRow.SEGMENT.putRow(batch, segment.id, segment.encodeExtent());
      }
    }
    changedSegments.clear();
    if (obsoleteListCount >= Math.min(MAX_OBSOLETE_LIST_COUNT, 4 * segments.size())) {
      writeBitmaps(batch);
    } else if (!obsoleteEntries.isEmpty()) {
      writeObsoleteList(batch);
    }
    obsoleteEntries.clear();
    return droppedIds;
  }

  WriteBatch writeHeader(WriteBatch batch, @Nullable SlotRange deletedSlots) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.put(FORMAT_VERSION).putLong(salt).putInt(nextSegmentId);
    if (deletedSlots != null) {
      header.putInt(deletedSlots.firstSlot()).putInt(deletedSlots.endSlot());
    }
    ManifestRow.HEADER.putRow(batch, 0, header.array());
    return batch;
  }

  void writeBitmaps(WriteBatch batch) {
    for (RecordSegment segment : segments.values()) {
      if (segment.hasUnstoredOrdinals) {
        segment.hasUnstoredOrdinals = false;
        ManifestRow.OBSOLETE_BITMAP.putRow(
            batch, segment.id, segment.obsoleteOrdinals.toByteArray());
      }
    }
    while (obsoleteListCount > 0) {
      ManifestRow.OBSOLETE_LIST.deleteRow(batch, --obsoleteListCount);
    }
  }

  private void writeObsoleteList(WriteBatch batch) {
    ByteBuffer list = ByteBuffer.allocate(obsoleteEntries.size() * 2 * Integer.BYTES);
    obsoleteEntries.forEach(entry -> list.putInt(entry.segmentId()).putInt(entry.getOrdinal()));
    ManifestRow.OBSOLETE_LIST.putRow(batch, obsoleteListCount++, list.array());
  }

  private void recoverObsoleteList(ByteBuffer list) {
    obsoleteListCount++;
    while (list.hasRemaining()) {
      RecordSegment segment = segments.get(list.getInt());
      int ordinal = list.getInt();
      if (segment != null) {
        segment.obsoleteOrdinals.set(ordinal);
        segment.hasUnstoredOrdinals = true;
      }
    }
  }

  private RecordSegment addSegment(int id, SegmentFile file) {
    var segment = new RecordSegment(id, file);
    segments.put(id, segment);
    return segment;
  }

  private RecordSegment getSegment(int id) {
    return requireNonNull(segments.get(id), "the manifest lacks a segment in use");
  }
}
