package dev.mailrun.storage.recordlog;

import dev.mailrun.engine.store.RowScan;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.SlotRange;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of some slots from the record log in the order of its files, and then from the
 * ordered store. The records of one checkpoint are adjacent, so a partition takes few disk reads.
 */
final class RecordScan implements RowScan {
  /** Bounds the heap. More records take several passes over the files. */
  private static final int MAX_LOCATIONS_PER_PASS = 1 << 20;

  private final RecordIndex.Snapshot index;
  private final SegmentFiles files;
  private final IndexKeyCodec keyCodec;
  private final List<Table> tables;
  private final int[] shards;
  private final RowScan orderedScan;
  private final NavigableMap<Integer, LongStream.Builder> locationsBySegmentId = new TreeMap<>();
  private final ArrayDeque<Mutation> rows = new ArrayDeque<>();
  private int shardIndex;
  private int segmentId;
  private long[] locations = {};
  private int nextIndex;

  RecordScan(
      RecordIndex.Snapshot index,
      SegmentFiles files,
      IndexKeyCodec keyCodec,
      List<Table> tables,
      SlotRange slots,
      RowScan orderedScan) {
    this.index = index;
    this.files = files;
    this.keyCodec = keyCodec;
    this.tables = tables;
    this.shards = index.listUsedShards(slots);
    this.orderedScan = orderedScan;
  }

  @Override
  public @Nullable Mutation readRow() {
    while (rows.isEmpty()) {
      if (nextIndex < locations.length) {
        readRecords();
      } else if (!locationsBySegmentId.isEmpty()) {
        Map.Entry<Integer, LongStream.Builder> segment = locationsBySegmentId.pollFirstEntry();
        segmentId = segment.getKey();
        locations = segment.getValue().build().sorted().toArray();
        nextIndex = 0;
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
        locationsBySegmentId
            .computeIfAbsent(entry.segmentId(), _ -> LongStream.builder())
            .add(entry.location());
        count++;
      }
    }
  }

  private void readRecords() {
    var batch = new WriteBatch();
    nextIndex =
        files
            .getFile(segmentId)
            .readRecords(
                locations, nextIndex, (entry, value) -> keyCodec.unpackEntry(entry, value, batch));
    batch.getMutations().stream().filter(row -> tables.contains(row.table())).forEach(rows::add);
  }
}
