package dev.mailrun.simulator.workload;

import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.ChangePlacementRequest;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RestoreAction;
import dev.mailrun.protocol.RestoreStep;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SetTimeoutHold;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.SourceBuild;
import dev.mailrun.simulator.cluster.Gateway;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.transport.client.ClusterClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The requests of an operator to one cluster, each repeated until it has a final answer. Methods
 * without a callback run the simulation until then.
 */
public final class Operator {
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final Gateway gateway;
  private int pendingCount;

  public Operator(Scheduler scheduler, SimulatedCluster cluster, SplittableRandom random) {
    this(scheduler, cluster, random, cluster.getClients().getFirst());
  }

  public Operator(
      Scheduler scheduler, SimulatedCluster cluster, SplittableRandom random, Gateway gateway) {
    this.gateway = gateway;
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.random = random;
  }

  public void submitCommand(Command command, Consumer<CommandResult> onResult) {
    repeatRequest(
        (client, callback) -> client.submit(command, REQUEST_TIMEOUT.toNanos(), callback),
        CommandResult::getCode,
        onResult);
  }

  public void submitQuery(Query query, Consumer<QueryResult> onResult) {
    repeatRequest(
        (client, callback) -> client.query(query, REQUEST_TIMEOUT.toNanos(), callback),
        QueryResult::getCode,
        onResult);
  }

  /** Returns whether every submitted request has its final answer. */
  public boolean isIdle() {
    return pendingCount == 0;
  }

  private <T> void repeatRequest(
      BiConsumer<ClusterClient, Consumer<T>> request,
      Function<T, ResultCode> getCode,
      Consumer<T> onResult) {
    Consumer<T> callback =
        result -> {
          if (Results.isRetryable(Results.create(getCode.apply(result), ""))) {
            scheduler.schedule(
                RETRY_DELAY,
                () -> {
                  pendingCount--;
                  repeatRequest(request, getCode, onResult);
                });
          } else {
            pendingCount--;
            onResult.accept(result);
          }
        };
    pendingCount++;
    gateway.execute(client -> request.accept(client, callback));
  }

  /** Submits {@code commands} at the same time, and checks that none is refused. */
  public List<CommandResult> executeCommands(Stream<Command> commands) {
    List<Command> submitted = commands.toList();
    List<CommandResult> results = new ArrayList<>();
    for (Command command : submitted) {

      submitCommand(
          command,
          result -> {
            results.add(result);
            if (result.getCodeValue() > ResultCode.RESULT_CODE_DUPLICATE_VALUE) {
              throw new Violation(
                  "operator",
                  command.getKindCase() + " of " + command.getRunId() + " was answered " + result);
            }
          });
    }
    cluster.waitUntil(
        "the operator's commands are answered", () -> results.size() == submitted.size(), TIMEOUT);
    return results;
  }

  /** Restores the {@code rows} of a backup that has {@code stateMachineVersion}. */
  public void restoreRows(List<RunRow> rows, int stateMachineVersion) {
    restoreRows(rows, stateMachineVersion, List.of());
  }

  /** Like {@link #restoreRows(List, int)}, for a backup that names its {@code lastBuilds}. */
  public void restoreRows(
      List<RunRow> rows, int stateMachineVersion, List<SourceBuild> lastBuilds) {
    var step =
        RestoreStep.newBuilder().setBackupId("backup").setStateMachineVersion(stateMachineVersion);
    changePartitions(step.setAction(RestoreAction.RESTORE_ACTION_BEGIN));
    step.setAction(RestoreAction.RESTORE_ACTION_LOAD_ROW);
    executeCommands(rows.stream().map(row -> createRestoreCommand(step, row)));
    lastBuilds.forEach(build -> step.getSourceBuildsBuilder().addBuilds(build));
    changePartitions(step.setAction(RestoreAction.RESTORE_ACTION_FINISH));
  }

