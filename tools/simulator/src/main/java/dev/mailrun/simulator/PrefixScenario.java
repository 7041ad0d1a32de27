package dev.mailrun.simulator;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.DeadLetter;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.ListDeadLetters;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.IfUnclaimed;
import dev.mailrun.sdk.workflow.SendRefusedException;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Workers with two prefixes share a workflow while nodes fail. No run reaches a worker whose prefix
 * excludes it, such runs delay no other, and a confined client lists exactly its own.
 */
final class PrefixScenario {
  private static final String OUTER_PREFIX = "eu/";
  private static final String INNER_PREFIX = "eu/a/";
  private static final String WORKFLOW = "eu/a/ship";
  private static final String WAITING = "eu/a/wait";
  private static final List<String> INNER_IDS = createRunIds(INNER_PREFIX, 8);
  private static final List<String> OUTER_IDS = createRunIds("eu/b/", 16);
  private static final List<String> OTHER_IDS = createRunIds("us/", 40);
  private static final StepOptions LIMITED = StepOptions.DEFAULT.withRateLimit("eu/a/carrier", 10);
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(2);

  private final Simulation simulation;
  private final Operator operator;
  private final Operator innerOperator;
  private final List<String> wrongExecutions = new ArrayList<>();

  private PrefixScenario(Simulation simulation) {
    this.simulation = simulation;
    operator = new Operator(simulation.scheduler, simulation.cluster, simulation.random.split());
    innerOperator =
        new Operator(
            simulation.scheduler,
            simulation.cluster,
            simulation.random.split(),
            simulation.cluster.addConfinedClient(INNER_PREFIX));
  }

  static void run(Simulation simulation) {
    var scenario = new PrefixScenario(simulation);
    scenario.checkDispatch();
    scenario.checkListings();
    scenario.checkKeys();
  }

