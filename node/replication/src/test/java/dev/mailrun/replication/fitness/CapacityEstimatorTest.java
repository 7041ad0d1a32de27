package dev.mailrun.replication.fitness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapacityEstimatorTest {
  private static final int TICKS_PER_SECOND = 10;

  /** The limit is then 40 ms. */
  private static final int PEER_MILLIS = 10;

  private final CapacityEstimator estimator = new CapacityEstimator();
  private final List<Integer> changedPercents = new ArrayList<>();
  private boolean isRecovering;

  @Test
  void capacityFallsInStepsAndReturns() {
    runSeconds(90, () -> 100);
    runSeconds(240, () -> PEER_MILLIS);

    assertThat(changedPercents).containsExactly(75, 50, 25, 0, 25, 50, 75, 100);
  }

  @Test
  void latencyBelowTheLimitLeavesAShare() {
    runSeconds(600, () -> 30);

    assertThat(changedPercents).containsExactly(75, 50);
  }

  @Test
  void burstsOfTenSecondsChangeNothing() {
    for (int minute = 0; minute < 10; minute++) {
      runSeconds(10, () -> 1_000);
      runSeconds(110, () -> PEER_MILLIS);
    }

    assertThat(changedPercents).isEmpty();
  }

  @Test
  void nodeThatIsOverloadedAboveHalfItsShareRetriesRarely() {
    IntSupplier latencyMillis = () -> estimator.getCapacityPercent() > 50 ? 100 : PEER_MILLIS;
    runSeconds(3_600, latencyMillis);
    changedPercents.clear();

    runSeconds(3_600, latencyMillis);

    assertThat(changedPercents).containsOnly(50, 75).hasSizeLessThanOrEqualTo(8);
  }

  @ParameterizedTest
  @CsvSource({"10, 100", "30, 50", "39, 25"})
  void latencyWithoutLeadershipsBoundsTheCapacityAtTheEndOfARecovery(int millis, int percent) {
    runSeconds(5, () -> 1_000);
    isRecovering = true;
    runSeconds(5, () -> millis);

    isRecovering = false;
    runSeconds(1, () -> millis);

    assertThat(estimator.getCapacityPercent()).isEqualTo(percent);
  }

  private void runSeconds(int seconds, IntSupplier latencyMillis) {
    for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
      int previousPercent = estimator.getCapacityPercent();
      estimator.addSample(1_000L * latencyMillis.getAsInt(), 1_000L * PEER_MILLIS, isRecovering);
      if (estimator.getCapacityPercent() != previousPercent) {
        changedPercents.add(estimator.getCapacityPercent());
      }
    }
  }
}
