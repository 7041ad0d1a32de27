package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** Two nodes with the same log stand for a cluster and its restored backup. */
final class RestoredRandomValueTest {
  @Test
  @ExpectedToFail(
      reason = "a random value is stable only once its marker is in the history",
      messagePattern = "the UUID after the restore")
  void restoredRunDrawsTheSameUuid() {
    String sourceUuid = drawUuid();

    assertThat(drawUuid()).as("the UUID after the restore").isEqualTo(sourceUuid);
  }

  private static String drawUuid() {
    try (var harness = new WorkerHarness(true)) {
      harness.run((context, unused) -> context.randomUuid());
      return harness.getResultJson();
    }
  }
}
