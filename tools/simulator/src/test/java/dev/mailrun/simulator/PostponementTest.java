package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** While the assumptions of P7 hold, a timeout wins at the deadline that was shown. */
class PostponementTest {
  /** About one seed in 50 opens a wait in a wide interval or a short lag, which then ends. */
  private static final int SEED_COUNT = 750;

  private static final long FIRST_SEED = 22;

  @Test
  void suspensionOfOneNodeBesideRestartedPeersPostponesNoTimeout() {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .forEach(
            seed -> {
              Simulation simulation = Simulation.start(Scenario.SUSPENDED_SURVIVOR, seed, null);
              Scenario.SUSPENDED_SURVIVOR.run(simulation);

              assertThatCode(simulation::auditRuns).as("seed %d", seed).doesNotThrowAnyException();
            });
  }
}
