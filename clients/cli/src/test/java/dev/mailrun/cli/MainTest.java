package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MainTest {
  /** Another subcommand would initialize the logger before {@code simulate} has configured it. */
  @ParameterizedTest
  @ValueSource(strings = {"send", "kafka", "simulate", "verify"})
  void loadsOnlyTheNamedSubcommand(String name) {
    assertThat(Main.createCommandLine(name).getSubcommands()).containsOnlyKeys(name);
  }

  @Test
  void loadsAllSubcommandsForHelp() {
    assertThat(Main.createCommandLine("--help").getSubcommands()).containsKeys("send", "simulate");
  }
}
