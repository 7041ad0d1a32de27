package dev.mailrun.engine.restore;

import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.RestoreAction.RESTORE_ACTION_ABORT;
import static dev.mailrun.protocol.RestoreAction.RESTORE_ACTION_BEGIN;
import static dev.mailrun.protocol.RestoreAction.RESTORE_ACTION_CHECK;
import static dev.mailrun.protocol.RestoreAction.RESTORE_ACTION_FINISH;
import static dev.mailrun.protocol.RestoreAction.RESTORE_ACTION_LOAD_ROW;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.LoadedRange;
import dev.mailrun.protocol.RestoreAction;
import dev.mailrun.protocol.RestoreStep;
import dev.mailrun.protocol.RestoredRun;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RestoreTest {
  private final TestPartition source = new TestPartition(TestPartition.TINY_LIMITS);
  private final TestPartition target = new TestPartition(TestPartition.TINY_LIMITS);

  @BeforeEach
  void createRuns() {
    target.restartsBeforeCommands = true;
    target.setPolicy(
        PartitionEngine.DEFAULT_POLICY.toBuilder().setTimeoutsHeld(true).setRestored(true));
    TestRun waiting = source.startRun("waiting/ü");
    waiting.openWait(createWait("payment").setDeadline(source.now + 1000));
    for (int index = 0; index < RunRowReader.MAX_CHUNK_ROWS; index++) {
      waiting.send("scan-" + index % 3, "reference-" + index);
    }
    source.startRun("sending").sendToRun("waiting/ü", "payment");
    source.startRun("parked").failTask(true);
    TestRun closed = source.startRun("closed");
    closed.send("late", "r1");
    closed.complete();
  }

  @Test
  void rowsInAnyOrderAndRepeatedRebuildEveryTable() {
    List<RunRow> rows = readRows();
    rows.addAll(readRows());
    Collections.shuffle(rows, new Random(1));
    assertThat(applyAction(RESTORE_ACTION_BEGIN)).isEqualTo(RESULT_CODE_OK);
    rows.forEach(this::loadRow);
    assertThat(applyAction(RESTORE_ACTION_FINISH)).isEqualTo(RESULT_CODE_OK);
    rows.stream().map(RunRow::getRunId).distinct().forEach(this::markRestoredInSource);
    source.writeCheckpoint();
    assertThat(target.store.dumpContents()).isEqualTo(source.store.dumpContents());
  }

  @Test
  void recordedRangeIsFoundAfterARestart() {
    applyAction(RESTORE_ACTION_BEGIN);
    LoadedRange.Builder range = LoadedRange.newBuilder().setFirstSlot(4).setEndSlot(9);
    RestoreStep.Builder find = createStep(RestoreAction.RESTORE_ACTION_FIND_RANGE).setRange(range);
    assertThat(applyStep(target, find).hasLoadedRange()).isFalse();

    applyStep(
        target,
        createStep(RestoreAction.RESTORE_ACTION_RECORD_RANGE).setRange(range.setRunCount(7)));

    assertThat(applyStep(target, find).getLoadedRange().getRunCount()).isEqualTo(7);
    assertThat(applyStep(target, find.setRange(range.setEndSlot(10))).hasLoadedRange()).isFalse();
  }

  @Test
  void stepAfterTheEndOfItsRestoreSaysSo() {
    applyAction(RESTORE_ACTION_BEGIN);

    assertThat(applyStep(target, createStep(RESTORE_ACTION_FINISH)).getRestoreFinished()).isFalse();
    assertThat(applyStep(target, createStep(RESTORE_ACTION_BEGIN)).getRestoreFinished()).isTrue();
  }

  private void markRestoredInSource(String runId) {
    source.callPinned(
        runId,
        handle -> {
          var previous = handle.getIndexEntries();
          handle.getRun().record.setRestored(RestoredRun.getDefaultInstance());
          handle.update(handle.getRun());
          return previous;
        });
  }

  @Test
  void prefetchBeforeTheLastRowsAreStoredHidesNoItem() {
    target.restartsBeforeCommands = false;
    List<RunRow> rows = readRows();
    applyAction(RESTORE_ACTION_BEGIN);
    rows.stream().filter(row -> row.getItemKind() == 0).forEach(this::loadRow);
    target.writeCheckpoint();
    rows.stream().filter(row -> row.getItemKind() != 0).forEach(this::loadRow);
    applyAction(RESTORE_ACTION_FINISH);
    Command repeated =
        Command.newBuilder()
            .setRunId("waiting/ü")
            .setSend(SendEvent.newBuilder().setName("scan-2").setReferenceId("reference-500"))
            .build();
    RunHandle run = target.engine.pinRun(repeated.getRunId());
    ItemPrefetch prefetch = target.engine.createCommandPrefetch(run, repeated);

    prefetch.readItems(target.store, sizeBytes -> true);
    target.writeCheckpoint();

    assertThat(prefetch.callWithItems(() -> target.engine.apply(run, repeated)).result().getCode())
        .isEqualTo(ResultCode.RESULT_CODE_DUPLICATE);
  }

  @Test
  void partitionIsUnavailableFromBeginToFinish() {
    applyAction(RESTORE_ACTION_CHECK);
    assertThat(sendPayment()).isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
    applyAction(RESTORE_ACTION_BEGIN);
    assertThat(sendPayment()).isEqualTo(RESULT_CODE_UNAVAILABLE);
    readRows().forEach(this::loadRow);
    applyAction(RESTORE_ACTION_ABORT);
    assertThat(sendPayment()).isEqualTo(RESULT_CODE_UNAVAILABLE);
    applyAction(RESTORE_ACTION_FINISH);
    assertThat(sendPayment()).isEqualTo(RESULT_CODE_ACCEPTED);
  }

  @Test
  void finishWaitsForTheHoldSoThatARepeatedPaymentWins() {
    target.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());
    target.now += 60_000;
    applyAction(RESTORE_ACTION_BEGIN);
    readRows().forEach(this::loadRow);

    assertThat(applyAction(RESTORE_ACTION_FINISH)).isEqualTo(RESULT_CODE_UNAVAILABLE);
    target.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRestored(true));
    assertThat(applyAction(RESTORE_ACTION_FINISH)).isEqualTo(RESULT_CODE_UNAVAILABLE);
    target.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setTimeoutsHeld(true));
    assertThat(applyAction(RESTORE_ACTION_FINISH)).isEqualTo(RESULT_CODE_UNAVAILABLE);
    target.setPolicy(
        PartitionEngine.DEFAULT_POLICY.toBuilder().setTimeoutsHeld(true).setRestored(true));
    assertThat(applyAction(RESTORE_ACTION_FINISH)).isEqualTo(RESULT_CODE_OK);

    assertThat(sendPayment()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(target.getRun("waiting/ü").getLastWait().getEventsCount()).isOne();
  }

  @Test
  void abortReopensAPartitionWithoutRows() {
    applyAction(RESTORE_ACTION_BEGIN);
    applyAction(RESTORE_ACTION_ABORT);
    assertThat(sendPayment()).isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
    assertThat(loadRow(readRows().getFirst())).isEqualTo(RESULT_CODE_INVALID_ARGUMENT);
  }

  @Test
  void stepsThatArriveAfterFinishChangeNothing() {
    applyAction(RESTORE_ACTION_BEGIN);
    readRows().forEach(this::loadRow);
    applyAction(RESTORE_ACTION_FINISH);
    sendPayment();
    target.writeCheckpoint();
    List<String> expected = target.store.dumpContents();
    applyAction(RESTORE_ACTION_BEGIN);
    readRows().forEach(this::loadRow);
    target.writeCheckpoint();
    assertThat(target.engine.isRestoring()).isFalse();
    assertThat(target.store.dumpContents()).isEqualTo(expected);
  }

  @Test
  void beginNamesItsObstacle() {
    assertThat(applyStep(source, createStep(RESTORE_ACTION_BEGIN)).getMessage())
        .contains("has had runs");
    assertThat(applyStep(target, createStep(RESTORE_ACTION_BEGIN).setStateMachineVersion(99)))
        .extracting(CommandResult::getMessage)
        .asString()
        .contains("version 99");
    assertThat(
            applyStep(target, createStep(RESTORE_ACTION_BEGIN).setBackupTime(target.now + 7))
                .getMessage())
        .contains("7 ms before the backup");
    applyAction(RESTORE_ACTION_BEGIN);
    assertThat(applyStep(target, createStep(RESTORE_ACTION_BEGIN).setBackupId("b2")).getMessage())
        .contains("holds backup b1");
  }

  @Test
  void malformedRowsNeverReachTheLog() {
    RunRow record = readRows().getFirst();
    for (RunRow.Builder row :
        List.of(
            record.toBuilder().setValue(ByteString.copyFromUtf8("not a record")),
            record.toBuilder().clearValue(),
            record.toBuilder().setItemKind(99))) {
      assertThat(CommandHandlers.validateCommand(createLoad(row.build()))).isNotNull();
    }
  }

  private List<RunRow> readRows() {
    source.writeCheckpoint();
    int half = Slots.COUNT / 2;
    var reader =
        new RunRowReader(
            source.store, List.of(new SlotRange(0, half), new SlotRange(half, Slots.COUNT)));
    List<RunRow> rows = new ArrayList<>();
    while (rows.addAll(reader.readChunk().getRowsList())) {
      assertThat(rows.size()).isLessThan(100_000);
    }
    return rows;
  }

  private ResultCode sendPayment() {
    return target.getRun("waiting/ü").send("payment", "p1").getCode();
  }

  private ResultCode loadRow(RunRow row) {
    return target.apply(createLoad(row)).getCode();
  }

  private ResultCode applyAction(RestoreAction action) {
    return applyStep(target, createStep(action)).getCode();
  }

  private static CommandResult applyStep(TestPartition partition, RestoreStep.Builder step) {
    return partition.apply(Command.newBuilder().setRunId("any").setRestore(step).build());
  }

  private static Command createLoad(RunRow row) {
    return Command.newBuilder()
        .setRunId(row.getRunId())
        .setRestore(createStep(RESTORE_ACTION_LOAD_ROW).setRow(row))
        .build();
  }

  private static RestoreStep.Builder createStep(RestoreAction action) {
    return RestoreStep.newBuilder().setBackupId("b1").setAction(action);
  }
}
