package dev.mailrun.engine.query;

import static dev.mailrun.engine.Commands.createStart;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_SLOT_MOVED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_PARKED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_UNSPECIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.index.ListingIndex;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ListingsTest {
  private final TestPartition partition = new TestPartition(InlineLimits.DEFAULT);

  @ParameterizedTest
  @CsvSource({
    "RUN_STATUS_UNSPECIFIED, '', , ",
    "RUN_STATUS_PARKED, '', , ",
    "RUN_STATUS_UNSPECIFIED, bb, , ",
    "RUN_STATUS_COMPLETED, c, 100, ",
    "RUN_STATUS_RUNNING, a, , 2000",
    "RUN_STATUS_UNSPECIFIED, '', 700, 900"
  })
  void listingReturnsExactlyTheMatchingRuns(
      RunStatus status, String workflow, Long after, Long before) {
    List<RunDescription> runs = startRuns();
    ListRuns.Builder filter =
        ListRuns.newBuilder().setStatus(status).setWorkflow(workflow).setLimit(37);
    if (after != null) {
      filter.setStartedAfter(TestPartition.START_TIME + after);
    }
    if (before != null) {
      filter.setStartedBefore(TestPartition.START_TIME + before);
    }
    List<String> expectedIds =
        runs.stream()
            .filter(run -> status == RUN_STATUS_UNSPECIFIED || run.getStatus() == status)
            .filter(run -> workflow.isEmpty() || run.getWorkflow().equals(workflow))
            .filter(run -> after == null || run.getStartedAt() > filter.getStartedAfter())
            .filter(run -> before == null || run.getStartedAt() < filter.getStartedBefore())
            .map(RunDescription::getRunId)
            .sorted()
            .toList();

    assertThat(partition.listRunIds(filter).stream().sorted().toList())
        .isNotEmpty()
        .isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void pagesHaveNoGapsOrRepeatsWhileStatusesChange(int initialVersion) {
    var partition = new TestPartition(InlineLimits.DEFAULT, initialVersion);
    List<String> runIds = findRunIdsOfSlot(30);
    runIds.forEach(partition::startRun);
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());
    var random = new Random(1);
    List<String> listedIds = new ArrayList<>();
    QueryResult page = QueryResult.getDefaultInstance();
    do {
      partition.getRun(runIds.get(random.nextInt(runIds.size()))).complete();
      partition.getRun(runIds.get(random.nextInt(runIds.size()))).failTask(true);
      partition.getRun(runIds.get(random.nextInt(runIds.size()))).resume();
      partition.writeCheckpoint();
      page = listPage(partition, page.getNextCursor());
      page.getRunsList().forEach(run -> listedIds.add(run.getRunId()));
    } while (page.hasNextCursor());

    assertThat(listedIds).containsExactlyInAnyOrderElementsOf(runIds);
  }

  /** A page of 0.1.0 has the first keys of the index, and its cursor is the next one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void listingContinuesFromEachCursorOfTheFirstRelease(int version) {
    assertListingContinuesFromEachCursor(version);
  }

  private static void assertListingContinuesFromEachCursor(int version) {
    var upgraded = new TestPartition(InlineLimits.DEFAULT, 1);
    List<String> runIds = findRunIdsOfSlot(12);
    runIds.forEach(upgraded::startRun);
    IntStream.range(0, 6).forEach(index -> upgraded.getRun(runIds.get(2 * index)).complete());
    upgraded.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(version));
    upgraded.writeCheckpoint();
    List<String> earlierIds = new ArrayList<>();

    try (var keys = upgraded.store.openCursor(Table.LISTING, Slots.encodeKeyPrefix(Slots.COUNT))) {
      for (boolean valid = keys.seek(Slots.encodeKeyPrefix(0)); valid; valid = keys.next()) {
        List<String> listedIds = new ArrayList<>(earlierIds);
        QueryResult.Builder first = QueryResult.newBuilder();
        first
            .getNextCursorBuilder()
            .setSlot(RunKeys.decodeSlot(keys.getKey()))
            .setAfterKey(ByteString.copyFrom(keys.getKey()));
        for (QueryResult page = first.build(); page.hasNextCursor(); ) {
          page = listPage(upgraded, page.getNextCursor());
          page.getRunsList().forEach(run -> listedIds.add(run.getRunId()));
        }
        assertThat(listedIds).containsExactlyInAnyOrderElementsOf(runIds);
        earlierIds.add(DueIndex.decodeKey(ListingIndex.removeStatus(keys.getKey())).runId());
      }
    }
    assertThat(earlierIds).hasSameSizeAs(runIds);
  }

  /** Lists all runs, and applies {@code change} after the first page. */
  private static List<String> listRunIdsAcross(TestPartition partition, Runnable change) {
    partition.writeCheckpoint();
    QueryResult page = listPage(partition, ListCursor.getDefaultInstance());
    List<RunDescription> runs = new ArrayList<>(page.getRunsList());
    change.run();
    partition.writeCheckpoint();
    while (page.hasNextCursor()) {
      page = listPage(partition, page.getNextCursor());
      runs.addAll(page.getRunsList());
    }
    return runs.stream().map(RunDescription::getRunId).toList();
  }

  private static QueryResult listPage(TestPartition partition, ListCursor cursor) {
    var query = Query.newBuilder().setListRuns(ListRuns.newBuilder().setLimit(2).setCursor(cursor));
    return Listings.list(
        partition.store, SlotRange.ALL, query.build(), partition.engine.getTimeAdjustment());
  }

  @Test
  void filterSkipsExcludedRunsWithoutReadingThem() {
    findRunIdsOfSlot(300).forEach(partition::startRun);
    partition.store.readCount = 0;

    assertThat(partition.listRunIds(ListRuns.newBuilder().setStatus(RUN_STATUS_PARKED))).isEmpty();
    assertThat(partition.store.readCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 100})
  void deadLetterPagesHaveNoGapsOrRepeats(int pageSize) {
    List<String> expectedIds = new ArrayList<>();
    for (int runIndex = 0; runIndex < 20; runIndex++) {
      TestRun run = partition.startRun("run-" + runIndex);
      for (int index = 0; index < runIndex % 4; index++) {
        expectedIds.add(runIndex + "/" + index);
        run.send("a", expectedIds.getLast());
      }
      run.terminate();
    }

    assertThat(partition.listDeadLetters(pageSize))
        .extracting(letter -> letter.getEvent().getReferenceId())
        .containsExactlyInAnyOrderElementsOf(expectedIds);
  }

  @Test
  void cursorOfAnotherPartitionIsRedirected() {
    Query query = Query.newBuilder().setListRuns(ListRuns.getDefaultInstance()).build();

    assertThat(
            Listings.list(
                    partition.store,
                    new SlotRange(1, 2),
                    query,
                    partition.engine.getTimeAdjustment())
                .getCode())
        .isEqualTo(RESULT_CODE_SLOT_MOVED);
  }

  @Test
  @ExpectedToFail("Version 1 orders the runs of a slot by status first")
  void listingAtVersion1HasARunOnceWhoseStatusChanges() {
    var mixed = new TestPartition(InlineLimits.DEFAULT, 1);
    List<String> runIds = findRunIdsOfSlot(6);
    runIds.forEach(mixed::startRun);

    assertThat(listRunIdsAcross(mixed, () -> runIds.forEach(id -> mixed.getRun(id).complete())))
        .containsExactlyInAnyOrderElementsOf(runIds);
  }

  @Test
  @ExpectedToFail("A cursor of 0.1.0 cannot be told from one of the second release")
  void listingContinuesFromEachCursorOfTheFirstReleaseAtVersion2() {
    assertListingContinuesFromEachCursor(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void listingContinuesAcrossTheSwitchFromVersion1ToVersion2(int trailingZeroCount) {
    var mixed = new TestPartition(InlineLimits.DEFAULT, 1);
    List<String> runIds = findRunIdsOfSlot(6, "\0".repeat(trailingZeroCount));
    runIds.forEach(mixed::startRun);
    runIds.stream().sorted().limit(3).forEach(id -> mixed.getRun(id).complete());
    var policy = PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(2);

    assertThat(listRunIdsAcross(mixed, () -> mixed.setPolicy(policy)))
        .containsExactlyInAnyOrderElementsOf(runIds);
  }

  @Test
  void pageAtVersion1MayEndBetweenKeysThatDifferByATrailingZero() {
    var mixed = new TestPartition(InlineLimits.DEFAULT, 1);
    String prefix =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "z" + index)
            .filter(runId -> Slots.computeSlot(runId) == Slots.computeSlot(runId + "\0"))
            .findFirst()
            .orElseThrow();
    List<String> runIds =
        List.of(Slots.findRunId(Slots.computeSlot(prefix)), prefix, prefix + "\0");
    runIds.forEach(mixed::startRun);

    assertThat(listRunIdsAcross(mixed, () -> {})).isEqualTo(runIds);
  }

  private static List<String> findRunIdsOfSlot(int runCount) {
    return findRunIdsOfSlot(runCount, "");
  }

  private static List<String> findRunIdsOfSlot(int runCount, String suffix) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "r" + index + suffix)
        .filter(runId -> Slots.computeSlot(runId) == 5)
        .limit(runCount)
        .toList();
  }

  /** Starts runs in many slots, and runs that share one slot. */
  private List<RunDescription> startRuns() {
    var random = new Random(1);
    List<String> runIds = new ArrayList<>(findRunIdsOfSlot(100));
    IntStream.range(0, 3000).forEach(index -> runIds.add("run-" + index));
    Collections.shuffle(runIds, random);
    List<RunDescription> runs = new ArrayList<>();
    for (String runId : runIds) {
      partition.now++;
      TestRun run = partition.getRun(runId);
      run.start(createStart(List.of("a", "bb", "c").get(random.nextInt(3))));
      switch (random.nextInt(3)) {
        case 0 -> run.complete();
        case 1 -> run.failTask(true);
        default -> run.openWait(createWait("a"));
      }
      runs.add(run.describe());
    }
    return runs;
  }
}
