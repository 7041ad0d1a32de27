package dev.mailrun.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import dev.mailrun.engine.DueIndex;
import dev.mailrun.engine.store.KeyValueReader.Cursor;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Slots;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the store's CPU time per send: one get and one put of a random run record, and the
 * replacement of its timer key. Every get is verified. See journal/rocksdb-tuning.md.
 *
 * <p>Arguments: an empty directory, the run count, the send count, and sends per second.
 */
public final class StoreBenchmark {
  private static final int BATCH_RUNS = 4_000;
  private static final int MIN_RECORD_BYTES = 200;
  private static final int RECORD_GROWTH_BYTES = 233;
  private static final int SIZE_CLASSES = 4;
  private static final byte[] NO_VALUE = {};

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] randomBytes = new byte[64 << 20];
  private final StateStore store;
  private final Path directory;
  private final int[] versions;
  private int nextVersion = 1;
  private long getNanos;
  private long writeNanos;
  private long maxWriteLatencyNanos;
  private long maxDiskBytes;

  private StoreBenchmark(StateStore store, Path directory, int runCount) {
    this.store = store;
    this.directory = directory;
    this.versions = new int[runCount];
    random.nextBytes(randomBytes);
  }

  public static void main(String[] args) {
    Path directory = Path.of(args[0]);
    try (StateStore store = RocksStateStore.open(directory, StoreSettings.DEFAULT)) {
      var benchmark = new StoreBenchmark(store, directory, Integer.parseInt(args[1]));
      benchmark.loadRuns();
      benchmark.measureSends(Integer.parseInt(args[2]), Integer.parseInt(args[3]));
      benchmark.measureTimerScan("from the slot start", 0);
      benchmark.measureTimerScan("from a cursor", benchmark.nextVersion - 100_000);
    }
    RocksStateStore.destroy(directory);
  }

  private void loadRuns() {
    for (int first = 0; first < versions.length; first += BATCH_RUNS) {
      WriteBatch batch = new WriteBatch();
      for (int run = first; run < Math.min(first + BATCH_RUNS, versions.length); run++) {
        byte[] runKey = encodeRunKey(run);
        rewriteRun(batch, run, runKey);
        batch.put(Table.LISTING, encodeIndexKey(runKey, versions[run]), NO_VALUE);
      }
      store.write(batch);
    }
    store.flush();
  }

  private void measureSends(int sendCount, int sendsPerSecond) {
    long backgroundStart = getBackgroundCpuNanos();
    long start = System.nanoTime();
    for (long sent = 0; sent < sendCount; sent += BATCH_RUNS) {
      LockSupport.parkNanos(start + sent * 1_000_000_000 / sendsPerSecond - System.nanoTime());
      applyBatch(random.ints(0, versions.length).distinct().limit(BATCH_RUNS).toArray());
      maxDiskBytes = Math.max(maxDiskBytes, measureDiskBytes());
    }
    long backgroundNanos = getBackgroundCpuNanos() - backgroundStart;
    double divisor = 1000.0 * sendCount;
    System.out.printf(
        "us/send: get %.1f write %.1f background %.1f total %.1f; %.0f sends/s; "
            + "slowest write %d ms; peak disk %d MiB%n",
        getNanos / divisor,
        writeNanos / divisor,
        backgroundNanos / divisor,
        (getNanos + writeNanos + backgroundNanos) / divisor,
        sendCount * 1e9 / (System.nanoTime() - start),
        maxWriteLatencyNanos / 1_000_000,
        maxDiskBytes >> 20);
  }

  private void applyBatch(int[] runs) {
    List<byte[]> runKeys = new ArrayList<>();
    Arrays.stream(runs).forEach(run -> runKeys.add(encodeRunKey(run)));
    long getStart = getThreadCpuNanos();
    List<byte[]> records = store.getAll(Table.RUNS, runKeys);
    getNanos += getThreadCpuNanos() - getStart;
    WriteBatch batch = new WriteBatch();
    for (int i = 0; i < runs.length; i++) {
      if (!Arrays.equals(records.get(i), createRecord(versions[runs[i]]))) {
        throw new IllegalStateException("wrong record for run " + runs[i]);
      }
      batch.delete(Table.TIMERS, encodeIndexKey(runKeys.get(i), versions[runs[i]]));
      rewriteRun(batch, runs[i], runKeys.get(i));
    }
    long writeStart = getThreadCpuNanos();
    long wallStart = System.nanoTime();
    store.write(batch);
    maxWriteLatencyNanos = Math.max(maxWriteLatencyNanos, System.nanoTime() - wallStart);
    writeNanos += getThreadCpuNanos() - writeStart;
  }

  private void measureTimerScan(String label, long dueTime) {
    long start = getThreadCpuNanos();
    int foundCount = 0;
    try (Cursor cursor = store.openCursor(Table.TIMERS, DueIndex.encodePrefix(Slots.COUNT, ""))) {
      for (int slot = 0; slot < Slots.COUNT; slot += 16) {
        foundCount += cursor.seek(DueIndex.encodeSeekKey(slot, "", dueTime)) ? 1 : 0;
      }
    }
    System.out.printf(
        "seek %s: %.1f us%n", label, (getThreadCpuNanos() - start) / 1000.0 / foundCount);
  }

  private void rewriteRun(WriteBatch batch, int run, byte[] runKey) {
    versions[run] = nextVersion++;
    batch.put(Table.RUNS, runKey, createRecord(versions[run]));
    batch.put(Table.TIMERS, encodeIndexKey(runKey, versions[run]), NO_VALUE);
  }

  /** Alternates 32 bytes that all records share with 32 random bytes. */
  private byte[] createRecord(int version) {
    SplittableRandom source = new SplittableRandom(version);
    byte[] record = new byte[MIN_RECORD_BYTES + RECORD_GROWTH_BYTES * source.nextInt(SIZE_CLASSES)];
    int randomStart = source.nextInt(randomBytes.length - record.length);
    for (int offset = 0; offset < record.length; offset += 32) {
      int sourceOffset = offset % 64 == 0 ? offset : randomStart + offset;
      System.arraycopy(
          randomBytes, sourceOffset, record, offset, Math.min(32, record.length - offset));
    }
    return record;
  }

  private static byte[] encodeRunKey(int run) {
    byte[] runId = ("shipment-" + run).getBytes(UTF_8);
    return ByteBuffer.allocate(Short.BYTES + runId.length)
        .putShort((short) Slots.computeSlot(runId))
        .put(runId)
        .array();
  }

  private static byte[] encodeIndexKey(byte[] runKey, long dueTime) {
    byte[] prefix = DueIndex.encodeSeekKey(ByteBuffer.wrap(runKey).getShort(), "", dueTime);
    return ByteBuffer.allocate(prefix.length + runKey.length - Short.BYTES)
        .put(prefix)
        .put(runKey, Short.BYTES, runKey.length - Short.BYTES)
        .array();
  }

  private long measureDiskBytes() {
    return Arrays.stream(directory.toFile().listFiles()).mapToLong(File::length).sum();
  }

  private static long getThreadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long getBackgroundCpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
        - getThreadCpuNanos();
  }
}
