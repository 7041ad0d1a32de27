package dev.mailrun.simulator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.QueryHandlers;
import dev.mailrun.engine.build.BuildLedger;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.context.RunUpgrader;
import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.index.ListingIndex;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.restore.RunRowReader;
import dev.mailrun.engine.retention.SweepPage;
import dev.mailrun.engine.store.SortedMapStore;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.wait.TimerIndex;
import dev.mailrun.migration.log.EarlierVersions;
import dev.mailrun.protocol.BackupChunk;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.CloseMailboxEntry;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.WaitEntry;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Restores long runs that an earlier state machine version wrote, and leaves them idle while faults
 * strike. The sweep converts those of version 1, and all histories and reference IDs stay the same.
 */
final class FormatSweepScenario {
  private static final int RUN_COUNT = 6;
  private static final int MAX_EVENT_COUNT = 16;
  private static final int MAX_PAYLOAD_BYTES = 600;
  private static final String EVENT_NAME = "scan";
  private static final String SLEEPING_RUN_ID = "sleeping";
  private static final String DRAINING_RUN_ID = "draining";
  private static final String CONTINUED_RUN_ID = "continued";
  private static final String FAILED_RUN_ID = "failed";
  private static final int STEP_COUNT = 100;
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(2);

  /** They share a slot, so that a page ends inside it. */
  private static final List<String> LISTED_RUN_IDS =
      IntStream.range(0, Integer.MAX_VALUE)
          .mapToObj(index -> "listed-" + index)
          .filter(runId -> Slots.computeSlot(runId) == 0)
          .limit(2)
          .toList();

  private final Simulation simulation;
  private final InlineLimits limits;
  private final SortedMapStore sourceStore = new SortedMapStore();
  private final PartitionEngine sourceEngine;
  private final List<Command> sends = new ArrayList<>();
  private final Map<String, List<HistoryEntry>> historiesByRunId = new LinkedHashMap<>();

  private FormatSweepScenario(Simulation simulation, int sourceVersion) {
    this.simulation = simulation;
    limits = simulation.cluster.getShape().limits().node().inline();
    sourceEngine =
        new PartitionEngine(
            SlotRange.ALL, ByteString.EMPTY, sourceStore, 0, limits, new EarlierVersions());
    sourceEngine.beginBatch(
        CommandBatch.newBuilder()
            .setEarliest(simulation.scheduler.getNowMillis())
            .setPolicy(
                PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(sourceVersion))
            .build());
  }

  static void run(Simulation simulation, int sourceVersion) {
    run(simulation, sourceVersion, () -> simulation.scheduler.runFor(FAULT_PERIOD));
  }

  /** All nodes lose power right after the restore, and start as the wait for the sweep begins. */
  static void runWithPowerLoss(Simulation simulation) {
    run(simulation, 1, () -> simulation.cluster.getNodes().forEach(SimulatedNode::losePower));
  }

  private static void run(Simulation simulation, int sourceVersion, Runnable afterRestore) {
    var scenario = new FormatSweepScenario(simulation, sourceVersion);
    for (int index = 0; index < RUN_COUNT; index++) {
      scenario.createSourceRun("long-" + index);
    }
    scenario.createSleepingRun();
    scenario.createDrainingRun();
    scenario.createEqualDeadLetterAndEvent();
    scenario.createContinuedRun();
    scenario.createListedRuns();
    scenario.createRunThatClosesTwice();
    var operator =
        new Operator(simulation.scheduler, simulation.cluster, simulation.random.split());
    simulation.faults.planFaults(FAULT_PERIOD, RestoreScenario.FAULT_KINDS, FAULT_PERIOD);
    operator.restoreRows(scenario.readSourceRows(), sourceVersion);
    afterRestore.run();
    simulation.heal();
    // isSwept skips a node that is still starting, because it has no map yet.
    simulation.waitUntilReplicasConverge();
    simulation.cluster.waitUntil(
        "every record is converted",
        () -> simulation.faults.listMembers().stream().allMatch(scenario::isSwept),
        Simulation.PROGRESS_TIMEOUT);
    scenario.checkRuns(operator);
    if (sourceVersion == 1) {
      simulation.faults.listMembers().forEach(scenario::checkTimerGroup);
    }
    scenario.checkLastRead(operator);
    scenario.checkResend(operator);
    checkUnknownConflict(operator);
    scenario.checkUnreadEventPolicy(operator);
    scenario.checkMailboxStaysClosed(operator);
    QueryResult firstPage = scenario.listSourceRuns(QueryResult.getDefaultInstance());
    scenario.checkIndexKeyIsRefused(firstPage);
    scenario.checkUpgradedTasks();
    scenario.checkIndexKeyIsRefused(firstPage);
    new FormatSweepScenario(simulation, 3).checkLostTaskAcrossUpgrade();
    scenario.checkRemainingPages(firstPage);
    operator.executeCommands(
        scenario.historiesByRunId.keySet().stream().map(RestoreScenario::createTermination));
  }

