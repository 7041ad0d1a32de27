package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpareCapacityTest {
  private static final long PERIOD_MILLIS = 25;

  private final SpareCapacity capacity = new SpareCapacity();
  private boolean hasBacklog = true;
  private boolean waitsForQuota = true;
  private long checkpointMillis = 20;

  @Test
  void quotaSettlesWhereEntriesTakeTheTargetLatency() {
    // Each unit of quota adds a quarter of a millisecond to 8 ms.
    for (int count = 0; count < 2_000; count++) {
      runPeriods(PERIOD_MILLIS, 8 + capacity.getQuota() / 4.0);
    }

    assertThat(capacity.getQuota()).isBetween(25, 35);
  }

  @Test
  void slowCheckpointsShrinkTheQuotaAlthoughEntriesAreFast() {
    runPeriods(1_000, 8);
    assertThat(capacity.getQuota()).isEqualTo(SpareCapacity.MAX_QUOTA);

    checkpointMillis = 150;
    runPeriods(1_000, 8);

    assertThat(capacity.getQuota()).isEqualTo(SpareCapacity.MIN_QUOTA);
  }

  @Test
  void overloadDuringABacklogDoesNotBecomeTheBaseline() {
    runPeriods(3_000, 300);
    runPeriods(2_000, 40);

    assertThat(capacity.getQuota()).isEqualTo(SpareCapacity.MIN_QUOTA);
  }

  @Test
  void diskThatStaysSlowDuringABacklogBecomesTheBaseline() {
    runPeriods(45_000, 400);

    assertThat(capacity.getQuota()).isEqualTo(SpareCapacity.MAX_QUOTA);
  }

  @Test
  void latencyFromBeforeTheBacklogDoesNotShrinkTheQuota() {
    hasBacklog = false;
    runPeriods(10_000, 60);
    hasBacklog = true;
    runPeriods(1_000, 70);

    assertThat(capacity.getQuota()).isEqualTo(SpareCapacity.MAX_QUOTA);
  }

  @Test
  void quotaDoesNotGrowWhileTheBacklogWaitsForWorkers() {
    waitsForQuota = false;
    runPeriods(1_000, 8);

    assertThat(capacity.getQuota()).isEqualTo(SpareCapacity.INITIAL_QUOTA);
  }

  private void runPeriods(long durationMillis, double latencyMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += PERIOD_MILLIS) {
      if (hasBacklog) {
        capacity.markBacklog(waitsForQuota);
      }
      capacity.recordCheckpointInFlight(MILLISECONDS.toNanos(checkpointMillis));
      capacity.endPeriod(latencyMillis * 1e6, MILLISECONDS.toNanos(PERIOD_MILLIS));
    }
  }
}
