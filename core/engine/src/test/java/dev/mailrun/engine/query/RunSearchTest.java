package dev.mailrun.engine.query;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createEntry;
import static dev.mailrun.engine.Commands.createStart;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.QueryHandlers;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunSearch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.StepEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Searches one store as if it were many partitions, whose bounds are not those of the ranges. */
class RunSearchTest {
  private static final int SLOTS_PER_PARTITION = 700;

  private final TestPartition partition = new TestPartition(InlineLimits.DEFAULT);
  private final Random random = new Random(1);
  private Predicate<Query> isRefused = query -> false;
  private int queryCount;

  @Test
  void randomFiltersListAndCountExactlyTheMatches() {
    List<RunDescription> runs = startRandomRuns();
    int matchCount = 0;
    for (int trial = 0; trial < 300; trial++) {
      ListRuns.Builder filter = ListRuns.newBuilder().setLimit(1 + random.nextInt(300));
      List<String> expectedIds =
          runs.stream().filter(addRandomConditions(filter)).map(RunDescription::getRunId).toList();

      assertThat(listRunIds(filter).stream().sorted().toList())
          .as("%s", filter)
          .isEqualTo(expectedIds.stream().sorted().toList());
      assertThat(countRuns(filter).getRunCount()).as("%s", filter).isEqualTo(expectedIds.size());
      matchCount += expectedIds.size();
    }
    assertThat(matchCount).isGreaterThan(runs.size());
  }

  @Test
  void costFollowsTheRareLabelInEitherOrder() {
    for (int index = 0; index < 50_000; index++) {
      StartRun.Builder start = createStart("w").addLabels("region:eu");
      partition.getRun("r" + index).start(start.addLabels("customer:" + index % 10_000));
    }
    for (List<String> labels :
        List.of(List.of("region:eu", "customer:7"), List.of("customer:7", "region:eu"))) {
      partition.writeCheckpoint();
      partition.store.readCount = 0;
      queryCount = 0;

      QueryResult page = readPage(ListRuns.newBuilder().addAllLabels(labels).setLimit(100));

      assertThat(page.getRunsCount()).isEqualTo(5);
      assertThat(page.hasNextCursor()).isFalse();
      assertThat(partition.store.readCount).isEqualTo(5);
      assertThat(queryCount).isLessThanOrEqualTo(33 + Slots.COUNT / SLOTS_PER_PARTITION);
    }
    assertThat(countRuns(ListRuns.newBuilder().addLabels("region:eu")).getRunCount())
        .isEqualTo(50_000);
    assertThat(partition.store.readCount).isEqualTo(5);
  }

  @Test
  void oneQueryReadsABoundedNumberOfRunsOfOneSlot() {
    for (String runId : ListingsTest.findRunIdsOfSlot(2500)) {
      partition.getRun(runId).start(createStart("w").addLabels("a:1"));
    }
    partition.writeCheckpoint();
    partition.store.readCount = 0;
    ListRuns.Builder filter = ListRuns.newBuilder().addLabels("a:1").setLimit(100);

    assertThat(readPage(filter.clone().setWaitingFor("never")).hasNextCursor()).isTrue();
    assertThat(partition.store.readCount).isLessThan(2100);
    assertThat(listRunIds(filter.clone().setWaitingFor("never"))).isEmpty();
    assertThat(listRunIds(filter)).hasSize(2500).doesNotHaveDuplicates();
  }

  @Test
  void unavailablePartitionEndsThePageBeforeItAndRefusesTheCount() {
    IntStream.range(0, 50)
        .forEach(index -> partition.getRun("r" + index).start(createStart("w").addLabels("a:1")));
    partition.writeCheckpoint();
    isRefused = query -> Queries.computeSlot(query) / SLOTS_PER_PARTITION == 10;
    ListRuns.Builder filter = ListRuns.newBuilder().addLabels("a:1").setLimit(100);

    QueryResult page = readPage(filter);

    assertThat(page.getNextCursor().getSlot()).isEqualTo(10 * SLOTS_PER_PARTITION);
    assertThat(countRuns(filter).getCode()).isEqualTo(RESULT_CODE_UNAVAILABLE);
    assertThat(readPage(filter.setCursor(page.getNextCursor())).getCode())
        .isEqualTo(RESULT_CODE_UNAVAILABLE);
    isRefused = query -> false;
    assertThat(page.getRunsCount() + listRunIds(filter).size()).isEqualTo(50);
  }