  private void createSourceRun(String runId) {
    RunHandle run = sourceEngine.pinRun(runId);
    Command.Builder command = Command.newBuilder().setRunId(runId);
    sourceEngine.apply(
        run, command.setStart(StartRun.newBuilder().setWorkflow("without-worker")).build());
    for (int index = simulation.random.nextInt(MAX_EVENT_COUNT); index >= 0; index--) {
      Task.Builder task = requireNonNull(sourceEngine.buildTask(run, 0, 0));
      var commit =
          CommitTask.newBuilder()
              .setInstanceId(task.getInstanceId())
              .setPosition(task.getHistoryLength())
              .addEntries(
                  HistoryEntry.newBuilder().setWait(WaitEntry.newBuilder().addNames(EVENT_NAME)));
      sourceEngine.apply(run, command.setCommit(commit).build());
      String data = index + "x".repeat(simulation.random.nextInt(MAX_PAYLOAD_BYTES));
      var send =
          SendEvent.newBuilder()
              .setName(EVENT_NAME)
              .setReferenceId("scan-" + index)
              .setPayload(Payload.newBuilder().setData(ByteString.copyFromUtf8(data)));
      sends.add(command.setSend(send).build());
      sourceEngine.apply(run, sends.getLast());
    }
    historiesByRunId.put(
        runId, sourceEngine.query(run, createHistoryQuery(runId)).getHistoryList());
    run.unpin();
  }

  /** Reads an event, completes enough steps to be sealed, and sleeps for a day. */
  private void createSleepingRun() {
    applyToSource(createSendWithStart().setRunId(SLEEPING_RUN_ID).build());
    commitToSource(HistoryEntry.newBuilder().setWait(WaitEntry.newBuilder().addNames(EVENT_NAME)));
    var step = StepEntry.newBuilder().setName("poll").setResult(Payload.getDefaultInstance());
    for (int index = 0; index < STEP_COUNT; index++) {
      commitToSource(HistoryEntry.newBuilder().setStep(step));
    }
    commitToSource(
        HistoryEntry.newBuilder()
            .setWait(WaitEntry.newBuilder().setTimeoutMs(Duration.ofDays(1).toMillis())));
  }

  /** Reads the first of two pages of closeMailbox, whose events its policy discards. */
  private void createDrainingRun() {
    Command.Builder send = createSendWithStart().setRunId(DRAINING_RUN_ID);
    for (int index = 0; index <= Limits.MAX_OUTCOME_EVENTS; index++) {
      send.getSendBuilder().setReferenceId("scan-" + index);
      applyToSource(send.build());
    }
    CommitTask.Builder commit = CommitTask.newBuilder();
    commit.getUnreadEventPolicyBuilder().addDiscardedNames(EVENT_NAME);
    commit.addEntriesBuilder().setCloseMailbox(CloseMailboxEntry.getDefaultInstance());
    commitToSource(DRAINING_RUN_ID, commit);
  }

  private void checkUnreadEventPolicy(Operator operator) {
    operator.executeCommands(Stream.of(RestoreScenario.createTermination(DRAINING_RUN_ID)));
    long letterCount = operator.describeRun(DRAINING_RUN_ID).getDeadLetterCount();
    if (letterCount != 0) {
      throw new Violation("DEAD-1", letterCount + " discarded events are dead letters");
    }
  }

  private void createRunThatClosesTwice() {
    applyToSource(createSendWithStart().setRunId(FAILED_RUN_ID).build());
    CommitTask.Builder commit = CommitTask.newBuilder();
    commit.getUnreadEventPolicyBuilder().addDiscardedNames(EVENT_NAME);
    commit.addEntriesBuilder().setCloseMailbox(CloseMailboxEntry.getDefaultInstance());
    commitToSource(FAILED_RUN_ID, commit);
    commitToSource(FAILED_RUN_ID, commit);
    commitToSource(FAILED_RUN_ID, CommitTask.newBuilder().setFail(Failure.getDefaultInstance()));
  }

