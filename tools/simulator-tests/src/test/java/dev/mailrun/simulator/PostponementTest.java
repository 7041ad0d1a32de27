package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** While the assumptions of P7 hold, a timeout wins at the deadline that was shown. */
class PostponementTest {
  /** About one seed in 50 opens a wait in a wide interval or a short lag, which then ends. */
  private static final int SEED_COUNT = 750;

  private static final long FIRST_SEED = 22;

  @Test
  void suspensionOfOneNodeBesideRestartedPeersPostponesNoTimeout() {
    SeedRunner.Summary summary =
        new SeedRunner(3, _ -> {}).run(_ -> Scenario.SUSPENDED_SURVIVOR, FIRST_SEED, SEED_COUNT, 4);

    assertThat(summary.failures()).map(SeedRunner.Failure::describe).isEmpty();
    assertThat(summary.passedCount()).isEqualTo(SEED_COUNT);
  }
}
