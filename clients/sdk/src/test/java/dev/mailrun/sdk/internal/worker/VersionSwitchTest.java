package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.Request;
import dev.mailrun.sdk.EventKey;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/** A worker outlasts the switch from state machine version 3 to 4. */
final class VersionSwitchTest {
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Charge(Optional<String> failureCode) {}

  private static final EventKey<Charge> CHARGE = EventKey.of("charge", Charge.class);

  @Test
  void cachedHandlerDoesNotDecodeANewEventWithTheRulesOfVersion3() {
    try (var harness = new WorkerHarness(true)) {
      harness.update(node -> node.stateMachineVersion = 3);
      harness.run(
          (context, unused) -> {
            // Only a handler with a long history is cached.
            for (int index = 0; index < 100; index++) {
              context.step("act", step -> {});
            }
            return context.waitFor(CHARGE).payload().failureCode().orElse("dropped");
          });
      assertThat(harness.getFrames())
          .flatMap(ClientFrame::getRequestsList)
          .anyMatch(Request::getHandlerCached);
      assertThat(harness.describe().getCodec().getVersion()).isEqualTo(3);

      harness.update(node -> node.stateMachineVersion = 4);
      harness.send(CHARGE, Map.of("failure_code", "declined"));

      assertThat(harness.getResultJson()).isEqualTo("\"declined\"");
    }
  }
}
