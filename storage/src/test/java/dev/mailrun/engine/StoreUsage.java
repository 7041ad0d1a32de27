package dev.mailrun.engine;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** What RocksDB's background threads have used so far, from Linux's {@code /proc}. */
record StoreUsage(long flushNanos, long compactionNanos, long writtenBytes) {
  private static final String FLUSH_THREAD = "rocksdb:high";
  private static final String COMPACTION_THREAD = "rocksdb:low";
  private static final long POLL_NANOS = 5_000_000;

  static StoreUsage read() {
    String writtenLine = readText(Path.of("/proc/self/io")).lines().toList().get(1);
    return new StoreUsage(
        readCpuNanos(FLUSH_THREAD),
        readCpuNanos(COMPACTION_THREAD),
        Long.parseLong(writtenLine.substring("wchar: ".length())));
  }

  /** Waits until compaction is idle, and returns the largest size of the directory meanwhile. */
  static long waitForCompactions(Path directory) {
    long maxBytes = 0;
    List<Path> threads = findThreads(COMPACTION_THREAD);
    for (int idleCount = 0; idleCount < 3; ) {
      LockSupport.parkNanos(POLL_NANOS);
      maxBytes =
          Math.max(
              maxBytes,
              Arrays.stream(directory.toFile().listFiles()).mapToLong(File::length).sum());
      boolean idle = threads.stream().allMatch(t -> readText(t.resolve("stat")).contains(") S "));
      idleCount = idle ? idleCount + 1 : 0;
    }
    return maxBytes;
  }

  private static long readCpuNanos(String threadName) {
    return findThreads(threadName).stream()
        .mapToLong(thread -> Long.parseLong(readText(thread.resolve("schedstat")).split(" ", 2)[0]))
        .sum();
  }

  private static List<Path> findThreads(String name) {
    return Arrays.stream(new File("/proc/self/task").listFiles())
        .map(File::toPath)
        .filter(thread -> hasName(thread, name))
        .toList();
  }

  private static boolean hasName(Path thread, String name) {
    try {
      return Files.readString(thread.resolve("comm")).strip().equals(name);
    } catch (IOException threadExited) {
      return false;
    }
  }

  private static String readText(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
