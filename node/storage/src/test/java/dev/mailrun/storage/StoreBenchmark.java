package dev.mailrun.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.recordlog.RecordLogStore;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures a node's store without the node: {@code StoreBenchmark DIRECTORY OPEN_RUNS CLOSED_RUNS
 * RECORD_BYTES}. It closes random runs and starts others until it has that many closed ones,
 * reopens the store, purges them, and waits for their disk space to return.
 */
final class StoreBenchmark {
  private static final int BATCH_RUN_COUNT = 2_000;
  private static final int REPORT_COUNT = 10;
  private static final byte[] WORKFLOW = "shipment".getBytes(UTF_8);
  private static final byte[] NO_BYTES = {};

  private final Path directory;
  private final int recordBytes;
  private final long[] openRuns;
  private final long startNanos = System.nanoTime();
  private StateStore store;
  private WriteBatch batch = new WriteBatch();
  private long changeCount;
  private long flushNanos = startNanos;

  private StoreBenchmark(Path directory, int openRunCount, int recordBytes) {
    this.directory = directory;
    this.recordBytes = recordBytes;
    this.openRuns = LongStream.range(0, openRunCount).toArray();
    this.store = openStore(directory);
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    new StoreBenchmark(Path.of(args[0]), Integer.parseInt(args[1]), Integer.parseInt(args[3]))
        .runPhases(Long.parseLong(args[2]));
  }

  private void runPhases(long closedRunCount) throws IOException, InterruptedException {
    Arrays.stream(openRuns).forEach(this::startRun);
    printUsage("started");
    var random = new SplittableRandom(1);
    for (long count = 1; count <= closedRunCount; count++) {
      int index = random.nextInt(openRuns.length);
      closeRun(openRuns[index]);
      openRuns[index] = openRuns.length + count;
      startRun(openRuns[index]);
      if (count % (closedRunCount / REPORT_COUNT) == 0) {
        printUsage(count + " closed");
      }
    }
    store.close();
    store = openStore(directory);
    printUsage("reopened");
    printUsage(purgeClosedRuns() + " purged");
    for (int count = 1; count <= 3 * REPORT_COUNT; count++) {
      Thread.sleep(Duration.ofSeconds(4));
      if (store.canFlushFreeSpace()) {
        store.flush();
      }
      if (count % 3 == 0) {
        printUsage("idle");
      }
    }
    Arrays.stream(openRuns).forEach(this::verifyRecord);
    store.close();
  }

  private static StateStore openStore(Path directory) {
    return RecordLogStore.openOnRocksDb(directory, StoreSettings.DEFAULT);
  }

  private void startRun(long run) {
    batch.put(Table.TIMERS, encodeDueKey(run), NO_BYTES);
    batch.put(Table.LISTING, encodeListingKey(run, false), NO_BYTES);
    batch.put(Table.RUNS, encodeKey(run, NO_BYTES), createRecord(run));
    endChange();
  }

  private void closeRun(long run) {
    batch.delete(Table.TIMERS, encodeDueKey(run));
    batch.put(Table.RETENTION, encodeDueKey(run), NO_BYTES);
    batch.delete(Table.LISTING, encodeListingKey(run, false));
    batch.put(Table.LISTING, encodeListingKey(run, true), NO_BYTES);
    batch.put(Table.RUNS, encodeKey(run, NO_BYTES), createRecord(run));
    endChange();
  }

  private long purgeClosedRuns() {
    long purgedCount = 0;
    for (int slot = 0; slot < Slots.COUNT; slot++) {
      try (var cursor = store.openCursor(Table.RETENTION, Slots.encodeKeyPrefix(slot + 1))) {
        for (boolean hasKey = cursor.seek(Slots.encodeKeyPrefix(slot));
            hasKey;
            hasKey = cursor.next()) {
          long run = ByteBuffer.wrap(cursor.getKey()).getLong(2 * Short.BYTES);
          if (++purgedCount % 100 == 0) {
            verifyRecord(run);
          }
          batch.delete(Table.RETENTION, cursor.getKey());
          batch.delete(Table.LISTING, encodeListingKey(run, true));
          batch.delete(Table.RUNS, encodeKey(run, NO_BYTES));
          endChange();
        }
      }
    }
    return purgedCount;
  }

  private void verifyRecord(long run) {
    if (!Arrays.equals(store.get(Table.RUNS, encodeKey(run, NO_BYTES)), createRecord(run))) {
      throw new IllegalStateException("run " + run + " has a wrong record");
    }
  }

  private void endChange() {
    if (++changeCount % BATCH_RUN_COUNT == 0) {
      writeBatch();
      if (System.nanoTime() - flushNanos > Duration.ofSeconds(1).toNanos()) {
        store.flush();
        flushNanos = System.nanoTime();
      }
    }
  }

  private void writeBatch() {
    store.write(batch);
    batch = new WriteBatch();
  }

  private byte[] createRecord(long run) {
    byte[] record = new byte[recordBytes];
    new SplittableRandom(run).nextBytes(record);
    return record;
  }

  /** The number of a run is also the time in its index keys. */
  private static byte[] encodeDueKey(long run) {
    return encodeKey(run, ByteBuffer.allocate(10).putShort((short) 0).putLong(run).array());
  }

  private static byte[] encodeListingKey(long run, boolean isClosed) {
    ByteBuffer infix = ByteBuffer.allocate(11 + WORKFLOW.length).put((byte) (isClosed ? 2 : 1));
    return encodeKey(
        run, infix.putShort((short) WORKFLOW.length).put(WORKFLOW).putLong(run).array());
  }

  private static byte[] encodeKey(long run, byte[] infix) {
    byte[] runId = ("shipment-" + run).getBytes(UTF_8);
    ByteBuffer key = ByteBuffer.allocate(Short.BYTES + infix.length + runId.length);
    return key.putShort((short) Slots.computeSlot(runId)).put(infix).put(runId).array();
  }

  private void printUsage(String phase) throws IOException {
    writeBatch();
    long diskBytes =
        Stream.of(directory, directory.resolve(RecordLogStore.DIRECTORY))
            .flatMap(path -> Arrays.stream(requireNonNull(path.toFile().listFiles())))
            .mapToLong(File::length)
            .sum();
    List<String> memory = Files.readAllLines(Path.of("/proc/self/status"));
    memory.removeIf(line -> !line.startsWith("RssAnon"));
    System.out.printf(
        "%-18s %7.1f s  %7.1f CPU s  %6d MiB on disk  %s%n",
        phase,
        (double) (System.nanoTime() - startNanos) / 1e9,
        (double) ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3,
        diskBytes >> 20,
        memory.getFirst());
  }
}
