package dev.mailrun.storage.recordlog;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.MergedCursor;
import dev.mailrun.engine.store.RowScan;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.storage.StateStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A view of the record log and the ordered store at one commit. */
final class RecordSnapshot implements StateStore.Snapshot {
  private final StateStore.Snapshot ordered;
  private final RecordIndex.Snapshot index;
  private final SegmentFiles files;
  private final RecordCache cache;
  private final IndexKeyCodec keyCodec;
  private final int endSegmentId;
  private final Consumer<RecordSnapshot> onClose;

  RecordSnapshot(
      StateStore.Snapshot ordered,
      RecordIndex.Snapshot index,
      SegmentFiles files,
      RecordCache cache,
      IndexKeyCodec keyCodec,
      int endSegmentId,
      Consumer<RecordSnapshot> onClose) {
    this.ordered = ordered;
    this.index = index;
    this.files = files;
    this.cache = cache;
    this.keyCodec = keyCodec;
    this.endSegmentId = endSegmentId;
    this.onClose = onClose;
  }

  boolean mayRead(int segmentId) {
    return segmentId < endSegmentId;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    if (IndexKeyCodec.canPack(table)) {
      try (Cursor cursor = openCursor(table, Arrays.copyOf(key, key.length + 1))) {
        return cursor.seek(key) ? cursor.getValue() : null;
      }
    }
    RecordEntry entry = findEntry(table, key);
    return entry == null ? ordered.get(table, key) : files.readValue(entry);
  }

  @Override
  public List<byte @Nullable []> getLeadingValues(Table table, List<byte[]> keys, long maxBytes) {
    List<byte @Nullable []> values = new ArrayList<>();
    var reader = new FileOrderReader(files);
    Map<ByteBuffer, Integer> indexesByLogKey = new HashMap<>();
    for (long sizeBytes = 0; values.size() < keys.size() && sizeBytes < maxBytes; ) {
      byte[] key = keys.get(values.size());
      RecordEntry entry = findEntry(table, key);
      byte[] value = entry == null ? get(table, key) : cache.findValue(entry);
      if (entry != null && value == null) {
        reader.addEntry(entry);
        indexesByLogKey.put(ByteBuffer.wrap(entry.key()), values.size());
        sizeBytes += entry.getStoredBytes();
      }
      sizeBytes += value == null ? 0 : value.length;
      values.add(value);
    }
    while (reader.hasRecords()) {
      reader.readRecords(
          (entry, value) ->
              values.set(requireNonNull(indexesByLogKey.get(ByteBuffer.wrap(entry.key()))), value));
    }
    return values;
  }

  private @Nullable RecordEntry findEntry(Table table, byte[] key) {
    byte[] logKey = LogKeys.encodeKey(table, key);
    return logKey == null ? null : index.findEntry(logKey);
  }

  @Override
  public Cursor openCursor(Table table, byte[] endKey) {
    return openCursor(table, endKey, () -> {});
  }

  /** Opens a cursor that runs {@code onCursorClose} when it is closed. */
  Cursor openCursor(Table table, byte[] endKey, Runnable onCursorClose) {
    return new MergedCursor(
        new RecordCursor(index, files, keyCodec, table, endKey),
        ordered.openCursor(table, endKey),
        onCursorClose);
  }

  @Override
  public RowScan scanRows(List<Table> tables, SlotRange slots) {
    return new RecordScan(index, files, keyCodec, tables, slots, ordered.scanRows(tables, slots));
  }

  @Override
  public void restrictTo(List<SlotRange> slotRanges) {
    index.restrictTo(slotRanges);
  }

  @Override
  public void close() {
    ordered.close();
    index.close();
    onClose.accept(this);
  }
}
