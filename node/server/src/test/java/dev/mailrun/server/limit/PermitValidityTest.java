package dev.mailrun.server.limit;

import static dev.mailrun.server.limit.PermitValidity.DEFAULT_VALIDITY_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Permit;
import org.junit.jupiter.api.Test;

class PermitValidityTest {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final PermitTiming timing = new PermitTiming();
  private final PermitValidity validity = new PermitValidity();
  private long validityNanos;
  private long nowNanos;

  /** Returns how many of {@code count} permits expire within {@code delayNanos}. */
  private int usePermits(int count, long delayNanos) {
    int missCount = 0;
    for (int index = 0; index < count; index++) {
      validityNanos = validity.chooseValidityNanos(nowNanos, INTERVAL_NANOS, nowNanos);
      if (delayNanos > validityNanos) {
        Permit permit =
            Permit.newBuilder()
                .setValidityNanos(validityNanos)
                .setExpiresAtNanos(nowNanos + validityNanos)
                .build();
        timing.recordMiss(permit, nowNanos + delayNanos, missCount > 0);
        validity.recordMiss(timing.takeRequiredValidityNanos(), nowNanos);
        missCount++;
      }
      nowNanos += INTERVAL_NANOS;
    }
    return missCount;
  }

  @Test
  void lastingDelayWastesFewPermits() {
    assertThat(usePermits(1_000, MILLISECONDS.toNanos(500))).isLessThan(30);
    assertThat(validityNanos).isLessThanOrEqualTo(MILLISECONDS.toNanos(520));
  }

  @Test
  void onlyRepeatedMissesRaiseTheValidityWithoutABound() {
    long delayNanos = SECONDS.toNanos(5);
    for (int count = 0; count < 8; count++) {
      usePermits(1, delayNanos);
    }
    assertThat(validityNanos).isEqualTo(PermitValidity.MAX_SINGLE_MISS_VALIDITY_NANOS);

    assertThat(usePermits(10, delayNanos)).isEqualTo(4);
    assertThat(validityNanos).isGreaterThan(delayNanos);

    usePermits(110, 0);
    assertThat(validityNanos).isLessThanOrEqualTo(PermitValidity.MAX_SINGLE_MISS_VALIDITY_NANOS);
  }

  @Test
  void pauseOnlyDoublesTheValidityUntilProbesSucceed() {
    usePermits(1, SECONDS.toNanos(5));
    usePermits(1, 0);
    assertThat(validityNanos).isEqualTo(2 * DEFAULT_VALIDITY_NANOS);

    assertThat(usePermits(80, MILLISECONDS.toNanos(1))).isZero();
    assertThat(validityNanos).isEqualTo(DEFAULT_VALIDITY_NANOS);
  }
}
