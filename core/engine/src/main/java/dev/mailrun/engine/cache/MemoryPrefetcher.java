package dev.mailrun.engine.cache;

import java.util.List;

/**
 * Loads memory into the processor's cache shortly before it is used. Java has no prefetch
 * instruction, but the cache misses of independent reads in a short loop overlap, whereas those of
 * a command occur one after another. See journal/event-loop-cpu.md.
 */
public final class MemoryPrefetcher {
  private static final int CACHE_LINE_BYTES = 64;
  private static final int HANDLES_PER_GROUP = 16;

  @SuppressWarnings("UnusedVariable") // Without it, the compiler would remove the reads.
  private long sum;

  /** Is called before each of {@code handles} is used, and loads them in groups. */
  public void prefetchHandles(List<RunHandle> handles, int index) {
    if (index % HANDLES_PER_GROUP == 0) {
      int endIndex = Math.min(index + HANDLES_PER_GROUP, handles.size());
      for (int next = index; next < endIndex; next++) {
        sum += handles.get(next).touchObjects();
      }
    }
  }

  void prefetchBytes(byte[] bytes) {
    for (int offset = 0; offset < bytes.length; offset += CACHE_LINE_BYTES) {
      sum += bytes[offset];
    }
  }
}
