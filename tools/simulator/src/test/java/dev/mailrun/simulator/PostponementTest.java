package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.mailrun.simulator.history.Violation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** While the assumptions of P7 hold, a timeout wins at the deadline that was shown. */
class PostponementTest {
  /** About one seed in 50 has a postponement, and the first one ends the test. */
  private static final int SEED_COUNT = 750;

  private static final long FIRST_SEED = 22;

  @Test
  @ExpectedToFail(
      value = "journal/bugs/new-postponement-without-lag.md",
      withExceptions = AssertionFailedError.class)
  void suspensionOfOneNodeBesideRestartedPeersPostponesNoTimeout() {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      Simulation simulation = Simulation.start(Scenario.SUSPENDED_SURVIVOR, seed, null);
      simulation.forbidPostponementWithoutLag();
      Scenario.SUSPENDED_SURVIVOR.run(simulation);

      Violation violation = catchThrowableOfType(Violation.class, simulation::auditRuns);
      if (violation != null && !String.valueOf(violation.getMessage()).contains("postponed")) {
        throw violation;
      }
      assertThat(violation).as("seed %d", seed).isNull();
    }
  }
}
