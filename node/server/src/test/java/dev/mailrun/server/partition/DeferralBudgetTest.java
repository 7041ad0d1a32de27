package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeferralBudgetTest {
  private static final int TURN_MILLIS = 10;

  private final DeferralBudget budget = new DeferralBudget(0);
  private long nowNanos;

  @Test
  void defersDuringASurgeAndForASecondAfterIt() {
    assertThat(countDeferredMillis(5_000, false)).isZero();
    assertThat(countDeferredMillis(20_000, true)).isEqualTo(20_000);
    assertThat(countDeferredMillis(5_000, false)).isBetween(990, 1_000);
  }

  @Test
  void defersForAFifthOfALastingOverloadAndRefillsAfterIt() {
    assertThat(countDeferredMillis(30_000, true)).isEqualTo(30_000);
    assertThat(countDeferredMillis(100_000, true)).isBetween(19_900, 20_100);
    countDeferredMillis(600_000, false);
    assertThat(countDeferredMillis(35_000, true)).isBetween(30_900, 31_100);
  }

  private int countDeferredMillis(int durationMillis, boolean isOverloaded) {
    int deferredMillis = 0;
    for (int millis = 0; millis < durationMillis; millis += TURN_MILLIS) {
      if (isOverloaded) {
        budget.recordOverload();
      }
      nowNanos += MILLISECONDS.toNanos(TURN_MILLIS);
      budget.recordTurn(nowNanos);
      deferredMillis += budget.isDeferring() ? TURN_MILLIS : 0;
    }
    return deferredMillis;
  }
}
