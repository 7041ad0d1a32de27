package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClientFrame;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which released tasks a stopping worker reports as idle. */
final class IdleReleaseTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasedTaskIsIdleOnlyIfItsStepIsCommitted(boolean stepFinishes) {
    var stepStart = new CompletableFuture<Boolean>();
    var stepResult = new CompletableFuture<Integer>();
    try (var harness = new WorkerHarness(true)) {
      harness.deploy(
          (context, unused) -> {
            context.step(
                "invoice",
                Integer.class,
                step -> {
                  stepStart.complete(true);
                  return stepResult.get();
                });
            return context.step("ship", Integer.class, step -> 0);
          });
      harness.submitStart(WorkerHarness.RUN_ID, null);
      harness.waitUntil(stepStart::isDone);

      var stopped = harness.beginStop(Duration.ofMinutes(stepFinishes ? 1 : 0));
      if (stepFinishes) {
        stepResult.complete(0);
      }
      harness.waitUntil(stopped::isDone);

      harness.waitUntil(
          () -> harness.getFrames().stream().anyMatch(frame -> frame.getReleasedTasksCount() > 0));
      ClientFrame release =
          harness.getFrames().stream()
              .filter(frame -> frame.getReleasedTasksCount() > 0)
              .findFirst()
              .orElseThrow();
      assertThat(release.getIdleReleasedTasksList().contains(release.getReleasedTasks(0)))
          .isEqualTo(stepFinishes);
    }
  }
}