  /**
   * The reset discards only the second closeMailbox, which has no record of the state before it.
   */
  private void checkMailboxStaysClosed(Operator operator) {
    var reset = ResetRun.newBuilder().setPosition(1).setForce(true).setRequestToken(1);
    operator.executeCommands(
        Stream.of(Command.newBuilder().setRunId(FAILED_RUN_ID).setReset(reset).build()));
    Command.Builder send = Command.newBuilder().setRunId(FAILED_RUN_ID);
    send.getSendBuilder().setName(EVENT_NAME).setReferenceId("late");
    List<ResultCode> codes = new ArrayList<>();
    operator.submitCommand(send.build(), result -> codes.add(result.getCode()));
    simulation.cluster.waitUntil("the send is answered", operator::isIdle, Operator.TIMEOUT);
    operator.executeCommands(Stream.of(RestoreScenario.createTermination(FAILED_RUN_ID)));
    if (codes.getFirst() != ResultCode.RESULT_CODE_RUN_CLOSED) {
      throw new Violation("RESET-7", "a reset has reopened a mailbox that a kept entry closed");
    }
  }

  private void createListedRuns() {
    for (String runId : LISTED_RUN_IDS) {
      var start = StartRun.newBuilder().setWorkflow("listed");
      applyToSource(Command.newBuilder().setRunId(runId).setStart(start).build());
      applyToSource(RestoreScenario.createTermination(runId));
    }
  }

  private QueryResult listSourceRuns(QueryResult previousPage) {
    Query.Builder query = Query.newBuilder();
    query
        .getListRunsBuilder()
        .setWorkflow("listed")
        .setLimit(1)
        .setCursor(previousPage.getNextCursor());
    return QueryHandlers.listPage(
        sourceStore, SlotRange.ALL, query.build(), sourceEngine.getContext());
  }

  private void checkRemainingPages(QueryResult firstPage) {
    List<String> runIds = new ArrayList<>(List.of(firstPage.getRuns(0).getRunId()));
    for (QueryResult page = firstPage;
        page.hasNextCursor() && runIds.size() <= LISTED_RUN_IDS.size(); ) {
      page = listSourceRuns(page);
      page.getRunsList().forEach(run -> runIds.add(run.getRunId()));
    }
    if (runIds.size() != LISTED_RUN_IDS.size() || !runIds.containsAll(LISTED_RUN_IDS)) {
      throw new Violation("READ-2", "a listing across the upgrade has " + runIds);
    }
  }

  /** Continues {@code page} with the cursor that both 0.1.0 and 0.2.0 return for it. */
  private void checkIndexKeyIsRefused(QueryResult page) {
    byte[] dueKey = ListingIndex.removeStatus(page.getNextCursor().getAfterKey().toByteArray());
    byte[] indexKey = ListingIndex.insertStatus(dueKey, page.getRuns(0).getStatusValue());
    QueryResult.Builder earlierPage = page.toBuilder();
    earlierPage.getNextCursorBuilder().setAfterKey(ByteString.copyFrom(indexKey));
    QueryResult result = listSourceRuns(earlierPage.build());
    if (result.getCode() != ResultCode.RESULT_CODE_INVALID_ARGUMENT) {
      throw new Violation("READ-2", "a cursor that may be from 0.1.0 was answered " + result);
    }
  }

  private void commitToSource(HistoryEntry.Builder entry) {
    commitToSource(SLEEPING_RUN_ID, CommitTask.newBuilder().addEntries(entry));
  }

  private void commitToSource(String runId, CommitTask.Builder commit) {
    RunHandle run = sourceEngine.pinRun(runId);
    Task.Builder task = requireNonNull(sourceEngine.buildTask(run, 0, 0));
    run.unpin();
    commit.setInstanceId(task.getInstanceId()).setPosition(task.getHistoryLength());
    applyToSource(Command.newBuilder().setRunId(runId).setCommit(commit).build());
  }

