package dev.mailrun.engine.erasure;

import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ERASE_REFUSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.Commands;
import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.Policies;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.restore.ArchiveBackups;
import dev.mailrun.protocol.ChangeFilter;
import dev.mailrun.protocol.ChangeRange;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.EraseRun;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.FeedStatus;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.feed.FeedPositions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureTest extends EngineTestBase {
  private static final String SECRET = "Xq7Zk2Vw9";

  private CommandResult erase(EraseRun.Builder request) {
    return run.apply(Command.newBuilder().setErase(request));
  }

  private static SendEvent.Builder createSend(String key, int index) {
    return SendEvent.newBuilder()
        .setName(index % 2 == 0 ? "read" : "unread")
        .setReferenceId(Keys.formatReference(key, "r" + index))
        .setPayload(createPayload(SECRET + " ".repeat(index % 7 == 0 ? 6_000 : 0)));
  }

  /** A forwarded event has the reference ID that a send to a key gets. */
  private CommandResult forward(String key, int index) {
    return run.send(createSend(key, index).setTargetInstanceId(run.describe().getInstanceId()));
  }

  private boolean hasStoredSecret() {
    partition.writeCheckpoint();
    return partition.exportRows().stream().anyMatch(row -> row.toString().contains(SECRET));
  }

  /**
   * The events are inline, paged, in the backlog or spilled, and the run is mutable or archived.
   */
  @ParameterizedTest
  @CsvSource({"2, 0", "2, 4", "120, 0", "120, 1", "120, 4", "2200, 1", "2200, 4"})
  void erasesAnyRunAndStillDeduplicatesByKey(int eventCount, int ageDays) {
    run.setUnreadEventPolicy("", "unread");
    for (int index = 0; index < eventCount; index++) {
      forward(SECRET, index);
      if (index < eventCount / 2 && index % 2 == 0) {
        run.openWait(createWait("read"));
      }
      partition.now += 100;
    }
    run.setUnreadEventPolicy("", "read", "unread");
    run.complete();
    if (ageDays > 0) {
      partition.now += Duration.ofDays(ageDays).toMillis();
      partition.runBackgroundWork();
    }
    List<EventState> states = run.getEventStates();
    assertThat(hasStoredSecret()).isTrue();

    assertThat(erase(EraseRun.newBuilder()).getCode()).isIn(RESULT_CODE_OK, RESULT_CODE_QUEUED);
    assertThat(forward(SECRET, eventCount - 1).getCode()).isEqualTo(RESULT_CODE_DUPLICATE);
    partition.runBackgroundWork();

    assertThat(hasStoredSecret()).isFalse();
    assertThat(erase(EraseRun.newBuilder()).getCode()).isEqualTo(RESULT_CODE_OK);
    assertThat(run.getEventStates()).isEqualTo(states);
    for (int index = 0; index < eventCount; index += 13) {
      CommandResult duplicate = forward(SECRET, index);
      assertThat(duplicate.getSequence()).isEqualTo(index + 1);
      assertThat(duplicate.getConflictUnknown()).isTrue();
      assertThat(forward("other", index).getCode()).isEqualTo(RESULT_CODE_RUN_CLOSED);
    }
    partition.now += Duration.ofDays(31).toMillis();
    partition.runBackgroundWork();
    assertThat(partition.exportRows()).isEmpty();
  }

  @Test
  void refusesWhileDataIsNeededOrAPreconditionFails() {
    assertRefused(EraseRun.newBuilder(), "open");
    run.send("payment", "p1");
    run.sendToRun("other", "note");
    run.terminate();
    assertRefused(EraseRun.newBuilder(), "dead letters");
    run.acknowledge(1);
    assertRefused(EraseRun.newBuilder(), "pending deliveries");
    partition.startRun("other");
    run.deliverNext();
    assertRefused(EraseRun.newBuilder().setInstanceId(1), "instanceId");
    assertRefused(EraseRun.newBuilder().setClosedAt(1), "closedAt");
    assertThat(erase(EraseRun.newBuilder().setDryRun(true)).getCode()).isEqualTo(RESULT_CODE_OK);
    assertThat(run.describe().getErasedAt()).isZero();
    assertThat(partition.engine.getFirstErasureTime()).isZero();
  }

  @Test
  void erasesARestoredHistoryThatItsRunNoLongerNames() {
    run.send(createSend("key", 0).setReferenceId("r"));
    run.openWait(createWait("read"));
    run.complete();
    partition.runBackgroundWork();
    List<RunRow> rows = new ArrayList<>(partition.exportRows());
    rows.removeIf(row -> row.getItemKind() != ArchiveBackups.HISTORY_KIND);
    long laterTime = partition.now + Duration.ofDays(4).toMillis();
    partition.now = laterTime;
    partition.beginBatch();
    rows.addAll(partition.exportRows());
    partition = mode.createPartition();
    partition.now = laterTime;
    partition.setPolicy(
        PartitionEngine.DEFAULT_POLICY.toBuilder()
            .setHistoryRetentionMs(Duration.ofDays(9).toMillis()));
    partition.restoreRows(rows, PartitionEngine.STATE_MACHINE_VERSION);
    run = partition.getRun(run.runId());
    assertThat(run.describe().getHistoryPurged()).isTrue();
    assertThat(hasStoredSecret()).isTrue();

    assertThat(erase(EraseRun.newBuilder()).getCode()).isEqualTo(RESULT_CODE_OK);

    assertThat(hasStoredSecret()).isFalse();
  }

  @Test
  void erasureOfAPurgedRunStillCausesAScrub() {
    Command.Builder erase = Command.newBuilder().setErase(EraseRun.getDefaultInstance());
    assertThat(partition.getRun("purged").apply(erase).getCode())
        .isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
    assertThat(partition.engine.getFirstErasureTime()).isPositive();
  }

  @Test
  void erasureOfARunWithoutLinksRequiresAScrubOfAllPartitions() {
    run.complete();
    assertThat(partition.engine.getRequiredScrubNumber()).isZero();

    erase(EraseRun.newBuilder());

    assertThat(partition.engine.getRequiredScrubNumber()).isPositive();
  }

  @Test
  void laterErasureRequiresAnotherScrubAlthoughThePolicyLacksTheFirst() {
    Command.Builder erase = Command.newBuilder().setErase(EraseRun.getDefaultInstance());
    partition.getRun("purged").apply(erase);
    long firstNumber = partition.engine.getRequiredScrubNumber();

    partition.now += 1_000;
    partition.getRun("purged").apply(erase);

    assertThat(partition.engine.getRequiredScrubNumber()).isGreaterThan(firstNumber);
  }

  @Test
  void eachErasureOfAPurgedRunRequiresAScrubOfAllPartitions() {
    Command.Builder erase = Command.newBuilder().setErase(EraseRun.getDefaultInstance());
    for (int count = 0; count < 2; count++) {
      partition.getRun("purged").apply(erase);
      partition.restart(SlotRange.ALL);
      long number = partition.engine.getRequiredScrubNumber();
      PartitionPolicy policy = partition.engine.getPolicy();
      assertThat(number).isGreaterThan(policy.getScrubNumber());
      assertThat(Policies.isOlder(policy, policy.toBuilder().setScrubNumber(number).build()))
          .isTrue();
      partition.setPolicy(policy.toBuilder().setScrubNumber(number));
      partition.beginBatch();
      assertThat(partition.engine.getRequiredScrubNumber()).isEqualTo(number);
    }

    TestPartition other = mode.createPartition();
    other.setPolicy(partition.engine.getPolicy().toBuilder());
    other.beginBatch();
    assertThat(other.engine.getFirstErasureTime()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {29, 40})
  void erasesTheLabelsThatALateAcknowledgementAddsToTheFeed(int ageDays) {
    run = partition.getRun("labelled");
    run.start(Commands.createStart("w").addLabels("customer:" + SECRET));
    run.send("payment", "p1");
    run.terminate();
    partition.now += Duration.ofDays(ageDays).toMillis();
    partition.runBackgroundWork();
    run.acknowledge(1);
    partition.now += Duration.ofDays(2).toMillis();
    partition.runBackgroundWork();
    assertThat(readFeed()).contains(SECRET);

    erase(EraseRun.newBuilder());
    partition.runBackgroundWork();

    assertThat(readFeed()).contains("acknowledge").doesNotContain(SECRET);
  }

  private String readFeed() {
    partition.beginBatch();
    FeedStatus status = partition.engine.getFeedStatus();
    ChangeRange range =
        ChangeRange.newBuilder()
            .setStart(FeedPositions.create(status.getMinTime(), 0, 0))
            .setEnd(status.getEnd())
            .setFilter(ChangeFilter.newBuilder().setEndSlot(Slots.COUNT))
            .setMaxCount(100)
            .setMaxBytes(1 << 20)
            .build();
    return partition.engine.createFeedScan(range).readSlice(partition.store).toString();
  }

  private void assertRefused(EraseRun.Builder request, String reason) {
    CommandResult result = erase(request);
    assertThat(result.getCode()).isEqualTo(RESULT_CODE_ERASE_REFUSED);
    assertThat(result.getMessage()).contains(reason);
    assertThat(run.describe().getErasedAt()).isZero();
  }
}
