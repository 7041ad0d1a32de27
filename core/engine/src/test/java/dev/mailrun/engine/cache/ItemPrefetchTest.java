package dev.mailrun.engine.cache;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.Commands;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.SealLimits;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.CloseMailboxEntry;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.ListEvents;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TerminateRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ItemPrefetchTest {
  private static final int EVENT_COUNT = 100;
  private static final int LONG_RUN_EVENT_COUNT = 3_000;
  private static final Command PURGE =
      Command.newBuilder().setPurge(PurgeRun.getDefaultInstance()).build();
  private static final Query LIST_EVENTS =
      Query.newBuilder().setListEvents(ListEvents.getDefaultInstance()).build();

  private final TestPartition partition = new TestPartition(InlineLimits.DEFAULT);
  private final TestRun run = partition.startRun("shipment-1");

  @Test
  void shortRunNeedsNoPrefetch() {
    run.send("a", "r0");
    RunHandle handle = evictAndPin();

    assertThat(partition.engine.createTaskPrefetch(handle, 0, 0)).isNull();
    assertThat(partition.engine.createQueryPrefetch(handle, LIST_EVENTS)).isNull();
  }

  @Test
  void bufferedPayloadNeedsNoPrefetch() {
    run.openWait(createWait("a"));
    RunHandle handle = evictAndPin();
    run.send(createSend("a", "r0").setPayload(createPayload("x".repeat(5000))));

    assertThat(partition.engine.createTaskPrefetch(handle, 0, 0)).isNull();
    partition.writeCheckpoint();
    assertThat(partition.engine.createTaskPrefetch(handle, 0, 0)).isNotNull();
  }

  @Test
  void prefetchedTaskNeedsNoStoreRead() {
    sendLargeEvents();
    readEvents();
    Task expected = run.buildTask(0, 0).build();
    RunHandle handle = evictAndPin();
    ItemPrefetch prefetch = partition.engine.createTaskPrefetch(handle, 0, 0);
    prefetch.readItems(partition.store, sizeBytes -> true);
    assertThat(partition.store.readCount).isGreaterThan(EVENT_COUNT);
    partition.store.readCount = 0;

    Task task = prefetch.callWithItems(() -> partition.engine.buildTask(handle, 0, 0).build());

    assertThat(task).isEqualTo(expected);
    assertThat(partition.store.readCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeAfterThePrefetchIsVisible(boolean stored) {
    sendLargeEvents();
    RunHandle handle = evictAndPin();
    ItemPrefetch prefetch = partition.engine.createQueryPrefetch(handle, LIST_EVENTS);
    prefetch.readItems(partition.store, sizeBytes -> true);
    readEvents();
    if (stored) {
      partition.writeCheckpoint();
    }

    assertThat(
            prefetch
                .callWithItems(() -> partition.engine.query(handle, LIST_EVENTS))
                .getEventsList())
        .hasSize(EVENT_COUNT)
        .extracting(MailboxEvent::getState)
        .containsOnly(EVENT_STATE_READ);
  }

  @Test
  void prefetchToleratesTheItemsOfALaterRunWithTheSameId() {
    run.commit(createCommit(createStep("step", "x".repeat(20_000))));
    RunHandle handle = evictAndPin();
    ItemPrefetch prefetch = partition.engine.createTaskPrefetch(handle, 0, 0);
    run.complete();
    partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
    partition.runBackgroundWork();
    partition
        .startRun(run.runId())
        .send(createSend("a", "r").setPayload(createPayload("w".repeat(20_000))));
    partition.writeCheckpoint();

    prefetch.readItems(partition.store, sizeBytes -> true);

    Task task = prefetch.callWithItems(() -> partition.engine.buildTask(handle, 0, 0).build());
    assertThat(task.getHistoryLength()).isZero();
  }

  @Test
  void laterRunWithTheSameIdDoesNotGetAPrefetchedPayload() {
    run.commit(createCommit(createStep("step", "x".repeat(100_000))));
    RunHandle handle = evictAndPin();
    ItemPrefetch prefetch = partition.engine.createTaskPrefetch(handle, 0, 0);
    prefetch.readItems(partition.store, sizeBytes -> true);
    run.complete();
    partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
    partition.runBackgroundWork();
    partition.startRun(run.runId()).commit(createCommit(createStep("later", "y".repeat(100_000))));
    partition.writeCheckpoint();

    Task task = prefetch.callWithItems(() -> partition.engine.buildTask(handle, 0, 0).build());

    assertThat(HistoryBlocks.expand(task.getHistoryList()).getFirst().getStep().getName())
        .isEqualTo("later");
  }

  @Test
  void prefetchToleratesItemsThatAreNotStoredYet() {
    sendLargeEvents();
    partition.beginCheckpoint();
    RunHandle handle = partition.engine.pinRun(run.runId());
    ItemPrefetch prefetch = partition.engine.createQueryPrefetch(handle, LIST_EVENTS);
    prefetch.readItems(partition.store, sizeBytes -> true);

    assertThat(
            prefetch
                .callWithItems(() -> partition.engine.query(handle, LIST_EVENTS))
                .getEventsList())
        .hasSize(EVENT_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"new, RESULT_CODE_ACCEPTED", "r90, RESULT_CODE_DUPLICATE"})
  void prefetchedSendNeedsNoStoreRead(String referenceId, ResultCode expectedCode) {
    sendEventsWithReferenceKeys();

    CommandResult result =
        applyWithPrefetch(Command.newBuilder().setSend(createSend("a", referenceId)));

    assertThat(result.getCode()).isEqualTo(expectedCode);
    assertThat(partition.store.readCount).isZero();
  }

  @Test
  void prefetchedBatchWaitNeedsNoStoreRead() {
    sendLargeEvents();
    var wait = HistoryEntry.newBuilder().setWait(createWait("a").setMaxEvents(EVENT_COUNT));
    var commit =
        CommitTask.newBuilder().setInstanceId(run.describe().getInstanceId()).addEntries(wait);

    CommandResult result = applyWithPrefetch(Command.newBuilder().setCommit(commit));

    assertThat(result.getResolvedEntry().getWait().getEventsList()).hasSize(EVENT_COUNT);
    assertThat(partition.store.readCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 256})
  void prefetchedCommandsOfARunWithManyNamesNeedNoStoreRead(int nameCount) {
    var wait = createWait("last").setMaxEvents(nameCount);
    for (int index = 1; index < nameCount; index++) {
      run.send("child-" + (nameCount - index), "r" + index);
      wait.addNames("child-" + index);
    }

    applyWithPrefetch(Command.newBuilder().setSend(createSend("last", "r0")));
    assertThat(partition.store.readCount).as("reads of the send").isZero();
    var commit = run.addFence(createCommit(Commands.createEntry(wait)));
    CommandResult result = applyWithPrefetch(Command.newBuilder().setCommit(commit));

    assertThat(result.getResolvedEntry().getWait().getEventsList()).hasSize(nameCount);
    assertThat(partition.store.readCount).as("reads of the wait").isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void referenceIdThatWasAbsentAtThePrefetchIsStillDeduplicated(boolean stored) {
    sendEventsWithReferenceKeys();
    RunHandle handle = evictAndPin();
    Command send = Command.newBuilder().setSend(createSend("a", "new")).build();
    ItemPrefetch prefetch = loadAndPrefetch(handle, send);
    run.send("a", "new");
    if (stored) {
      partition.writeCheckpoint();
    }

    assertThat(prefetch.callWithItems(() -> partition.applyToHandle(handle, send)).getCode())
        .isEqualTo(ResultCode.RESULT_CODE_DUPLICATE);
  }

  @Test
  void prefetchedPurgesOfAnEarlierGenerationNeedNoStoreRead() {
    sendAndReadBatches();
    run.openWait(createWait("absent").setTimeoutMs(0));
    run.continueAsNew();

    purgeWithoutStoreReads();

    assertThat(run.getEvent(1).hasPayload()).isFalse();
    assertThat(run.getEvent(LONG_RUN_EVENT_COUNT).hasPayload()).isFalse();
  }

  @Test
  void prefetchedPurgesDeleteAClosedRunWithoutStoreReads() {
    sendAndReadBatches();
    run.complete();

    partition.now += PartitionEngine.DEFAULT_POLICY.getHistoryRetentionMs();
    purgeWithoutStoreReads();
    partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
    purgeWithoutStoreReads();

    partition.writeCheckpoint();
    assertThat(partition.store.dumpContents()).isEmpty();
  }

  @Test
  void purgeThatWasPrefetchedBeforeEarlierPurgesDeletesEverything() {
    sendAndReadBatches();
    run.complete();
    partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
    RunHandle handle = evictAndPin();
    handle.completeLoad(partition.store.get(Table.RUNS, handle.getKey()));
    ItemPrefetch prefetch = partition.engine.createCommandPrefetch(handle, PURGE);
    run.purge();
    run.purge();
    partition.writeCheckpoint();

    prefetch.readItems(partition.store, sizeBytes -> true);
    prefetch.callWithItems(() -> partition.applyToHandle(handle, PURGE));
    partition.runBackgroundWork();

    assertThat(partition.store.dumpContents()).isEmpty();
  }

  @Test
  void prefetchedTerminationNeedsNoStoreRead() {
    sendLargeEvents();
    run.openWait(createWait("a").setMaxEvents(EVENT_COUNT));

    applyWithPrefetch(Command.newBuilder().setTerminate(TerminateRun.getDefaultInstance()));

    assertThat(partition.store.readCount).isZero();
    assertThat(run.describe().getDeadLetterCount()).isEqualTo(EVENT_COUNT);
  }

  @Test
  void prefetchedClosingOfTheMailboxNeedsNoStoreRead() {
    sendLargeEvents();
    var entry = HistoryEntry.newBuilder().setCloseMailbox(CloseMailboxEntry.getDefaultInstance());
    var commit = run.addFence(Commands.createCommit(entry.build()));

    CommandResult result = applyWithPrefetch(Command.newBuilder().setCommit(commit));

    assertThat(result.getResolvedEntry().getCloseMailbox().getEventsList()).hasSize(EVENT_COUNT);
    assertThat(partition.store.readCount).isZero();
  }

  private void sendAndReadBatches() {
    for (int index = 1; index <= LONG_RUN_EVENT_COUNT; index++) {
      run.send("a", "r" + index);
      // The record cannot hold such an outcome, so no command seals it.
      if (index % EVENT_COUNT == 0) {
        run.openWait(createWait("a").setMaxEvents(EVENT_COUNT));
      }
    }
  }

  private void purgeWithoutStoreReads() {
    int purgeCount = 0;
    for (; run.getDueTime(Table.RETENTION) <= partition.now; purgeCount++) {
      applyWithPrefetch(PURGE.toBuilder());
      assertThat(partition.store.readCount).as("reads of purge %d", purgeCount).isZero();
    }
    assertThat(purgeCount).isGreaterThan(1);
  }

  /** Leaves in the store's read count only the reads of the command itself. */
  private CommandResult applyWithPrefetch(Command.Builder builder) {
    RunHandle handle = evictAndPin();
    Command command = builder.build();
    ItemPrefetch prefetch = loadAndPrefetch(handle, command);
    partition.store.readCount = 0;
    partition.beginBatch();
    return prefetch.callWithItems(() -> partition.applyToHandle(handle, command));
  }

  private ItemPrefetch loadAndPrefetch(RunHandle handle, Command command) {
    handle.completeLoad(partition.store.get(Table.RUNS, handle.getKey()));
    ItemPrefetch prefetch = partition.engine.createCommandPrefetch(handle, command);
    prefetch.readItems(partition.store, sizeBytes -> true);
    return prefetch;
  }

  private void sendLargeEvents() {
    for (int index = 0; index < EVENT_COUNT; index++) {
      run.send(createSend("a", "r" + index).setPayload(createPayload("x".repeat(5000) + index)));
    }
  }

  private void sendEventsWithReferenceKeys() {
    sendLargeEvents();
    for (int index = 0; index < SealLimits.DEFAULT.getBacklogFingerprintCount(); index++) {
      run.send("a", "later" + index);
    }
  }

  private void readEvents() {
    for (int index = 0; index < EVENT_COUNT; index++) {
      run.openWait(createWait("a"));
    }
  }

  private RunHandle evictAndPin() {
    partition.restart(SlotRange.ALL);
    partition.store.readCount = 0;
    return partition.engine.pinRun(run.runId());
  }
}