  /** The sweep stores the group that a leader computes before it. */
  private void checkTimerGroup(SimulatedNode node) {
    if (!node.isInMap()) {
      return;
    }
    int expected = TimerIndex.readGroup(sourceStore, SLEEPING_RUN_ID);
    try (var cursor =
        node.getStore().openCursor(Table.TIMERS, Slots.encodeKeyPrefix(Slots.COUNT))) {
      for (boolean valid = cursor.seek(Slots.encodeKeyPrefix(0)); valid; valid = cursor.next()) {
        if (DueIndex.decodeKey(cursor.getKey()).runId().equals(SLEEPING_RUN_ID)
            && DueIndex.decodeGroup(cursor.getValue()) != expected) {
          throw new Violation("WAIT-10", "a converted timer does not have group " + expected);
        }
      }
    }
  }

  private void checkLastRead(Operator operator) {
    operator.executeCommands(Stream.of(RestoreScenario.createTermination(SLEEPING_RUN_ID)));
    long letterCount = operator.describeRun(SLEEPING_RUN_ID).getDeadLetterCount();
    if (letterCount != 1) {
      throw new Violation("DEAD-3", "a converted run has " + letterCount + " dead letters");
    }
  }

  /** Leaves what a re-send of version 1 leaves if its acknowledgement is lost. */
  private void createEqualDeadLetterAndEvent() {
    Command.Builder send = createSendWithStart();
    applyToSource(send.setRunId("closed").build());
    applyToSource(RestoreScenario.createTermination("closed"));
    sourceEngine.beginBatch(
        CommandBatch.newBuilder().setEarliest(sourceEngine.getLogTime() + 1).build());
    applyToSource(send.setRunId("target").build());
    simulation.scheduler.runFor(Duration.ofSeconds(1));
  }

  /** Of the first input, version 1 keeps nothing and version 2 only CRCs. */
  private void createContinuedRun() {
    applyToSource(createStartWithInput());
    RunHandle run = sourceEngine.pinRun(CONTINUED_RUN_ID);
    var commit =
        CommitTask.newBuilder()
            .setInstanceId(requireNonNull(sourceEngine.buildTask(run, 0, 0)).getInstanceId())
            .setContinueAsNew(Payload.getDefaultInstance());
    run.unpin();
    applyToSource(Command.newBuilder().setRunId(CONTINUED_RUN_ID).setCommit(commit).build());
  }

  private static Command createStartWithInput() {
    var start = StartRun.newBuilder().setWorkflow("without-worker");
    start.getInputBuilder().setData(ByteString.copyFromUtf8("17"));
    return Command.newBuilder().setRunId(CONTINUED_RUN_ID).setStart(start).build();
  }

  private static void checkUnknownConflict(Operator operator) {
    CommandResult result = operator.executeCommands(Stream.of(createStartWithInput())).getFirst();
    if (result.getConflict() || !result.getConflictUnknown()) {
      throw new Violation("P2", "a start that cannot be compared was answered " + result);
    }
    operator.executeCommands(Stream.of(RestoreScenario.createTermination(CONTINUED_RUN_ID)));
  }

  private static Command.Builder createSendWithStart() {
    Command.Builder send = Command.newBuilder();
    send.getSendBuilder()
        .setName(EVENT_NAME)
        .setReferenceId("scan")
        .getStartBuilder()
        .setWorkflow("without-worker");
    return send;
  }

  private void applyToSource(Command command) {
    RunHandle run = sourceEngine.pinRun(command.getRunId());
    sourceEngine.apply(run, command);
    run.unpin();
  }

  /** A backup of version 2 does not show whether version 1 closed the run. */
  private void checkResend(Operator operator) {
    Command.Builder resend = Command.newBuilder().setRunId("closed");
    resend.getResendDeadLetterBuilder().setSequence(1).setTargetRunId("target").setRequestToken(1);
    List<CommandResult> results = new ArrayList<>();
    operator.submitCommand(resend.build(), results::add);
    simulation.cluster.waitUntil(
        "the re-send is answered", () -> !results.isEmpty(), Operator.TIMEOUT);
    if (results.getFirst().getCode() != ResultCode.RESULT_CODE_FORCE_REQUIRED) {
      throw new Violation("DEAD-7", "an ambiguous re-send was answered " + results.getFirst());
    }
    checkTargetEventCount(operator, 1);
    resend.getResendDeadLetterBuilder().setRequestToken(2).setForceDuplicate(true);
    operator.executeCommands(Stream.of(resend.build()));
    checkTargetEventCount(operator, 2);
    operator.executeCommands(Stream.of(RestoreScenario.createTermination("target")));
  }

