package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.RunStatus;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.ChildFailedException;
import dev.mailrun.sdk.workflow.ChildRequest;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.ChildStartException;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches of children, against the real state machine. */
@ParameterizedClass(name = "threaded = {0}")
@ValueSource(booleans = {false, true})
final class FanOutTest {
  private final WorkerHarness harness;

  FanOutTest(boolean threaded) {
    harness = new WorkerHarness(threaded);
  }

  @AfterEach
  void closeHarness() {
    harness.close();
  }

  private static List<ChildRun<Integer>> startChildren(WorkflowContext context, int childCount) {
    return context.startChildren(
        IntStream.range(0, childCount)
            .mapToObj(index -> new ChildRequest("child-" + index, "child", index))
            .toList(),
        Integer.class);
  }

  private void runFamily(Workflow<Integer, ?> parent, Workflow<Integer, Integer> child) {
    harness.deployAll(
        WorkflowDefinition.of(WorkerHarness.WORKFLOW, Integer.class, parent),
        WorkflowDefinition.of("child", Integer.class, child));
    harness.submitStart(WorkerHarness.RUN_ID, null);
    harness.waitUntilIdle();
  }

  @Test
  void startsAndCollectsManyChildrenInFewCommits() {
    runFamily(
        (context, unused) ->
            context
                .awaitResults(startChildren(context, 600))
                .equals(IntStream.range(0, 600).boxed().toList()),
        (context, index) -> index);
    assertThat(harness.getResultJson()).isEqualTo("true");
    long parentInstanceId = harness.describe().getInstanceId();
    assertThat(harness.getCommits())
        .filteredOn(commit -> commit.getInstanceId() == parentInstanceId)
        .filteredOn(commit -> commit.getEntriesCount() > 0 && commit.getEntries(0).hasStartChild())
        .hasSize(3);
    assertThat(harness.describe().getEventCount()).isEqualTo(600);
  }

  @Test
  void startsTheOthersIfOneRunIdExists() {
    runFamily(
        (context, unused) -> {
          context.startChild("child-1", "child", 7, Integer.class);
          return startChildren(context, 3).size();
        },
        (context, index) -> index);
    assertThat(harness.describe().getFailure().getMessage())
        .isEqualTo(
            "2 of 3 children were started; child run \"child-1\" was not started: already_exists");
    assertThat(harness.describe("child-2").getStatus()).isEqualTo(RunStatus.RUN_STATUS_COMPLETED);
  }

  @Test
  void exceptionOfAPartialStartHasTheHandlesOfTheStartedChildren() {
    runFamily(
        (context, unused) -> {
          context.startChild("child-1", "child", 7, Integer.class);
          try {
            return startChildren(context, 3).size();
          } catch (ChildStartException e) {
            return e.codesByRunId() + " " + context.awaitResults(e.<Integer>startedChildren());
          }
        },
        (context, index) -> index);
    assertThat(harness.getResultJson()).isEqualTo("\"{child-1=already_exists} [0, 2]\"");
  }

  @Test
  void waitOnTheNameOfAChildOutcomeParksTheRunAndLeavesTheOutcomeUnread() {
    var outcome = EventKey.of("mailrun:child:child-0", byte[].class);
    Workflow<Integer, Integer> child = (context, index) -> 5;
    runFamily(
        (context, unused) -> {
          ChildRun<Integer> started = startChildren(context, 1).getFirst();
          context.waitForAny(List.of(outcome), WaitOptions.NO_TIMEOUT);
          return started.awaitResult();
        },
        child);
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
    assertThat(harness.describe().getFailure().getMessage()).contains("is reserved");

    runFamily((context, unused) -> startChildren(context, 1).getFirst().awaitResult(), child);
    harness.resume();

    assertThat(harness.getResultJson()).isEqualTo("5");
  }

  @Test
  void reportsAFailedChildOnceAllHaveClosed() {
    runFamily(
        (context, unused) -> {
          List<ChildRun<Integer>> children = startChildren(context, 3);
          try {
            return context.awaitResults(children);
          } catch (ChildFailedException e) {
            return children.get(1).awaitResult();
          }
        },
        (context, index) -> {
          if (index == 0) {
            throw new TerminalException("no capacity");
          }
          context.sleep(Duration.ofSeconds(index));
          return index;
        });
    harness.advanceTime(Duration.ofSeconds(1));
    assertThat(harness.describe().getOpenWait().getNamesList())
        .containsExactly("mailrun:child:child-2");
    harness.advanceTime(Duration.ofSeconds(1));
    assertThat(harness.getResultJson()).isEqualTo("1");
  }
}
