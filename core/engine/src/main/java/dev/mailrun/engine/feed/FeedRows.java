package dev.mailrun.engine.feed;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The sealed rows of a partition's feed: those of the store, and above them the writes that it may
 * lack.
 */
final class FeedRows {
  private final KeyValueReader store;
  private final NavigableMap<byte[], Mutation> unstored = new TreeMap<>(Arrays::compareUnsigned);
  private final NavigableMap<byte[], Mutation> undrained = new TreeMap<>(Arrays::compareUnsigned);
  private long undrainedBytes;

  FeedRows(KeyValueReader store) {
    this.store = store;
  }

  static ByteString getBody(byte[] value) {
    return ByteString.copyFrom(
        value, ArchiveRows.HEADER_BYTES, value.length - ArchiveRows.HEADER_BYTES);
  }

  void putRow(byte[] key, long time, ByteString body) {
    var put =
        new Mutation(
            Table.ARCHIVED_CHANGES, key, ArchiveRows.encodeValue(time, body.toByteArray()));
    unstored.put(key, put);
    Mutation replaced = undrained.put(key, put);
    undrainedBytes += put.length() - (replaced == null ? 0 : replaced.length());
  }

  /**
   * Returns the value of {@code key}, or null if it is absent or its time is at most {@code
   * horizon}.
   */
  byte @Nullable [] findValue(byte[] key, long horizon) {
    Mutation put = unstored.get(key);
    byte[] value =
        put == null ? store.get(Table.ARCHIVED_CHANGES, key) : requireNonNull(put.value());
    return value == null || ArchiveRows.getTime(value) <= horizon ? null : value;
  }

  NavigableMap<byte[], Mutation> copyUnstoredRows() {
    return new TreeMap<>(unstored);
  }

  void drainWrites(WriteBatch batch) {
    undrained.values().forEach(batch::add);
    undrained.clear();
    undrainedBytes = 0;
  }

  void onWritesStored() {
    unstored.keySet().retainAll(undrained.keySet());
  }

  long getDirtyBytes() {
    return undrainedBytes;
  }
}
