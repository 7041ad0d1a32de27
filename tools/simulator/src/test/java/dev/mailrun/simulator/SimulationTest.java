package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.fault.ReconfigurationStage;
import java.util.EnumSet;
import java.util.Map;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 6, 12);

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

  static Map<String, Long> runSeeds(LongFunction<Scenario> getScenario, int seedCount) {
    SeedRunner.Summary summary =
        new SeedRunner(getScenario, 3, _ -> {}).run(1, seedCount, THREAD_COUNT);

    assertThat(summary.failures()).map(SeedRunner.Failure::describe).isEmpty();
    assertThat(summary.passedCount()).isEqualTo(seedCount);
    return summary.counters();
  }
}
