package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A version marker in a loop says whether a replay still needs the old branch. */
final class UnmarkedCallTest {
  private static final EventKey<String> SCAN = EventKey.of("scan", String.class);

  @ParameterizedTest
  @CsvSource({"3000, true", "300, false"})
  void markerFollowsAnUnmarkedCallIfRetiringItParksTheRun(int stateLength, boolean expected) {
    try (var harness = new WorkerHarness(true)) {
      harness.run(createHandler(stateLength, context -> {}));
      sendScans(harness, 2);
      harness.deploy(
          createHandler(
              stateLength,
              context -> {
                if (context.getVersion("surcharge", 1) == 1) {
                  context.step("add-surcharge", step -> {});
                }
              }));
      sendScans(harness, 40);
      assertThat(harness.readHistory())
          .map(HistoryEntry::getMarker)
          .filteredOn(marker -> marker.getName().equals("surcharge"))
          .map(MarkerEntry::getFollowsUnmarkedCall)
          .containsExactly(expected);

      harness.deploy(
          createHandler(
              stateLength,
              context -> {
                context.retireVersion("surcharge", 1);
                context.step("add-surcharge", step -> {});
              }));
      sendScans(harness, 1);
      assertThat(harness.describe().hasFailure()).isEqualTo(expected);
    }
  }

  private static void sendScans(WorkerHarness harness, int count) {
    for (int index = 0; index < count; index++) {
      harness.send(SCAN, "hub");
    }
  }

  private static Workflow<Integer, String> createHandler(
      int stateLength, Consumer<WorkflowContext> change) {
    return (context, unused) ->
        context.loop(
            "legs",
            String.class,
            "x".repeat(stateLength),
            state -> {
              context.waitFor(SCAN);
              change.accept(context);
              context.scope("billing", () -> context.step("bill", step -> {}));
              return Loop.next(state);
            });
  }
}
