package dev.mailrun.storage.recordlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.store.RowScan;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.storage.MemoryStateStore;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.MemoryDisk;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the reads of files, in a log whose batches have runs of all slots in a mixed order. */
class FileOrderReaderTest {
  private static final int SLOT_COUNT = 64;
  private static final int BATCH_COUNT = 4;
  private static final int RUNS_PER_BATCH = 1_024;
  private static final int VALUE_BYTES = 2_000;

  private int readCount;
  private int evictionCount;
  private final StateStore store =
      new RecordLogStore(
          new MemoryStateStore(),
          countCalls(Disk.class, new MemoryDisk()),
          new RecordLogSettings(4 << 20, Integer.MAX_VALUE, Long.MAX_VALUE, 100),
          new SplittableRandom(1));

  @BeforeEach
  void writeRuns() {
    for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
      var batch = new WriteBatch();
      for (int run = batchIndex * RUNS_PER_BATCH; run < (batchIndex + 1) * RUNS_PER_BATCH; run++) {
        batch.put(Table.RUNS, createKey(run), ByteBuffer.allocate(VALUE_BYTES).putInt(run).array());
      }
      store.write(batch);
    }
    readCount = 0;
    evictionCount = 0;
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void scanOfASlotReadsEachBatchOnceAndEvictsWhatItLoaded() {
    int rowCount = 0;
    try (StateStore.Snapshot snapshot = store.openSnapshot()) {
      RowScan scan = snapshot.scanRows(List.of(Table.RUNS), new SlotRange(5, 6));
      while (scan.readRow() != null) {
        rowCount++;
      }
    }

    assertThat(rowCount).isEqualTo(BATCH_COUNT * RUNS_PER_BATCH / SLOT_COUNT);
    assertThat(readCount).isEqualTo(BATCH_COUNT);
    // Every other read of a MemoryDisk misses its cache.
    assertThat(evictionCount).isEqualTo(BATCH_COUNT / 2);
  }

  @Test
  void leadingValuesShareReadsAndEndAtTheirLimit() {
    List<byte[]> keys = new ArrayList<>(List.of(createKey(-SLOT_COUNT)));
    IntStream.range(0, BATCH_COUNT * RUNS_PER_BATCH)
        .filter(run -> run % SLOT_COUNT < 4)
        .forEach(run -> keys.add(createKey(run)));

    try (StateStore.Snapshot snapshot = store.openSnapshot()) {
      var values = snapshot.getLeadingValues(Table.RUNS, keys, 200 * VALUE_BYTES);

      assertThat(readCount).isLessThanOrEqualTo(BATCH_COUNT);
      assertThat(values)
          .hasSizeBetween(190, 201)
          .containsExactlyElementsOf(snapshot.getAll(Table.RUNS, keys.subList(0, values.size())));
    }
  }

  private static byte[] createKey(int run) {
    return ByteBuffer.allocate(6).putShort((short) (run % SLOT_COUNT)).putInt(run).array();
  }

  private <T> T countCalls(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              readCount += method.getName().equals("readCached") ? 1 : 0;
              evictionCount += method.getName().equals("evictPages") ? 1 : 0;
              Object result = method.invoke(target, arguments);
              return result instanceof Disk.OpenFile file
                  ? countCalls(Disk.OpenFile.class, file)
                  : result;
            }));
  }
}
