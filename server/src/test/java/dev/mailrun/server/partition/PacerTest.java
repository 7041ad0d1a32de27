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
    applyEntries(1_000, 3, 1);
    assertThat(pacer.getQuota()).isEqualTo(Pacer.MAX_QUOTA);

    applyEntries(1_000, 60, 1);
    assertThat(pacer.getQuota()).isEqualTo(Pacer.MIN_QUOTA);

    applyEntries(2_000, 3, 1);
    assertThat(pacer.getQuota()).isEqualTo(Pacer.MAX_QUOTA);
  }

  @Test
  void unusedQuotaReturnsToItsInitialValue() {
    applyEntries(1_000, 3, 1);
    hasBacklog = false;
    applyEntries(1_000, 3, 1);

    assertThat(pacer.getQuota()).isEqualTo(Pacer.INITIAL_QUOTA);
  }

  @Test
  void latencyThatTheLowestQuotaDoesNotCureBecomesTheBaseline() {
    applyEntries(1_000, 3, 1);
    applyEntries(12_000, 80, 1);

    assertThat(pacer.getQuota()).isEqualTo(Pacer.MAX_QUOTA);
  }

  @Test
  void longStormKeepsAddingAboutTenMillisecondsToTheBaseline() {
    hasBacklog = false;
    applyEntries(20_000, 30, 1);
    hasBacklog = true;

    // Each unit of quota adds half a millisecond.
    for (int count = 0; count < 12_000; count++) {
      applyEntries(5, 30 + pacer.getQuota() / 2, 1);
      assertThat(pacer.getQuota()).isBetween(15, 25);
    }
  }

  @Test
  void backgroundWorkKeepsAShareUnderOverload() {
    applyEntries(1_000, 3, 1);
    applyEntries(2_000, 300, 80);

    assertThat(pacer.getQuota()).isEqualTo(40);
  }

  private void applyEntries(long durationMillis, long latencyMillis, int liveCount) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 5) {
      nowNanos += MILLISECONDS.toNanos(5);
      if (hasBacklog) {
        pacer.markQuotaExhausted();
      }
      pacer.recordEntry(liveCount, nowNanos - MILLISECONDS.toNanos(latencyMillis), nowNanos);
    }
  }
}
