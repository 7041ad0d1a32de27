package dev.mailrun.simulator.cluster;

import dev.mailrun.engine.EncodedRuns;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.RecordLogSettings;
import dev.mailrun.storage.RecordLogStore;
import dev.mailrun.storage.StateStore;
import java.util.random.RandomGenerator;

/**
 * Opens a node's store with record log settings that are drawn at each start, so that records
 * migrate into and out of the log, and segments are cleaned after a few commands.
 */
final class SimulatedStores {
  private SimulatedStores() {}

  static StateStore openStore(NodeStorage storage, RandomGenerator random) {
    var settings =
        new RecordLogSettings(
            /* enabled= */ random.nextInt(4) > 0,
            /* segmentBytes= */ 512 << random.nextInt(6),
            /* maxSegmentCount= */ random.nextInt(8) == 0 ? 4 : Integer.MAX_VALUE,
            /* maxRecordCount= */ random.nextInt(4) == 0 ? 4 : Integer.MAX_VALUE);
    StateStore store =
        RecordLogStore.open(
            storage.store(),
            storage.disk(),
            settings,
            EncodedRuns::isOpen,
            () -> random.nextInt(10) == 0,
            random);
    verifyRecords(store);
    return store;
  }

  /** A later discovery of a damaged record would be a data loss that no fault has budgeted. */
  private static void verifyRecords(StateStore store) {
    try (KeyValueReader.Cursor cursor =
        store.openCursor(Table.RUNS, Slots.encodeKeyPrefix(Slots.COUNT))) {
      for (boolean found = cursor.seek(new byte[0]); found; found = cursor.next()) {
        cursor.getValue();
      }
    }
  }
}
