package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.fault.ReconfigurationStage;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 6, 12);

  private final List<SeedRunner.Job> plannedJobs = new ArrayList<>();

  @Test
  void fixedSeedsPassAndExerciseEveryFaultAndMethod() throws Exception {
    SeedCoverage.resetCoverage();
    Map<String, Long> counters = runSeeds(Scenario::getDefault, 600);

    checkReconfigurationStages();
    assertThat(runSeeds(_ -> Scenario.ARCHIVE_REFILL, 24)).containsKey("refills.interrupted");
    assertThat(runSeeds(_ -> Scenario.FEED_RECOVERY, 2)).containsKey("feed.recovered");
    // Only one of these in six has a run that kills its workers.
    planSeeds(Scenario.STEPS, 24);
    // Only one of these in five reads the payload of a sealed event, and one in 30 a second
    // page of closeMailbox.
    planSeeds(Scenario.DEAD_LETTERS, 96);
    // Only some of these have copies that lose a delivery.
    planSeeds(Scenario.FORK_ACROSS_DELIVERIES, 12);
    planSeeds(Scenario.FORK_ACROSS_TRANSFER, 24);
    planSeeds(Scenario.FORK_FROM_LEARNER, 24);
    // Few seeds of the rotation have a short suspension beside rebooted nodes.
    planSeeds(Scenario.SUSPENDED_SURVIVOR, 24);
    planSeeds(Scenario.ENDED_LAG, 5);
    planSeeds(Scenario.DEPARTING_BUILDS, 5);
    planSeeds(Scenario.ADDED_CATCH, 5);
    planSeeds(Scenario.PURGED_RECEIVER, 12);
    planSeeds(Scenario.RUN_SENDS, 12);
    planSeeds(Scenario.ARCHIVE, 12);
    planSeeds(Scenario.REPLIES, 24);
    planSeeds(Scenario.EVENT_DEADLINES, 12);
    planSeeds(Scenario.CHILD_POLICIES, 12);
    planSeeds(Scenario.RESETS, 32);
    planSeeds(Scenario.ERASURE, 16);
    planSeeds(Scenario.LIMITS, 12);
    planSeeds(Scenario.LIMIT_QUEUE, 6);
    planSeeds(Scenario.LIMIT_OUTAGE, 3);
    planSeeds(Scenario.PREFIXES, 4);
    planSeeds(Scenario.LIMIT_REGIONS, 2);
    planSeeds(Scenario.LIMIT_SLOW_LINK, 4);
    planSeeds(Scenario.KEYS, 32);
    planSeeds(Scenario.KEY_RESTORE, 12);
    planSeeds(Scenario.KEY_EXPIRY, 4);
    planSeeds(Scenario.RESTORED_VERSIONS, 144);
    planSeeds(Scenario.RESTORED_BUILD_LOSS, 6);
    planSeeds(Scenario.VERSION_CHOICES, 24);
    planSeeds(Scenario.SEND_ACROSS_BACKUP, 12);
    EnumSet.range(Scenario.BACKED_UP_MOVES, Scenario.BACKED_UP_RECOVERY)
        .forEach(scenario -> planSeeds(scenario, 4));
    EnumSet.range(Scenario.REGION_LOSS, Scenario.RESIZE_WITH_REGION_LOSS)
        .forEach(scenario -> planSeeds(scenario, 4));
    EnumSet.range(Scenario.FEED_MOVES, Scenario.FEED_EXPIRY)
        .forEach(scenario -> planSeeds(scenario, scenario == Scenario.FEED_REFILL ? 2 : 6));
    planSeeds(Scenario.PARTIAL_REPAIR, 13);
    planSeeds(Scenario.DAMAGED_MAJORITY_WITH_FAULTS, 24);
    runPlannedSeeds();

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

  private void planSeeds(Scenario scenario, int seedCount) {
    LongStream.rangeClosed(1, seedCount)
        .forEach(seed -> plannedJobs.add(new SeedRunner.Job(scenario, seed)));
  }

  /** Shares one thread pool, so that no thread waits for the last seed of a scenario. */
  private void runPlannedSeeds() {
    int seedCount = plannedJobs.size();
    verifySummary(
        new SeedRunner(3, _ -> {})
            .runJobs(index -> plannedJobs.get((int) index), seedCount, THREAD_COUNT),
        seedCount);
  }

  static Map<String, Long> runSeeds(LongFunction<Scenario> getScenario, int seedCount) {
    SeedRunner.Summary summary =
        new SeedRunner(3, _ -> {}).run(getScenario, 1, seedCount, THREAD_COUNT);

    verifySummary(summary, seedCount);
    return summary.counters();
  }

  private static void verifySummary(SeedRunner.Summary summary, int seedCount) {
    assertThat(summary.failures()).map(SeedRunner.Failure::describe).isEmpty();
    assertThat(summary.passedCount()).isEqualTo(seedCount);
  }
}
