package dev.mailrun.server.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommandLimitTest {
  private static final int TURN_MILLIS = 10;
  private static final int MAX_LIMIT = 4_096;

  private final CommandLimit limit = new CommandLimit(MAX_LIMIT, 0);
  private long nowMillis;

  @Test
  void lastingOverloadShrinksTheLimitToTheAnswersOfOnePeriodUntilItEnds() {
    runTurns(3_000, 160, true);
    assertThat(limit.getLimit()).isEqualTo(1_600);

    runTurns(1_000, 160, false);
    assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
  }

  @Test
  void fallingThroughputDoesNotLowerTheLimit() {
    runTurns(2_000, 160, true);
    runTurns(60_000, 20, true);
    assertThat(limit.getLimit()).isEqualTo(1_600);
  }

  @Test
  void shortBurstKeepsTheLimit() {
    runTurns(1_000, 20, true);
    assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
  }

  @Test
  void stalledNodeKeepsAQuarterOfTheLimit() {
    runTurns(5_000, 0, true);
    assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT / 4);
  }

  private void runTurns(int durationMillis, int answersPerTurn, boolean refuses) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += TURN_MILLIS;
      if (refuses) {
        limit.recordRefusal();
      }
      for (int count = 0; count < answersPerTurn; count++) {
        limit.recordAnswer();
      }
      limit.recordTurn(MILLISECONDS.toNanos(nowMillis));
    }
  }
}
