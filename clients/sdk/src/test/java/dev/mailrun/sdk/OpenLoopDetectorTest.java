package dev.mailrun.sdk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OpenLoopDetectorTest {
  private static final int STEP_MILLIS = 10;
  private static final int STEP_COUNT = 60_000;

  /** Returns the share of ten minutes in which the load is declared open-loop. */
  private static double measureOpenShare(int promptRate, int deferredRate) {
    var detector = new OpenLoopDetector(0);
    int openCount = 0;
    for (long step = 0; step < STEP_COUNT; step++) {
      boolean isOpen = detector.isOpenLoop(MILLISECONDS.toNanos(step * STEP_MILLIS));
      detector.recordRequests((isOpen ? deferredRate : promptRate) * STEP_MILLIS / 1_000);
      openCount += isOpen ? 1 : 0;
    }
    return (double) openCount / STEP_COUNT;
  }

  @Test
  void aRateThatIgnoresLatencyIsOpenLoop() {
    assertThat(measureOpenShare(2_000, 2_000)).isGreaterThan(0.99);
  }

  @Test
  void callersThatWaitForAnswersAreRarelyDeferred() {
    assertThat(measureOpenShare(2_000, 300)).isPositive().isLessThan(0.01);
  }

  @Test
  void aLowRateIsNeverDeferred() {
    assertThat(measureOpenShare(100, 100)).isZero();
  }
}
