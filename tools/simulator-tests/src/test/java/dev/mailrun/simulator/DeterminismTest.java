package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DeterminismTest {
  @ParameterizedTest
  @EnumSource(from = "RACE", to = "LOST_MAJORITY")
  void seedDeterminesExecution(Scenario scenario) {
    Simulation.Result result = Simulation.run(scenario, 7, null);

    assertThat(Simulation.run(scenario, 7, _ -> {})).isEqualTo(result);
    assertThat(Simulation.run(scenario, 8, null).traceHash()).isNotEqualTo(result.traceHash());
  }
}
