package dev.mailrun.engine.retention;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStart;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListRuns;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionTest extends EngineTestBase {
  private static final long HISTORY_RETENTION =
      PartitionEngine.DEFAULT_POLICY.getHistoryRetentionMs();
  private static final long RUN_RETENTION = PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();

  @Test
  void historyAndPayloadsExpireBeforeReferenceIds() {
    completeWithOneReadEvent();

    purgeAfter(HISTORY_RETENTION - 1);
    assertThat(run.readHistory()).hasSize(1);
    purgeAfter(HISTORY_RETENTION);

    assertThat(run.readHistory()).isEmpty();
    assertThat(run.getEvent(1).hasPayload()).isFalse();
    assertThat(run.describe().getResult()).isEqualTo(createPayload("the result"));
    assertThat(
            List.of(
                run.send("a", "r1"),
                run.send(createSend("a", "r1").setPayload(createPayload("payload of r2")))))
        .extracting(CommandResult::getCode, CommandResult::getConflict)
        .containsExactly(tuple(RESULT_CODE_DUPLICATE, false), tuple(RESULT_CODE_DUPLICATE, true));
  }

  @Test
  void expiredRunLeavesNoKeyAndFreesItsId() {
    long instanceId = run.describe().getInstanceId();
    completeWithOneReadEvent();

    purgeAfter(RUN_RETENTION - 1);
    assertThat(run.exists()).isTrue();
    purgeAfter(RUN_RETENTION);

    assertThat(partition.store.dumpContents()).isEmpty();
    assertThat(partition.startRun("order-17").describe().getInstanceId()).isNotEqualTo(instanceId);
    assertThat(run.send("a", "r1").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
  }

  @Test
  void runReplacedWithinOneMillisecondIsANewInstance() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunRetentionMs(0));
    long instanceId = run.describe().getInstanceId();
    partition.writeCheckpoint();
    run.complete();
    run.purge();
    run.start(createStart("other"));

    assertThat(run.describe().getInstanceId()).isNotEqualTo(instanceId);
    assertThat(partition.listRunIds(ListRuns.newBuilder())).containsExactly("order-17");
    assertThat(partition.store.getDueEntries(Table.RUNNABLE))
        .extracting(DueIndex.Entry::workflow)
        .containsExactly("other");
  }

  @Test
  void deadLetterKeepsItsRunAndPayloadUntilAcknowledged() {
    run.send("a", "r1");
    run.openWait(createWait("a"));
    run.terminate();

    purgeAfter(2 * RUN_RETENTION);
    assertThat(run.getEvent(1).getPayload()).isEqualTo(createPayload("payload of r1"));

    run.acknowledge(1);
    partition.now += Limits.ACKNOWLEDGEMENT_RETENTION_MILLIS;
    partition.runBackgroundWork();
    // The acknowledgement is in the change feed.
    assertThat(partition.store.dumpContents())
        .singleElement()
        .asString()
        .startsWith("ARCHIVED_CHANGES");
    partition.now += HISTORY_RETENTION;
    partition.beginBatch();
    partition.writeCheckpoint();
    assertThat(partition.store.dumpContents()).isEmpty();
  }

  @Test
  void undeliveredMessageDelaysThePurge() {
    run.setUnreadEventPolicy("refund");
    run.send("a", "r1");
    run.complete();
    partition.now += RUN_RETENTION;
    run.purge();

    assertThat(run.getNextDelivery().command().getSend().getPayload())
        .isEqualTo(createPayload("payload of r1"));
  }

  @Test
  void longerRetentionAppliesToRunsThatAreAlreadyClosed() {
    completeWithOneReadEvent();
    partition.setPolicy(
        PartitionEngine.DEFAULT_POLICY.toBuilder().setHistoryRetentionMs(2 * HISTORY_RETENTION));

    purgeAfter(HISTORY_RETENTION);

    assertThat(run.readHistory()).hasSize(1);
  }

  @Test
  void earlierGenerationsAreDeletedWhileTheRunIsOpen() {
    for (int count = 0; count < 400; count++) {
      run.commit(
          createCommit(createStep("poll", "a result that is stored externally under tiny limits")));
    }
    run.continueAsNew();
    run.commit(createCommit(createStep("s", "")));
    partition.runBackgroundWork();

    assertThat(partition.store.getKeyCount(Table.OVERFLOW)).isZero();
    assertThat(run.readHistory())
        .extracting(entry -> entry.getStep().getName())
        .containsExactly("s");
  }

  private void completeWithOneReadEvent() {
    run.send("a", "r1");
    run.openWait(createWait("a"));
    run.complete();
  }

  /** Also applies a purge that may be premature, as a deposed leader's proposal would be. */
  private void purgeAfter(long elapsedMillis) {
    partition.now = TestPartition.START_TIME + elapsedMillis;
    partition.runBackgroundWork();
    run.purge();
  }
}
