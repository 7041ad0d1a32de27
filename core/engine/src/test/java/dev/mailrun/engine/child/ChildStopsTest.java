package dev.mailrun.engine.child;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_CANCEL_CHILD;
import static dev.mailrun.protocol.ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON;
import static dev.mailrun.protocol.ParentClosePolicy.PARENT_CLOSE_POLICY_CANCEL;
import static dev.mailrun.protocol.ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLING;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.ParentClosePolicy;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.StartChildEntry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChildStopsTest extends EngineTestBase {
  private void requestStart(String runId, ParentClosePolicy policy) {
    var start =
        StartChildEntry.newBuilder()
            .setRunId(runId)
            .setWorkflow("leg")
            .setParentClosePolicy(policy);
    run.commit(createCommit(HistoryEntry.newBuilder().setStartChild(start).build()));
  }

  private TestRun startChild(String runId, ParentClosePolicy policy) {
    requestStart(runId, policy);
    run.deliverNext();
    return partition.getRun(runId);
  }

  private static HistoryEntry createCancellation(TestRun child) {
    var marker =
        MarkerEntry.newBuilder()
            .setKind(MARKER_KIND_CANCEL_CHILD)
            .setName(child.runId())
            .setChildInstanceId(child.describe().getInstanceId());
    return HistoryEntry.newBuilder().setMarker(marker).build();
  }

  private Command deliverBatch(Delivery delivery) {
    Map<String, CommandResult> answers = new LinkedHashMap<>();
    delivery
        .commands()
        .forEach(command -> answers.put(command.getRunId(), partition.apply(command)));
    return delivery.createCompletion(run.runId(), answers);
  }

  /** Returns the number of commands. */
  private int deliverStops() {
    int commandCount = 0;
    while (true) {
      Delivery delivery = run.peekDelivery();
      if (delivery != null) {
        assertThat(delivery.commands()).hasSizeBetween(1, Limits.MAX_CHILD_BATCH);
        commandCount += delivery.commands().size();
        partition.apply(deliverBatch(delivery));
      } else if (run.getDueTime(Table.RETENTION) <= partition.now) {
        run.purge();
      } else {
        return commandCount;
      }
    }
  }

  private static RunStatus getStatus(TestRun child) {
    return child.describe().getStatus();
  }

  @Test
  void policiesActAtTheCloseButNotAtContinueAsNew() {
    TestRun abandoned = startChild("a", PARENT_CLOSE_POLICY_ABANDON);
    TestRun cancelled = startChild("b", PARENT_CLOSE_POLICY_CANCEL);
    TestRun terminated = startChild("c", PARENT_CLOSE_POLICY_TERMINATE);
    run.continueAsNew();
    assertThat(deliverStops()).isZero();

    run.fail();

    assertThat(deliverStops()).isEqualTo(2);
    assertThat(getStatus(abandoned)).isEqualTo(RUN_STATUS_RUNNING);
    assertThat(getStatus(cancelled)).isEqualTo(RUN_STATUS_CANCELLING);
    assertThat(terminated.describe().getTerminated()).isTrue();
  }

  private static CommandResult reset(TestRun target, int position, boolean force) {
    var request =
        ResetRun.newBuilder().setPosition(position).setForce(force).setRequestToken(force ? 1 : 2);
    return target.apply(Command.newBuilder().setReset(request));
  }

  /** Returns the first child, which has failed. With siblings, its stop is in an older page. */
  private TestRun startFailedChild(int siblingCount, ParentClosePolicy policy) {
    TestRun child = startChild("a", policy);
    List<TestRun> siblings =
        IntStream.range(0, siblingCount)
            .mapToObj(index -> startChild("c" + index, policy))
            .toList();
    siblings.forEach(TestRun::complete);
    child.fail();
    partition.runBackgroundWork();
    return child;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void policyStopsAChildThatWasReset(int siblingCount) {
    TestRun child = startFailedChild(siblingCount, PARENT_CLOSE_POLICY_TERMINATE);
    reset(child, 0, true);
    run.fail();

    assertThat(deliverStops()).isEqualTo(1);
    assertThat(child.describe().getTerminated()).isTrue();
    assertThat(reset(run, siblingCount + 1, false).getMessage()).contains("close policy");
  }

  @ParameterizedTest
  @EnumSource(names = {"PARENT_CLOSE_POLICY_CANCEL", "PARENT_CLOSE_POLICY_TERMINATE"})
  void failedChildIsNotResetAfterItsStop(ParentClosePolicy policy) {
    TestRun child = startFailedChild(0, policy);
    run.complete();
    deliverStops();

    assertThat(reset(child, 0, true).getMessage()).contains("policy that stops it");
  }

  @Test
  void resetNeedsNoForceIfNoPolicyHasStoppedAChild() {
    startFailedChild(40, PARENT_CLOSE_POLICY_CANCEL);
    TestRun cancelled = startChild("b", PARENT_CLOSE_POLICY_ABANDON);
    run.commit(createCommit(createCancellation(cancelled)));
    run.fail();
    deliverStops();

    assertThat(reset(run, 43, false).getCode()).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void policyActsOnAChildThatStartsAfterItsParentIsTerminated() {
    requestStart("a", PARENT_CLOSE_POLICY_CANCEL);
    run.terminate();
    run.deliverNext();

    deliverStops();

    assertThat(getStatus(partition.getRun("a"))).isEqualTo(RUN_STATUS_CANCELLING);
  }

  @Test
  void largeFamilyIsStoppedWithoutItsClosedChildrenAndLeavesNoItem() {
    List<TestRun> children =
        IntStream.range(0, 700)
            .mapToObj(index -> startChild("c" + index, PARENT_CLOSE_POLICY_TERMINATE))
            .toList();
    for (TestRun child : List.of(children.getFirst(), children.getLast())) {
      child.complete();
      child.deliverNext();
    }
    run.complete();
    // The retention waits for the stops.
    partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();

    assertThat(deliverStops()).isEqualTo(698);
    assertThat(children).filteredOn(child -> child.describe().getTerminated()).hasSize(698);
    partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
    partition.runBackgroundWork();
    assertThat(partition.exportRows()).isEmpty();
  }

  @Test
  void oneCommitCancelsMoreChildrenThanFitABatch() {
    List<TestRun> children =
        IntStream.range(0, 400)
            .mapToObj(index -> startChild("c" + index, PARENT_CLOSE_POLICY_ABANDON))
            .toList();

    run.commit(
        createCommit(
            children.stream()
                .map(ChildStopsTest::createCancellation)
                .toArray(HistoryEntry[]::new)));

    assertThat(deliverStops()).isEqualTo(400);
    assertThat(children).allMatch(child -> getStatus(child) == RUN_STATUS_CANCELLING);
  }

  @Test
  void repeatedAnswerToACancellationDoesNotCompleteTheTermination() {
    TestRun child = startChild("a", PARENT_CLOSE_POLICY_TERMINATE);
    run.commit(createCommit(createCancellation(child)));
    Command completion = deliverBatch(run.peekDelivery());
    run.complete();
    partition.apply(completion);
    partition.apply(completion);

    assertThat(deliverStops()).isEqualTo(1);
    assertThat(child.describe().getTerminated()).isTrue();
  }

  @Test
  void delayedStopSparesALaterChildAndAnotherParentsChild() {
    TestRun child = startChild("a", PARENT_CLOSE_POLICY_ABANDON);
    TestRun otherParent = partition.startRun("other");
    otherParent.commit(createCommit(createCancellation(child)));
    assertThat(partition.apply(otherParent.peekDelivery().command()).getCode())
        .isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
    otherParent.terminate();
    run.commit(createCommit(createCancellation(child)));
    Command delayed = run.peekDelivery().command();
    assertThat(CommandHandlers.getHandler(delayed).getPermission(delayed))
        .isEqualTo(Permission.NODE);
    deliverStops();
    child.complete();
    child.deliverNext();
    partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
    child.purge();
    startChild("a", PARENT_CLOSE_POLICY_ABANDON);

    partition.apply(delayed);

    assertThat(getStatus(child)).isEqualTo(RUN_STATUS_RUNNING);
  }
}
