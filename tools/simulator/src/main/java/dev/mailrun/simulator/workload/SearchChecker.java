package dev.mailrun.simulator.workload;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;

import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.LabelTexts;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunSearch;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Checks that no search lags behind a read of a run, and no read behind a search. Each run has the
 * label {@code stage}, which only increases, and {@code passed-N} for each stage that it has had.
 * So whatever any answer has shown is a lower bound for every request that starts later.
 */
public final class SearchChecker {
  public static final String STAGE = "stage";
  public static final String PASSED_PREFIX = "passed-";

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final Map<String, Integer> knownStages = new TreeMap<>();
  private int pendingCount;

  public SearchChecker(Scheduler scheduler, SimulatedCluster cluster, SplittableRandom random) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.random = random;
  }

  public void waitUntilIdle() {
    cluster.waitUntil("every search is answered", () -> pendingCount == 0, Operator.TIMEOUT);
  }

  /** Reads a run, and at once searches for what the answer has shown. It does not block. */
  public void checkRun(String runId) {
    Map<String, Integer> minStages = Map.copyOf(knownStages);
    Query query =
        Query.newBuilder().setRunId(runId).setDescribe(DescribeRun.getDefaultInstance()).build();
    repeatUntilAnswered(
        () -> executeQuery(query),
        result -> {
          int stage = recordRun(result.getRun(), minStages);
          checkListing(stage, true);
          checkListing(Math.max(stage - 1, 0), false);
          checkCount(stage);
        });
  }

  /** Checks that the index has exactly the labels of {@code runs}, which no longer change. */
  public void checkIdleRuns(List<RunDescription> runs) {
    for (String label :
        runs.stream().flatMap(run -> run.getLabelsList().stream()).distinct().toList()) {
      checkExactCount(
          ListRuns.newBuilder().addLabels(label),
          runs.stream().filter(run -> run.getLabelsList().contains(label)).count());
    }
  }

  /** Blocks until the cluster has counted the matches of {@code filter}. */
  public void checkExactCount(ListRuns.Builder filter, long expectedCount) {
    repeatUntilAnswered(
        new RunSearch(filter.build(), this::executeQuery)::countRuns,
        result -> {
          if (result.getRunCount() != expectedCount) {
            throw createViolation(result.getRunCount() + " runs, not " + expectedCount, filter);
          }
        });
    waitUntilIdle();
  }

  private void checkListing(int stage, boolean includesLaterStages) {
    var filter = ListRuns.newBuilder().setLimit(1 + random.nextInt(20));
    filter.addLabels(formatPassedLabel(stage));
    filter.addLabels(includesLaterStages ? formatPassedLabel(0) : STAGE + ":" + stage);
    Map<String, Integer> minStages = new TreeMap<>(knownStages);
    Set<String> runIds = new HashSet<>();
    listRuns(
        filter,
        run -> {
          recordRun(run, minStages);
          if (!runIds.add(run.getRunId())
              || !run.getLabelsList().containsAll(filter.getLabelsList())) {
            throw createViolation(
                run.getRunId() + " twice, or with " + run.getLabelsList(), filter);
          }
        },
        () ->
            minStages.forEach(
                (runId, minStage) -> {
                  if (includesLaterStages && minStage >= stage && !runIds.contains(runId)) {
                    throw createViolation("no " + runId + ", read at stage " + minStage, filter);
                  }
                }));
  }

  private void listRuns(ListRuns.Builder filter, Consumer<RunDescription> onRun, Runnable onEnd) {
    repeatUntilAnswered(
        new RunSearch(filter.build(), this::executeQuery)::readPage,
        page -> {
          page.getRunsList().forEach(onRun);
          if (page.hasNextCursor()) {
            listRuns(filter.setCursor(page.getNextCursor()), onRun, onEnd);
          } else {
            onEnd.run();
          }
        });
  }

  private void checkCount(int stage) {
    var filter = ListRuns.newBuilder().addLabels(formatPassedLabel(stage));
    long minCount = knownStages.values().stream().filter(known -> known >= stage).count();
    repeatUntilAnswered(
        new RunSearch(filter.build(), this::executeQuery)::countRuns,
        result -> {
          if (result.getRunCount() < minCount) {
            throw createViolation(result.getRunCount() + " runs, below " + minCount, filter);
          }
        });
  }

  private int recordRun(RunDescription run, Map<String, Integer> minStages) {
    int stage = Integer.parseInt(LabelTexts.toMap(run.getLabelsList()).getOrDefault(STAGE, "-1"));
    int minStage = minStages.getOrDefault(run.getRunId(), 0);
    if (stage < minStage) {
      throw new Violation(
          "search", run.getRunId() + " has stage " + stage + " after a read of stage " + minStage);
    }
    knownStages.merge(run.getRunId(), stage, Math::max);
    return stage;
  }

  /** {@code onAnswer} runs as an event of its own, because a future would catch its violation. */
  private void repeatUntilAnswered(
      Supplier<CompletableFuture<QueryResult>> request, Consumer<QueryResult> onAnswer) {
    pendingCount++;
    var _ =
        request
            .get()
            .thenAccept(
                result -> {
                  boolean isAnswered = result.getCode() == RESULT_CODE_OK;
                  scheduler.schedule(
                      isAnswered ? Duration.ZERO : RETRY_DELAY,
                      () -> {
                        pendingCount--;
                        if (isAnswered) {
                          onAnswer.accept(result);
                        } else {
                          repeatUntilAnswered(request, onAnswer);
                        }
                      });
                });
  }

  private CompletableFuture<QueryResult> executeQuery(Query query) {
    var result = new CompletableFuture<QueryResult>();
    cluster
        .getClients()
        .get(random.nextInt(cluster.getClients().size()))
        .execute(client -> client.query(query, REQUEST_TIMEOUT.toNanos(), result::complete));
    return result;
  }

  private static String formatPassedLabel(int stage) {
    return LabelTexts.formatLabel(PASSED_PREFIX + stage, "");
  }

  private static Violation createViolation(String finding, ListRuns.Builder filter) {
    return new Violation("search", "found " + finding + ", for " + filter);
  }
}
