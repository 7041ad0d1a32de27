package dev.mailrun.engine;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createEntry;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStart;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.EventState.EVENT_STATE_FORWARDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.CloseMailboxEntry;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.SlotRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Counts store operations and bytes, which unlike time are the same on every machine. */
class StoreCostTest {
  private static final int LONG_RUN_LENGTH = 100_000;

  private TestPartition partition = new TestPartition(InlineLimits.DEFAULT);
  private TestRun run = partition.startRun("shipment-12345678");

  @Test
  void sendAndCommitCostOneReadAndOneWrite() {
    run.openWait(createWait("payment").setTimeoutMs(3_600_000));
    evictAll();

    partition.now += 5;
    run.send(createSend("payment", "r1").setPayload(createPayload("x".repeat(256))));
    run.commit(
        createCommit(
            createStep("book", "true"),
            createEntry(createWait("customs").setTimeoutMs(3_600_000))));

    assertThat(partition.writeCheckpoint().getMutations())
        .extracting(WriteBatch.Mutation::table)
        .containsExactly(Table.RUNS);
    assertThat(partition.store.readCount).isEqualTo(1);
  }

  @Test
  void onlyTheFirstPayloadsOfSomeKilobytesAreInline() {
    List<Integer> externalCounts = new ArrayList<>();
    for (int sizeBytes : List.of(4097, 4096, 2000, 2097, 2096, 513, 512)) {
      run.send(createSend("a", "r" + sizeBytes).setPayload(createPayload("x".repeat(sizeBytes))));
      partition.writeCheckpoint();
      externalCounts.add(partition.store.getKeyCount(Table.PAYLOADS));
    }

    assertThat(externalCounts).containsExactly(1, 1, 1, 2, 2, 3, 3);
    assertThat(partition.store.getKeyCount(Table.OVERFLOW)).isZero();
  }

  @Test
  void duplicateAndPrematureExpiryWriteNothing() {
    run.send("a", "r1");
    run.openWait(createWait("b").setTimeoutMs(10));
    evictAll();

    run.send("a", "r1");
    run.expire();

    assertThat(partition.engine.getDirtyBytes()).isZero();
    assertThat(partition.writeCheckpoint().getMutations()).isEmpty();
  }

  @Test
  void idleRunTakesUnder200BytesWithItsIndexKeys() {
    run.openWait(createWait("payment").setTimeoutMs(86_400_000).setCloseOnTimeout(true));

    assertThat(partition.writeCheckpoint().getSizeBytes()).isLessThan(200);
  }

  @Test
  void commandsOnALongRunHaveBoundedCost() {
    for (int index = 0; index < LONG_RUN_LENGTH; index++) {
      run.send("name-" + index % 1000, "r" + index);
      run.commit(createCommit(createStep("step", "1")));
    }

    assertCost(
        8,
        () -> assertThat(run.send("name-7", "new").getSequence()).isEqualTo(LONG_RUN_LENGTH + 1));
    assertCost(4, () -> assertThat(run.send("name-0", "r77000").getSequence()).isEqualTo(77_001));
    assertCost(
        8,
        () ->
            assertThat(
                    run.openWait(createWait("name-999"))
                        .getResolvedEntry()
                        .getWait()
                        .getEvents(0)
                        .getSequence())
                .isEqualTo(1000));
    assertCost(
        4, () -> assertThat(run.buildTask(0, LONG_RUN_LENGTH).getHistoryCount()).isEqualTo(1));
    assertCost(
        1100,
        () ->
            assertThat(HistoryBlocks.expandTask(run.buildTask(0, 0)).getHistoryCount())
                .isEqualTo(1024));
    assertCost(8, run::complete);
    assertThat(run.describe().getDeadLetterCount()).isEqualTo(LONG_RUN_LENGTH);
    partition.now += PartitionEngine.DEFAULT_POLICY.getHistoryRetentionMs();
    assertCost(600, run::purge);
  }

  @Test
  void continueAsNewLeavesTheEventsOfInlineEntriesToThePurge() {
    IntStream.range(0, 2000).forEach(index -> run.send("scan", "r" + index));
    for (int batch = 0; batch < 20; batch++) {
      run.openWait(createWait("scan").setMaxEvents(100));
    }

    assertCost(30, run::continueAsNew);
    assertCost(600, run::purge);

    partition.runBackgroundWork();
    assertThat(run.getEvent(1).hasPayload()).isFalse();
    assertThat(run.getEvent(1900).hasPayload()).isFalse();
    assertCost(230, () -> run.openWait(createWait("scan")));
    run.send("scan", "last");
    assertCost(230, run::continueAsNew);
    assertThat(run.getEvent(2000).hasPayload()).isFalse();
  }

