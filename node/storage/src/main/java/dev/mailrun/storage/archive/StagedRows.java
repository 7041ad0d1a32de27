package dev.mailrun.storage.archive;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that are in no file yet: the blocks of their writes, and an index of the latest row of
 * each key. It is immutable. A row has no object of its own, which the collector would have to
 * copy.
 */
final class StagedRows {
  static final StagedRows EMPTY = new StagedRows(List.of(), new int[0], new long[0]);

  private final List<Block> blocks;

  /** The first four bytes of each key, in the order of the keys. They decide most comparisons. */
  private final int[] prefixes;

  /** For each key, the number of its block in the high half, and that of its row in the low one. */
  private final long[] positions;

  private StagedRows(List<Block> blocks, int[] prefixes, long[] positions) {
    this.blocks = blocks;
    this.prefixes = prefixes;
    this.positions = positions;
  }

  boolean isEmpty() {
    return positions.length == 0;
  }

  /** Adds the rows of {@code block}, which may be in any order. The last row of a key counts. */
  StagedRows withRows(Block block) {
    record Row(int prefix, int number) {}
    List<Row> rows =
        IntStream.range(0, block.getRowCount())
            .mapToObj(number -> new Row(block.getKeyPrefix(number), number))
            .sorted(
                (first, second) ->
                    first.prefix == second.prefix
                        ? block.compareRows(first.number, second.number)
                        : Integer.compareUnsigned(first.prefix, second.prefix))
            .toList();
    int[] newPrefixes = new int[prefixes.length + rows.size()];
    long[] newPositions = new long[newPrefixes.length];
    int count = 0;
    int copiedIndex = 0;
    byte[] previousKey = null;
    for (Row row : rows) {
      byte[] key = block.getKey(row.number);
      if (Arrays.equals(key, previousKey)) {
        count--;
      } else {
        int index = findCeiling(key, copiedIndex);
        System.arraycopy(prefixes, copiedIndex, newPrefixes, count, index - copiedIndex);
        System.arraycopy(positions, copiedIndex, newPositions, count, index - copiedIndex);
        count += index - copiedIndex;
        copiedIndex = hasKeyAt(index, key) ? index + 1 : index;
      }
      newPrefixes[count] = row.prefix;
      newPositions[count++] = (long) blocks.size() << Integer.SIZE | row.number;
      previousKey = key;
    }
    int remainingCount = prefixes.length - copiedIndex;
    System.arraycopy(prefixes, copiedIndex, newPrefixes, count, remainingCount);
    System.arraycopy(positions, copiedIndex, newPositions, count, remainingCount);
    count += remainingCount;
    List<Block> newBlocks = new ArrayList<>(blocks.size() + 1);
    newBlocks.addAll(blocks);
    newBlocks.add(block);
    return count == newPrefixes.length
        ? new StagedRows(newBlocks, newPrefixes, newPositions)
        : new StagedRows(
            newBlocks, Arrays.copyOf(newPrefixes, count), Arrays.copyOf(newPositions, count));
  }

  byte @Nullable [] findValue(byte[] storedKey) {
    int index = findCeiling(storedKey, 0);
    return hasKeyAt(index, storedKey) ? getBlock(index).getValue((int) positions[index]) : null;
  }

  RowSource openCursor() {
    return new Cursor();
  }

  private Block getBlock(int index) {
    return blocks.get((int) (positions[index] >>> Integer.SIZE));
  }

  private boolean hasKeyAt(int index, byte[] key) {
    return index < positions.length && compareKeyAt(index, key, computePrefix(key)) == 0;
  }

  private int compareKeyAt(int index, byte[] key, int prefix) {
    return prefixes[index] == prefix
        ? getBlock(index).compareKey((int) positions[index], key)
        : Integer.compareUnsigned(prefixes[index], prefix);
  }

  /** Returns the first index from {@code low} on whose key is at least {@code key}. */
  private int findCeiling(byte[] key, int low) {
    int prefix = computePrefix(key);
    for (int high = positions.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (compareKeyAt(middle, key, prefix) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static int computePrefix(byte[] key) {
    return Block.computePrefix(key, 0, key.length);
  }

  private final class Cursor implements RowSource {
    private int index;
    private byte @Nullable [] key;

    @Override
    public void seek(byte[] storedKey) {
      moveTo(findCeiling(storedKey, 0));
    }

    @Override
    public void next() {
      moveTo(index + 1);
    }

    private void moveTo(int newIndex) {
      index = newIndex;
      key = index < positions.length ? getBlock(index).getKey((int) positions[index]) : null;
    }

    @Override
    public byte @Nullable [] getKey() {
      return key;
    }

    @Override
    public Block readBlock() {
      return getBlock(index);
    }

    @Override
    public int getRow() {
      return (int) positions[index];
    }

    @Override
    public boolean mayContain(int slot, long hash) {
      return true;
    }
  }
}
