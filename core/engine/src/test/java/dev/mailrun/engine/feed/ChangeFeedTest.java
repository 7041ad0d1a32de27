package dev.mailrun.engine.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.store.SortedMapStore;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Change;
import dev.mailrun.protocol.ChangeSlice;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadChanges;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.feed.FeedCursor;
import dev.mailrun.protocol.feed.FeedPage;
import dev.mailrun.protocol.feed.FeedReader;
import dev.mailrun.protocol.feed.FeedRefusalException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A reader and the engines of several partitions, without nodes. */
class ChangeFeedTest implements FeedReader.Environment {
  private static final long RETENTION_MILLIS =
      PartitionEngine.DEFAULT_POLICY.getHistoryRetentionMs();

  private final SortedMapStore store = new SortedMapStore();
  private final NavigableMap<Integer, PartitionEngine> enginesBySlot = new TreeMap<>();
  private final CommandBatch.Builder header =
      CommandBatch.newBuilder().setPolicy(PartitionEngine.DEFAULT_POLICY);
  private long now = 1_800_000_000_000L;
  private int queryCount;
  private int rangeQueryCount;

  @Override
  public CompletableFuture<QueryResult> executeQuery(Query query) {
    ReadChanges read = query.getReadChanges();
    PartitionEngine engine = beginEntry(read.getSlot());
    queryCount++;
    rangeQueryCount += read.hasRange() ? 1 : 0;
    ChangeSlice.Builder slice =
        read.hasRange()
            ? engine.createFeedScan(read.getRange()).readSlice(store)
            : ChangeSlice.newBuilder();
    return completedFuture(
        QueryResult.newBuilder()
            .setCode(ResultCode.RESULT_CODE_OK)
            .setChangeSlice(slice.setStatus(engine.getFeedStatus()))
            .build());
  }

  @Override
  public CompletableFuture<Void> delay(long delayMillis) {
    throw new AssertionError("No read of this test waits");
  }

  @Override
  public long getNanoTime() {
    return 0;
  }

  @Test
  void fourThousandPartitionsHaveAShortCursorAndNoReadsWithoutChanges() {
    createPartitions(4_096);
    List<String> runIds = startRuns("run-", 5_000);

    List<String> received = new ArrayList<>();
    FeedCursor cursor = readToEnd(SlotRange.ALL, null, received);

    assertThat(received).containsExactlyInAnyOrderElementsOf(runIds);
    assertThat(cursor.encode()).hasSize(46);
    queryCount = 0;
    rangeQueryCount = 0;
    assertThat(readPage(SlotRange.ALL, cursor).changes()).isEmpty();
    assertThat(queryCount).isEqualTo(4_096);
    assertThat(rangeQueryCount).isZero();
  }

  @Test
  void aPageCanEndWithinOneMillisecond() {
    createPartitions(2);
    List<String> runIds = startRuns("run-", 20_000);

    FeedPage first = readPage(SlotRange.ALL, null);
    List<String> received =
        new ArrayList<>(first.changes().stream().map(Change::getRunId).toList());
    readToEnd(SlotRange.ALL, first.cursor(), received);

    assertThat(first.hasMore()).isTrue();
    assertThat(received).hasSameSizeAs(runIds);
    assertThat(Set.copyOf(received).equals(Set.copyOf(runIds))).isTrue();
  }

  @Test
  void aShardOfTheUpperHalfGetsTheChangesFromBeforeItsSplits() {
    createPartitions(1);
    SlotRange shard = FeedCursor.computeShard(3, 4);
    FeedCursor cursor = readPage(shard, null).cursor();
    List<String> runIds = new ArrayList<>(startRuns("first-", 200));
    splitPartition(0);
    runIds.addAll(startRuns("second-", 200));
    splitPartition(Slots.COUNT / 2);
    runIds.addAll(startRuns("third-", 200));

    List<String> received = new ArrayList<>();
    readToEnd(shard, cursor, received);

    assertThat(received)
        .isEqualTo(
            runIds.stream().filter(runId -> shard.contains(Slots.computeSlot(runId))).toList());
  }

  @Test
  void theRecoveryOfAPartitionWithAShardsEarlierChangesExpiresOnlyCursorsBeforeThem() {
    createPartitions(1);
    SlotRange shard = FeedCursor.computeShard(1, 2);
    FeedCursor earlier = readPage(shard, null).cursor();
    startRuns("run-", 10);
    FeedCursor later = readToEnd(shard, earlier, new ArrayList<>());
    splitPartition(0);

    header.setRecoveryId(1);
    beginEntry(0);
    header.clearRecoveryId();

    assertExpired(shard, earlier);
    assertThat(readPage(shard, later).changes()).isEmpty();
    assertThat(readPage(shard, null).changes()).isEmpty();
  }

  @Test
  void aForkExpiresCursorsAndKeepsChanges() {
    createPartitions(2);
    startRuns("run-", 10);
    FeedCursor cursor = readPage(SlotRange.ALL, null).cursor();

    header.getPolicyBuilder().setSettingsRevision(1L << 32);

    assertExpired(SlotRange.ALL, cursor);
    assertThat(readPage(SlotRange.ALL, null).changes()).hasSize(10);
  }