  @Test
  void largeMailboxIsDrainedInPages() {
    IntStream.range(0, 2500).forEach(index -> run.send("name-" + index % 20, "r" + index));

    List<MailboxEvent> events = new ArrayList<>();
    CloseMailboxEntry page;
    do {
      page = run.closeMailbox().getResolvedEntry().getCloseMailbox();
      assertThat(page.getEventsCount()).isLessThanOrEqualTo(Limits.MAX_OUTCOME_EVENTS);
      events.addAll(page.getEventsList());
    } while (page.getHasMore());

    assertThat(events.stream().map(MailboxEvent::getSequence).toList())
        .isEqualTo(LongStream.rangeClosed(1, 2500).boxed().toList());
  }

  @Test
  void batchOfLargeEventsEndsAtThePageSize() {
    IntStream.range(0, 5)
        .forEach(
            index ->
                run.send(
                    createSend("a", "r" + index).setPayload(createPayload("x".repeat(600_000)))));

    run.openWait(createWait("a").setMaxEvents(100));

    assertThat(run.getLastSequences()).containsExactly(1L, 2L);
  }

  @Test
  void forwardIsFoundBehindManyDiscardedEvents() {
    run.setUnreadEventPolicy("refund", "scan");
    IntStream.range(0, 5000).forEach(index -> run.send("scan", "r" + index));
    run.send("payment", "late");

    assertCost(1100, run::complete);
    partition.runBackgroundWork();

    assertThat(run.getEvent(5001).getState()).isEqualTo(EVENT_STATE_FORWARDED);
  }

  @Test
  void runThatIsPartlyDeletedIsAbsentButCannotBeStartedYet() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunRetentionMs(0));
    run.setUnreadEventPolicy("", "scan");
    IntStream.range(0, 2000).forEach(index -> run.send("scan", "r" + index));
    run.complete();

    assertCost(600, run::purge);

    assertThat(run.send("scan", "r1999").getCode()).isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
    assertThat(run.start(createStart("shipment")).getCode()).isEqualTo(RESULT_CODE_UNAVAILABLE);
    partition.runBackgroundWork();
    assertThat(partition.store.dumpContents()).isEmpty();
  }

  private void assertCost(int maxOperationCount, Runnable action) {
    evictAll();
    action.run();
    assertThat(partition.store.readCount).as("reads").isLessThanOrEqualTo(maxOperationCount);
    assertThat(partition.writeCheckpoint().getMutations().size())
        .as("writes")
        .isLessThanOrEqualTo(maxOperationCount);
  }

  private void evictAll() {
    partition.restart(SlotRange.ALL);
    partition.store.readCount = 0;
  }

  @Test
  void decodeFailuresOfSealedEventsReadEachBlockGroupOnce() {
    var partition = new TestPartition(InlineLimits.DEFAULT);
    TestRun run = partition.startRun("collector");
    int eventCount = 2_000;
    for (int index = 0; index <= eventCount; index++) {
      run.send("payment", "r" + index);
    }
    int batchCount = 8;
    for (int index = 0; index <= batchCount; index++) {
      run.openWait(Commands.createWait("payment").setMaxEvents(eventCount / batchCount));
    }
    partition.runBackgroundWork();
    partition.writeCheckpoint();
    CommitTask.Builder commit = Commands.createCommit();
    for (int index = 0; index < eventCount; index++) {
      // Consecutive failures are in different groups.
      commit.addEntries(Commands.createDecodeFailure(1 + index / 2 + index % 2 * eventCount / 2));
    }
    partition.store.payloadReadCount = 0;
    run.commit(commit);

    assertThat(partition.store.payloadReadCount).isBetween(1L, (long) batchCount);
    assertThat(run.describe().getDeadLetterCount()).isEqualTo(eventCount);
    assertThat(run.getEvent(eventCount).getPayload())
        .isEqualTo(Commands.createPayload("payload of r" + (eventCount - 1)));
  }
}
