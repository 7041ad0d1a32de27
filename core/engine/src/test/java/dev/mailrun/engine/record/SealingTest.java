package dev.mailrun.engine.record;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createDecodeFailure;
import static dev.mailrun.engine.Commands.createEntry;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.Commands;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.SealLimits;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.ScopeRecord;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.SkippedRanges;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Task;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class SealingTest {
  private static final InlineLimits NEVER_SEALED =
      new InlineLimits(1 << 20, 0, 1 << 30, 100, new SealLimits(1 << 20, 4, 0, 16, 0));

  private TestPartition partition = new TestPartition(InlineLimits.DEFAULT);

  @Property(tries = 150, shrinking = ShrinkingMode.OFF)
  void sealingChangesNoAnswerAndLeavesNoKey(@ForAll long seed) {
    var random = new Random(seed);
    var seal =
        new SealLimits(
            random.nextInt(40),
            random.nextInt(1, 4),
            random.nextInt(600),
            random.nextInt(1, 5),
            random.nextInt(20));
    partition =
        new TestPartition(
            new InlineLimits(
                random.nextInt(60), random.nextInt(400), random.nextInt(900), 2, seal));
    TestRun run = partition.startRun("run");
    TestRun expected = new TestPartition(NEVER_SEALED).startRun("run");

    for (int step = 0; step < 400; step++) {
      long commandSeed = random.nextLong();
      partition.now += random.nextInt(300);
      expected.partition().now = partition.now;
      assertThat(applyRandomCommand(run, commandSeed))
          .isEqualTo(applyRandomCommand(expected, commandSeed));
      if (random.nextInt(8) == 0) {
        partition.restart(SlotRange.ALL);
      } else if (random.nextInt(40) == 0) {
        assertSameContents(run, expected, random);
      }
    }
    assertThat(run.terminate()).isEqualTo(expected.terminate());
    assertSameContents(run, expected, random);
    partition.now += PartitionEngine.DEFAULT_POLICY.getHistoryRetentionMs();
    expected.partition().now = partition.now;
    partition.runBackgroundWork();
    assertSameContents(run, expected, random);

    partition
        .listDeadLetters(100)
        .forEach(letter -> run.acknowledge(letter.getEvent().getSequence()));
    partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
    partition.runBackgroundWork();
    assertThat(partition.store.dumpContents()).isEmpty();
  }

  @Test
  void newSendAndItsCommitReadOnlyASmallRecord() {
    TestRun run = startLoop(partition, 100);
    int readCount = 0;

    for (int index = 100; index < 200; index++) {
      evictAll();
      handleScan(run, index);
      readCount += (int) partition.store.readCount;
      assertThat(run.getDueTime(Table.RETENTION)).isEqualTo(Long.MAX_VALUE);
      assertThat(partition.callPinned("run", RunHandle::getEncodedSize)).isLessThan(13_000);
    }

    assertThat(readCount).as("one record each, and rarely a page").isBetween(100, 102);
  }

  @Test
  void taskCarriesCompressedBlocks() {
    TestRun run = startLoop(partition, 99);
    run.send(createScan(99));
    evictAll();

    Task task = run.buildTask(0, 0).build();

    assertThat(partition.store.readCount).as("the record and five groups").isEqualTo(6);
    assertThat(task.getSerializedSize()).isLessThan(30_000);
    assertThat(HistoryBlocks.computeExpandedSize(task)).isGreaterThan(100_000);
    assertThat(HistoryBlocks.expand(task.getHistoryList()))
        .hasSize(199)
        .isEqualTo(run.readHistory());
  }

  @Test
  void taskOfALoopWithStateReadsOnlyTheRecord() {
    TestRun run = partition.startRun("run");
    run.commit(createCommit(createStep("before", "true"), createEntry(createWait("scan"))));

    for (int index = 0; index < 150; index++) {
      evictAll();
      run.send(createScan(index));
      assertThat(
              (Object)
                  partition.callPinned(
                      "run", handle -> partition.engine.createTaskPrefetch(handle, 0, 0)))
          .isNull();
      List<HistoryEntry> entries = HistoryBlocks.expand(run.buildTask(0, 0).getHistoryList());
      run.commit(createCommit(createLoopRecord(1), createEntry(createWait("scan"))));

      assertThat(entries).hasSize(index == 0 ? 2 : 3);
      assertThat(partition.store.readCount).isEqualTo(1);
    }
    assertThat(partition.store.getKeyCount(Table.PAYLOADS)).isGreaterThan(2);
  }

  /** Replicas may have different compressors, and must still write the same keys. */
  @Test
  void groupBoundariesDoNotDependOnTheCompressionRatio() {
    var random = new Random(1);
    TestRun compressible = partition.startRun("run");
    TestRun incompressible = new TestPartition(InlineLimits.DEFAULT).startRun("run");
    for (int index = 0; index < 200; index++) {
      byte[] data = new byte[750];
      random.nextBytes(data);
      compressible.commit(createCommit(createStep("log", "x".repeat(1_000))));
      incompressible.commit(
          createCommit(createStep("log", Base64.getEncoder().encodeToString(data))));
      partition.runBackgroundWork();
      incompressible.partition().runBackgroundWork();
    }

    assertThat(partition.store.getKeyCount(Table.PAYLOADS))
        .isGreaterThan(5)
        .isEqualTo(incompressible.partition().store.getKeyCount(Table.PAYLOADS));
  }

  @Test
  void taskIsBoundedByItsUncompressedSize() {
    TestRun run = partition.startRun("run");
    for (int index = 0; index < 600; index++) {
      run.commit(createCommit(createStep("log", "x".repeat(3_000))));
    }
    partition.runBackgroundWork();

    Task task = run.buildTask(0, 0).build();

    assertThat(task.getHistoryList()).allMatch(HistoryEntry::hasBlock);
    assertThat(HistoryBlocks.computeExpandedSize(task))
        .isBetween(900_000, Limits.PAGE_BYTES + 2_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {32, 512, 1024})
  void duplicatesAreFoundWithAndBeyondTheFingerprints(int fingerprintCount) {
    partition =
        new TestPartition(
            new InlineLimits(
                512, 8192, 3072, 8, new SealLimits(2048, 4, 8192, 16, fingerprintCount)));
    int eventCount = 1_124;
    TestRun run = startLoopWithPurges(eventCount);
    evictAll();

    for (int index = 0; index < eventCount; index++) {
      CommandResult duplicate = run.send(createScan(index));
      assertThat(duplicate.getCode()).isEqualTo(RESULT_CODE_DUPLICATE);
      assertThat(duplicate.getSequence()).isEqualTo(index + 1);
      assertThat(duplicate.getConflict()).isFalse();
      assertThat(
              run.send(createScan(index).setPayload(createScan(index + 1).getPayload()))
                  .getConflict())
          .isTrue();
    }
  }

  @Test
  void sendAfterThousandsOfEventsReadsOneBucketAndWritesNoKeyOfItsOwn() {
    TestRun run = startLoopWithPurges(3_000);
    evictAll();

    handleScan(run, 3_000);

    assertThat(partition.store.readCount).isEqualTo(2);
    assertThat(partition.store.getKeyCount(Table.OVERFLOW)).isEqualTo(3_000 / 16);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 1_500})
  void purgeReadsNoBlockAndNoPage(int eventCount) {
    TestRun run = startLoopWithPurges(eventCount);
    run.send(createScan(eventCount));
    run.complete();
    // A delivery after the run's end keeps it out of the archive.
    run.start(Commands.createStart("late").setDeliveryStamp(partition.now + 5_000));
    evictAll();

    partition.now += PartitionEngine.DEFAULT_POLICY.getHistoryRetentionMs();
    partition.runBackgroundWork();
    partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
    partition.runBackgroundWork();

    assertThat(partition.store.readCount).isEqualTo(1);
    assertThat(partition.store.dumpContents()).isEmpty();
  }

  private static CommandResult applyRandomCommand(TestRun run, long seed) {
    var random = new Random(seed);
    String name = List.of("a", "a", "a", "b").get(random.nextInt(4));
    String data = "x".repeat(random.nextInt(random.nextInt(8) == 0 ? 900 : 3));
    long sequence = random.nextLong(1, run.describe().getEventCount() + 2);
    int choice = random.nextInt(1000);
    if (choice < 400) {
      return run.send(createSend(name, "r" + random.nextInt(300)).setPayload(createPayload(data)));
    } else if (choice < 700) {
      return run.openWait(createWait(name, "a").setMaxEvents(random.nextInt(4)));
    } else if (choice < 740) {
      int position = Math.max(run.describe().getHistoryLength() - random.nextInt(8), 0);
      return run.commit(createCommit(createLoopRecord(position)));
    } else if (choice < 800) {
      return run.commit(createCommit(createStep("step", data)));
    } else if (choice < 900) {
      return run.purge();
    } else if (choice < 940) {
      return run.commit(createCommit(createDecodeFailure(sequence)));
    } else if (choice < 985) {
      return run.acknowledge(sequence);
    } else if (choice < 998) {
      CommandResult result = run.continueAsNew();
      // Until the purges have run, a decode failure could still refer to the last generation.
      run.partition().runBackgroundWork();
      return result;
    }
    return run.closeMailbox();
  }

  private static void assertSameContents(TestRun run, TestRun expected, Random random) {
    expected.partition().runBackgroundWork();
    List<HistoryEntry> history = expected.readHistory();
    assertThat(run.readHistory()).isEqualTo(history);
    run.partition().runBackgroundWork();
    int position = random.nextInt(history.size() + 1);
    Task.Builder task = run.buildTask(run.describe().getGeneration(), position);
    if (task != null) {
      assertThat(HistoryBlocks.expandTask(task).getHistoryList())
          .isEqualTo(
              SkippedRanges.of(task.build())
                  .selectKept(
                      task.getFirstPosition(),
                      history.subList(task.getFirstPosition(), history.size())));
    }
    for (long sequence = expected.describe().getEventCount(); sequence > 0; sequence--) {
      assertThat(run.getEvent(sequence)).isEqualTo(expected.getEvent(sequence));
    }
  }

  private static HistoryEntry createLoopRecord(int startPosition) {
    var scope =
        ScopeRecord.newBuilder()
            .setStartPosition(startPosition)
            .setSkipFrom(startPosition)
            .setValue(createPayload("state"));
    return HistoryEntry.newBuilder()
        .setMarker(
            MarkerEntry.newBuilder()
                .setKind(MarkerKind.MARKER_KIND_LOOP)
                .setName("loop")
                .setScope(scope))
        .build();
  }

  public static TestRun startLoop(TestPartition partition, int eventCount) {
    TestRun run = partition.startRun("run");
    run.openWait(createWait("scan"));
    for (int index = 0; index < eventCount; index++) {
      handleScan(run, index);
    }
    return run;
  }

  private TestRun startLoopWithPurges(int eventCount) {
    TestRun run = startLoop(partition, 0);
    for (int index = 0; index < eventCount; index++) {
      handleScan(run, index);
      run.purge();
    }
    return run;
  }

  public static void handleScan(TestRun run, int index) {
    assertThat(run.send(createScan(index)).getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    run.commit(createCommit(createStep("notify", "true"), createEntry(createWait("scan"))));
  }

  public static SendEvent.Builder createScan(int index) {
    return createSend("scan", "scan-" + index).setPayload(createPayload(index + "x".repeat(1_000)));
  }

  private void evictAll() {
    partition.restart(SlotRange.ALL);
    partition.store.readCount = 0;
  }
}
