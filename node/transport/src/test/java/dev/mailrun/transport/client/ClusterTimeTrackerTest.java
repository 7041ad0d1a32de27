package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterTimeTrackerTest {
  private static final long START_MILLIS = 1_800_000_000_000L;

  private final ClusterTimeTracker tracker = new ClusterTimeTracker();
  private long elapsedMillis;
  private long epoch = 1;

  @Test
  void boundSurvivesALongSuspensionThatFollowsADelayedFrame() {
    receiveFrame(500, 0);
    receiveFrame(500, 3);
    receiveFrame(600_000, 600_000);
    receiveFrame(500, 600_000);

    assertThat(getLagMillis()).isBetween(0L, 310L);
  }

  @Test
  void boundOutlastsTheLongestNtpPollInterval() {
    receiveFrame(500, 0);
    receiveFrame(20_000, 20_000);
    while (elapsedMillis < 1_100_000) {
      receiveFrame(500, 20_000);
    }
    assertThat(getLagMillis()).isBetween(0L, 560L);

    while (elapsedMillis < 1_230_000) {
      receiveFrame(500, 20_000);
    }
    assertThat(getLagMillis()).isEqualTo(20_000);
  }

  @ParameterizedTest
  @CsvSource({"500, 600000", "5000, 20000", "30000, 20000"})
  void boundFollowsACorrectionAtOnce(long downtimeMillis, long correctionMillis) {
    receiveFrame(500, 0);
    epoch++;
    receiveFrame(downtimeMillis, correctionMillis);

    assertThat(tracker.getEpoch()).isEqualTo(epoch);
    assertThat(getLagMillis()).isEqualTo(correctionMillis);
  }

  @Test
  void boundOfANodeThatMissedACorrectionKeepsTheEpochOfThatNode() {
    receiveFrame(500, 0);
    epoch = 2;
    receiveFrame(500, 20_000);
    epoch = 1;
    receiveFrame(500, 0);
    assertThat(tracker.getEpoch()).isEqualTo(1);

    epoch = 2;
    receiveFrame(500, 20_000);
    assertThat(getLagMillis()).isEqualTo(20_000);
  }

  @Test
  void boundOutlastsNodesWhoseClocksStoppedAtDifferentTimes() {
    receiveFrame(500, 0);
    receiveFrame(20_000, 23_000);
    while (elapsedMillis < 1_100_000) {
      receiveFrame(500, 20_000);
    }

    assertThat(getLagMillis()).isBetween(0L, 560L);
  }

  private void receiveFrame(long intervalMillis, long lagMillis) {
    elapsedMillis += intervalMillis;
    tracker.recordBound(
        START_MILLIS + elapsedMillis - lagMillis, epoch, MILLISECONDS.toNanos(elapsedMillis));
  }

  private long getLagMillis() {
    return START_MILLIS
        + elapsedMillis
        - tracker.getEarliestMillis(MILLISECONDS.toNanos(elapsedMillis));
  }
}
