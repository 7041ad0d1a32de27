package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.EventKey;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker outlasts the switch from state machine version 4 to 5. */
final class VersionSwitchTest {
  private static final EventKey<String> CHARGE = EventKey.of("charge", String.class);

  @ParameterizedTest
  @CsvSource({"4, 0", "5, 1"})
  void cachedHandlerIsReplayedOnlyAfterTheSwitch(int laterVersion, int expectedReplayCount) {
    var executionCount = new AtomicInteger();
    try (var harness = new WorkerHarness(true)) {
      harness.update(node -> node.stateMachineVersion = 4);
      harness.run(
          (context, unused) -> {
            executionCount.incrementAndGet();
            // Only a handler with a long history is cached.
            for (int index = 0; index < 100; index++) {
              context.step("act", step -> {});
            }
            return context.waitFor(CHARGE).payload();
          });
      executionCount.set(0);

      harness.update(node -> node.stateMachineVersion = laterVersion);
      harness.send(CHARGE, "declined");

      assertThat(harness.getResultJson()).isEqualTo("\"declined\"");
      assertThat(executionCount).hasValue(expectedReplayCount);
    }
  }
}
