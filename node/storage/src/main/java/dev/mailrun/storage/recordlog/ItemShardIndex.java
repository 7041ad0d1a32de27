package dev.mailrun.storage.recordlog;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.Table;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard of items. The items of a run have consecutive numbers, so the keys that differ only in
 * their last four bits share a cell. Its value is a mask with a bit for each present key, followed
 * by their addresses: a segment ID and a location each.
 */
final class ItemShardIndex extends ShardIndex {
  private static final int MASK_BYTES = Character.BYTES;
  private static final int ADDRESS_BYTES = Integer.BYTES + Long.BYTES;

  /**
   * A gap of {@link #ADDRESS_BYTES} gets no bucket, because a cell shrinks only after its lookup.
   * Any other has at least 22 bytes.
   */
  private static final int CAPACITY_BYTES_PER_BUCKET = 20;

  ItemShardIndex(int hashSeed) {
    super(hashSeed);
  }

  static int getIndexInCell(byte[] key) {
    return key[key.length - 1] & (Character.SIZE - 1);
  }

  @Override
  @Nullable RecordEntry findEntry(byte[] key) {
    ByteBuffer bytes = getBytes();
    int offset = findOffset(bytes, key);
    return offset < 0 ? null : readEntry(bytes, getValueOffset(bytes, offset), key);
  }

  @Override
  @Nullable RecordEntry replaceEntry(byte[] key, @Nullable RecordEntry entry) {
    ByteBuffer bytes = getBytes();
    int offset = findOffset(bytes, key);
    RecordEntry previous = offset < 0 ? null : readEntry(bytes, getValueOffset(bytes, offset), key);
    if (previous == null && entry != null) {
      insertAddress(bytes, offset, entry);
    } else if (entry != null) {
      writeAddress(bytes, getValueOffset(bytes, offset), entry);
    } else if (previous != null) {
      removeAddress(bytes, offset, key);
    }
    return previous;
  }

  @Override
  void addEntry(RecordEntry entry) {
    replaceEntry(entry.key(), entry);
  }

  @Override
  void collectEntries(ByteBuffer bytes, int offset, Table table, List<RecordEntry> entries) {
    int valueOffset = getValueOffset(bytes, offset);
    for (int mask = bytes.getChar(valueOffset); mask != 0; mask &= mask - 1) {
      byte[] key = readKey(bytes, offset);
      key[key.length - 1] |= (byte) Integer.numberOfTrailingZeros(mask);
      entries.add(requireNonNull(readEntry(bytes, valueOffset, key)));
    }
  }

  @Override
  int readValueBytes(ByteBuffer bytes, int valueOffset) {
    return computeValueBytes(bytes.getChar(valueOffset));
  }

  @Override
  int getCapacityBytesPerBucket() {
    return CAPACITY_BYTES_PER_BUCKET;
  }

  /** Replaces the cell at {@code offset}, unless that is negative, by a larger one. */
  private void insertAddress(ByteBuffer bytes, int offset, RecordEntry entry) {
    int mask = 0;
    byte[] addresses = {};
    if (offset >= 0) {
      int valueOffset = getValueOffset(bytes, offset);
      mask = bytes.getChar(valueOffset);
      addresses = new byte[computeValueBytes(mask) - MASK_BYTES];
      bytes.get(valueOffset + MASK_BYTES, addresses);
      addGap(bytes, offset, valueOffset + computeValueBytes(mask) - offset);
    }
    int bit = getBit(entry.key());
    int earlierBytes = Integer.bitCount(mask & (bit - 1)) * ADDRESS_BYTES;
    ByteBuffer value =
        appendCell(entry.key(), computeValueBytes(mask | bit)).putChar((char) (mask | bit));
    value.put(addresses, 0, earlierBytes).putInt(entry.segmentId()).putLong(entry.location());
    value.put(addresses, earlierBytes, addresses.length - earlierBytes);
  }

  private void removeAddress(ByteBuffer bytes, int offset, byte[] key) {
    int valueOffset = getValueOffset(bytes, offset);
    int mask = bytes.getChar(valueOffset) & ~getBit(key);
    if (mask == 0) {
      removeCell(bytes, offset);
      return;
    }
    int addressOffset = getAddressOffset(bytes, valueOffset, key);
    int endOffset = valueOffset + computeValueBytes(mask);
    bytes.put(addressOffset, bytes, addressOffset + ADDRESS_BYTES, endOffset - addressOffset);
    bytes.putChar(valueOffset, (char) mask);
    addGap(bytes, endOffset, ADDRESS_BYTES);
  }

  private static @Nullable RecordEntry readEntry(ByteBuffer bytes, int valueOffset, byte[] key) {
    if ((bytes.getChar(valueOffset) & getBit(key)) == 0) {
      return null;
    }
    int offset = getAddressOffset(bytes, valueOffset, key);
    return new RecordEntry(
        key,
        bytes.getInt(offset),
        bytes.getLong(offset + Integer.BYTES),
        IndexKeyCodec.NONE,
        IndexKeyCodec.NONE);
  }

  private static void writeAddress(ByteBuffer bytes, int valueOffset, RecordEntry entry) {
    int offset = getAddressOffset(bytes, valueOffset, entry.key());
    bytes.putInt(offset, entry.segmentId()).putLong(offset + Integer.BYTES, entry.location());
  }

  private static int getAddressOffset(ByteBuffer bytes, int valueOffset, byte[] key) {
    return valueOffset + computeValueBytes(bytes.getChar(valueOffset) & (getBit(key) - 1));
  }

  private static int computeValueBytes(int mask) {
    return MASK_BYTES + Integer.bitCount(mask) * ADDRESS_BYTES;
  }

  private static int getBit(byte[] key) {
    return 1 << getIndexInCell(key);
  }
}
