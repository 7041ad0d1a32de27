package dev.mailrun.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryReplayerTest {
  private static final EventKey<String> PAYMENT = EventKey.of("payment", String.class);
  private static final EventKey<String> CUSTOMS = EventKey.of("customs", String.class);

  private final List<String> executedSteps = new ArrayList<>();
  private final WorkflowDefinition<String> original =
      defineWorkflow("book", context -> {}, CUSTOMS);
  private final TestEnvironment environment = new TestEnvironment().register(original);

  @BeforeEach
  void runUntilCustoms() {
    environment.getClient().start("run", "order", "order-17");
    environment.getClient().send("run", PAYMENT, "5 EUR");
    executedSteps.clear();
  }

  @Test
  void unchangedCodeReplaysWithoutExecutingSteps() {
    replay(original);
    environment.pauseHandlers();
    environment.getClient().send("run", CUSTOMS, "cleared");
    replay(original);

    assertThat(executedSteps).isEmpty();
  }

  @Test
  void renamedStepIsReportedWithItsPosition() {
    assertThatThrownBy(() -> replay(defineWorkflow("reserve", context -> {}, CUSTOMS)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("position 1: recorded step \"book\", attempted step \"reserve\"");
  }

  @Test
  void changeOfTheOpenWaitIsReported() {
    assertThatThrownBy(() -> replay(defineWorkflow("book", context -> {}, PAYMENT)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("position 2");
  }

  @Test
  void callThatCannotReturnTheTimeoutOfTheOpenWaitIsReported() {
    var timeout = WaitOptions.timeout(Duration.ofHours(1));
    environment.register(
        WorkflowDefinition.of(
            "invoice", Void.class, (context, unused) -> context.waitFor(PAYMENT, timeout)));
    environment.getClient().start("invoice", "invoice", null);
    String export = environment.exportHistory("invoice");
    Consumer<Consumer<WorkflowContext>> replayWait =
        wait ->
            new HistoryReplayer(
                    WorkflowDefinition.of(
                        "invoice",
                        Void.class,
                        (context, unused) -> {
                          wait.accept(context);
                          return null;
                        }))
                .replayJson(export);

    replayWait.accept(context -> context.waitFor(PAYMENT, WaitOptions.NO_TIMEOUT));
    assertThatThrownBy(() -> replayWait.accept(context -> context.waitFor(PAYMENT)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the outcome is a timeout");
  }

  @Test
  void batchLimitBelowThatOfTheOpenWaitIsReported() {
    IntFunction<WorkflowDefinition<Void>> defineBatch =
        maxEvents ->
            WorkflowDefinition.of(
                "batch",
                Void.class,
                (context, unused) ->
                    context
                        .waitForBatch(List.of(PAYMENT), maxEvents, WaitOptions.NO_TIMEOUT)
                        .size());
    environment.register(defineBatch.apply(10));
    environment.getClient().start("batch", "batch", null);
    String export = environment.exportHistory("batch");

    new HistoryReplayer(defineBatch.apply(10)).replayJson(export);
    assertThatThrownBy(() -> new HistoryReplayer(defineBatch.apply(9)).replayJson(export))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("maxEvents 9");
  }

  @Test
  void openWaitForABatchOfAnySizeReplays() {
    var workflow =
        WorkflowDefinition.of(
            "batch",
            Void.class,
            (context, unused) ->
                context
                    .waitForBatch(List.of(PAYMENT), Integer.MAX_VALUE, WaitOptions.NO_TIMEOUT)
                    .size());
    environment.register(workflow);
    environment.getClient().start("batch", "batch", null);

    assertThatCode(
            () -> new HistoryReplayer(workflow).replayJson(environment.exportHistory("batch")))
        .doesNotThrowAnyException();
  }

  @Test
  void newStepNeedsAVersionMarker() {
    Consumer<WorkflowContext> insure = context -> context.step("insure", step -> {});
    Consumer<WorkflowContext> insureNewRuns =
        context -> {
          if (context.getVersion("insurance", 1) >= 1) {
            insure.accept(context);
          }
        };

    assertThatThrownBy(() -> replay(defineWorkflow("book", insure, CUSTOMS)))
        .isInstanceOf(AssertionError.class);
    assertThatCode(() -> replay(defineWorkflow("book", insureNewRuns, CUSTOMS)))
        .doesNotThrowAnyException();
  }

  @Test
  void crashDuringTheReplayIsReported() {
    Consumer<WorkflowContext> crash =
        context -> {
          throw new IllegalStateException("new defect");
        };

    assertThatThrownBy(() -> replay(defineWorkflow("book", crash, CUSTOMS)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("new defect");
  }

  @Test
  void purgedHistoryIsRefused() {
    environment.getClient().send("run", CUSTOMS, "cleared");
    environment.advanceTime(Duration.ofDays(3));

    assertThatThrownBy(() -> replay(original)).hasMessageContaining("past its retention");
  }

  @Test
  void exportWithMissingEntriesIsRefused() {
    RunHistory history = RunHistory.parseJson(environment.exportHistory("run"));
    String truncated = new RunHistory(history.run(), history.entries().subList(0, 1)).toJson();

    assertThatThrownBy(() -> new HistoryReplayer(original).replayJson(truncated))
        .hasMessageContaining("1 of the 3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{",
        "{\"entries\": []}",
        "{\"exportVersion\": 1}",
        "{\"exportVersion\": 1, \"encodedRun\": \"////\"}"
      })
  void otherJsonIsRefused(String json) {
    assertThatThrownBy(() -> new HistoryReplayer(original).replayJson(json))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private void replay(WorkflowDefinition<?> workflow) {
    new HistoryReplayer(workflow).replayJson(environment.exportHistory("run"));
  }

  private WorkflowDefinition<String> defineWorkflow(
      String stepName, Consumer<WorkflowContext> afterStep, EventKey<String> lastEvent) {
    return WorkflowDefinition.of(
        "order",
        String.class,
        (context, orderId) -> {
          String summary = orderId.concat(context.waitFor(PAYMENT).payload());
          context.step(stepName, step -> executedSteps.add(stepName));
          afterStep.accept(context);
          context.waitFor(lastEvent);
          context.step("release", step -> executedSteps.add("release"));
          return summary;
        });
  }
}
