package dev.mailrun.storage.archive;

import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.RowScan;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.StoreKeys;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A view of the archive and the underlying store after one write. It pins its files. */
final class ArchiveSnapshot implements StateStore.Snapshot {
  final ArchiveVersion version;
  private final StateStore.Snapshot inner;
  private final Consumer<ArchiveSnapshot> onClose;
  private volatile boolean isClosed;
  private boolean isInnerClosed;

  ArchiveSnapshot(
      StateStore.Snapshot inner, ArchiveVersion version, Consumer<ArchiveSnapshot> onClose) {
    this.inner = inner;
    this.version = version;
    this.onClose = onClose;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return ArchiveRows.isArchiveTable(table)
        ? getSet(table).readValue(table, key, true)
        : inner.get(table, key);
  }

  @Override
  public List<byte @Nullable []> getLeadingValues(Table table, List<byte[]> keys, long maxBytes) {
    return ArchiveRows.isArchiveTable(table)
        ? StateStore.Snapshot.super.getLeadingValues(table, keys, maxBytes)
        : inner.getLeadingValues(table, keys, maxBytes);
  }

  @Override
  public Cursor openCursor(Table table, byte[] endKey) {
    return ArchiveRows.isArchiveTable(table)
        ? new TableCursor(table, endKey, 0, () -> {})
        : inner.openCursor(table, endKey);
  }

  @Override
  public Cursor openCursorAfter(Table table, byte[] endKey, long time) {
    return new TableCursor(table, endKey, time, () -> {});
  }

  /** Opens a cursor over a table of the archive, whose closing closes this snapshot. */
  Cursor openOwningCursor(Table table, byte[] endKey) {
    return new TableCursor(table, endKey, 0, this::close);
  }

  /** The archive's rows come last, and their large values stay compressed. */
  @Override
  public RowScan scanRows(List<Table> tables, SlotRange slots) {
    RowScan innerScan =
        inner.scanRows(tables.stream().filter(t -> !ArchiveRows.isArchiveTable(t)).toList(), slots);
    var remainingTables = new ArrayDeque<>(tables);
    remainingTables.removeIf(table -> !ArchiveRows.isArchiveTable(table));
    return new RowScan() {
      private boolean hasInnerRows = true;
      private @Nullable TableCursor cursor;

      @Override
      public @Nullable Mutation readRow() {
        Mutation row = hasInnerRows ? innerScan.readRow() : null;
        hasInnerRows = row != null;
        while (row == null && !remainingTables.isEmpty()) {
          Table table = remainingTables.getFirst();
          boolean found;
          if (cursor == null) {
            cursor = new TableCursor(table, Slots.encodeKeyPrefix(slots.endSlot()), 0, () -> {});
            found = cursor.seek(Slots.encodeKeyPrefix(slots.firstSlot()));
          } else {
            found = cursor.next();
          }
          if (found) {
            row = new Mutation(table, cursor.getKey(), cursor.rows.getValue());
          } else {
            cursor = null;
            remainingTables.removeFirst();
          }
        }
        return row;
      }
    };
  }

  @Override
  public void restrictTo(List<SlotRange> slotRanges) {
    inner.restrictTo(slotRanges);
  }

  @Override
  public void close() {
    isClosed = true;
    closeInner();
    onClose.accept(this);
  }

  /** Leaves only the archive's tables readable, so that the other store keeps no garbage. */
  void closeInner() {
    if (!isInnerClosed) {
      isInnerClosed = true;
      inner.close();
    }
  }

  private FileSet getSet(Table table) {
    checkOpen();
    return version.getSet(FileKind.forTable(table));
  }

  /** The memory of a filter is freed with its file. */
  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the snapshot is closed");
    }
  }

  private final class TableCursor implements Cursor {
    private final Table table;
    private final FileSet set;
    private final MergingCursor rows;
    private final Runnable onCursorClose;

    /** The prefix of the last seek, unless that was unfiltered. */
    private byte[] storedPrefix = {};

    TableCursor(Table table, byte[] endKey, long omittedTime, Runnable onCursorClose) {
      this.table = table;
      FileSet whole = getSet(table);
      Horizons horizons = whole.horizons().withTime(SlotRange.ALL, t -> Math.max(t, omittedTime));
      this.set = whole.withHorizons(horizons);
      this.rows = set.openCursor(StoreKeys.encodeKey(table, endKey), false);
      this.onCursorClose = onCursorClose;
    }

    @Override
    public boolean seek(byte[] key) {
      storedPrefix = new byte[0];
      return rows.seek(StoreKeys.encodeKey(table, key));
    }

    @Override
    public boolean seekInPrefix(byte[] key, int prefixLength) {
      int lookupLength = ArchiveRows.getLookupLength(table, key);
      if (ArchiveRows.hasWholeKeyLookups(table)
          || lookupLength == 0
          || prefixLength < lookupLength) {
        return Cursor.super.seekInPrefix(key, prefixLength);
      }
      checkOpen();
      byte[] storedKey = StoreKeys.encodeKey(table, key);
      storedPrefix = Arrays.copyOf(storedKey, 1 + prefixLength);
      long hash = KeyFilter.computeHash(storedKey, 1 + lookupLength);
      return rows.seekFiltered(storedKey, hash) && isInPrefix();
    }

    @Override
    public int skipEmptySlots(int firstSlot) {
      return set.skipEmptySlots(table, firstSlot);
    }

    @Override
    public boolean next() {
      return rows.next() && isInPrefix();
    }

    private boolean isInPrefix() {
      byte[] key = rows.getKey();
      int length = storedPrefix.length;
      return key.length >= length && Arrays.equals(key, 0, length, storedPrefix, 0, length);
    }

    @Override
    public byte[] getKey() {
      return StoreKeys.decodeKey(rows.getKey());
    }

    @Override
    public byte[] getValue() {
      return Compressor.decompressValue(rows.getValue());
    }

    @Override
    public long getBlockReadCount() {
      return rows.getBlockReadCount();
    }

    @Override
    public void close() {
      onCursorClose.run();
    }
  }
}
