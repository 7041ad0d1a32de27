package dev.mailrun.engine.mailbox;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createEntry;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.SlotRange;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BacklogTest {
  private static final int WINDOW_EVENT_COUNT = 64;

  private final TestPartition partition = new TestPartition(InlineLimits.DEFAULT);
  private final TestRun run = partition.startRun("run");
  private int prefetchCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendToABacklogOfAnyLengthWritesNoMoreThanOneThatIsRead(boolean hasHistory) {
    TestRun reader = hasHistory ? run : partition.startRun("reader");
    reader.openWait(createWait("scan"));
    long readerBytes = 0;
    for (int sequence = 1; sequence <= WINDOW_EVENT_COUNT; sequence++) {
      reader.send(createScan(sequence));
      reader.commit(createCommit(createStep("store", "1"), createEntry(createWait("scan"))));
      readerBytes += partition.writeCheckpoint().getSizeBytes();
    }

    for (int first = WINDOW_EVENT_COUNT + 1; first < 2_000; first += WINDOW_EVENT_COUNT) {
      long backlogBytes = 0;
      for (int sequence = first; sequence < first + WINDOW_EVENT_COUNT; sequence++) {
        partition.now += 60_000;
        assertThat(run.send(createScan(sequence)).getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
        backlogBytes += partition.writeCheckpoint().getSizeBytes();
      }
      assertThat(backlogBytes).as("bytes from event %d", first).isLessThan(readerBytes);
    }
  }

  @Test
  void burstThatIsReadAtOnceStaysInTheRecord() {
    for (int sequence = 1; sequence <= 6; sequence++) {
      run.send(createScan(sequence));
    }
    partition.writeCheckpoint();

    assertThat(partition.store.getKeyCount(Table.OVERFLOW)).isZero();
  }

  @Test
  void newSendReadsOnlyTheRecord() {
    for (int sequence = 1; sequence <= 200; sequence++) {
      partition.now += 60_000;
      applyWithoutStoreReads(Command.newBuilder().setSend(createScan(sequence)));
    }

    assertThat(prefetchCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 300})
  void duplicatesAreFoundWithAndBeyondTheFingerprints(int readCount) {
    int eventCount = 600;
    sendScans(eventCount);
    for (int index = 0; index < readCount; index++) {
      run.openWait(createWait("scan"));
    }

    for (int sequence = 1; sequence <= eventCount; sequence++) {
      CommandResult result =
          applyWithoutStoreReads(Command.newBuilder().setSend(createScan(sequence)));
      assertThat(result.getCode()).isEqualTo(RESULT_CODE_DUPLICATE);
      assertThat(result.getSequence()).isEqualTo(sequence);
      assertThat(result.getConflict()).isFalse();
      assertThat(run.send(createScan(sequence).setPayload(createPayload("other"))).getConflict())
          .isTrue();
    }
  }

  @Test
  void waitsReadEachBatchOnceAndNeedNoPurge() {
    int eventCount = 600;
    sendScans(eventCount);

    for (int sequence = 1; sequence <= eventCount; sequence++) {
      assertNextEvent(sequence);
      assertThat(run.getDueTime(Table.RETENTION)).isEqualTo(Long.MAX_VALUE);
    }
    partition.writeCheckpoint();

    assertThat(prefetchCount).isBetween(1, eventCount / 4);
    assertThat(partition.store.getKeyCount(Table.OVERFLOW))
        .as("pages")
        .isEqualTo(eventCount / InlineLimits.DEFAULT.seal().pageEventCount());
  }

  @Test
  void singleWaitsNeedNoPurgeOnceALargeOutcomeIsSealed() {
    sendScans(400);
    run.openWait(createWait("scan").setMaxEvents(150));
    for (int sequence = 151; sequence <= 200; sequence++) {
      assertNextEvent(sequence);
      partition.runBackgroundWork();
    }

    for (int sequence = 201; sequence <= 400; sequence++) {
      assertNextEvent(sequence);
      assertThat(run.getDueTime(Table.RETENTION)).isEqualTo(Long.MAX_VALUE);
    }
  }

  @Test
  void backlogOfAClosedRunBecomesDeadLettersAndIsPurged() {
    int eventCount = 300;
    sendScans(eventCount);
    run.send(createSend("scan", "large").setPayload(createPayload("x".repeat(5_000))));
    for (int sequence = eventCount + 2; sequence < eventCount + 10; sequence++) {
      run.send(createScan(sequence));
    }
    run.terminate();
    partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
    partition.runBackgroundWork();

    assertThat(partition.listDeadLetters(1_000)).hasSize(eventCount + 9);
    assertThat(run.getEvent(100).getPayload()).isEqualTo(createScan(100).getPayload());
    for (int sequence = 1; sequence < eventCount + 10; sequence++) {
      run.acknowledge(sequence);
    }
    partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
    partition.runBackgroundWork();
    assertThat(partition.store.dumpContents()).isEmpty();
  }

  private void assertNextEvent(int sequence) {
    var commit = createCommit(createStep("store", "1"), createEntry(createWait("scan")));
    CommandResult result =
        applyWithoutStoreReads(Command.newBuilder().setCommit(run.addFence(commit)));
    MailboxEvent event = result.getResolvedEntry().getWait().getEvents(0);
    assertThat(event.getSequence()).isEqualTo(sequence);
    assertThat(event.getPayload()).isEqualTo(createScan(sequence).getPayload());
  }

  private void sendScans(int eventCount) {
    for (int sequence = 1; sequence <= eventCount; sequence++) {
      partition.now += 60_000;
      run.send(createScan(sequence));
    }
  }

  /** Applies a command to the stored run, after its prefetch if it has one. */
  private CommandResult applyWithoutStoreReads(Command.Builder builder) {
    partition.restart(SlotRange.ALL);
    partition.beginBatch();
    Command command = builder.setRunId(run.runId()).build();
    RunHandle handle = partition.engine.pinRun(run.runId());
    handle.completeLoad(partition.store.get(Table.RUNS, handle.getKey()));
    ItemPrefetch prefetch = partition.engine.createCommandPrefetch(handle, command);
    if (prefetch != null) {
      prefetchCount++;
      prefetch.readItems(partition.store, sizeBytes -> true);
    }
    partition.store.readCount = 0;
    CommandResult result =
        prefetch == null
            ? partition.applyToHandle(handle, command)
            : prefetch.callWithItems(() -> partition.applyToHandle(handle, command));
    handle.unpin();
    assertThat(partition.store.readCount).isZero();
    return result;
  }

  /** Returns an event of 1 KB, which compresses to about a third. */
  private static SendEvent.Builder createScan(int sequence) {
    byte[] randomBytes = new byte[240];
    new Random(sequence).nextBytes(randomBytes);
    String data = Base64.getEncoder().encodeToString(randomBytes) + "x".repeat(700);
    return createSend("scan", "scan-" + sequence).setPayload(createPayload(data));
  }
}
