package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Limits;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.internal.foreign.ForeignStep;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.testing.ExpectedToFail;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class StepPacerTest {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final Step<Integer> STEP = Step.of("render", Integer.class, step -> 0);

  @Test
  void stepsThatComputeStartNoFasterThanTheCoresFinishThem() {
    var pacer = new StepPacer(STEP, new ResultBudget(1 << 20), 2_048, () -> false, () -> false);
    for (int sample = 0; sample < 500; sample++) {
      pacer.recordCpuNanos(MILLISECONDS.toNanos(20));
    }

    int startCount = 0;
    for (int millis = 0; millis < 9_000; millis++) {
      while (startCount < 1_000 * CORE_COUNT && pacer.tryStartAt(MILLISECONDS.toNanos(millis))) {
        startCount++;
      }
    }

    // The work of one second starts at once.
    assertThat(startCount).isBetween(490 * CORE_COUNT, 510 * CORE_COUNT);
  }

  @Test
  void stepsOfUnknownCpuTimeStartGradually() {
    StepPacer pacer =
        CompletableFuture.supplyAsync(
                () ->
                    new StepPacer(STEP, new ResultBudget(1 << 20), 2_048, () -> false, () -> false),
                new HandlerThreadPool("test-handler").createQueue())
            .join();

    long startCount =
        IntStream.range(0, 1_000 * CORE_COUNT).filter(unused -> pacer.tryStart()).count();

    assertThat(startCount).isBetween(39L * CORE_COUNT, 41L * CORE_COUNT);
  }

  @Test
  void highCpuEstimateAppliesOnlyWhileStepsKeepEnding() {
    var pacer = new StepPacer(STEP, new ResultBudget(1 << 20), 2_048, () -> false, () -> false);
    for (int sample = 0; sample < 500; sample++) {
      pacer.recordCpuNanos(MILLISECONDS.toNanos(250));
    }
    countStartsInSecond(pacer, 0);

    for (int second = 1; second < 5; second++) {
      pacer.recordCpuNanos(MILLISECONDS.toNanos(250));
      assertThat(countStartsInSecond(pacer, second)).isBetween(3 * CORE_COUNT, 5 * CORE_COUNT);
    }

    countStartsInSecond(pacer, 5);
    assertThat(countStartsInSecond(pacer, 6)).isBetween(39 * CORE_COUNT, 41 * CORE_COUNT);
  }

  @Test
  void overloadSuspendsOnlyPacedStarts() {
    var isOverloaded = new AtomicBoolean(true);
    var pacer =
        new StepPacer(STEP, new ResultBudget(1 << 20), 2_048, () -> false, isOverloaded::get);
    for (int sample = 0; sample < 500; sample++) {
      pacer.recordCpuNanos(MILLISECONDS.toNanos(20));
    }

    assertThat(countStartsInSecond(pacer, 0)).isBetween(49 * CORE_COUNT, 51 * CORE_COUNT);
    assertThat(countStartsInSecond(pacer, 1)).isZero();
    isOverloaded.set(false);
    assertThat(countStartsInSecond(pacer, 2)).isPositive();
  }

  @Test
  void runningStepsOfUnknownResultSizeFitInTheMemoryBudget() {
    assertThat(countStartsInTenMinutes(createTextPacer(new ResultBudget(2 << 20))))
        .isBetween(1L, 2L);
  }

  @Test
  void stepNamesShareTheMemoryBudget() {
    var budget = new ResultBudget(64 << 20);

    assertThat(Stream.generate(() -> createTextPacer(budget)).limit(4))
        .map(StepPacerTest::countStartsInTenMinutes)
        .containsExactly(48L, 12L, 3L, 1L);
  }

  @Test
  void parallelGroupReservesMemoryForEachResult() {
    var pacer = new StepPacer(STEP, new ResultBudget(64 << 20), 2_048, () -> false, () -> false);
    Step<String> export = Step.of("export", String.class, context -> "");

    pacer.recordGroup(List.of(STEP, export, export, export, export));

    assertThat(countStartsInTenMinutes(pacer)).isEqualTo(12);
  }

  @Test
  void parallelGroupsAboveTheirShareLeaveMemoryForOtherNames() {
    var budget = new ResultBudget(64 << 20);
    StepPacer otherPacer = createTextPacer(budget);
    for (int stepCount : List.of(40, 300)) {
      StepPacer pacer = createTextPacer(budget);
      pacer.recordGroup(
          Collections.nCopies(stepCount, Step.of("track", String.class, context -> "")));
      assertThat(countStartsInTenMinutes(pacer)).isOne();
    }

    assertThat(countStartsInTenMinutes(otherPacer)).isEqualTo(3);
  }

  @Test
  void smallResultFreesTheMemoryOfAllRunningSteps() {
    StepPacer pacer = createTextPacer(new ResultBudget(64 << 20));
    countStartsInTenMinutes(pacer);

    finishSmallStep(pacer);

    assertThat(countStartsInTenMinutes(pacer)).isEqualTo(600);
  }

  @Test
  void foreignStepsWithScalarResultsNeedNoMemory() {
    var step =
        Step.of(
            "notify",
            EncodedValue.class,
            new ForeignStep(
                context -> {
                  throw new AssertionError();
                },
                true));
    var pacer = new StepPacer(step, new ResultBudget(0), 2_048, () -> false, () -> false);

    assertThat(countStartsInTenMinutes(pacer)).isEqualTo(600);
  }

  @Test
  @ExpectedToFail(
      reason = "journal/bugs/k15-running-steps-exceed-memory.md",
      messagePattern = "less than or equal to:\\s+64L")
  void stepsWhoseResultsMayTurnLargeFitInTheMemoryBudget() {
    StepPacer pacer = createTextPacer(new ResultBudget(64 << 20));
    assertThat(pacer.tryStart()).isTrue();
    finishSmallStep(pacer);

    assertThat(countStartsInTenMinutes(pacer)).isLessThanOrEqualTo(64);
  }

  private static StepPacer createTextPacer(ResultBudget budget) {
    var step = Step.of("export", String.class, context -> "");
    return new StepPacer(step, budget, 2_048, () -> false, () -> false);
  }

  private static long countStartsInTenMinutes(StepPacer pacer) {
    return IntStream.range(0, 600)
        .filter(second -> pacer.tryStartAt(SECONDS.toNanos(second)))
        .count();
  }

  private static void finishSmallStep(StepPacer pacer) {
    Command.Builder command = Command.newBuilder();
    command.getCommitBuilder().addEntriesBuilder().getStepBuilder().getResultBuilder();
    pacer.finish(List.of(command.build()));
  }

  private static int countStartsInSecond(StepPacer pacer, int second) {
    int startCount = 0;
    for (int millis = 1_000 * second; millis < 1_000 * (second + 1); millis++) {
      while (startCount < 1_000 * CORE_COUNT && pacer.tryStartAt(MILLISECONDS.toNanos(millis))) {
        startCount++;
      }
    }
    return startCount;
  }

  /** The pacer limits how fast steps start, but not how many wake up at one instant. */
  @Test
  @ExpectedToFail(
      reason = "any number of blocked steps can begin to compute together",
      messagePattern = "less than:\\s+2500L")
  void stepsThatCanWakeUpTogetherFitInTheWorkerTimeout() {
    var pacer = new StepPacer(STEP, new ResultBudget(1 << 20), 2_048, () -> false, () -> false);
    pacer.recordCpuNanos(MILLISECONDS.toNanos(20));
    long timeSliceMillis = 4;

    long blockedCount =
        IntStream.range(0, 1_000 * CORE_COUNT)
            .filter(second -> pacer.tryStartAt(SECONDS.toNanos(second)))
            .count();

    assertThat(blockedCount / CORE_COUNT * timeSliceMillis)
        .isLessThan(Limits.WORKER_TIMEOUT_MILLIS);
  }

  @Test
  void stepWithATimeoutWaitsOutsideAStalledPool() {
    var isStalled = new AtomicBoolean(true);
    var options = StepOptions.DEFAULT.withAttemptTimeout(Duration.ofSeconds(1));
    var pacer =
        new StepPacer(
            new Step<>("quote", Integer.class, options, step -> 0),
            new ResultBudget(1 << 20),
            2_048,
            isStalled::get,
            () -> false);

    assertThat(pacer.tryStartAt(0)).isFalse();
    assertThat(
            new StepPacer(STEP, new ResultBudget(1 << 20), 2_048, isStalled::get, () -> false)
                .tryStart())
        .isTrue();
    isStalled.set(false);
    assertThat(pacer.tryStartAt(0)).isTrue();
  }
}
