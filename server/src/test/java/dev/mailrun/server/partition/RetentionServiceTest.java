package dev.mailrun.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RetentionServiceTest {
  private final LeaderHarness harness = new LeaderHarness();
  private final TestWorker worker = new TestWorker(harness, "build", 60_000);

  /** At 2,000 purges a second, the lookahead has more entries than the queue keeps in memory. */
  @Test
  void steadyPurgesAreScannedInLargeBatches() {
    harness.policy =
        harness.policy.toBuilder().setRunRetentionMs(20_000).setHistoryRetentionMs(20_000).build();
    int runCount = 30_000;
    for (int index = 0; index < runCount; index++) {
      harness.submit(TestCommands.createStart("run-" + index));
      if (index % 40 == 39) {
        worker
            .takeTasksAfter(20)
            .forEach(task -> worker.commit(TestCommands.createCompletion(task)));
      }
    }
    var scanCount = new AtomicInteger();
    harness.scanExecutor =
        scan -> {
          scanCount.incrementAndGet();
          harness.loop.execute(scan);
        };

    harness.advanceMillis(30_000);

    assertThat(harness.appliedCommands.stream().filter(Command::hasPurge).count())
        .isEqualTo(runCount);
    assertThat(scanCount.get()).isLessThan(runCount / 500);
  }
}
