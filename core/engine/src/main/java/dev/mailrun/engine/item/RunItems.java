package dev.mailrun.engine.item;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.RunRow;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one run outside its record: slot, length-prefixed run ID, kind, suffix. The record is
 * deleted last, so a later run with the same ID finds none of them.
 */
public sealed class RunItems permits ItemOverlay {
  public enum Kind {
    EVENT(1, Table.OVERFLOW),
    REFERENCE(2, Table.OVERFLOW),
    HISTORY_ENTRY(3, Table.OVERFLOW),
    NAME_QUEUE(4, Table.OVERFLOW),
    /** The names of the NAME_QUEUE items by number, which lets a purge find them. */
    NAME(5, Table.OVERFLOW),
    EXTERNAL_VALUE(6, Table.PAYLOADS),
    BLOCK_GROUP(7, Table.PAYLOADS),
    EVENT_PAGE(8, Table.OVERFLOW),
    FINGERPRINT_BUCKET(9, Table.PAYLOADS),
    REPLY_PAGE(12, Table.PAYLOADS),
    KEY_EVENT(20, Table.OVERFLOW),
    KEY_REFERENCE(21, Table.OVERFLOW),
    KEY_REFERENCE_BATCH(22, Table.OVERFLOW),
    KEY_SUBSCRIBERS(23, Table.OVERFLOW),
    BACKLOG_BATCH(16, Table.OVERFLOW);

    final byte formatId;
    private final Table table;

    Kind(int formatId, Table table) {
      this.formatId = (byte) formatId;
      this.table = table;
    }
  }

  private static final int RUN_ID_OFFSET = RunKeys.SLOT_BYTES + Short.BYTES;

  private final byte[] runKey;
  private final WriteBuffer buffer;
  private long loadedBytes;

  public RunItems(byte[] runKey, WriteBuffer buffer) {
    this.runKey = runKey;
    this.buffer = buffer;
  }

  RunItems(RunItems original) {
    this(original.runKey, original.buffer);
  }

  /** Returns the total size of the values that {@link #get} has returned. */
  public long getLoadedBytes() {
    return loadedBytes;
  }

  /** Returns an item that the record refers to, and that therefore exists. */
  public ByteString get(Kind kind, long number) {
    ByteString value = readValue(kind, encodeNumber(number));
    if (value == null) {
      throw new IllegalStateException(
          "The store lacks item "
              + kind
              + " "
              + number
              + " of key "
              + HexFormat.of().formatHex(runKey));
    }
    loadedBytes += value.size();
    return value;
  }

  public @Nullable ByteString find(Kind kind, String name) {
    return readValue(kind, name.getBytes(UTF_8));
  }

  public void put(Kind kind, long number, byte[] value) {
    put(kind, encodeNumber(number), value);
  }

  public void put(Kind kind, String name, byte[] value) {
    put(kind, name.getBytes(UTF_8), value);
  }

  public void put(Kind kind, byte[] suffix, byte[] value) {
    writeValue(kind, suffix, value);
  }

  public void delete(Kind kind, long number) {
    writeValue(kind, encodeNumber(number), null);
  }

  public void delete(Kind kind, String name) {
    writeValue(kind, name.getBytes(UTF_8), null);
  }

  /** Returns the run's value in ARCHIVED_HISTORIES, which may be a tombstone or expired. */
  public byte @Nullable [] findArchivedHistory() {
    return buffer.get(Table.ARCHIVED_HISTORIES, runKey);
  }

  public void putArchivedHistory(byte[] value) {
    buffer.write(Table.ARCHIVED_HISTORIES, runKey, value);
  }

  /** Adds items that are inside of other values to {@link WriteBuffer#getCostBytes}. */
  public void addCost(long itemCount, long sizeBytes) {
    buffer.addCost(itemCount, sizeBytes);
  }

  @Nullable ByteString readValue(Kind kind, byte[] suffix) {
    byte[] value = buffer.get(kind.table, encodeKey(kind, suffix));
    addCost(1, value == null ? 0 : value.length);
    return value == null ? null : UnsafeByteOperations.unsafeWrap(value);
  }

  void writeValue(Kind kind, byte[] suffix, byte @Nullable [] value) {
    addCost(1, value == null ? 0 : value.length);
    buffer.write(kind.table, encodeKey(kind, suffix), value);
  }

  public static byte[] encodeNumber(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  public static @Nullable Kind findKind(int formatId) {
    for (Kind kind : Kind.values()) {
      if (kind.formatId == formatId) {
        return kind;
      }
    }
    return null;
  }

  /** Returns the backup row of an item key, without its value. */
  public static RunRow.Builder decodeKey(byte[] key) {
    int kindOffset = getKindOffset(key);
    return RunRow.newBuilder()
        .setRunId(new String(key, RUN_ID_OFFSET, kindOffset - RUN_ID_OFFSET, UTF_8))
        .setItemKind(key[kindOffset])
        .setItemKey(ByteString.copyFrom(key, kindOffset + 1, key.length - kindOffset - 1));
  }

  /** Returns whether {@code key} ends with a number, and not with a name or a reference ID. */
  public static boolean isNumbered(byte[] key) {
    byte formatId = key[getKindOffset(key)];
    return formatId != Kind.REFERENCE.formatId
        && formatId != Kind.NAME_QUEUE.formatId
        && formatId != Kind.KEY_REFERENCE.formatId;
  }

  private static int getKindOffset(byte[] key) {
    return RUN_ID_OFFSET + ByteBuffer.wrap(key).getShort(RunKeys.SLOT_BYTES);
  }

  /** Returns the key of the item {@code count} numbers after the numbered item {@code key}. */
  public static byte[] advanceKey(byte[] key, int count) {
    ByteBuffer buffer = ByteBuffer.wrap(key.clone());
    int numberOffset = key.length - Long.BYTES;
    return buffer.putLong(numberOffset, buffer.getLong(numberOffset) + count).array();
  }

  private byte[] encodeKey(Kind kind, byte[] suffix) {
    int runIdLength = runKey.length - RunKeys.SLOT_BYTES;
    return ByteBuffer.allocate(runKey.length + Short.BYTES + 1 + suffix.length)
        .put(runKey, 0, RunKeys.SLOT_BYTES)
        .putShort((short) runIdLength)
        .put(runKey, RunKeys.SLOT_BYTES, runIdLength)
        .put(kind.formatId)
        .put(suffix)
        .array();
  }
}
