package dev.mailrun.server.backup;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.server.partition.ChangeJournal;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * Yields the rows of changed keys in the order of the keys. It reads many values of a table at
 * once, which lets the store read them in the order of its files.
 */
final class ChangedRowReader {
  /** Bounds the duration of one read of small or deleted rows. */
  private static final int MAX_BUFFERED_KEYS = 8_192;

  private final KeyValueReader snapshot;
  private final NavigableSet<byte[]> changedKeys;
  private final long bufferBytes;
  private final Map<Table, Iterator<byte @Nullable []>> buffersByTable = new EnumMap<>(Table.class);

  /** Consumes {@code changedKeys}, and holds about {@code bufferBytes} of each table in memory. */
  ChangedRowReader(KeyValueReader snapshot, NavigableSet<byte[]> changedKeys, long bufferBytes) {
    this.snapshot = snapshot;
    this.changedKeys = changedKeys;
    this.bufferBytes = bufferBytes;
  }

  boolean hasRows() {
    return !changedKeys.isEmpty();
  }

  /** Returns the present value of the next key, or its deletion. */
  Mutation readRow() {
    byte formatId = changedKeys.getFirst()[0];
    Table table = ChangeJournal.decodeTable(formatId);
    Iterator<byte @Nullable []> buffer = buffersByTable.get(table);
    if (buffer == null || !buffer.hasNext()) {
      List<byte[]> keys =
          changedKeys.stream()
              .filter(changedKey -> changedKey[0] == formatId)
              .limit(MAX_BUFFERED_KEYS)
              .map(ChangedRowReader::decodeKey)
              .toList();
      buffer = snapshot.getLeadingValues(table, keys, bufferBytes).iterator();
      buffersByTable.put(table, buffer);
    }
    byte[] key = decodeKey(changedKeys.removeFirst());
    byte[] value = buffer.next();
    return value == null && table == Table.RUNS
        ? new Mutation(Table.ARCHIVED_RUNS, key, snapshot.get(Table.ARCHIVED_RUNS, key))
        : new Mutation(table, key, value);
  }

  private static byte[] decodeKey(byte[] changedKey) {
    return Arrays.copyOfRange(changedKey, 1, changedKey.length);
  }
}