  private static List<String> createRunIds(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).sorted().toList();
  }

  private SimulatedWorker addWorker(String prefix) {
    return simulation.cluster.addWorker(
        List.of(
            WorkflowDefinition.of(
                WORKFLOW,
                Void.class,
                (context, _) -> {
                  if (!context.runId().startsWith(prefix)) {
                    wrongExecutions.add(context.runId() + " on " + prefix);
                  }
                  return context.step("book", String.class, LIMITED, _ -> "");
                })),
        prefix);
  }

  private void checkDispatch() {
    startRuns(operator, OTHER_IDS, WORKFLOW);
    startRuns(operator, OUTER_IDS, WORKFLOW);
    SimulatedWorker outerWorker = addWorker(OUTER_PREFIX);
    // Its other runs then precede the inner ones in the queue of the limit.
    simulation.cluster.waitUntil(
        "a run waits for its permit",
        () ->
            OUTER_IDS.stream().anyMatch(id -> operator.describeRun(id).hasPermitRequest())
                || operator.describeRun(OUTER_IDS.getLast()).getClosedAt() != 0,
        Operator.TIMEOUT);
    outerWorker.kill();
    addWorker(INNER_PREFIX);
    startRuns(innerOperator, INNER_IDS, WORKFLOW);
    waitForClose(INNER_IDS);

    simulation.faults.planRandomFaults(FAULT_PERIOD, FaultKind.ADD_NODE, FaultKind.DRAIN_NODE);
    outerWorker.start();
    simulation.scheduler.runFor(FAULT_PERIOD);
    simulation.heal();
    waitForClose(OUTER_IDS);
    checkEqual("executions outside a prefix", wrongExecutions, List.of());

    addWorker("");
    waitForClose(OTHER_IDS);
  }

  private void checkListings() {
    // These sort before, between and after the workflows that have the prefix.
    List<String> mixedIds = new ArrayList<>();
    for (String workflow : List.of("a", "eu/a", "ab/a/ship", "us/a/ship", "us/a/shipping")) {
      mixedIds.add(INNER_PREFIX + workflow);
      startRuns(operator, List.of(mixedIds.getLast()), workflow);
    }
    startRuns(operator, List.of("eu/a/waiting", "us/waiting"), WAITING);
    mixedIds.addAll(List.of("eu/a/waiting", "us/waiting"));
    operator.executeCommands(
        mixedIds.stream()
            .map(
                id ->
                    Command.newBuilder()
                        .setRunId(id)
                        .setSend(SendEvent.newBuilder().setName("a").setReferenceId("a"))
                        .build()));
    operator.executeCommands(mixedIds.stream().map(RestoreScenario::createTermination));

    checkEqual(
        "the listed runs",
        listPages(
                cursor ->
                    Query.newBuilder()
                        .setListRuns(ListRuns.newBuilder().setLimit(1).setCursor(cursor)))
            .flatMap(page -> page.getRunsList().stream().map(RunDescription::getRunId))
            .sorted()
            .toList(),
        Stream.concat(INNER_IDS.stream(), Stream.of("eu/a/waiting")).toList());
    checkEqual(
        "the runs with listed dead letters",
        listPages(
                cursor ->
                    Query.newBuilder()
                        .setListDeadLetters(
                            ListDeadLetters.newBuilder().setLimit(1).setCursor(cursor)))
            .flatMap(page -> page.getDeadLettersList().stream().map(DeadLetter::getRunId))
            .toList(),
        List.of("eu/a/waiting"));
    innerOperator.executeQuery(
        Keys.createDescribe("us/key"), ResultCode.RESULT_CODE_PERMISSION_DENIED);
  }

  /** A confined handler sends to a key that an unconfined worker has given to a run outside. */
  private void checkKeys() {
    String key = INNER_PREFIX + "key";
    boolean subscribes = simulation.random.nextBoolean();
    List<String> outcomes = new ArrayList<>();
    simulation.cluster.addWorker(
        List.of(
            WorkflowDefinition.of(
                "link",
                Void.class,
                (context, _) -> {
                  if (subscribes) {
                    context.subscribe(key);
                  } else {
                    context.claimKey(key);
                  }
                  outcomes.add("linked");
                  context.sleep(Duration.ofDays(1));
                  return "";
                })));
    startRuns(operator, List.of("us/linked"), "link");
    simulation.cluster.waitUntil("the key is linked", () -> !outcomes.isEmpty(), Operator.TIMEOUT);
    simulation.cluster.addWorker(
        List.of(
            WorkflowDefinition.of(
                "eu/a/send",
                Void.class,
                (context, _) -> {
                  try {
                    context.sendToKey(key, EventKey.of("a", String.class), "", IfUnclaimed.BUFFER);
                  } catch (SendRefusedException e) {
                    outcomes.add(e.code());
                  }
                  return "";
                })),
        INNER_PREFIX);
    startRuns(innerOperator, List.of("eu/a/sender"), "eu/a/send");
    waitForClose(List.of("eu/a/sender"));
    checkEqual("the send was denied", outcomes.contains("permission_denied"), true);
    checkEqual("the events outside", operator.describeRun("us/linked").getEventCount(), 0L);
    operator.executeCommands(Stream.of(RestoreScenario.createTermination("us/linked")));
  }

  private Stream<QueryResult> listPages(Function<ListCursor, Query.Builder> createQuery) {
    List<QueryResult> pages = new ArrayList<>();
    QueryResult page = QueryResult.getDefaultInstance();
    do {
      page = innerOperator.executeQuery(createQuery.apply(page.getNextCursor()).build());
      String cursor = page.getNextCursor().getAfterKey().toStringUtf8();
      checkEqual(
          "a cursor has another prefix", cursor.contains("us/") || cursor.contains("eu/b/"), false);
      pages.add(page);
    } while (page.hasNextCursor());
    return pages.stream();
  }

  private static void startRuns(Operator starter, List<String> runIds, String workflow) {
    var start = StartRun.newBuilder().setWorkflow(workflow);
    starter.executeCommands(
        runIds.stream().map(id -> Command.newBuilder().setRunId(id).setStart(start).build()));
  }

  private void waitForClose(List<String> runIds) {
    for (String runId : runIds) {
      simulation.cluster.waitUntil(
          runId + " closes",
          () -> operator.describeRun(runId).getClosedAt() != 0,
          Duration.ofSeconds(30));
    }
  }

  private static void checkEqual(String description, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw new Violation("prefix", description + ": " + actual + "; expected " + expected);
    }
  }
}
