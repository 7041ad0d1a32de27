package dev.mailrun.storage.archive;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.storage.archive.ArchiveFile.Extent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the frames of an {@link ArchiveShare} in the order of its file. The first and the last
 * block of each table may also have rows of other slots.
 */
final class ShareReader {
  private final ArchiveFile file;
  private final SlotRange slots;

  /** The least key that no frame so far covers, and that may be in {@link #slots}. */
  private byte @Nullable [] nextKey;

  ShareReader(ArchiveFile file, SlotRange slots) {
    this.file = file;
    this.slots = slots;
    nextKey = findNextKey(new byte[0]);
  }

  boolean isExhausted() {
    return nextKey == null;
  }

  byte @Nullable [] getNextKey() {
    return nextKey;
  }

  void skipTo(byte[] minKey) {
    nextKey = findNextKey(minKey);
  }

  /** Returns frames of about {@code maxBytes}, whose checksums it has verified. */
  List<byte[]> readFrames(int maxBytes) {
    List<byte[]> frames = new ArrayList<>();
    for (int sizeBytes = 0; sizeBytes < maxBytes && !isExhausted(); ) {
      List<Extent> extents = takeAdjacentExtents(maxBytes - sizeBytes);
      frames.addAll(file.readStoredFrames(extents));
      sizeBytes += extents.stream().mapToInt(Extent::sizeBytes).sum();
    }
    return frames;
  }

  /** The blocks of one index block are adjacent in the file. */
  private List<Extent> takeAdjacentExtents(int maxBytes) {
    byte[] firstKey = requireNonNull(nextKey);
    Block index = file.readBlock(file.root, file.root.findCeiling(firstKey));
    List<Extent> extents = new ArrayList<>();
    int row = index.findCeiling(firstKey);
    int sizeBytes = 0;
    do {
      extents.add(Extent.decode(ByteBuffer.wrap(index.getValue(row))));
      sizeBytes += extents.getLast().sizeBytes();
      byte[] lastKey = index.getKey(row++);
      nextKey = findNextKey(Arrays.copyOf(lastKey, lastKey.length + 1));
    } while (sizeBytes < maxBytes
        && nextKey != null
        && row < index.getRowCount()
        && index.findCeiling(nextKey) == row);
    return extents;
  }

  /** Returns the least key of the slots from {@code minKey} on, or null if the file ends first. */
  private byte @Nullable [] findNextKey(byte[] minKey) {
    return ArchiveRows.TABLES.stream()
        .filter(table -> FileKind.forTable(table) == file.kind)
        .map(table -> new byte[] {(byte) table.getFormatId()})
        .filter(table -> precedes(minKey, ArchiveKeys.getSlotStart(table, slots.endSlot())))
        .map(table -> ArchiveKeys.getSlotStart(table, slots.firstSlot()))
        .min(Arrays::compareUnsigned)
        .map(startKey -> precedes(startKey, minKey) ? minKey : startKey)
        .filter(key -> file.root.findCeiling(key) < file.root.getRowCount())
        .orElse(null);
  }

  private static boolean precedes(byte[] first, byte[] second) {
    return Arrays.compareUnsigned(first, second) < 0;
  }
}
