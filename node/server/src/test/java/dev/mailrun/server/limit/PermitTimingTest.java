package dev.mailrun.server.limit;

import static dev.mailrun.server.limit.PermitTiming.DEFAULT_VALIDITY_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Permit;
import dev.mailrun.protocol.StepLimit;
import org.junit.jupiter.api.Test;

class PermitTimingTest {
  private static final StepLimit RATE = StepLimit.newBuilder().setPerSecond(10).build();

  private final PermitTiming timing = new PermitTiming();
  private long nowNanos;

  /** Returns how many of {@code count} permits expire within {@code delayNanos}. */
  private int usePermits(int count, long delayNanos) {
    int missCount = 0;
    for (int index = 0; index < count; index++) {
      long validityNanos = timing.getValidityNanos(nowNanos);
      Permit.Builder permit =
          Permit.newBuilder()
              .addLimits(RATE)
              .setValidityNanos(validityNanos)
              .setExpiresAtNanos(nowNanos + validityNanos);
      timing.shortenIfProbeIsDue(permit, nowNanos);
      if (nowNanos + delayNanos > permit.getExpiresAtNanos()) {
        timing.recordMiss(permit.build(), nowNanos + delayNanos, nowNanos);
        missCount++;
      }
      nowNanos += MILLISECONDS.toNanos(100);
    }
    return missCount;
  }

  @Test
  void lastingDelayWastesFewPermits() {
    assertThat(usePermits(1_000, MILLISECONDS.toNanos(500))).isLessThan(30);
    assertThat(timing.getValidityNanos(nowNanos)).isEqualTo(MILLISECONDS.toNanos(520));
  }

  @Test
  void pauseOnlyDoublesTheValidityUntilProbesSucceed() {
    usePermits(1, SECONDS.toNanos(5));
    assertThat(timing.getValidityNanos(nowNanos)).isEqualTo(2 * DEFAULT_VALIDITY_NANOS);

    assertThat(usePermits(70, MILLISECONDS.toNanos(1))).isZero();
    assertThat(timing.getValidityNanos(nowNanos)).isEqualTo(DEFAULT_VALIDITY_NANOS);
  }
}
