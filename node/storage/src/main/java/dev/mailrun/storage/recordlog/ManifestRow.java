package dev.mailrun.storage.recordlog;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The kinds of rows in which the ordered store describes the record log. Each has a number. */
enum ManifestRow {
  /** The only row that every write changes; see {@link RecordManifest}. */
  HEADER(1),
  /** The extent of the segment with this ID. */
  SEGMENT(2),
  /** The ordinals of the obsolete records of the segment with this ID. */
  OBSOLETE_BITMAP(3),
  /** The records that one write made obsolete, and that the bitmaps lack. */
  OBSOLETE_LIST(4),
  /** An element of the dictionary of {@link IndexKeyCodec}. */
  KEY_TEMPLATE(5);

  private static final int NUMBER_OFFSET = Integer.BYTES + 1;

  private final byte formatId;

  ManifestRow(int formatId) {
    this.formatId = (byte) formatId;
  }

  void putRow(WriteBatch batch, int number, byte[] value) {
    batch.put(Table.REPLICAS, encodeKey(number), value);
  }

  void deleteRow(WriteBatch batch, int number) {
    batch.delete(Table.REPLICAS, encodeKey(number));
  }

  NavigableMap<Integer, ByteBuffer> readAll(KeyValueReader ordered) {
    NavigableMap<Integer, ByteBuffer> rows = new TreeMap<>();
    try (var cursor = ordered.openCursor(Table.REPLICAS, encodeKey(-1))) {
      for (boolean hasKey = cursor.seek(encodeKey(0)); hasKey; hasKey = cursor.next()) {
        int number = ByteBuffer.wrap(cursor.getKey()).getInt(NUMBER_OFFSET);
        rows.put(number, ByteBuffer.wrap(cursor.getValue()));
      }
    }
    return rows;
  }

  /** The key follows that of every replica, which is a non-negative group ID. */
  private byte[] encodeKey(int number) {
    ByteBuffer key = ByteBuffer.allocate(NUMBER_OFFSET + Integer.BYTES);
    return key.putInt(-1).put(formatId).putInt(number).array();
  }
}
