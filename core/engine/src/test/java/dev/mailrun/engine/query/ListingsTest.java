package dev.mailrun.engine.query;

import static dev.mailrun.engine.Commands.createStart;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_SLOT_MOVED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_PARKED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_UNSPECIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.QueryHandlers;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.item.InlineLimits;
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

public class ListingsTest {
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

  @Test
  void pagesHaveNoGapsOrRepeatsWhileStatusesChange() {
    List<String> runIds = findRunIdsOfSlot(30);
    runIds.forEach(partition::startRun);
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

  public static QueryResult listPage(TestPartition partition, ListCursor cursor) {
    var query = Query.newBuilder().setListRuns(ListRuns.newBuilder().setLimit(2).setCursor(cursor));
    return QueryHandlers.listPage(
        partition.store, SlotRange.ALL, query.build(), partition.engine.getContext());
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
            QueryHandlers.listPage(
                    partition.store, new SlotRange(1, 2), query, partition.engine.getContext())
                .getCode())
        .isEqualTo(RESULT_CODE_SLOT_MOVED);
  }

  public static List<String> findRunIdsOfSlot(int runCount) {

    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "r" + index)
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
