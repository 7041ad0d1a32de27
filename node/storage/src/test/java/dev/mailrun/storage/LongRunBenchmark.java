package dev.mailrun.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.recordlog.RecordLogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Gives a store the rows of the workload {@code long} at full speed, as one of three replicas:
 * {@code LongRunBenchmark DIRECTORY LIVE_RUNS INDEX_MIB EVENTS ARCHIVE_MIB}. It reads and checks
 * the rows of the third of the partitions that it leads, and omits the write-ahead log and the
 * archive. Run it in a memory cgroup to measure reads.
 */
final class LongRunBenchmark {
  private static final int PARTITION_COUNT = 24;
  private static final int EVENTS_PER_FLUSH = 5_400;
  private static final int MEAN_EVENT_COUNT = 50;
  private static final int RECORD_BYTES = 2_300;
  private static final int REPORT_COUNT = 8;

  private enum Item {
    GROUP(Table.PAYLOADS, 5, 2_300),
    PAGE(Table.OVERFLOW, 16, 1_200);

    final Table table;
    final int eventCount;
    final int sizeBytes;

    Item(Table table, int eventCount, int sizeBytes) {
      this.table = table;
      this.eventCount = eventCount;
      this.sizeBytes = sizeBytes;
    }
  }

  private final StateStore store;
  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] valueSource = new byte[1 << 20];
  private final int[] runNumbers;
  private final int[] eventCounts;
  private int nextRunNumber;
  private long readCount;
  private long missCount;
  private long[] reportedTotals = new long[4];

  private LongRunBenchmark(StateStore store, int liveRunCount) {
    this.store = store;
    runNumbers = new int[liveRunCount];
    eventCounts = new int[liveRunCount];
    random.nextBytes(valueSource);
  }

  public static void main(String[] args) throws IOException {
    long indexBytes = Long.parseLong(args[2]) << 20;
    var settings = new StoreSettings(indexBytes, indexBytes / 4, 40 << 20);
    try (StateStore store = RecordLogStore.openOnRocksDb(Path.of(args[0]), settings)) {
      store.setWrapperSizeBytes(Long.parseLong(args[4]) << 20);
      new LongRunBenchmark(store, Integer.parseInt(args[1])).sendEvents(Long.parseLong(args[3]));
    }
  }

  private void sendEvents(long eventCount) throws IOException {
    loadRuns();
    reportedTotals = readTotals();
    long flushCount = eventCount / REPORT_COUNT / EVENTS_PER_FLUSH;
    for (int report = 0; report < REPORT_COUNT; report++) {
      for (int flush = 0; flush < flushCount; flush++) {
        IntStream.range(0, PARTITION_COUNT).forEach(this::writeCheckpoint);
        store.flush();
      }
      printUsage(flushCount * EVENTS_PER_FLUSH);
    }
  }

  private void loadRuns() {
    var batch = new WriteBatch();
    for (int index = 0; index < runNumbers.length; index++) {
      runNumbers[index] = nextRunNumber++;
      while (random.nextInt(MEAN_EVENT_COUNT) > 0) {
        addEvent(index, batch);
      }
      putRecord(index, batch);
      if (batch.getSizeBytes() > 8 << 20) {
        store.write(batch);
        store.flush();
        batch = new WriteBatch();
      }
    }
    store.write(batch);
  }

  private void writeCheckpoint(int partition) {
    boolean isLed = partition % 3 == 0;
    int[] indexes =
        random
            .ints(0, runNumbers.length / PARTITION_COUNT)
            .distinct()
            .limit(EVENTS_PER_FLUSH / PARTITION_COUNT)
            .map(index -> index * PARTITION_COUNT + partition)
            .toArray();
    if (isLed) {
      checkRecords(indexes);
    }
    var batch = new WriteBatch();
    for (int index : indexes) {
      if (random.nextInt(MEAN_EVENT_COUNT) == 0) {
        replaceRun(index, isLed, batch);
      } else {
        addEvent(index, batch);
      }
      putRecord(index, batch);
    }
    batch.sort();
    store.write(isLed ? batch : batch.markFromLeader());
  }

  private void checkRecords(int[] indexes) {
    List<Integer> missedIndexes = new ArrayList<>();
    for (int index : indexes) {
      byte[] value = store.getIfCached(Table.RUNS, encodeRunKey(index));
      if (value != null && value.length == 0) {
        missedIndexes.add(index);
      } else {
        checkValue(Arrays.equals(value, createRecord(index)), index);
      }
    }
    for (int index : missedIndexes) {
      byte[] value = store.get(Table.RUNS, encodeRunKey(index));
      checkValue(Arrays.equals(value, createRecord(index)), index);
    }
    readCount += indexes.length;
    missCount += missedIndexes.size();
  }

  private void addEvent(int index, WriteBatch batch) {
    eventCounts[index]++;
    for (Item item : Item.values()) {
      if (eventCounts[index] % item.eventCount == 0) {
        int number = eventCounts[index] / item.eventCount;
        batch.put(
            item.table, encodeItemKey(index, number), createValue(index, number, item.sizeBytes));
      }
    }
  }

  private void replaceRun(int index, boolean isLed, WriteBatch batch) {
    for (Item item : Item.values()) {
      List<byte[]> keys =
          IntStream.rangeClosed(1, eventCounts[index] / item.eventCount)
              .mapToObj(number -> encodeItemKey(index, number))
              .toList();
      if (isLed) {
        int number = 0;
        for (byte[] value : store.getAll(item.table, keys)) {
          checkValue(Arrays.equals(value, createValue(index, ++number, item.sizeBytes)), index);
        }
      }
      keys.forEach(key -> batch.delete(item.table, key));
    }
    batch.delete(Table.RUNS, encodeRunKey(index));
    runNumbers[index] = nextRunNumber++;
    eventCounts[index] = 0;
  }

  private void checkValue(boolean isExpected, int index) {
    if (!isExpected) {
      throw new IllegalStateException("run " + runNumbers[index] + " has a wrong value");
    }
  }

  private void putRecord(int index, WriteBatch batch) {
    batch.put(Table.RUNS, encodeRunKey(index), createRecord(index));
  }

  private byte[] createRecord(int index) {
    return createValue(index, eventCounts[index], RECORD_BYTES);
  }

  private byte[] createValue(int index, int number, int sizeBytes) {
    int offset =
        new SplittableRandom((long) runNumbers[index] << Integer.SIZE | number)
            .nextInt(valueSource.length - sizeBytes);
    return Arrays.copyOfRange(valueSource, offset, offset + sizeBytes);
  }

  private byte[] encodeRunKey(int index) {
    byte[] runId = ("aged-journey-" + runNumbers[index]).getBytes(UTF_8);
    ByteBuffer key = ByteBuffer.allocate(Short.BYTES + runId.length);
    return key.putShort((short) Slots.computeSlot(runId)).put(runId).array();
  }

  private byte[] encodeItemKey(int index, long number) {
    byte[] runKey = encodeRunKey(index);
    ByteBuffer key = ByteBuffer.allocate(runKey.length + 3 + Long.BYTES).put(runKey);
    return key.putLong(runKey.length + 3, number).array();
  }

  private static long[] readTotals() throws IOException {
    List<String> counters = Files.readAllLines(Path.of("/proc/self/io"));
    return new long[] {
      ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos(),
      parseCounter(counters, "read_bytes"),
      parseCounter(counters, "wchar"),
      System.nanoTime()
    };
  }

  private void printUsage(long eventCount) throws IOException {
    long[] totals = readTotals();
    System.out.printf(
        "An event: %.1f CPU us, %d B read, %d B written, %d us; records missed %d%%; %d MiB%n",
        (double) (totals[0] - reportedTotals[0]) / 1e3 / (double) eventCount,
        (totals[1] - reportedTotals[1]) / eventCount,
        (totals[2] - reportedTotals[2]) / eventCount,
        (totals[3] - reportedTotals[3]) / eventCount / 1_000,
        100 * missCount / Math.max(1, readCount),
        store.estimateSizeBytes(SlotRange.ALL) >> 20);
    reportedTotals = totals;
    readCount = 0;
    missCount = 0;
  }

  private static long parseCounter(List<String> lines, String name) {
    String line = lines.stream().filter(text -> text.startsWith(name)).findFirst().orElseThrow();
    return Long.parseLong(line.substring(name.length() + 2));
  }
}
