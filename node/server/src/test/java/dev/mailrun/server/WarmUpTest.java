package dev.mailrun.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WarmUpTest {
  @Test
  @Timeout(60)
  void completesRunsAndLeavesNoThreadBehind() throws InterruptedException {
    var warmUp = new WarmUp();

    CompletableFuture<Long> runCount = warmUp.start();
    while (warmUp.getCompletedRunCount() < 500 && !runCount.isDone()) {
      Thread.sleep(20);
    }
    warmUp.stop();

    assertThat(runCount.join()).isGreaterThanOrEqualTo(500);
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("mailrun-warm-up")) {
        thread.join();
      }
    }
  }
}
