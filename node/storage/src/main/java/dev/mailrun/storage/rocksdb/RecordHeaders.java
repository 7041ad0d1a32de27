package dev.mailrun.storage.rocksdb;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.Varints;
import dev.mailrun.storage.disk.CorruptionException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** In RocksDB, a value of {@link Table#RUNS} starts with twice its length, as a varint. */
public final class RecordHeaders {
  private RecordHeaders() {}

  public static int getHeaderBytes(Table table, byte[] value) {
    return table == Table.RUNS ? Varints.getSize(2 * value.length) : 0;
  }

  public static void writeHeader(ByteBuffer buffer, Table table, byte[] value) {
    if (table == Table.RUNS) {
      Varints.write(buffer, 2 * value.length);
    }
  }

  static byte[] removeHeader(Table table, byte[] stored) {
    if (table != Table.RUNS) {
      return stored;
    }
    ByteBuffer buffer = ByteBuffer.wrap(stored);
    int header = Varints.read(buffer);
    if (header != 2 * buffer.remaining()) {
      throw new CorruptionException(
          "a stored run record of %d bytes has header %d".formatted(buffer.remaining(), header));
    }
    return Arrays.copyOfRange(stored, buffer.position(), stored.length);
  }
}
