package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.fault.ReconfigurationStage;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.EnumSet;
import java.util.Map;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

class SimulationTest {
  @Test
  void fixedSeedsPassAndExerciseEveryFaultAndMethod() throws Exception {
    SeedCoverage.resetCoverage();
    Map<String, Long> counters = runSeeds(Scenario::getDefault, 450);

    checkReconfigurationStages();
    assertThat(runSeeds(_ -> Scenario.ARCHIVE_REFILL, 24)).containsKey("refills.interrupted");
    // Only one of these in six has a run that kills its workers.
    runSeeds(_ -> Scenario.STEPS, 24);
    // Only one of these in five reads the payload of a sealed event, and one in 30 a second
    // page of closeMailbox.
    runSeeds(_ -> Scenario.DEAD_LETTERS, 96);
    // Only some of these have copies that lose a delivery.
    runSeeds(_ -> Scenario.FORK_ACROSS_DELIVERIES, 12);
    runSeeds(_ -> Scenario.FORK_ACROSS_TRANSFER, 24);
    runSeeds(_ -> Scenario.FORK_FROM_LEARNER, 24);
    // Few seeds of the rotation have a short suspension beside rebooted nodes.
    runSeeds(_ -> Scenario.SUSPENDED_SURVIVOR, 24);
    runSeeds(_ -> Scenario.ENDED_LAG, 5);
    runSeeds(_ -> Scenario.DEPARTING_BUILDS, 5);
    runSeeds(_ -> Scenario.ADDED_CATCH, 5);
    runSeeds(_ -> Scenario.PURGED_RECEIVER, 12);
    runSeeds(_ -> Scenario.RUN_SENDS, 12);
    runSeeds(_ -> Scenario.ARCHIVE, 12);
    runSeeds(_ -> Scenario.REPLIES, 24);
    runSeeds(_ -> Scenario.EVENT_DEADLINES, 12);
    runSeeds(_ -> Scenario.CHILD_POLICIES, 12);
    runSeeds(_ -> Scenario.RESETS, 32);
    runSeeds(_ -> Scenario.ERASURE, 16);
    runSeeds(_ -> Scenario.LIMITS, 12);
    runSeeds(_ -> Scenario.LIMIT_QUEUE, 6);
    runSeeds(_ -> Scenario.PREFIXES, 4);
    runSeeds(_ -> Scenario.LIMIT_REGIONS, 2);
    runSeeds(_ -> Scenario.LIMIT_SLOW_LINK, 4);
    runSeeds(_ -> Scenario.KEYS, 32);
    runSeeds(_ -> Scenario.KEY_RESTORE, 12);
    runSeeds(_ -> Scenario.KEY_EXPIRY, 4);
    // Only about one of these in 30 loses a build after the restore.
    runSeeds(_ -> Scenario.RESTORED_VERSIONS, 144);
    runSeeds(_ -> Scenario.SEND_ACROSS_BACKUP, 12);
    EnumSet.range(Scenario.BACKED_UP_MOVES, Scenario.BACKED_UP_RECOVERY)
        .forEach(scenario -> runSeeds(_ -> scenario, 4));
    EnumSet.range(Scenario.REGION_LOSS, Scenario.RESIZE_WITH_REGION_LOSS)
        .forEach(scenario -> runSeeds(_ -> scenario, 4));
    EnumSet.range(Scenario.FEED_MOVES, Scenario.FEED_EXPIRY)
        .forEach(scenario -> runSeeds(_ -> scenario, scenario == Scenario.FEED_REFILL ? 2 : 6));
    assertThat(runSeeds(_ -> Scenario.FEED_RECOVERY, 2)).containsKey("feed.recovered");
    runSeeds(_ -> Scenario.PARTIAL_REPAIR, 13);
    runSeeds(_ -> Scenario.DAMAGED_MAJORITY_WITH_FAULTS, 24);

    assertThat(SeedCoverage.listUnreachedMethods()).isEmpty();

    for (FaultKind kind : FaultKind.values()) {
      assertThat(counters).containsKey("faults." + kind);
    }
    assertThat(counters).containsKeys("refusals.overloaded", "refusals.quota");
  }

  /** The default rotation has so few of these seeds that some stages occur about once. */
  private static void checkReconfigurationStages() {
    Map<String, Long> counters = runSeeds(_ -> Scenario.RECONFIGURATION, 100);

    for (ReconfigurationStage stage : ReconfigurationStage.values()) {
      assertThat(counters).containsKey("crashes." + stage);
    }
  }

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
  void successiveDriftsOfTwoWallClocksLeaveClusterTimeBehindTrueTime() {
    assertThatNoException().isThrownBy(() -> Simulation.run(Scenario.RACE, 4_023_268, null));
  }

  @Test
  void backupJournalKeepsEntriesThatASlowDiskAppliesLate() {
    assertThatNoException().isThrownBy(() -> Simulation.run(Scenario.BACKED_UP_MOVES, 70, null));
  }

  @Test
  void coordinatorWithAStaleListingStartsNoExport() {
    assertThatNoException()
        .isThrownBy(() -> Simulation.run(Scenario.BACKED_UP_HANDOVERS, 316, null));
  }

  @Test
  void sweepConvertsTimersAfterAPowerLossOfAllNodes() {
    assertThatNoException()
        .isThrownBy(() -> Simulation.run(Scenario.FORMAT_SWEEP, 12_003_796, null));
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

  private static Map<String, Long> runSeeds(LongFunction<Scenario> getScenario, int seedCount) {
    SeedRunner.Summary summary = new SeedRunner(getScenario, 3, _ -> {}).run(1, seedCount, 6);

    assertThat(summary.failures()).map(SeedRunner.Failure::describe).isEmpty();
    assertThat(summary.passedCount()).isEqualTo(seedCount);
    return summary.counters();
  }

  @Test
  void recoveredPartitionServesAfterItsSecondVoterFails() {
    assertThatNoException()
        .isThrownBy(() -> Simulation.run(Scenario.DAMAGED_MAJORITY_WITH_FAULTS, 9_100_236, null));
  }
}
