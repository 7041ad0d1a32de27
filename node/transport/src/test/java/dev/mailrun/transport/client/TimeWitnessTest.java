package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeWitnessTest {
  private static final long START_MILLIS = 1_800_000_000_000L;

  private final TimeWitness witness = new TimeWitness();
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

  @ParameterizedTest
  @CsvSource({"1, 2", "0, 0", "0, 1", "1, 0"})
  void boundFollowsNodesThatStayBehindItForAMinute(long firstEpoch, long nextEpoch) {
    epoch = firstEpoch;
    receiveFrame(500, 0);
    epoch = nextEpoch;
    while (elapsedMillis < 60_000) {
      receiveFrame(500, 600_000);
    }
    assertThat(getLagMillis()).isBetween(0L, 31L);

    while (elapsedMillis < 62_000) {
      receiveFrame(500, 600_000);
    }
    assertThat(getLagMillis()).isEqualTo(600_000);
  }

  @Test
  void boundOutlastsTheLongestNtpPollIntervalIfTheNodesTimeDidNotDecrease() {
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
  @CsvSource({"1, 2", "0, 0", "0, 1", "1, 0"})
  void boundFollowsACorrectionOfUnderAMinute(long firstEpoch, long nextEpoch) {
    epoch = firstEpoch;
    long downtimeMillis = 5_000;
    receiveFrame(500, 0);
    epoch = nextEpoch;
    receiveFrame(downtimeMillis, 20_000);
    while (elapsedMillis < downtimeMillis + 62_000) {
      receiveFrame(500, 20_000);
    }

    assertThat(getLagMillis()).isEqualTo(20_000);
  }

  @Test
  void boundOfTheEpochFollowsACorrectionThatIsShorterThanTheDowntime() {
    receiveFrame(500, 0);
    epoch++;
    receiveFrame(30_000, 20_000);

    assertThat(witness.getEpoch()).isEqualTo(epoch);
    assertThat(getEpochLagMillis()).isEqualTo(20_000);
    assertThat(getLagMillis()).isBetween(0L, 15L);
  }

  @Test
  void boundOfTheEpochSurvivesASuspensionAndAFrameOfUnknownEpoch() {
    receiveFrame(500, 0);
    receiveFrame(20_000, 20_000);
    epoch = 0;
    receiveFrame(500, 20_000);

    assertThat(witness.getEpoch()).isEqualTo(1);
    assertThat(getEpochLagMillis()).isBetween(0L, 11L);
  }

  @Test
  void boundOutlastsNodesWhoseClocksStoppedAtDifferentTimes() {
    receiveFrame(500, 0);
    receiveFrame(20_000, 23_000);
    while (elapsedMillis < 1_100_000) {
      receiveFrame(500, 20_000);
    }

    assertThat(getLagMillis()).isBetween(0L, 560L);
    assertThat(getEpochLagMillis()).isBetween(0L, 560L);
  }

  @Test
  void boundOfTheEpochSurvivesASuspensionAtTheExpiryOfAnEarlierBound() {
    receiveFrame(500, 0);
    epoch++;
    while (elapsedMillis < 60_500) {
      receiveFrame(500, 600_000);
    }
    receiveFrame(20_000, 620_000);

    assertThat(getEpochLagMillis()).isBetween(600_000L, 600_020L);
    assertThat(getLagMillis()).isEqualTo(getEpochLagMillis());
  }

  private long getEpochLagMillis() {
    return START_MILLIS
        + elapsedMillis
        - witness.getEpochEarliestMillis(MILLISECONDS.toNanos(elapsedMillis));
  }

  private void receiveFrame(long intervalMillis, long lagMillis) {
    elapsedMillis += intervalMillis;
    witness.recordBound(
        START_MILLIS + elapsedMillis - lagMillis, epoch, MILLISECONDS.toNanos(elapsedMillis));
  }

  private long getLagMillis() {
    return START_MILLIS
        + elapsedMillis
        - witness.getEarliestMillis(MILLISECONDS.toNanos(elapsedMillis));
  }
}