  @Test
  void countFinishesOnANodeThatAdmitsTwoQueries() {
    IntStream.range(0, 50).forEach(index -> partition.startRun("r" + index));
    partition.writeCheckpoint();
    var overload = QueryResult.newBuilder().setCode(RESULT_CODE_OVERLOADED).build();
    Queue<Runnable> admitted = new ArrayDeque<>();

    CompletableFuture<QueryResult> total =
        new RunSearch(
                ListRuns.getDefaultInstance(),
                query ->
                    admitted.size() == 2
                        ? CompletableFuture.completedFuture(overload)
                        : CompletableFuture.supplyAsync(
                            () -> executeQuery(query).join(), admitted::add))
            .countRuns();
    while (!admitted.isEmpty()) {
      admitted.remove().run();
    }

    assertThat(total).isCompletedWithValueMatching(result -> result.getRunCount() == 50);
  }

  @Test
  void stepIsRetryingFromItsBackoffUntilItsNextAttemptIsRecorded() {
    TestRun run = partition.startRun("r");
    run.commit(
        createCommit(
            createAttempt("a", 0, true),
            createAttempt("b", 1, false),
            createAttempt("c", 2, true),
            createEntry(createWait().setTimeoutMs(10).setRetriedStep("a"))));
    assertThat(listRetryingSteps()).containsExactly("a", "c");

    partition.now += 10;
    run.expire();
    assertThat(run.describe().hasOpenWait()).isFalse();
    assertThat(listRetryingSteps()).containsExactly("a", "c");

    run.commit(
        createCommit(
            createAttempt("a", 0, false),
            createAttempt("c", 2, true),
            createEntry(createWait().setTimeoutMs(10).setRetriedStep("c"))));
    assertThat(listRetryingSteps()).containsExactly("c");
    run.cancel();
    assertThat(listRetryingSteps()).isEmpty();
  }

  private static HistoryEntry createAttempt(String name, int branchIndex, boolean willRetry) {
    var step = StepEntry.newBuilder().setName(name).setBranchIndex(branchIndex);
    return HistoryEntry.newBuilder().setStep(step.setWillRetry(willRetry)).build();
  }

  private List<String> listRetryingSteps() {
    partition.writeCheckpoint();
    return List.of("a", "b", "c").stream()
        .filter(name -> countRuns(ListRuns.newBuilder().setRetryingStep(name)).getRunCount() == 1)
        .toList();
  }

  private Predicate<RunDescription> addRandomConditions(ListRuns.Builder filter) {
    Predicate<RunDescription> matches = run -> true;
    for (int labelCount = random.nextInt(4); labelCount > 0; labelCount--) {
      String label = pickLabel(random.nextInt(3));
      filter.addLabels(label);
      matches = matches.and(run -> run.getLabelsList().contains(label));
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      matches = matches.and(addRandomCondition(filter));
    }
    return matches;
  }

