package dev.mailrun.storage.recordlog;

import dev.mailrun.engine.store.RowScan;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.SlotRange;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of some slots from the record log in the order of its files, and then from the
 * ordered store. The records of one checkpoint are adjacent and ordered by slot, so a range of
 * slots takes few disk reads.
 */
final class RecordScan implements RowScan {
  /** Bounds the heap. More records take several passes over the files. */
  private static final int MAX_LOCATIONS_PER_PASS = 1 << 20;

  private final RecordIndex.Snapshot index;
  private final FileOrderReader reader;
  private final IndexKeyCodec keyCodec;
  private final List<Table> tables;
  private final int[] shards;
  private final RowScan orderedScan;
  private final ArrayDeque<Mutation> rows = new ArrayDeque<>();
  private int shardIndex;

  RecordScan(
      RecordIndex.Snapshot index,
      SegmentFiles files,
      IndexKeyCodec keyCodec,
      List<Table> tables,
      SlotRange slots,
      RowScan orderedScan) {
    this.index = index;
    this.reader = new FileOrderReader(files);
    this.keyCodec = keyCodec;
    this.tables = tables;
    this.shards = index.listUsedShards(slots);
    this.orderedScan = orderedScan;
  }

  @Override
  public @Nullable Mutation readRow() {
    while (rows.isEmpty()) {
      if (reader.hasRecords()) {
        readRecords();
      } else if (shardIndex < shards.length) {
        collectLocations();
      } else {
        return orderedScan.readRow();
      }
    }
    return rows.removeFirst();
  }

  private void collectLocations() {
    for (int count = 0;
        count < MAX_LOCATIONS_PER_PASS && shardIndex < shards.length;
        shardIndex++) {
      for (RecordEntry entry : index.listEntries(shards[shardIndex], Table.RUNS)) {
        reader.addEntry(entry);
        count++;
      }
    }
  }

  private void readRecords() {
    var batch = new WriteBatch();
    reader.readRecords((entry, value) -> keyCodec.unpackEntry(entry, value, batch));
    batch.getMutations().stream().filter(row -> tables.contains(row.table())).forEach(rows::add);
  }
}
