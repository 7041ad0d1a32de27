package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class HandlerThreadPoolTest {
  private static final ThreadLocal<AtomicInteger> JOB_COUNT =
      ThreadLocal.withInitial(AtomicInteger::new);

  /** There are more jobs than the pool has platform threads, so some thread runs two. */
  @Test
  @ExpectedToFail("threads are reused, because one for each job makes timeouts late")
  void jobDoesNotSeeTheThreadLocalOfAnother() {
    Executor queue = new HandlerThreadPool("test-handler").createQueue();
    for (int index = 0; index < 5_000; index++) {
      int jobCount =
          CompletableFuture.supplyAsync(() -> JOB_COUNT.get().incrementAndGet(), queue).join();
      assertThat(jobCount).isEqualTo(1);
    }
  }
}
