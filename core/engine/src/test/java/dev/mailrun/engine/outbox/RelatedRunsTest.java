package dev.mailrun.engine.outbox;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.protocol.EventState.EVENT_STATE_DISCARDED;
import static dev.mailrun.protocol.EventState.EVENT_STATE_UNREAD;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The identities of children and follow-up runs, and what they leave in a mailbox. */
class RelatedRunsTest extends EngineTestBase {
  @Test
  void childAndFollowUpHaveTheSameInstanceIdsAtAnyTimeAndInAnyOrder() {
    TestPartition restored = mode.createPartition();
    TestRun restoredRun = restored.startRun(run.runId());
    restored.now += 60_000;

    assertThat(startRelatedRuns(restoredRun, "payout-2", "payout-1"))
        .isEqualTo(startRelatedRuns(run, "payout-1", "payout-2"));
  }

  @Test
  void eachChildWithAReusedIdHasItsOwnInstanceId() {
    List<Long> instanceIds = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      TestRun child = startChild(run, "child");
      instanceIds.add(child.describe().getInstanceId());
      assertThat(run.readHistory().getLast().getStartChild().getInstanceId())
          .isEqualTo(instanceIds.getLast());
      if (index % 3 == 0) {
        run.continueAsNew();
      }
      child.complete();
      partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
      partition.runBackgroundWork();
    }

    assertThat(instanceIds).doesNotHaveDuplicates();
  }

  @Test
  void outcomesOfAnEarlierGenerationDoNotUseTheQuota() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunQuotaBytes(2_000));
    CommitTask.Builder completion = createCommit().setComplete(createPayload("x".repeat(2_000)));
    run.send("payment", "r1");
    startChild(run, "early").commit(completion);
    TestRun lateChild = startChild(run, "late");
    run.continueAsNew();
    lateChild.commit(completion);
    startChild(run, "current").complete();
    partition.runBackgroundWork();

    assertThat(run.getEventStates())
        .containsExactly(
            EVENT_STATE_UNREAD, EVENT_STATE_DISCARDED, EVENT_STATE_DISCARDED, EVENT_STATE_UNREAD);
    assertThat(run.getEvent(2).hasPayload()).isFalse();
    assertThat(run.send("payment", "r2").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
  }

  @Test
  void senderCannotUseTheReferenceIdOfAChildsOutcome() {
    TestRun child = startChild(run, "child");
    child.complete();
    String referenceId = child.getNextDelivery().command().getSend().getReferenceId();
    Command send =
        Command.newBuilder().setRunId(run.runId()).setSend(createSend("a", referenceId)).build();

    assertThat(CommandHandlers.validateCommand(send).getCode())
        .isEqualTo(RESULT_CODE_INVALID_ARGUMENT);
    assertThat(run.send("a", "mailrun:order:1").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"payment", "conflicting-name"})
  void followUpStartsAlthoughItsLastEventIsADuplicate(String name) {
    run.setUnreadEventPolicy("refund");
    run.send("payment", "r1");
    run.send("payment", "r2");
    run.complete();
    run.deliverNext();
    TestRun followUp = partition.getRun(run.describe().getFollowUpRunId());
    followUp.send(name, "r2");
    partition.runBackgroundWork();

    assertThat(partition.findDueRunIds(Table.RUNNABLE)).containsExactly(followUp.runId());
  }

  private static TestRun startChild(TestRun parent, String childRunId) {
    parent.startChild(childRunId);
    parent.partition().runBackgroundWork();
    return parent.partition().getRun(childRunId);
  }

  /** Returns the instance IDs of the children and of the follow-up run, by run ID. */
  private static Map<String, Long> startRelatedRuns(TestRun parent, String... childRunIds) {
    List<TestRun> runs = new ArrayList<>();
    for (String childRunId : childRunIds) {
      runs.add(startChild(parent, childRunId));
    }
    parent.setUnreadEventPolicy("refund");
    parent.send("payment", "r1");
    parent.complete();
    parent.partition().runBackgroundWork();
    runs.add(parent.partition().getRun(parent.describe().getFollowUpRunId()));
    return runs.stream()
        .collect(Collectors.toMap(TestRun::runId, related -> related.describe().getInstanceId()));
  }
}
