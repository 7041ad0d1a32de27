package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
  private final Pacer pacer = new Pacer(0);
  private long nowNanos;
  private boolean hasBacklog = true;

  @Test
  void quotaShrinksWhileEntriesQueueAndGrowsAfterwards() {
    applyEntries(2_000, 3, 10);
    assertThat(pacer.getQuota()).isEqualTo(Pacer.MAX_QUOTA);

    applyEntries(1_000, 60, 10);
    assertThat(pacer.getQuota()).isEqualTo(Pacer.MIN_QUOTA);

    applyEntries(2_000, 3, 10);
    assertThat(pacer.getQuota()).isEqualTo(Pacer.MAX_QUOTA);
  }

  @Test
  void unusedQuotaReturnsToTheMinimum() {
    applyEntries(2_000, 3, 10);
    hasBacklog = false;
    applyEntries(1_000, 3, 10);

    assertThat(pacer.getQuota()).isEqualTo(Pacer.MIN_QUOTA);
  }

  @Test
  void pausesThatDelaySomeEntriesDoNotShrinkTheQuota() {
    for (int count = 0; count < 100; count++) {
      applyEntries(5, 3, 10);
      applyEntries(15, 80, 10);
    }

    assertThat(pacer.getQuota()).isEqualTo(Pacer.MAX_QUOTA);
  }

  @Test
  void lastingLatencyBecomesTheReference() {
    applyEntries(2_000, 3, 10);
    applyEntries(12_000, 80, 10);

    assertThat(pacer.getQuota()).isEqualTo(Pacer.MAX_QUOTA);
  }

  @Test
  void backgroundWorkKeepsAShareUnderOverload() {
    applyEntries(2_000, 3, 10);
    applyEntries(2_000, 300, 160);

    assertThat(pacer.getQuota()).isEqualTo(40);
  }

  private void applyEntries(long durationMillis, long latencyMillis, int entrySize) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 5) {
      nowNanos += MILLISECONDS.toNanos(5);
      if (hasBacklog) {
        pacer.markQuotaExhausted();
      }
      pacer.recordEntry(entrySize, nowNanos - MILLISECONDS.toNanos(latencyMillis), nowNanos);
    }
  }
}
