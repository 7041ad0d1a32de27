package dev.mailrun.server.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class CommandLimitTest {
  private static final int LONG_TURN_MILLIS = 10;
  private static final int SHORT_TURN_MILLIS = 3;
  private static final int HEAVY_REFUSAL_COUNT = 3;

  private static final int MAX_LIMIT = 4_096;
  private static final int MIN_LIMIT = 256;

  private final CommandLimit limit = new CommandLimit(MAX_LIMIT, 0);
  private long nowMillis;

  @Test
  void lastingOverloadShrinksTheLimitToTheTargetLatencyUntilItEnds() {
    // A node that answers 16 commands a millisecond reaches 50 ms at a limit of 800.
    runTurns(3_000, LONG_TURN_MILLIS, HEAVY_REFUSAL_COUNT, () -> limit.getLimit() / 16);
    assertThat(limit.getLimit()).isBetween(640, 920);

    runTurns(400, LONG_TURN_MILLIS, 0, () -> 10);
    assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
  }

  @Test
  void mildOverloadShrinksTheLimitLaterAndLess() {
    runTurns(2_000, LONG_TURN_MILLIS, 1, () -> limit.getLimit() / 16);
    assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);

    runTurns(3_000, LONG_TURN_MILLIS, 1, () -> limit.getLimit() / 16);
    assertThat(limit.getLimit()).isBetween(1_280, 1_840);
  }

  @Test
  void limitGrowsAgainWhenAHeavyOverloadBecomesMild() {
    runTurns(3_000, LONG_TURN_MILLIS, HEAVY_REFUSAL_COUNT, () -> 500);

    runTurns(1_000, LONG_TURN_MILLIS, 1, () -> 60);

    assertThat(limit.getLimit()).isGreaterThan(3 * MIN_LIMIT);
  }

  @Test
  void shortBurstKeepsTheLimit() {
    runTurns(300, LONG_TURN_MILLIS, HEAVY_REFUSAL_COUNT, () -> 300);

    assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
  }

  @Test
  void slowDiskKeepsTheLimit() {
    runTurns(3_000, SHORT_TURN_MILLIS, HEAVY_REFUSAL_COUNT, () -> 500);

    assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
  }

  @Test
  void latencyThatNoLimitCuresLeavesTheMinimum() {
    runTurns(5_000, LONG_TURN_MILLIS, HEAVY_REFUSAL_COUNT, () -> 500);

    assertThat(limit.getLimit()).isEqualTo(MIN_LIMIT);
  }

  private void runTurns(
      int durationMillis, int turnMillis, int refusalsPerAnswer, IntSupplier latencyMillis) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += turnMillis;
      for (int count = 0; count < refusalsPerAnswer; count++) {
        limit.recordRefusal();
      }
      limit.recordAnswer(MILLISECONDS.toNanos(latencyMillis.getAsInt()));
      limit.recordTurn(MILLISECONDS.toNanos(nowMillis));
    }
  }
}
