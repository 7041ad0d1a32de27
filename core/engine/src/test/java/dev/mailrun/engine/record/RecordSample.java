package dev.mailrun.engine.record;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createEntry;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_CLAIM;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_CLOSE_EVENT_AT;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_REPLY;

import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.protocol.ClaimKey;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyAddress;
import dev.mailrun.protocol.KeyMember;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.LabelChanges;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.MarkerKind;
import java.time.Duration;

/** The records on which {@link FieldRulesTest} executes each operation. */
enum RecordSample {
  OPEN,
  /** Has dead letters. */
  FAILED,
  FAILED_WITHOUT_LETTERS,
  /** Has no dead letters, and most of its items are outside the record. */
  FAILED_SPILLED,
  KEY;

  /**
   * Among the reads of "scan", so a reset keeps some of each kind of state and discards the rest.
   */
  static final int RESET_POSITION = 8;

  private static final String RUN_ID = "order-17";

  TestRun createRecord() {
    var partition =
        new TestPartition(
            this == FAILED_SPILLED ? TestPartition.TINY_LIMITS : InlineLimits.DEFAULT);
    // An earlier rewind, so that index times differ from log times.
    partition.correctTime(-10_000);
    partition.now += 20_000;
    if (this == KEY) {
      return createKey(partition);
    }
    TestRun run = partition.startRun(RUN_ID);
    run.commit(
        createCommit(
                createStep("pack", "x".repeat(100_000)),
                createMarker(
                    MARKER_KIND_CLOSE_EVENT_AT,
                    "return",
                    partition.now + Duration.ofDays(2).toMillis()))
            .setLabelChanges(LabelChanges.newBuilder().addLabels("stage:packed"))
            .setStatusValue(createPayload("packed")));
    for (int index = 0; index < 12; index++) {
      run.send("scan", "s" + index);
      run.openWait(createWait("scan"));
    }
    run.startChild("leg");
    run.deliverNext();
    run.send("payment", "p1");
    run.openWait(createWait("payment"));
    run.commit(
        createCommit(
                createMarker(
                    MARKER_KIND_CLOSE_EVENT_AT,
                    "change",
                    partition.now + Duration.ofDays(1).toMillis()),
                createMarker(MARKER_KIND_REPLY, "payment", 13),
                createEntry(createWait("coupon").setTimeoutMs(0).setCloseOnTimeout(true)))
            .setLabelChanges(LabelChanges.newBuilder().addLabels("stage:paid")));
    if (this == FAILED_SPILLED) {
      partition.runBackgroundWork();
    }
    if (this == OPEN) {
      run.openWait(createWait("customs").setTimeoutMs(Duration.ofDays(1).toMillis()));
      return run;
    }
    if (this == FAILED) {
      run.send("note", "n1");
      run.commit(createCommit().setStatusValue(createPayload("failing")));
      run.closeMailbox();
    }
    if (this != FAILED) {
      // It ends the last read, so the failure leaves no dead letter.
      run.openWait(createWait("customs").setTimeoutMs(0));
    }
    run.fail();
    return run;
  }

  private static TestRun createKey(TestPartition partition) {
    TestRun key = partition.getRun(Keys.formatRecordId("parcel"));
    var claim =
        ClaimKey.newBuilder()
            .setOperation(KEY_OPERATION_CLAIM)
            .setMember(KeyMember.newBuilder().setRunId(RUN_ID).setInstanceId(1).setClaimId(1));
    key.send(
        createSend("scan", "s1").setKey(KeyAddress.newBuilder().setKey("parcel").setBuffer(true)));
    key.apply(Command.newBuilder().setClaimKey(claim));
    return key;
  }

  private static HistoryEntry createMarker(MarkerKind kind, String name, long value) {
    return HistoryEntry.newBuilder()
        .setMarker(MarkerEntry.newBuilder().setKind(kind).setName(name).setValue(value))
        .build();
  }
}
