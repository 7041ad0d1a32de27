package dev.mailrun.simulator.accounting;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DeadLetter;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.ListDeadLetters;
import dev.mailrun.protocol.ListEvents;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Clients;
import dev.mailrun.transport.client.ClusterClient;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Repeats commands and queries through random gateways until their answer is definite. */
public final class Requests {
  private static final long TIMEOUT_NANOS = Duration.ofMillis(1_500).toNanos();
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(700);

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Clients clients;
  private int pendingCount;

  public Requests(Scheduler scheduler, SimulatedCluster cluster, Clients clients) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.clients = clients;
  }

  /** Runs the simulation until every planned action has run, and every request has its answer. */
  void waitUntilIdle() {
    cluster.waitUntil("every request is answered", () -> pendingCount == 0, Duration.ofMinutes(1));
  }

  void planAfter(int delayMillis, Runnable action) {
    pendingCount++;
    scheduler.schedule(
        Duration.ofMillis(delayMillis),
        () -> {
          pendingCount--;
          action.run();
        });
  }

  void submit(String runId, Command.Builder command, Consumer<CommandResult> onResult) {
    Command built = command.setRunId(runId).build();
    new Request<CommandResult>(
            (client, callback) -> client.submit(built, TIMEOUT_NANOS, callback),
            CommandResult::getCode,
            onResult)
        .sendAttempt();
  }

  void describeRun(String runId, Consumer<RunDescription> onResult) {
    query(
        Query.newBuilder().setRunId(runId).setDescribe(DescribeRun.getDefaultInstance()),
        result -> onResult.accept(result.getRun()));
  }

  void listEvents(String runId, Consumer<List<MailboxEvent>> onResult) {
    query(
        Query.newBuilder().setRunId(runId).setListEvents(ListEvents.newBuilder().setLimit(1_000)),
        result -> onResult.accept(result.getEventsList()));
  }

  void listRuns(int pageSize, Consumer<List<RunDescription>> onResult) {
    readPages(
        cursor ->
            Query.newBuilder()
                .setListRuns(ListRuns.newBuilder().setLimit(pageSize).setCursor(cursor)),
        QueryResult.newBuilder(),
        result -> onResult.accept(result.getRunsList()));
  }

  void listDeadLetters(Consumer<List<DeadLetter>> onResult) {
    readPages(
        cursor ->
            Query.newBuilder()
                .setListDeadLetters(ListDeadLetters.newBuilder().setLimit(7).setCursor(cursor)),
        QueryResult.newBuilder(),
        result -> onResult.accept(result.getDeadLettersList()));
  }

  private void readPages(
      Function<ListCursor, Query.Builder> createQuery,
      QueryResult.Builder pages,
      Consumer<QueryResult> onResult) {
    query(
        createQuery.apply(pages.getNextCursor()),
        page -> {
          pages.clearNextCursor().mergeFrom(page);
          if (page.hasNextCursor()) {
            readPages(createQuery, pages, onResult);
          } else {
            onResult.accept(pages.build());
          }
        });
  }

  private void query(Query.Builder query, Consumer<QueryResult> onResult) {
    Query built = query.build();
    new Request<QueryResult>(
            (client, callback) -> client.query(built, TIMEOUT_NANOS, callback),
            QueryResult::getCode,
            onResult)
        .sendAttempt();
  }

  private final class Request<R> {
    private final BiConsumer<ClusterClient, Consumer<R>> call;
    private final Function<R, ResultCode> getCode;
    private final Consumer<R> onResult;
    private boolean answered;

    Request(
        BiConsumer<ClusterClient, Consumer<R>> call,
        Function<R, ResultCode> getCode,
        Consumer<R> onResult) {
      this.call = call;
      this.getCode = getCode;
      this.onResult = onResult;
      pendingCount++;
    }

    void sendAttempt() {
      if (!answered) {
        scheduler.schedule(RETRY_INTERVAL, this::sendAttempt);
        clients.drawGateway().execute(client -> call.accept(client, this::handleResult));
      }
    }

    private void handleResult(R result) {
      ResultCode code = getCode.apply(result);
      if (!answered
          && code.getNumber() < ResultCode.RESULT_CODE_NOT_LEADER_VALUE
          && code != ResultCode.RESULT_CODE_UNAUTHENTICATED) {
        answered = true;
        pendingCount--;
        planAfter(0, () -> onResult.accept(result));
      }
    }
  }
}
