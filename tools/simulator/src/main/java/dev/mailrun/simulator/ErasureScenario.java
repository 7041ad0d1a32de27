package dev.mailrun.simulator;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ERASE_REFUSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RESET_REFUSED;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.AcknowledgeDeadLetter;
import dev.mailrun.protocol.Change;
import dev.mailrun.protocol.ChangeFilter;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.EraseRun;
import dev.mailrun.protocol.GetEvent;
import dev.mailrun.protocol.GetReply;
import dev.mailrun.protocol.ListEvents;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.Slots;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.erasure.MarkedRun;
import dev.mailrun.simulator.erasure.Marker;
import dev.mailrun.simulator.erasure.MarkerSearch;
import dev.mailrun.simulator.erasure.MarkerSearch.Finding;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.feed.FeedClient;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs with markers in all their data close, and some are erased while nodes fail and partitions
 * split and move. No read may then return a marker, and after the erasure timeout no disk of a
 * running node may have one. The other runs must keep theirs.
 */
final class ErasureScenario {
  private static final Duration ERASURE_TIMEOUT = Duration.ofSeconds(16);
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(3);
  private static final Duration SHORT_HISTORY_RETENTION = Duration.ofSeconds(5);
  private static final int RUN_COUNT = 9;

  /** The holds of a run are changes with labels, each in another row of the feed. */
  private static final int HOLD_COUNT = 5;

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final Operator operator;
  private final List<MarkedRun> runs;
  private final List<MarkedRun> erasedRuns;

  private ErasureScenario(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
    cluster = simulation.cluster;
    random = simulation.random.split();
    operator = new Operator(scheduler, cluster, random);
    runs =
        IntStream.range(0, RUN_COUNT)
            .mapToObj(index -> new MarkedRun(index, index % 4 == 0 ? 12 : 1, index % 2 == 1))
            .toList();
    // A single erasure reaches no node that has only had its partition earlier.
    erasedRuns = runs.subList(0, random.nextInt(3) == 0 ? 1 : RUN_COUNT - 2);
  }

  static ClusterShape drawShape(RandomGenerator random) {
    PartitionPolicy.Builder policy =
        PartitionEngine.DEFAULT_POLICY.toBuilder().setErasureTimeoutMs(ERASURE_TIMEOUT.toMillis());
    if (random.nextInt(3) == 0) {
      policy.setHistoryRetentionMs(SHORT_HISTORY_RETENTION.toMillis());
    }
    return ClusterShape.draw(random, policy.build());
  }

  static void run(Simulation simulation) {
    var scenario = new ErasureScenario(simulation);
    scenario.startRuns();
    scenario.closeRuns();
    scenario.eraseDuringFaults();
    scenario.checkAnswers();
    scenario.checkDisks();
    scenario.erasedRuns.forEach(scenario::checkReads);
    scenario.checkFeed();
  }

  private void startRuns() {
    cluster.addWorker(List.of(MarkedRun.WORKFLOW));
    operator.executeCommands(runs.stream().map(MarkedRun::createStart));
    for (MarkedRun run : runs) {
      cluster.waitUntil(
          "it waits", () -> operator.describeRun(run.getId()).hasOpenWait(), Operator.TIMEOUT);
    }
    expectCode(createErase(runs.getFirst()), RESULT_CODE_ERASE_REFUSED);
    for (int count = random.nextBoolean() ? HOLD_COUNT : 0; count > 0; count--) {
      operator.setRunHolds(List.of(runs.getFirst().getId()), count % 2 == 0);
      scheduler.runFor(Duration.ofSeconds(1));
    }
  }

