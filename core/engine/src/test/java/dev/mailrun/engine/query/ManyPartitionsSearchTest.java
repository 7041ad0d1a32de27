package dev.mailrun.engine.query;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.QueryHandlers;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.protocol.ListDeadLetters;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.PageSearch;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunSearch;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the round trips of searches in clusters of 200 to 1,000 nodes. */
class ManyPartitionsSearchTest {
  private static final int RUN_COUNT = 3_000;
  private static final int RARE_COUNT = 10;

  private final TestPartition partition = new TestPartition(InlineLimits.DEFAULT);
  private final List<Runnable> unanswered = new ArrayList<>();
  private int slotsPerPartition = 4;
  private int overloadedQueryNumber;
  private int queryCount;
  private int roundCount;

  @BeforeEach
  void startRuns() {
    for (int index = 0; index < RUN_COUNT; index++) {
      TestRun run = partition.startRun("run-" + index);
      if (index < RARE_COUNT) {
        run.send("unread", "reference");
        run.fail();
      }
    }
    partition.writeCheckpoint();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 20})
  void rareRunsAreListedWithConcurrentQueries(int slotCount) {
    slotsPerPartition = slotCount;
    var filter = ListRuns.newBuilder().setStatus(RunStatus.RUN_STATUS_FAILED).setLimit(100);

    QueryResult page = answerQueries(new RunSearch(filter.build(), this::startQuery).readPage());

    assertThat(page.getRunsList()).hasSize(RARE_COUNT).doesNotHaveDuplicates();
    assertThat(page.hasNextCursor()).isFalse();
    assertThat(roundCount).isLessThanOrEqualTo(8 + 128 / slotCount);
  }

  @Test
  void deadLettersAreListedWithConcurrentQueries() {
    var query = Query.newBuilder().setListDeadLetters(ListDeadLetters.newBuilder().setLimit(100));

    QueryResult page = answerQueries(new PageSearch(query.build(), this::startQuery).readPage());

    assertThat(page.getDeadLettersList()).hasSize(RARE_COUNT).doesNotHaveDuplicates();
    assertThat(page.hasNextCursor()).isFalse();
    assertThat(roundCount).isLessThanOrEqualTo(40);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 20, 700})
  void pagesOfFrequentRunsAreCompleteAndReadFewSlotsTwice(int slotCount) {
    slotsPerPartition = slotCount;
    var filter = ListRuns.newBuilder().setLimit(100);
    List<String> runIds = new ArrayList<>();
    QueryResult page;
    do {
      page = answerQueries(new RunSearch(filter.build(), this::startQuery).readPage());
      assertThat(page.getRunsCount()).isLessThanOrEqualTo(100);
      page.getRunsList().forEach(run -> runIds.add(run.getRunId()));
      filter.setCursor(page.getNextCursor());
    } while (page.hasNextCursor());

    assertThat(runIds).hasSize(RUN_COUNT).doesNotHaveDuplicates();
    assertThat(queryCount).isLessThan(3 * Slots.COUNT / slotCount + 100);
  }

  @Test
  void countStaysConcurrentAfterAnOverload() {
    overloadedQueryNumber = 20;

    QueryResult total =
        answerQueries(new RunSearch(ListRuns.getDefaultInstance(), this::startQuery).countRuns());

    assertThat(total.getRunCount()).isEqualTo(RUN_COUNT);
    assertThat(roundCount).isLessThanOrEqualTo(40);
  }

  private QueryResult answerQueries(CompletableFuture<QueryResult> search) {
    for (roundCount = 0; !unanswered.isEmpty(); roundCount++) {
      List<Runnable> round = List.copyOf(unanswered);
      assertThat(round).hasSizeLessThanOrEqualTo(128);
      unanswered.clear();
      round.forEach(Runnable::run);
    }
    return requireNonNull(search.getNow(null));
  }

  private CompletableFuture<QueryResult> startQuery(Query query) {
    return CompletableFuture.supplyAsync(() -> answerQuery(query), unanswered::add);
  }

  private QueryResult answerQuery(Query query) {
    assertThat(QueryHandlers.validateQuery(query)).isNull();
    if (++queryCount == overloadedQueryNumber) {
      return QueryResult.newBuilder().setCode(RESULT_CODE_OVERLOADED).build();
    }
    int firstSlot = Queries.computeSlot(query) / slotsPerPartition * slotsPerPartition;
    var slots = new SlotRange(firstSlot, Math.min(firstSlot + slotsPerPartition, Slots.COUNT));
    return QueryHandlers.listPage(partition.store, slots, query, partition.engine.getContext())
        .toBuilder()
        .setPartitionSlotCount(slots.size())
        .build();
  }
}
