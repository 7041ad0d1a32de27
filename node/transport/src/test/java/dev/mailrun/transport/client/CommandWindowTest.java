package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommandWindowTest {
  private static final int OFFERED_COUNT = 5_000;

  private final CommandWindow window = new CommandWindow();
  private long nowNanos;

  @Test
  void refusalsOfLargeCommandsDoNotLimitSmallOnes() {
    var limited = new CommandWindow();
    for (int count = 0; count < 20; count++) {
      limited.addCommand();
    }

    limited.recordRefusal(1 << 20, 0);
    assertThat(limited.isFull(1 << 20, 0)).isTrue();
    assertThat(limited.isFull(100, 0)).isFalse();

    limited.recordRefusal(200, 0);
    assertThat(limited.isFull(100, 0)).isTrue();
  }

  @Test
  void overloadedLeaderStaysBusyAndRefusesAtMostAThirdOfTheAttempts() {
    int leaderLimit = 500;
    runRoundTrip(leaderLimit);
    for (int round = 0; round < 100; round++) {
      assertThat(runRoundTrip(leaderLimit)).isBetween(leaderLimit, leaderLimit * 3 / 2);
    }
  }

  @Test
  void limitEndsOneSecondAfterTheLastRefusal() {
    assertThat(runRoundTrip(0)).isEqualTo(OFFERED_COUNT);
    assertThat(runRoundTrip(0)).isEqualTo(CommandWindow.MIN_LIMIT);

    nowNanos += MILLISECONDS.toNanos(1_000);
    assertThat(runRoundTrip(OFFERED_COUNT)).isEqualTo(OFFERED_COUNT);
  }

  @Test
  void windowRecoversFromAPauseOfTheLeader() {
    runRoundTrip(0);
    for (int round = 0; round < 11; round++) {
      runRoundTrip(500);
    }

    assertThat(runRoundTrip(500)).isGreaterThanOrEqualTo(500);
  }

  /** Returns the number of commands that reached the leader. */
  private int runRoundTrip(int leaderLimit) {
    int sentCount = 0;
    for (; sentCount < OFFERED_COUNT && !window.isFull(0, nowNanos); sentCount++) {
      window.addCommand();
    }
    for (int index = sentCount - 1; index >= 0; index--) {
      if (index >= leaderLimit) {
        window.recordRefusal(0, nowNanos);
      } else {
        window.recordAnswer();
      }
      window.removeCommand();
    }
    nowNanos += MILLISECONDS.toNanos(50);
    return sentCount;
  }
}