  /** A further node splits the partitions, so that some changes stay in another than their run. */
  private void closeRuns() {
    cluster.addNode();
    for (int number = 0; number < runs.getFirst().eventCount(); number++) {
      int sendNumber = number;
      operator.executeCommands(
          runs.stream()
              .filter(run -> sendNumber < run.eventCount())
              .map(run -> run.createSend(sendNumber)));
    }
    runs.forEach(this::waitUntilClosed);
    MarkedRun failed = runs.get(1);
    executeCommand(createReset(failed));
    waitUntilClosed(failed);
    scheduler.runFor(Duration.ofSeconds(random.nextInt(1, 8)));
    Set<Marker> missing = EnumSet.allOf(Marker.class);
    searchDisks(erasedRuns).forEach(finding -> missing.remove(finding.marker()));
    // A short retention may have removed the others, and a small log its copies.
    check(
        !missing.contains(Marker.LABEL) && !missing.contains(Marker.RESULT),
        "the search does not find " + missing);
    simulation.scenarioCounters.put(
        "markerKindsFound", (long) Marker.values().length - missing.size());
  }

  private void waitUntilClosed(MarkedRun run) {
    cluster.waitUntil(
        "it closes", () -> operator.describeRun(run.getId()).getClosedAt() != 0, Operator.TIMEOUT);
  }

  private void eraseDuringFaults() {
    simulation.faults.planRandomFaults(
        FAULT_PERIOD, FaultKind.ADD_NODE, FaultKind.DRAIN_NODE, FaultKind.EMPTY_DISK);
    var delay = new Latency(0, FAULT_PERIOD.toNanos());
    erasedRuns.forEach(run -> scheduler.schedule(delay.draw(random), () -> eraseRun(run)));
    scheduler.runFor(FAULT_PERIOD);
    if (random.nextBoolean()) {
      // These interrupt the scrubs.
      scheduler.runFor(ERASURE_TIMEOUT.dividedBy(8));
      simulation.faults.planRandomFaults(
          ERASURE_TIMEOUT.dividedBy(2), FaultKind.POWER_LOSS_DURING_IO);
      scheduler.runFor(ERASURE_TIMEOUT.dividedBy(2));
    }
    simulation.heal();
    cluster.waitUntil("every erasure is answered", operator::isIdle, Operator.TIMEOUT);
  }

  /** The last event of a failed run is a dead letter. */
  private void eraseRun(MarkedRun run) {
    operator.submitCommand(
        createErase(run),
        result -> {
          if (result.getCode() == RESULT_CODE_OK) {
            operator.submitQuery(
                createQuery(run).setDescribe(DescribeRun.getDefaultInstance()).build(),
                answer -> checkAnswer(run, answer));
            return;
          }
          check(
              run.fails() && result.getCode() == RESULT_CODE_ERASE_REFUSED,
              run + " was answered " + result);
          var acknowledge = AcknowledgeDeadLetter.newBuilder().setSequence(run.eventCount());
          operator.submitCommand(
              run.createCommand().setAcknowledgeDeadLetter(acknowledge).build(),
              _ -> eraseRun(run));
        });
  }

  /** The duplicates bring the markers into the log again. */
  private void checkAnswers() {
    for (MarkedRun run : erasedRuns) {
      checkReads(run);
      for (int number = 0; number < run.eventCount(); number += 5) {
        CommandResult result = expectCode(run.createSend(number), RESULT_CODE_DUPLICATE);
        check(
            result.getSequence() == number + 1 && !result.getConflict(),
            run + " has the duplicate " + result);
      }
      check(!executeCommand(run.createStart()).getConflict(), run + " has a conflicting start");
      expectCode(createReset(run), RESULT_CODE_RESET_REFUSED);
    }
  }

  private void checkReads(MarkedRun run) {
    RunDescription description = operator.describeRun(run.getId());
    RunStatus status = run.fails() ? RunStatus.RUN_STATUS_FAILED : RunStatus.RUN_STATUS_COMPLETED;
    check(
        description.getErasedAt() != 0 && description.getStatus() == status,
        run + " is " + description);
    QueryResult events =
        readRun(run, createQuery(run).setListEvents(ListEvents.getDefaultInstance()));
    check(
        events.getEventsList().stream()
            .map(MailboxEvent::getReferenceId)
            .toList()
            .equals(IntStream.range(0, run.eventCount()).mapToObj(run::getReferenceId).toList()),
        run + " has the events " + events);
    readRun(run, createQuery(run).setDescribe(DescribeRun.getDefaultInstance()));
    readRun(run, createQuery(run).setReadHistory(ReadHistory.getDefaultInstance()));
    readRun(run, createQuery(run).setGetEvent(GetEvent.newBuilder().setSequence(1)));
    readRun(run, createQuery(run).setGetReply(GetReply.newBuilder().setSequence(1)));
  }

