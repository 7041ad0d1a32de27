package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Two nodes with the same log stand for a cluster and its restored backup. */
final class RestoredRandomValueTest {
  @Test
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
