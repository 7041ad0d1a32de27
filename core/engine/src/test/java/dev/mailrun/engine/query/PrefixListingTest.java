package dev.mailrun.engine.query;

import static dev.mailrun.engine.Commands.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.QueryHandlers;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.protocol.DeadLetter;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.ListDeadLetters;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.WaitEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each name outside the prefix has an "X", so that a cursor can be searched for it. */
class PrefixListingTest {
  private static final String PREFIX = "eu/";
  private static final List<String> WORKFLOWS =
      List.of(
          "X",
          "aaX",
          "eu/",
          "eu0X",
          "eu/a",
          "eu.X",
          "eu/\u00e9",
          "\u00e9X/aa",
          "eu/order",
          "us/ordeX");

  private final TestPartition partition = new TestPartition(InlineLimits.DEFAULT);
  private int pageCount;

  @Test
  void everyListingHasExactlyTheRunsOfThePrefix() {
    var random = new Random(1);
    List<RunDescription> expected = new ArrayList<>();
    // Few slots, so that each has both prefixes.
    List<String> runIds =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> (index % 2 == 0 ? PREFIX : "X/") + index)
            .filter(runId -> Slots.computeSlot(runId) < 8)
            .limit(400)
            .toList();
    for (String runId : runIds) {
      String workflow = WORKFLOWS.get(random.nextInt(WORKFLOWS.size()));
      TestRun run = partition.getRun(runId);
      run.start(
          createStart(workflow)
              .addLabels("a:" + random.nextInt(2))
              .addLabels("b:" + random.nextInt(2)));
      switch (random.nextInt(3)) {
        case 0 -> run.openWait(WaitEntry.newBuilder().addNames("a").setTimeoutMs(1_000));
        case 1 -> run.complete();
        default -> {
          run.send("a", "1");
          run.terminate();
        }
      }
      if (runId.startsWith(PREFIX) && workflow.startsWith(PREFIX)) {
        expected.add(run.describe());
      }
    }
    partition.writeCheckpoint();

    checkListing(ListRuns.newBuilder(), expected.stream());
    checkListing(
        ListRuns.newBuilder().setWorkflow("eu/a"),
        expected.stream().filter(run -> run.getWorkflow().equals("eu/a")));
    checkListing(
        ListRuns.newBuilder().addLabels("a:1").addLabels("b:0"),
        expected.stream().filter(run -> run.getLabelsList().equals(List.of("a:1", "b:0"))));
    checkListing(
        ListRuns.newBuilder().setOverdue(true).setOverdueAt(partition.now + 5_000),
        expected.stream().filter(RunDescription::hasOpenWait));
    assertThat(listDeadLetterRunIds())
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            expected.stream()
                .filter(run -> run.getDeadLetterCount() > 0)
                .map(RunDescription::getRunId)
                .toList());
  }

  @Test
  void manyOtherRunsAreSkippedInBoundedPagesWithoutARead() {
    for (int index = 0; index < 10_000; index++) {
      TestRun run = partition.getRun("X/" + index);
      run.start(createStart("X"));
      run.send("a", "1");
      run.terminate();
    }
    partition.writeCheckpoint();
    partition.store.readCount = 0;

    assertThat(listDeadLetterRunIds()).isEmpty();
    assertThat(pageCount).isGreaterThan(1);
    assertThat(listRunIds(ListRuns.newBuilder())).isEmpty();
    assertThat(partition.store.readCount).isZero();
  }

  private void checkListing(ListRuns.Builder filter, Stream<RunDescription> expected) {
    assertThat(listRunIds(filter))
        .as("%s", filter)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(expected.map(RunDescription::getRunId).toList());
  }

  private List<String> listRunIds(ListRuns.Builder filter) {
    filter.setPrefix(PREFIX).setLimit(1);
    return listPages(cursor -> Query.newBuilder().setSearchRuns(filter.setCursor(cursor)))
        .flatMap(page -> page.getRunsList().stream().map(RunDescription::getRunId))
        .toList();
  }

  private List<String> listDeadLetterRunIds() {
    var filter = ListDeadLetters.newBuilder().setPrefix(PREFIX).setLimit(1);
    return listPages(cursor -> Query.newBuilder().setSearchDeadLetters(filter.setCursor(cursor)))
        .flatMap(page -> page.getDeadLettersList().stream().map(DeadLetter::getRunId))
        .toList();
  }

  private Stream<QueryResult> listPages(Function<ListCursor, Query.Builder> createQuery) {
    List<QueryResult> pages = new ArrayList<>();
    QueryResult page = QueryResult.getDefaultInstance();
    do {
      Query query = createQuery.apply(page.getNextCursor()).build();
      assertThat(QueryHandlers.validateQuery(query)).isNull();
      page =
          QueryHandlers.listPage(
              partition.store, SlotRange.ALL, query, partition.engine.getContext());
      assertThat(page.getNextCursor().getAfterKey().toStringUtf8())
          .doesNotContainPattern("X/|[a0.e]X");
      pages.add(page);
    } while (page.hasNextCursor());
    pageCount = pages.size();
    return pages.stream();
  }
}
