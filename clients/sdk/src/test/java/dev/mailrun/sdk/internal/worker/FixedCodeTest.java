package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Fixed code continues a run that has parked after a step inside a loop. */
final class FixedCodeTest {
  private static final EventKey<String> SCAN = EventKey.of("scan", String.class);

  private final WorkerHarness harness = new WorkerHarness(false);
  private final AtomicInteger quoteCount = new AtomicInteger();

  @AfterEach
  void closeHarness() {
    harness.close();
  }

  @Test
  void failureRecordsNothingAfterTheLastStep() {
    parkRun();

    assertThat(harness.readHistory().getLast().getStep().getName()).isEqualTo("quote");
    assertFixedCodeCompletes();
  }

  @Test
  void failureMarkerOfRelease040IsSkipped() {
    parkRun();
    var commit =
        CommitTask.newBuilder()
            .setInstanceId(harness.getLastTask().getInstanceId())
            .setPosition(harness.readHistory().size());
    var marker = commit.addEntriesBuilder().getMarkerBuilder();
    marker.setKind(MarkerKind.MARKER_KIND_LOOP).setName("legs").getFailureBuilder().setType("T");
    marker.getScopeBuilder().setSkipFrom(commit.getPosition()).setEnded(true);
    harness.stopWorker();
    harness.update(
        node -> node.apply(Command.newBuilder().setRunId("run").setCommit(commit).build()));
    assertThat(harness.readHistory().getLast().getMarker().hasFailure()).isTrue();

    assertFixedCodeCompletes();
  }

  private void parkRun() {
    deploy(
        context -> {
          throw new TerminalException("the price is too high at " + context.currentTime());
        });
    harness.submitStart(WorkerHarness.RUN_ID, null);
    harness.send(SCAN, "hub");
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
  }

  private void assertFixedCodeCompletes() {
    deploy(context -> context.step("bill", step -> {}));
    harness.resume();
    harness.send(SCAN, "destination");

    assertThat(harness.getResultJson()).isEqualTo("2");
    assertThat(quoteCount).hasValue(2);
  }

  private void deploy(Consumer<WorkflowContext> afterQuote) {
    harness.deployAll(
        WorkflowDefinition.of(
                WorkerHarness.WORKFLOW,
                Integer.class,
                (context, unused) ->
                    context.loop(
                        "legs",
                        Integer.class,
                        0,
                        count -> {
                          String location = context.waitFor(SCAN).payload();
                          context.step("quote", step -> quoteCount.incrementAndGet());
                          afterQuote.accept(context);
                          return location.equals("hub")
                              ? Loop.next(count + 1)
                              : Loop.exit(count + 1);
                        }))
            .parkOnFailure());
  }
}