  private QueryResult readRun(MarkedRun run, Query.Builder query) {
    List<QueryResult> answers = new ArrayList<>();
    operator.submitQuery(query.build(), answers::add);
    cluster.waitUntil("a query is answered", () -> !answers.isEmpty(), Operator.TIMEOUT);
    checkAnswer(run, answers.getFirst());
    return answers.getFirst();
  }

  private static void checkAnswer(MarkedRun run, QueryResult answer) {
    var search = new MarkerSearch(List.of(run.getId()));
    search.searchBytes("an answer", answer.toByteArray());
    check(
        answer.getCode() == RESULT_CODE_OK && search.getFindings().isEmpty(),
        run + " has returned " + answer);
  }

  private void checkDisks() {
    scheduler.runFor(ERASURE_TIMEOUT);
    Set<Finding> findings = searchDisks(erasedRuns);
    check(findings.isEmpty(), "erased bytes remain: " + findings);
    for (MarkedRun run : runs.subList(erasedRuns.size(), RUN_COUNT)) {
      String description = operator.describeRun(run.getId()).toString();
      Marker end = run.fails() ? Marker.FAILURE : Marker.RESULT;
      check(
          Stream.of(Marker.LABEL, Marker.STATUS_VALUE, end)
              .allMatch(marker -> description.contains(marker.format(run.getId()))),
          run + " has lost data: " + description);
    }
  }

  private Set<Finding> searchDisks(List<MarkedRun> searched) {
    var search = new MarkerSearch(searched.stream().map(MarkedRun::getId).toList());
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.isInMap()) {
        node.getStorage()
            .forEachContent((name, bytes) -> search.searchBytes(node + " " + name, bytes));
      }
    }
    return search.getFindings();
  }

  private void checkFeed() {
    if (cluster.getShape().policy().getHistoryRetentionMs() == SHORT_HISTORY_RETENTION.toMillis()) {
      return;
    }
    List<Change> changes =
        new FeedClient(scheduler, cluster.getClients().getFirst(), random)
            .readToEnd(ChangeFilter.newBuilder().setEndSlot(Slots.COUNT).build(), null)
            .changes();
    for (MarkedRun run : runs) {
      List<Change> own =
          changes.stream().filter(change -> change.getRunId().equals(run.getId())).toList();
      boolean isErased = erasedRuns.contains(run);
      check(
          own.size() >= 2
              && own.stream().allMatch(change -> change.getLabelsList().isEmpty() == isErased)
              && own.stream().filter(change -> change.getAction().equals("erase")).count()
                  == (isErased ? 1 : 0),
          run + " has the changes " + own);
    }
  }

  private static Command createErase(MarkedRun run) {
    return run.createCommand().setErase(EraseRun.getDefaultInstance()).build();
  }

  private Command createReset(MarkedRun run) {
    return run.createCommand()
        .setReset(ResetRun.newBuilder().setRequestToken(random.nextLong() | 1))
        .build();
  }

  private static Query.Builder createQuery(MarkedRun run) {
    return Query.newBuilder().setRunId(run.getId());
  }

  private CommandResult executeCommand(Command command) {
    List<CommandResult> results = new ArrayList<>();
    operator.submitCommand(command, results::add);
    cluster.waitUntil("a command is answered", () -> !results.isEmpty(), Operator.TIMEOUT);
    return results.getFirst();
  }

  private CommandResult expectCode(Command command, ResultCode expected) {
    CommandResult result = executeCommand(command);
    check(result.getCode() == expected, command + " was answered " + result);
    return result;
  }

  private static void check(boolean condition, String violation) {
    if (!condition) {
      throw new Violation("erasure", violation);
    }
  }
}
