package dev.mailrun.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Limits;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WarmUpTest {
  @Test
  @Timeout(60)
  void completesRunsAndLeavesNoThreadBehind() throws InterruptedException {
    var warmUp = new WarmUp(WarmUp.createExecutor());

    CompletableFuture<Long> runCount = warmUp.start();
    waitForRuns(warmUp, runCount, 500);
    warmUp.stop();

    assertThat(runCount.join()).isGreaterThanOrEqualTo(500);
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("mailrun-warm-up")) {
        thread.join();
      }
    }
  }

  @Test
  @Timeout(60)
  void continuesAfterItsBlockingThreadGetsNoCpuForTheWorkerTimeout() throws Exception {
    ExecutorService executor = WarmUp.createExecutor();
    var warmUp = new WarmUp(executor);
    CompletableFuture<Long> runCount = warmUp.start();
    waitForRuns(warmUp, runCount, 1);

    executor
        .submit(
            () -> {
              Thread.sleep(Limits.WORKER_TIMEOUT_MILLIS + 1_000);
              return null;
            })
        .get();
    long expectedCount = warmUp.getCompletedRunCount() + 500;
    waitForRuns(warmUp, runCount, expectedCount);
    warmUp.stop();

    assertThat(runCount.join()).isGreaterThanOrEqualTo(expectedCount);
  }

  private static void waitForRuns(WarmUp warmUp, CompletableFuture<Long> result, long runCount)
      throws InterruptedException {
    while (warmUp.getCompletedRunCount() < runCount && !result.isDone()) {
      Thread.sleep(20);
    }
  }
}