  private static void checkTargetEventCount(Operator operator, long expectedCount) {
    long eventCount = operator.describeRun("target").getEventCount();
    if (eventCount != expectedCount) {
      throw new Violation("DEAD-7", "the target of a re-send has " + eventCount + " events");
    }
  }

  private List<RunRow> readSourceRows() {
    var batch = new WriteBatch();
    sourceEngine.drainWrites(batch);
    sourceStore.write(batch);
    var reader = new RunRowReader(sourceStore, List.of(SlotRange.ALL));
    List<RunRow> rows = new ArrayList<>();
    for (BackupChunk chunk = reader.readChunk();
        chunk.getRowsCount() > 0;
        chunk = reader.readChunk()) {
      rows.addAll(chunk.getRowsList());
    }
    return rows;
  }

  private boolean isSwept(SimulatedNode node) {
    return !node.isInMap()
        || (node.readGauge("mailrun.unswept.slots") == 0
            && !lacksSleepingRun(node)
            && SweepPage.readPage(
                    node.getStore(),
                    Slots.encodeKeyPrefix(0),
                    Slots.COUNT,
                    limits,
                    RunUpgrader.NONE,
                    _ -> false)
                .runIds()
                .isEmpty());
  }

  /** Before the first checkpoint of the restored records, a store has none to convert either. */
  private static boolean lacksSleepingRun(SimulatedNode node) {
    int slot = Slots.computeSlot(SLEEPING_RUN_ID);
    return node.listReplicas().stream().anyMatch(replica -> replica.slots().contains(slot))
        && TimerIndex.readGroup(node.getStore(), SLEEPING_RUN_ID) == 0;
  }

  private void checkRuns(Operator operator) {
    historiesByRunId.forEach(
        (runId, expected) -> {
          if (!operator.executeQuery(createHistoryQuery(runId)).getHistoryList().equals(expected)) {
            throw new Violation("sweep", "the conversion changed the history of " + runId);
          }
        });
    for (CommandResult result : operator.executeCommands(sends.stream())) {
      if (result.getCode() != ResultCode.RESULT_CODE_DUPLICATE || result.getConflict()) {
        throw new Violation("P2", "a repeated send to a converted run was answered " + result);
      }
    }
  }

  /** Upgrades the source, whose values must keep the decoding rules of its workers. */
  private void checkUpgradedTasks() {
    sourceEngine.beginBatch(
        CommandBatch.newBuilder()
            .setEarliest(simulation.scheduler.getNowMillis())
            .setPolicy(PartitionEngine.DEFAULT_POLICY)
            .build());
    for (String runId : historiesByRunId.keySet()) {
      RunHandle run = sourceEngine.pinRun(runId);
      if (requireNonNull(sourceEngine.buildTask(run, 0, 0)).getHasProtocol2Commit()) {
        throw new Violation("codec", "the task of " + runId + " has has_protocol2_commit set");
      }
      run.unpin();
    }
  }

  /** A run whose task is lost with the switch from version 3 must keep that task's rules. */
  private void checkLostTaskAcrossUpgrade() {
    RunHandle run = sourceEngine.pinRun("lost");
    var start = StartRun.newBuilder().setWorkflow("lost");
    sourceEngine.apply(run, Command.newBuilder().setRunId("lost").setStart(start).build());
    sourceEngine.beginBatch(
        CommandBatch.newBuilder()
            .setEarliest(sourceEngine.getLogTime() + 1)
            .setPolicy(PartitionEngine.DEFAULT_POLICY)
            .addBuilds(
                BuildRecord.newBuilder()
                    .setWorkflow("lost")
                    .setProtocolVersion(4)
                    .setTaskLostAt(sourceEngine.getLogTime() + 1))
            .build());
    BuildLedger builds = sourceEngine.getBuilds();
    if (!builds.mayHaveLostTask(run, builds.getVersion3EndTime())) {
      throw new Violation("codec", "the ledger omits a lost task of version 3");
    }
    run.unpin();
  }

  private static Query createHistoryQuery(String runId) {
    return Query.newBuilder()
        .setRunId(runId)
        .setReadHistory(ReadHistory.newBuilder().setLimit(MAX_EVENT_COUNT).setIncludePayloads(true))
        .build();
  }
}
