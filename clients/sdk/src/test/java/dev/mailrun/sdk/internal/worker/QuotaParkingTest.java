package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.Workflow;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run parks at its quota, and continues after the quota was raised. */
final class QuotaParkingTest {
  private final AtomicInteger executionCount = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void atMostOnceStepExecutesAfterTheParking(boolean threaded) {
    parkAndResume(
        threaded,
        (context, unused) -> {
          for (int index = 0; index < 5; index++) {
            context.step(
                "scan", String.class, StepOptions.DEFAULT.atMostOnce(), step -> executeStep());
          }
          return null;
        },
        3);

    assertThat(executionCount).hasValue(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void parallelStepsWhoseResultsNeedSeveralCommitsExecuteOnce(boolean threaded) {
    parkAndResume(
        threaded,
        (context, unused) -> {
          context.parallel(
              Collections.nCopies(12, Step.of("scan", String.class, step -> executeStep())));
          return context.step("file", String.class, step -> "filed");
        },
        12);

    assertThat(executionCount).hasValue(12);
  }

  @Test
  void runParksIfTheAnnouncementsOfEachRoundExceedTheCommitOfTheResults() {
    Step<String> scan =
        new Step<>(
            "scan",
            String.class,
            StepOptions.DEFAULT.atMostOnce(),
            step -> "x".repeat(200) + executionCount.incrementAndGet());
    int stepCount = Limits.MAX_COMMIT_ENTRIES / 2 + 1;
    parkAndResume(
        false,
        (context, unused) -> {
          for (int round = 0; round < 3; round++) {
            context.parallel(Collections.nCopies(stepCount, scan));
          }
          return null;
        },
        2 * stepCount);

    assertThat(executionCount).hasValue(3 * stepCount);
  }

  private void parkAndResume(
      boolean threaded, Workflow<Integer, ?> handler, int expectedCountAtParking) {
    try (var harness = new WorkerHarness(threaded)) {
      harness.update(node -> node.runQuotaBytes = 2_000_000);
      harness.advanceTime(Duration.ofMillis(1));
      harness.run(handler);
      assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
      assertThat(executionCount).hasValue(expectedCountAtParking);

      harness.update(node -> node.runQuotaBytes = 100_000_000);
      harness.advanceTime(Duration.ofMillis(1));
      harness.resume();
      assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_COMPLETED);
    }
  }

  private String executeStep() {
    executionCount.incrementAndGet();
    return "x".repeat(700_000);
  }
}
