package dev.mailrun.cluster.control;

import static dev.mailrun.cluster.control.SlowNodeTracker.RECOVERY_TICKS;
import static dev.mailrun.cluster.control.SlowNodeTracker.WINDOW_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class SlowNodeTrackerTest {
  private final SlowNodeTracker tracker = new SlowNodeTracker();
  private boolean reconfiguring;

  private void runTicks(int tickCount, long firstNodeMillis, long otherNodesMillis) {
    for (int tick = 0; tick < tickCount; tick++) {
      tracker.tick(
          Map.of(
              1, 1_000 * firstNodeMillis, 2, 1_000 * otherNodesMillis, 3, 1_000 * otherNodesMillis),
          reconfiguring);
    }
  }

  private int getFirstNodePenalty() {
    return tracker.indexLeaderPenalties().getOrDefault(1, 0);
  }

  @Test
  void ignoresShortStallsSmallLatenciesAndAnOverloadedCluster() {
    for (int round = 0; round < 10; round++) {
      runTicks(3, 900, 10);
      runTicks(WINDOW_TICKS, 10, 10);
    }
    runTicks(100, 15, 1);
    runTicks(100, 900, 600);
    assertThat(getFirstNodePenalty()).isZero();
  }

  @Test
  void judgesOnlyNodesThatHaveAPenaltyDuringAReconfiguration() {
    reconfiguring = true;
    runTicks(100, 100, 10);
    assertThat(getFirstNodePenalty()).isZero();

    reconfiguring = false;
    runTicks(WINDOW_TICKS, 100, 10);
    reconfiguring = true;
    runTicks(WINDOW_TICKS, 100, 10);
    assertThat(getFirstNodePenalty()).isEqualTo(3);
  }

  @Test
  void raisesThePenaltyQuicklyAndLowersItSlowly() {
    runTicks(WINDOW_TICKS, 100, 10);
    assertThat(getFirstNodePenalty()).isEqualTo(2);
    runTicks(WINDOW_TICKS, 100, 10);
    runTicks(RECOVERY_TICKS / 2, 10, 10);
    assertThat(getFirstNodePenalty()).isEqualTo(3);
    runTicks(3 * RECOVERY_TICKS, 10, 10);
    assertThat(tracker.indexLeaderPenalties()).isEmpty();
  }
}