  @Test
  void aLongerRetentionRevivesNoCursorWhoseChangesAreGone() {
    createPartitions(1);
    FeedCursor cursor = readPage(SlotRange.ALL, null).cursor();
    startRuns("run-", 200);
    now += RETENTION_MILLIS - 1_000;
    assertThat(readPage(SlotRange.ALL, cursor).changes()).hasSize(200);

    now += 1_000;
    assertExpired(SlotRange.ALL, cursor);
    writeCheckpoint(beginEntry(0));
    header.getPolicyBuilder().setSettingsRevision(1).setHistoryRetentionMs(2 * RETENTION_MILLIS);

    assertExpired(SlotRange.ALL, cursor);
    assertThat(store.getEntries(Table.ARCHIVED_CHANGES)).isEmpty();
  }

  @Test
  void changesAfterACorrectionFollowTheFutureOnesAndExpireNoCursorSilently() {
    createPartitions(2);
    long correctTime = now;
    now += 10 * RETENTION_MILLIS;
    startRuns("future-", 1);
    // The other partition never has the wrong time in its log.
    int futureSlot = enginesBySlot.floorKey(Slots.computeSlot("future-0"));
    SlotRange shard = FeedCursor.computeShard(futureSlot == 0 ? 0 : 1, 2);
    FeedCursor cursor = readPage(shard, null).cursor();

    now = correctTime;
    header.setCorrectionEpoch(1);
    List<String> runIds = startRuns("present-", 20);

    assertThat(readPage(SlotRange.ALL, null).changes())
        .hasSize(21)
        .first()
        .extracting(Change::getRunId)
        .isEqualTo("future-0");
    assertThat(readPage(shard, cursor).changes())
        .hasSameSizeAs(
            runIds.stream().filter(runId -> shard.contains(Slots.computeSlot(runId))).toList());
    FeedPage all = readPage(SlotRange.ALL, null);
    var futureCursor = new FeedCursor(SlotRange.ALL, all.cursor().lineage(), cursor.position());
    now += RETENTION_MILLIS;
    assertExpired(SlotRange.ALL, futureCursor);
  }

  @Test
  void aDamagedCursorOrOneOfAnotherShardIsInvalid() {
    createPartitions(1);
    String text = readPage(SlotRange.ALL, null).cursor().encode();

    for (String invalid : List.of("", "?", text.substring(1), "B" + text.substring(1))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> FeedCursor.decode(invalid, SlotRange.ALL))
          .withMessageContaining("not from the change feed");
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FeedCursor.decode(text, FeedCursor.computeShard(0, 2)))
        .withMessageContaining("another shard");
  }

  private void createPartitions(int count) {
    for (int index = 0; index < count; index++) {
      openEngine(FeedCursor.computeShard(index, count), ByteString.EMPTY);
    }
  }

  private void openEngine(SlotRange slots, ByteString metadata) {
    enginesBySlot.put(slots.firstSlot(), new PartitionEngine(slots, metadata, store, 0));
  }

  private void splitPartition(int firstSlot) {
    PartitionEngine parent = beginEntry(firstSlot);
    int endSlot = parent.getFeedStatus().getEndSlot();
    ByteString metadata = writeCheckpoint(parent);
    openEngine(new SlotRange(firstSlot, (firstSlot + endSlot) / 2), metadata);
    openEngine(new SlotRange((firstSlot + endSlot) / 2, endSlot), metadata);
  }

  private ByteString writeCheckpoint(PartitionEngine engine) {
    var batch = new WriteBatch();
    ByteString metadata = engine.drainWrites(batch);
    store.write(batch);
    engine.onWritesStored();
    return metadata;
  }

  private PartitionEngine beginEntry(int slot) {
    PartitionEngine engine = enginesBySlot.floorEntry(slot).getValue();
    engine.beginBatch(header.setEarliest(now).setLatest(now).build());
    return engine;
  }

  /** Starts the runs in one millisecond, which then ends. */
  private List<String> startRuns(String prefix, int count) {
    List<String> runIds = IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    for (String runId : runIds) {
      PartitionEngine engine = beginEntry(Slots.computeSlot(runId));
      RunHandle run = engine.pinRun(runId);
      engine.apply(
          run,
          Command.newBuilder()
              .setRunId(runId)
              .setStart(StartRun.newBuilder().setWorkflow("w"))
              .build());
      run.unpin();
    }
    now++;
    return runIds;
  }

  private FeedPage readPage(SlotRange shard, FeedCursor cursor) {
    return FeedReader.readPage(this, FeedReader.createFilter(shard).build(), cursor, 0).join();
  }

  private FeedCursor readToEnd(SlotRange shard, FeedCursor cursor, List<String> runIds) {
    FeedPage page = readPage(shard, cursor);
    page.changes().forEach(change -> runIds.add(change.getRunId()));
    return page.hasMore() ? readToEnd(shard, page.cursor(), runIds) : page.cursor();
  }

  private void assertExpired(SlotRange shard, FeedCursor cursor) {
    Throwable failure = catchThrowable(() -> readPage(shard, cursor));
    assertThat(failure).isNotNull();
    assertThat(FeedRefusalException.toResult(failure).getCode())
        .isEqualTo(ResultCode.RESULT_CODE_CURSOR_EXPIRED);
  }
}
