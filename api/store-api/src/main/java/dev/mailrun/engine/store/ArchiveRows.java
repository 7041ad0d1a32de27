package dev.mailrun.engine.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of closed runs that no longer change. A value is a marker byte, a time and a body. The
 * row exists until an {@link ArchiveExpiry} reaches that time, so nothing deletes it by key.
 *
 * <p>A put may replace a row, also by a tombstone, but must not have an earlier time. An expired
 * row then hides only expired ones, and a store can drop it without looking at other files.
 */
public final class ArchiveRows {
  public static final List<Table> TABLES =
      List.of(
          Table.ARCHIVED_RUNS,
          Table.ARCHIVED_HISTORIES,
          Table.ARCHIVED_COMPLETIONS,
          Table.ARCHIVED_FAILURES,
          Table.ARCHIVED_CHANGES,
          Table.ARCHIVED_LABELS);

  public static final int HEADER_BYTES = 1 + Long.BYTES;

  // No value of RUNS starts with one of the markers.
  private static final byte TOMBSTONE = 1;
  private static final byte PLAIN = 2;

  /** The marker of a body that the store has compressed. Only a {@link RowScan} returns it. */
  public static final byte COMPRESSED = 3;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private ArchiveRows() {}

  /** Returns whether {@code table} is one of {@link #TABLES}. */
  public static boolean isArchiveTable(Table table) {
    return switch (table) {
      case ARCHIVED_RUNS,
          ARCHIVED_HISTORIES,
          ARCHIVED_COMPLETIONS,
          ARCHIVED_FAILURES,
          ARCHIVED_CHANGES,
          ARCHIVED_LABELS ->
          true;
      default -> false;
    };
  }

  /** Returns whether the rows of {@code table} have the history retention, and not that of runs. */
  public static boolean expiresWithHistories(Table table) {
    return table == Table.ARCHIVED_HISTORIES || table == Table.ARCHIVED_CHANGES;
  }

  /**
   * Returns whether {@code table} is looked up by whole keys, and not by a prefix like an index.
   */
  public static boolean hasWholeKeyLookups(Table table) {
    return table == Table.ARCHIVED_RUNS || expiresWithHistories(table);
  }

  /** Returns the value of a run in RUNS or else in ARCHIVED_RUNS. {@link #hasBody} tells which. */
  public static byte @Nullable [] readRun(KeyValueReader store, byte[] runKey) {
    byte[] value = store.get(Table.RUNS, runKey);
    return value == null ? store.get(Table.ARCHIVED_RUNS, runKey) : value;
  }

  /** Returns a value whose body of {@code bodyBytes} the caller fills in. */
  public static byte[] allocateValue(long time, int bodyBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + bodyBytes).put(PLAIN).putLong(time).array();
  }

  public static byte[] encodeValue(long time, byte[] body) {
    byte[] value = allocateValue(time, body.length);
    System.arraycopy(body, 0, value, HEADER_BYTES, body.length);
    return value;
  }

  /** Returns the value that deletes a row of {@code time}. No read of a store returns it. */
  public static byte[] encodeTombstone(long time) {
    return ByteBuffer.allocate(HEADER_BYTES).put(TOMBSTONE).putLong(time).array();
  }

  public static boolean isTombstone(byte[] value) {
    return isTombstone(value, 0);
  }

  /** Does the same for the value at {@code offset}. */
  public static boolean isTombstone(byte[] array, int offset) {
    return array[offset] == TOMBSTONE;
  }

  /** Tells a value of ARCHIVED_RUNS from one of RUNS. */
  public static boolean hasBody(byte[] value) {
    return value[0] == PLAIN;
  }

  public static long getTime(byte[] value) {
    return getTime(value, 0);
  }

  /** Does the same for the value at {@code offset}. */
  public static long getTime(byte[] array, int offset) {
    return (long) LONG_VIEW.get(array, offset + 1);
  }

  public static byte[] getBody(byte[] value) {
    return Arrays.copyOfRange(value, HEADER_BYTES, value.length);
  }

  /**
   * Returns the length of the prefix by which {@code key} is looked up, or 0 if it is shorter. In
   * an index that prefix ends with a length-prefixed text: the label after the slot, or the
   * workflow after the slot and the status.
   */
  public static int getLookupLength(Table table, byte[] key) {
    return getLookupLength(table, key, 0);
  }

  /** Does the same for the key that {@code array} has from {@code offset} to its end. */
  public static int getLookupLength(Table table, byte[] array, int offset) {
    int keyLength = array.length - offset;
    if (hasWholeKeyLookups(table)) {
      return keyLength;
    }
    int textOffset = 2 * Short.BYTES + (table == Table.ARCHIVED_LABELS ? 0 : 1);
    if (keyLength < textOffset) {
      return 0;
    }
    int length = textOffset + ByteBuffer.wrap(array).getChar(offset + textOffset - Short.BYTES);
    return length <= keyLength ? length : 0;
  }
}