  /** The result reads {@code filter}, in which a later condition may replace this one. */
  private Predicate<RunDescription> addRandomCondition(ListRuns.Builder filter) {
    long time = TestPartition.START_TIME + random.nextInt(2300);
    return switch (random.nextInt(10)) {
      case 9 -> {
        filter.addStatusesValue(1 + random.nextInt(3)).addStatusesValue(4 + random.nextInt(3));
        yield run -> filter.getStatusesList().contains(run.getStatus());
      }
      case 0 -> {
        filter.setStatusValue(1 + random.nextInt(6));
        yield run -> run.getStatus() == filter.getStatus();
      }
      case 1 -> {
        filter.setWorkflow(pickName());
        yield run -> run.getWorkflow().equals(filter.getWorkflow());
      }
      case 2 -> {
        filter.setStartedAfter(time);
        yield run -> run.getStartedAt() > filter.getStartedAfter();
      }
      case 3 -> {
        filter.setStartedBefore(time);
        yield run -> run.getStartedAt() < filter.getStartedBefore();
      }
      case 4 -> {
        filter.setClosedAfter(time);
        yield run -> run.getClosedAt() > filter.getClosedAfter();
      }
      case 5 -> {
        filter.setClosedBefore(time);
        yield run -> run.getClosedAt() != 0 && run.getClosedAt() < filter.getClosedBefore();
      }
      case 6 -> {
        filter.setWaitingFor(pickName());
        yield run -> run.getOpenWait().getNamesList().contains(filter.getWaitingFor());
      }
      case 7 -> {
        filter.setOverdue(true).setOverdueAt(time + 10_000);
        yield run -> run.hasOpenWait() && run.getOpenWait().getDeadline() <= filter.getOverdueAt();
      }
      default -> {
        filter.setFailureType(random.nextBoolean() ? pickName() : "Cancelled");
        yield run -> run.getFailure().getType().equals(filter.getFailureType());
      }
    };
  }

  /** Starts runs in many slots, and runs that share one slot. */
  private List<RunDescription> startRandomRuns() {
    List<String> runIds = new ArrayList<>(ListingsTest.findRunIdsOfSlot(800));
    IntStream.range(0, 1500)
        .forEach(index -> runIds.add(random.nextInt(runIds.size()), "run-" + index));
    List<RunDescription> runs = new ArrayList<>();
    for (String runId : runIds) {
      partition.now++;
      TestRun run = partition.getRun(runId);
      run.start(
          createStart(pickName()).addAllLabels(List.of(pickLabel(0), pickLabel(1), pickLabel(2))));
      switch (random.nextInt(8)) {
        case 0 -> run.complete();
        case 1 -> run.commit(createCommit().setFail(Failure.newBuilder().setType(pickName())));
        case 2 -> run.failTask(true);
        case 3 -> run.cancel();
        case 4 -> run.terminate();
        default -> run.openWait(createWait(pickName(), "other").setTimeoutMs(10_000));
      }
      runs.add(run.describe());
    }
    partition.writeCheckpoint();
    return runs;
  }

  private String pickName() {
    return List.of("a", "bb", "c").get(random.nextInt(3));
  }

  private String pickLabel(int nameIndex) {
    return "n" + nameIndex + ":" + random.nextInt(List.of(1, 3, 30).get(nameIndex));
  }

  private List<String> listRunIds(ListRuns.Builder filter) {
    List<String> runIds = new ArrayList<>();
    ListRuns.Builder request = filter.clone();
    QueryResult page;
    do {
      page = readPage(request);
      assertThat(page.getCode()).isEqualTo(RESULT_CODE_OK);
      assertThat(page.getRunsCount()).isLessThanOrEqualTo(filter.getLimit());
      page.getRunsList().forEach(run -> runIds.add(run.getRunId()));
      request.setCursor(page.getNextCursor());
    } while (page.hasNextCursor());
    return runIds;
  }

  private QueryResult readPage(ListRuns.Builder filter) {
    return new RunSearch(filter.build(), this::executeQuery).readPage().join();
  }

  private QueryResult countRuns(ListRuns.Builder filter) {
    return new RunSearch(filter.build(), this::executeQuery).countRuns().join();
  }

  private CompletableFuture<QueryResult> executeQuery(Query query) {
    queryCount++;
    assertThat(QueryHandlers.validateQuery(query)).isNull();
    int firstSlot = Queries.computeSlot(query) / SLOTS_PER_PARTITION * SLOTS_PER_PARTITION;
    var slots = new SlotRange(firstSlot, Math.min(firstSlot + SLOTS_PER_PARTITION, Slots.COUNT));
    return CompletableFuture.completedFuture(
        isRefused.test(query)
            ? QueryResult.newBuilder().setCode(RESULT_CODE_UNAVAILABLE).build()
            : QueryHandlers.listPage(partition.store, slots, query, partition.engine.getContext()));
  }
}
