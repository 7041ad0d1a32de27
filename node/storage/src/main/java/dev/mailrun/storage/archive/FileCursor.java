package dev.mailrun.storage.archive;

import static java.util.Objects.requireNonNull;

import dev.mailrun.protocol.Slots;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of a file below a key. It reads nothing of deleted or fully expired slots.
 *
 * <p>A block ends with the row that fills it, which may have megabytes, and a scan has a cursor on
 * each of any number of files. So a cursor drops the last value of a block that exceeds its part of
 * {@link #MAX_SCAN_BYTES}, and reads that value again when it is needed.
 */
final class FileCursor implements RowSource {
  /** The blocks that the cursors of one scan keep whole. */
  private static final int MAX_SCAN_BYTES = 4 << 20;

  /** A block, and its number in its parent. */
  private record Node(Block parent, int number, Block block, boolean lacksLastValue) {}

  private final LiveFile live;
  private final Horizons horizons;
  private final byte[] endKey;
  private final int maxBlockBytes;
  private final boolean hasOnlyLiveRows;
  private @Nullable Node index;
  private @Nullable Node rows;

  /** A listing alternates between the statuses of a slot, and so returns to the previous block. */
  private @Nullable Node previousRows;

  private long blockReadCount;
  private int row;
  private int liveSlot = -1;
  private byte @Nullable [] key;

  /** No row is from this key up to the current one. */
  private byte @Nullable [] gapStartKey;

  /** {@code cursorCount} is the number of cursors of the same scan. */
  FileCursor(LiveFile live, Horizons horizons, byte[] endKey, int cursorCount) {
    this.maxBlockBytes = MAX_SCAN_BYTES / cursorCount;
    this.live = live;
    this.horizons = horizons;
    this.endKey = endKey;
    hasOnlyLiveRows = live.hasOnlyLiveRows(horizons);
  }

  @Override
  public void seek(byte[] storedKey) {
    if (gapStartKey == null
        || Arrays.compareUnsigned(storedKey, gapStartKey) < 0
        || (key != null && Arrays.compareUnsigned(storedKey, key) > 0)) {
      gapStartKey = storedKey;
      seekLiveRow(storedKey, false);
    }
  }

  @Override
  public void next() {
    byte[] current = requireNonNull(key);
    Block block = requireNonNull(rows).block;
    gapStartKey = null;
    if (++row == block.getRowCount()) {
      seekLiveRow(Arrays.copyOf(current, current.length + 1), false);
      previousRows = null;
      return;
    }
    key = block.getKey(row);
    if (ArchiveKeys.getSlot(key) != liveSlot || Arrays.compareUnsigned(key, endKey) >= 0) {
      seekLiveRow(key, true);
    }
  }

  @Override
  public byte @Nullable [] getKey() {
    return key;
  }

  @Override
  public Block readBlock() {
    Node node = requireNonNull(rows);
    return node.lacksLastValue && row == node.block.getRowCount() - 1
        ? readNode(node.parent, node.number).block
        : node.block;
  }

  @Override
  public int getRow() {
    return row;
  }

  @Override
  public boolean mayContain(int slot, long hash) {
    return live.file.filter.mayContain(hash) && live.hasSlot(slot);
  }

  @Override
  public long getBlockReadCount() {
    return blockReadCount;
  }

  /** With {@code isAtRow}, {@code firstKey} is that of the current row. */
  private void seekLiveRow(byte[] firstKey, boolean isAtRow) {
    key = firstKey;
    while (key != null && Arrays.compareUnsigned(key, endKey) < 0) {
      int slot = ArchiveKeys.getSlot(key);
      boolean isLive = slot == liveSlot || (isAtRow && hasOnlyLiveRows);
      liveSlot = isLive ? slot : live.findLiveSlot(slot, Slots.COUNT, horizons);
      if (liveSlot != slot) {
        key =
            liveSlot < 0
                ? ArchiveKeys.getNextTableStart(key)
                : ArchiveKeys.getSlotStart(key, liveSlot);
        isAtRow = false;
      } else if (isAtRow) {
        return;
      } else {
        key = seekRow(key);
        isAtRow = true;
      }
    }
    key = null;
  }

  private byte @Nullable [] seekRow(byte[] storedKey) {
    Block root = live.file.root;
    int indexNumber = root.findCeiling(storedKey);
    if (indexNumber == root.getRowCount()) {
      return null;
    }
    if (index == null || !isNode(index, root, indexNumber)) {
      index = readNode(root, indexNumber);
    }
    int number = index.block.findCeiling(storedKey);
    if (rows == null || !isNode(rows, index.block, number)) {
      Node found =
          previousRows != null && isNode(previousRows, index.block, number)
              ? previousRows
              : trimNode(readNode(index.block, number));
      previousRows = rows;
      rows = found;
    }
    row = rows.block.findCeiling(storedKey);
    return rows.block.getKey(row);
  }

  private static boolean isNode(Node node, Block parent, int number) {
    return node.parent.equals(parent) && node.number == number;
  }

  private Node readNode(Block parent, int number) {
    blockReadCount++;
    return new Node(parent, number, live.file.readBlock(parent, number), false);
  }

  /** A value that is the smaller part of its block is not worth a second read. */
  private Node trimNode(Node node) {
    int sizeBytes = node.block.getSizeBytes();
    int lastValueBytes = node.block.getValueLength(node.block.getRowCount() - 1);
    return sizeBytes > maxBlockBytes && lastValueBytes > sizeBytes / 2
        ? new Node(node.parent, node.number, node.block.dropLastValue(), true)
        : node;
  }
}