  /** Applies a step of a restore to every partition. */
  public void changePartitions(RestoreStep.Builder step) {
    for (int slot = 0; slot < Slots.COUNT; ) {
      RunRow address = RunRow.newBuilder().setRunId(Slots.findRunId(slot)).build();
      slot =
          executeCommands(Stream.of(createRestoreCommand(step, address))).getFirst().getEndSlot();
    }
  }

  private static Command createRestoreCommand(RestoreStep.Builder step, RunRow row) {
    return Command.newBuilder().setRunId(row.getRunId()).setRestore(step.setRow(row)).build();
  }

  public RunDescription describeRun(String runId) {
    return executeQuery(
            Query.newBuilder()
                .setRunId(runId)
                .setDescribe(DescribeRun.getDefaultInstance())
                .build())
        .getRun();
  }

  /** Returns the IDs in ascending order. */
  public List<String> listOverdueRunIds() {
    List<String> runIds = new ArrayList<>();
    QueryResult page = QueryResult.getDefaultInstance();
    do {
      var filter =
          ListRuns.newBuilder().setOverdue(true).setLimit(3).setCursor(page.getNextCursor());
      page = executeQuery(Query.newBuilder().setListRuns(filter).build());
      page.getRunsList().forEach(run -> runIds.add(run.getRunId()));
    } while (page.hasNextCursor());
    return runIds.stream().sorted().toList();
  }

  public void setRunHolds(Collection<String> runIds, boolean held) {
    var hold = SetTimeoutHold.newBuilder().setHeld(held).setRequestToken(random.nextLong() | 1);
    executeCommands(
        runIds.stream()
            .map(runId -> Command.newBuilder().setRunId(runId).setSetTimeoutHold(hold).build()));
  }

  public void setClusterHold(boolean held) {
    changeSettings(ClusterSettings.newBuilder().setTimeoutsHeld(held));
    scheduler.trace("timeoutsHeld is", held);
  }

  /** Repeats `cluster correct-time` until every partition has applied it. */
  public void correctTime() {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getCorrectTimeBuilder();
    cluster.waitUntil("time is corrected", () -> attemptAdminRequest(request.build()), TIMEOUT);
    scheduler.trace("time is corrected");
  }

  /** Repeats the request only once its node has answered or stopped, so that none is left over. */
  public void changeSettings(ClusterSettings.Builder changes) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getChangeSettingsBuilder().setChanges(changes);
    cluster.waitUntil(
        "the settings have " + changes, () -> attemptAdminRequest(request.build()), TIMEOUT);
  }

  /** Repeats `cluster placement` until the controller has stored it. */
  public void changePlacement(ChangePlacementRequest.Builder change) {
    AdminRequest request = AdminRequest.newBuilder().setChangePlacement(change).build();
    cluster.waitUntil("the placement has " + change, () -> attemptAdminRequest(request), TIMEOUT);
  }

  private boolean attemptAdminRequest(AdminRequest request) {
    SimulatedNode node = cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
    if (!node.isInMap()) {
      return false;
    }
    int startCount = node.getStartCount();
    List<AdminResponse> responses = new ArrayList<>();
    cluster.executeAdminRequest(node, request, responses::add);
    cluster.waitUntil(
        node + " answers or stops",
        () ->
            !responses.isEmpty() || node.getProcess() == null || node.getStartCount() != startCount,
        TIMEOUT);
    return responses.stream().anyMatch(AdminResponse::hasStatus);
  }

  public QueryResult executeQuery(Query query) {
    return executeQuery(query, ResultCode.RESULT_CODE_OK);
  }

  /** Repeats {@code query} until its answer has {@code expectedCode}. */
  public QueryResult executeQuery(Query query, ResultCode expectedCode) {
    List<QueryResult> results = new ArrayList<>();
    cluster.waitUntil(
        "a query answers " + expectedCode + ": " + query,
        () -> {
          results.clear();
          gateway.execute(client -> client.query(query, REQUEST_TIMEOUT.toNanos(), results::add));
          return scheduler.runUntil(() -> !results.isEmpty(), TIMEOUT)
              && results.getFirst().getCode() == expectedCode;
        },
        TIMEOUT);
    return results.getFirst();
  }
}
