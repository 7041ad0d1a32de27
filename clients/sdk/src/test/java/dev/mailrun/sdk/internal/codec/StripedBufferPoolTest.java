package dev.mailrun.sdk.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.util.BufferRecycler;
import com.fasterxml.jackson.core.util.RecyclerPool;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StripedBufferPoolTest {
  private static final int THREAD_COUNT = 8;

  private final RecyclerPool<BufferRecycler> pool = StrictJson.createFactory()._getRecyclerPool();

  @Test
  void threadsNeverWaitForThePool() throws Exception {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Callable<Long> countWaits =
        () -> {
          long threadId = Thread.currentThread().threadId();
          long previousCount = threads.getThreadInfo(threadId).getWaitedCount();
          for (int iteration = 0; iteration < 200_000; iteration++) {
            // Jackson throws if two threads hold the same buffers.
            pool.acquireAndLinkPooled().releaseToPool();
          }
          return threads.getThreadInfo(threadId).getWaitedCount() - previousCount;
        };
    // Threads also wait for the initialization of a class.
    countWaits.call();
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (Future<Long> waitCount :
          executor.invokeAll(Collections.nCopies(THREAD_COUNT, countWaits))) {
        assertThat(waitCount.get()).isZero();
      }
    }
  }

  @Test
  void poolKeepsOneBufferSetPerSlot() {
    List<BufferRecycler> released = acquireBuffers();
    released.forEach(pool::releasePooled);

    assertThat(acquireBuffers())
        .doesNotHaveDuplicates()
        .filteredOn(released::contains)
        .hasSize(StripedBufferPool.SLOT_COUNT);
  }

  private List<BufferRecycler> acquireBuffers() {
    return Stream.generate(pool::acquirePooled).limit(10 * StripedBufferPool.SLOT_COUNT).toList();
  }
}
