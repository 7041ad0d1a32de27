package dev.mailrun.storage.archive;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.storage.disk.Disk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The rows of REPLICAS in which the underlying store describes the archive. There are none until a
 * run is archived. Their keys follow those of the replicas and of the record log.
 */
final class ArchiveManifest {
  /** The sequence of the last write. It and the scrub state have no kind of file. */
  private static final byte SEQUENCE = 64;

  private static final byte HORIZONS = 65;

  /** The staged rows of the write with this sequence, as a {@link Block}. */
  private static final byte LOG = 66;

  /** The sequence, {@link LiveFile#isFinal} and the deleted slots of the file with this ID. */
  private static final byte FILE = 67;

  private static final byte SCRUB_STATE = 68;

  private static final int NUMBER_OFFSET = Integer.BYTES + 2;
  private static final byte[] SEQUENCE_KEY = encodeKey(SEQUENCE, FileKind.RUNS, 0);

  private ArchiveManifest() {}

  static void putSequence(WriteBatch batch, long sequence) {
    batch.put(
        Table.REPLICAS, SEQUENCE_KEY, ByteBuffer.allocate(Long.BYTES).putLong(sequence).array());
  }

  static long readSequence(KeyValueReader store) {
    byte[] value = store.get(Table.REPLICAS, SEQUENCE_KEY);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  static void putScrubState(WriteBatch batch, ScrubState state) {
    batch.put(Table.REPLICAS, encodeKey(SCRUB_STATE, FileKind.RUNS, 0), state.encode());
  }

  static ScrubState readScrubState(KeyValueReader store) {
    byte[] value = store.get(Table.REPLICAS, encodeKey(SCRUB_STATE, FileKind.RUNS, 0));
    return value == null ? ScrubState.INITIAL : ScrubState.decode(ByteBuffer.wrap(value));
  }

  static void putHorizons(WriteBatch batch, FileKind kind, Horizons horizons) {
    batch.put(Table.REPLICAS, encodeKey(HORIZONS, kind, 0), horizons.encode());
  }

  static Horizons readHorizons(KeyValueReader store, FileKind kind) {
    byte[] value = store.get(Table.REPLICAS, encodeKey(HORIZONS, kind, 0));
    return value == null ? Horizons.NONE : Horizons.decode(ByteBuffer.wrap(value));
  }

  static void putLog(WriteBatch batch, FileKind kind, long sequence, byte[] rows) {
    batch.put(Table.REPLICAS, encodeKey(LOG, kind, sequence), rows);
  }

  static void deleteLog(WriteBatch batch, FileKind kind, long sequence) {
    batch.delete(Table.REPLICAS, encodeKey(LOG, kind, sequence));
  }

  /** Visits the writes in their order. */
  static void readLog(KeyValueReader store, FileKind kind, BiConsumer<Long, byte[]> action) {
    readRows(store, LOG, kind, action);
  }

  static void putFile(WriteBatch batch, LiveFile live) {
    byte[] deletedSlots = live.encodeDeletedSlots();
    ByteBuffer value = ByteBuffer.allocate(Long.BYTES + 1 + deletedSlots.length);
    value.putLong(live.sequence).put((byte) (live.isFinal ? 1 : 0)).put(deletedSlots);
    batch.put(Table.REPLICAS, encodeKey(FILE, live.file.kind, live.file.id), value.array());
  }

  static void deleteFile(WriteBatch batch, ArchiveFile file) {
    batch.delete(Table.REPLICAS, encodeKey(FILE, file.kind, file.id));
  }

  /** Opens the files, in no particular order. */
  static void openFiles(KeyValueReader store, Disk disk, FileKind kind, Consumer<LiveFile> action) {
    readRows(
        store,
        FILE,
        kind,
        (id, value) -> {
          ByteBuffer input = ByteBuffer.wrap(value);
          long sequence = input.getLong();
          boolean isFinal = input.get() != 0;
          ArchiveFile file = ArchiveFile.open(disk, kind, id);
          action.accept(new LiveFile(file, sequence, BitSet.valueOf(input), isFinal));
        });
  }

  private static void readRows(
      KeyValueReader store, byte type, FileKind kind, BiConsumer<Long, byte[]> action) {
    byte[] endKey = Arrays.copyOf(encodeKey(type, kind, -1), NUMBER_OFFSET + Long.BYTES + 1);
    try (var cursor = store.openCursor(Table.REPLICAS, endKey)) {
      for (boolean found = cursor.seek(encodeKey(type, kind, 0)); found; found = cursor.next()) {
        action.accept(ByteBuffer.wrap(cursor.getKey()).getLong(NUMBER_OFFSET), cursor.getValue());
      }
    }
  }

  private static byte[] encodeKey(byte type, FileKind kind, long number) {
    ByteBuffer key = ByteBuffer.allocate(NUMBER_OFFSET + Long.BYTES);
    return key.putInt(-1).put(type).put(kind.formatId).putLong(number).array();
  }
}
