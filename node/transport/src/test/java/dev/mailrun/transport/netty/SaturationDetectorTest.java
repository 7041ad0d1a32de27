package dev.mailrun.transport.netty;

import static dev.mailrun.transport.netty.SaturationDetector.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SaturationDetectorTest {
  private long nowNanos;
  private long workNanos;
  private final SaturationDetector detector = new SaturationDetector(90, 0, () -> workNanos);

  @Test
  void followsTheLastWindow() {
    assertThat(isSaturatedAfter(WINDOW_NANOS, 80)).isFalse();
    assertThat(isSaturatedAfter(WINDOW_NANOS, 95)).isTrue();
    assertThat(isSaturatedAfter(WINDOW_NANOS, 150)).isTrue();
    assertThat(isSaturatedAfter(WINDOW_NANOS, 80)).isFalse();
  }

  @Test
  void keepsItsAnswerWithinAWindow() {
    assertThat(isSaturatedAfter(WINDOW_NANOS / 2, 100)).isFalse();
    assertThat(isSaturatedAfter(WINDOW_NANOS / 2, 100)).isTrue();
    assertThat(isSaturatedAfter(WINDOW_NANOS / 2, 0)).isTrue();
  }

  private boolean isSaturatedAfter(long elapsedNanos, int workPercent) {
    nowNanos += elapsedNanos;
    workNanos += elapsedNanos * workPercent / 100;
    return detector.isSaturated(nowNanos);
  }
}
