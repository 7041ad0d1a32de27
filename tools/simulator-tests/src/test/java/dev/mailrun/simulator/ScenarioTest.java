package dev.mailrun.simulator;

import static dev.mailrun.simulator.SimulationTest.runSeeds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.mailrun.testing.ExpectedToFail;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

/** Runs the scenarios and seeds that the coverage of {@link SimulationTest} does not need. */
class ScenarioTest {
  @ParameterizedTest
  @EnumSource(from = "HELD_BACK_APPEND", to = "EXTREME_TIMEOUTS")
  void reportedFaultHasExpectedOutcomes(Scenario scenario) {
    runSeeds(_ -> scenario, 10);
  }

  @ParameterizedTest
  @EnumSource(from = "ZONE_RETURN", to = "ZONE_OVERLOAD")
  void sendsAreServedThroughTheLossAndReturnOfAZone(Scenario scenario) {
    assertThat(runSeeds(_ -> scenario, 3)).containsKey("zone.served");
  }

  @Test
  void floodOverloadsOnePartitionOfAClusterThatHasSplit() {
    assertThat(Simulation.run(Scenario.ZONE_OVERLOAD, 7131, null).counters())
        .containsKey("zone.overloaded");
  }

  @Test
  void slowMachinesStopSettingTheTailLatency() {
    runSeeds(_ -> Scenario.MIXED_SPEEDS, 4);
  }

  @Test
  void sustainedRaceHasBothOutcomes() {
    Map<String, Long> counters = runSeeds(_ -> Scenario.SUSTAINED_RACE, 2);

    assertThat(counters.get("waits.received")).isGreaterThan(1_000);
    assertThat(counters.get("waits.timed_out")).isGreaterThan(1_000);
  }

  @Test
  void backupJournalKeepsEntriesThatASlowDiskAppliesLate() {
    runSeeds(_ -> Scenario.BACKED_UP_SLOW_DISKS, 10);
  }

  @Test
  void backupsSurviveDamageAndFailuresOfTheirLocation() {
    runSeeds(_ -> Scenario.BACKED_UP_LOCATION_FAULTS, 6);
  }

  @Test
  void coordinatorWithAStaleListingStartsNoExport() {
    assertThatNoException()
        .isThrownBy(() -> Simulation.run(Scenario.BACKED_UP_HANDOVERS, 316, null));
  }

  @Test
  void forkedNodeAnswersPollsWhileEachDecisionDiscardsItsCurrentLearner() {
    assertThatNoException()
        .isThrownBy(() -> Simulation.run(Scenario.FORK_ACROSS_MOVES, 42_000_457, null));
  }

  @Test
  void overlappingRecoveriesOnOneNodeKeepTheRecreatedPartition() {
    assertThatNoException()
        .isThrownBy(() -> Simulation.run(Scenario.LOST_CONTROLLERS, 43_045_351, null));
  }

  @Test
  void sweepConvertsTimersAfterAPowerLossOfAllNodes() {
    runSeeds(_ -> Scenario.SWEEP_AFTER_POWER_LOSS, 4);
  }

  @Test
  void failureNamesCommandThatRepeatsItsSeed() {
    String description = new SeedRunner.Failure(Scenario.WORKER_KILLS, 9, new Error()).describe();
    String[] arguments = description.split("mailrun simulate ", -1)[1].split(" ", -1);
    StringWriter output = new StringWriter();

    int exitCode =
        new CommandLine(new SimulateCommand()).setOut(new PrintWriter(output)).execute(arguments);

    assertThat(exitCode).isZero();
    assertThat(output.toString())
        .contains("%016x".formatted(Simulation.run(Scenario.WORKER_KILLS, 9, null).traceHash()));
  }

  @Test
  void consecutiveSeedsCoverAllScenarios() {
    SimulateCommand command = CommandLine.populateCommand(new SimulateCommand(), "--all-scenarios");

    assertThat(LongStream.range(-7, Scenario.values().length - 7).mapToObj(command::getScenario))
        .containsExactlyInAnyOrder(Scenario.values());
  }

  @Test
  void atMostOnceStepsUse90PercentOfTheirRateAcrossRegions() {
    Map<String, Long> counters = Simulation.run(Scenario.LIMIT_REGIONS, 5_006, null).counters();

    assertThat(counters.get("limits.used_percent"))
        .as("percent of the rate")
        .isGreaterThanOrEqualTo(90);
  }

  @ParameterizedTest
  @CsvSource({"ZONE_SATURATION, 7105", "ZONE_SATURATION, 2", "ZONE_SEND_SATURATION, 7105"})
  void commandsAreAnsweredWithin5SecondsWhileSaturatedNodesBecomeSlowInTurn(
      Scenario scenario, long seed) {
    Simulation.run(scenario, seed, null);
  }

  @Test
  void nodeNearTheLatencyLimitCausesFewLeaderChanges() {
    Simulation.run(Scenario.MIXED_SPEEDS, 7_108, null);
  }

  @Test
  void leaderWithoutWorkersTransfersInTimeIfItsGossipIsInPhaseWithItsPeer() {
    Simulation.run(Scenario.NO_WORKER_PATH, 42_006_712, null);
  }

  @Test
  void endOfAPossibleLagWithoutCatchUpPostponesNoTimeout() {
    Simulation.run(Scenario.SUSPENDED_SURVIVOR, 43_009_856, null);
  }

  @Test
  @ExpectedToFail(
      reason = "journal/bugs/k74-erasure-breaks-backup-chain.md",
      messagePattern = "could not continue from its parent")
  void backupContinuesFromItsParentAfterAnErasureDuringItsOutage() {
    Simulation.run(Scenario.BACKED_UP_ERASURE, 44_000_228, null);
  }
}
