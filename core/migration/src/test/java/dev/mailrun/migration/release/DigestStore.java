package dev.mailrun.migration.release;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/** A store in memory, with a digest of its contents that is independent of the order of writes. */
final class DigestStore implements KeyValueReader {
  private static final Method PATCHING_METHOD =
      Arrays.stream(WriteBatch.Mutation.class.getMethods())
          .filter(method -> method.getName().equals("computeValue"))
          .findAny()
          .orElse(null);

  private static final byte TOMBSTONE = 1;

  private final Map<Table, NavigableMap<byte[], byte[]>> tables = new EnumMap<>(Table.class);
  private long digest;

  long getDigest() {
    return digest;
  }

  int countRows() {
    return tables.values().stream().mapToInt(Map::size).sum();
  }

  void write(WriteBatch batch) {
    for (WriteBatch.Mutation mutation : batch.getMutations()) {
      if (mutation.table().name().equals("ARCHIVE_EXPIRY")) {
        expireArchivedRows(ByteBuffer.wrap(mutation.value()));
        continue;
      }
      byte[] value = computeValue(mutation);
      value = isArchiveTable(mutation.table()) && value[0] == TOMBSTONE ? null : value;
      Map<byte[], byte[]> rows = getRows(mutation.table());
      byte[] previous =
          value == null ? rows.remove(mutation.key()) : rows.put(mutation.key(), value);
      digest +=
          hashRow(mutation.table(), mutation.key(), value)
              - hashRow(mutation.table(), mutation.key(), previous);
    }
  }

  /** This class also compiles against earlier releases, so it cannot use the archive's classes. */
  private static boolean isArchiveTable(Table table) {
    return table.name().startsWith("ARCHIVED_");
  }

  private void expireArchivedRows(ByteBuffer expiry) {
    for (Table table : Table.values()) {
      long horizon = expiry.getLong(table.name().matches("ARCHIVED_(HISTORIES|CHANGES)") ? 10 : 2);
      if (isArchiveTable(table)) {
        for (var rows = getRows(table).entrySet().iterator(); rows.hasNext(); ) {
          Map.Entry<byte[], byte[]> row = rows.next();
          if (ByteBuffer.wrap(row.getValue()).getLong(1) <= horizon) {
            digest -= hashRow(table, row.getKey(), row.getValue());
            rows.remove();
          }
        }
      }
    }
  }

  @Override
  public byte[] get(Table table, byte[] key) {
    return getRows(table).get(key);
  }

  @Override
  public Cursor openCursor(Table table, byte[] endKey) {
    NavigableMap<byte[], byte[]> rows = getRows(table).headMap(endKey, false);
    return new Cursor() {
      private Map.Entry<byte[], byte[]> row;

      @Override
      public boolean seek(byte[] key) {
        row = rows.ceilingEntry(key);
        return row != null;
      }

      @Override
      public boolean next() {
        row = rows.higherEntry(row.getKey());
        return row != null;
      }

      @Override
      public byte[] getKey() {
        return row.getKey();
      }

      @Override
      public byte[] getValue() {
        return row.getValue();
      }

      @Override
      public void close() {}
    };
  }

  /** Releases up to 0.3.0 may write a record as a patch of the stored one. */
  private byte[] computeValue(WriteBatch.Mutation mutation) {
    try {
      return PATCHING_METHOD == null
          ? mutation.value()
          : (byte[]) PATCHING_METHOD.invoke(mutation, this);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The call of computeValue failed", e);
    }
  }

  private NavigableMap<byte[], byte[]> getRows(Table table) {
    return tables.computeIfAbsent(table, _ -> new TreeMap<>(Arrays::compareUnsigned));
  }

  private static long hashRow(Table table, byte[] key, byte[] value) {
    if (value == null) {
      return 0;
    }
    var checksum = new CRC32C();
    checksum.update(table.getFormatId());
    checksum.update(key);
    checksum.update(value);
    return checksum.getValue();
  }
}
