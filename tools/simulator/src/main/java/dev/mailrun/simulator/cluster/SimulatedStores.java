package dev.mailrun.simulator.cluster;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.archive.ArchiveSettings;
import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.recordlog.IndexRowRules;
import dev.mailrun.storage.recordlog.RecordLogSettings;
import dev.mailrun.storage.recordlog.RecordLogStore;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Opens a node's store with record log settings that are drawn at each start, so that records
 * migrate into and out of the log, and segments are cleaned after a few commands. So are those of
 * the archive, in which a few runs cause seals and merges.
 */
final class SimulatedStores {
  private SimulatedStores() {}

  static ArchiveStore openStore(
      NodeStorage storage,
      @Nullable NodeBackups backups,
      ColdReads coldReads,
      RandomGenerator random) {
    var settings =
        new RecordLogSettings(

            /* segmentBytes= */ 512 << random.nextInt(6),
            /* maxSegmentCount= */ random.nextInt(8) == 0 ? 4 : Integer.MAX_VALUE,
            /* maxIndexBytes= */ random.nextInt(3) == 0
                ? 256 << random.nextInt(4)
                : Integer.MAX_VALUE,
            /* minItemBytes= */ 1 << random.nextInt(10));
    StateStore recordLog =
        new RecordLogStore(storage.store(), storage.disk(), settings, random) {
          @Override
          public void write(WriteBatch batch) {
            IndexRowRules.checkBatch(this, batch);
            super.write(batch);
          }
        };

    var archiveSettings =
        new ArchiveSettings(
            /* sealBytes= */ 64 << random.nextInt(8),
            /* blockBytes= */ 1 << random.nextInt(12),
            /* mergeWidth= */ random.nextInt(2, 5));
    var store =
        new ArchiveStore(
            recordLog, storage.disk(), archiveSettings, new SplittableRandom(random.nextLong())) {
          @Override
          public byte @Nullable [] getIfCached(Table table, byte[] key) {
            return table == Table.RUNS && coldReads.recordLookup()
                ? UNCACHED
                : super.getIfCached(table, key);
          }

          @Override
          public Snapshot openSnapshot() {
            return backups == null
                ? super.openSnapshot()
                : ObservedStore.wrapSnapshot(super.openSnapshot(), backups);
          }
        };
    verifyRecords(store);
    store.verifyFiles();
    return store;
  }

  /** A later discovery of a damaged record would be a data loss that no fault has budgeted. */
  private static void verifyRecords(StateStore store) {
    for (Table table : List.of(Table.RUNS, Table.OVERFLOW, Table.PAYLOADS)) {
      try (KeyValueReader.Cursor cursor =
          store.openCursor(table, Slots.encodeKeyPrefix(Slots.COUNT))) {
        for (boolean found = cursor.seek(new byte[0]); found; found = cursor.next()) {
          cursor.getValue();
        }
      }
    }
  }
}
