package dev.mailrun.simulator;

import dev.mailrun.engine.item.CodecMarks;
import dev.mailrun.protocol.AcknowledgeDeadLetter;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.GetEvent;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.ResumeRun;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A handler's commit is refused while faults strike. Its run must park with the step recorded and
 * the event kept, and complete once an operator has removed the cause and resumed it.
 */
final class RepairScenario {
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(3);
  private static final String RUN_ID = "order";
  private static final String WORKFLOW = "refused";
  private static final int INVALID_NAME_COUNT = 257;

  private final Simulation simulation;
  private final Operator operator;
  private int nameCount = INVALID_NAME_COUNT;

  private RepairScenario(Simulation simulation) {
    this.simulation = simulation;
    this.operator =
        new Operator(simulation.scheduler, simulation.cluster, simulation.random.split());
  }

  static void run(Simulation simulation) {
    var scenario = new RepairScenario(simulation);
    scenario.parkRun();
    scenario.inspectRun();
    scenario.resumeRun();
  }

  private String handleOrder(WorkflowContext context) {
    String receipt = context.step("charge", String.class, _ -> "receipt");
    context.waitForAny(
        IntStream.range(0, nameCount)
            .mapToObj(index -> EventKey.of("e" + index, String.class))
            .toList(),
        WaitOptions.NO_TIMEOUT);
    return receipt;
  }

  private void parkRun() {
    var definition =
        WorkflowDefinition.of(WORKFLOW, Void.class, (context, _) -> handleOrder(context));
    simulation
        .cluster
        .getWorkers()
        .forEach(worker -> worker.deploy("build-2", List.of(definition)));
    simulation.faults.planRandomFaults(FAULT_PERIOD);
    var send =
        SendEvent.newBuilder()
            .setName("e0")
            .setReferenceId("payment")
            .setPayload(Payloads.encode("paid"))
            .setStart(StartRun.newBuilder().setWorkflow(WORKFLOW));
    // As from a client of 0.3.0. The mark must survive the faults too.
    Command command = CodecMarks.markCommand(createCommand().setSend(send).build());
    simulation.scheduler.schedule(
        Duration.ofMillis(simulation.random.nextLong(FAULT_PERIOD.toMillis())),
        () -> operator.submitCommand(command, _ -> {}));
    simulation.scheduler.runFor(FAULT_PERIOD);
    simulation.heal();
    waitForStatus(RunStatus.RUN_STATUS_PARKED);
  }

  private void inspectRun() {
    checkEqual("the history length", operator.describeRun(RUN_ID).getHistoryLength(), 1);
    checkEqual("the number of listed runs", countRuns(WORKFLOW), 1);
    checkEqual("the number of runs of another workflow", countRuns("other"), 0);
    var query =
        Query.newBuilder().setRunId(RUN_ID).setGetEvent(GetEvent.newBuilder().setSequence(1));
    checkEqual(
        "the payload",
        operator.executeQuery(query.build()).getEvents(0).getPayload(),
        CodecMarks.markIf(true, Payloads.encode("paid")));
    operator.executeQuery(
        query.setGetEvent(GetEvent.newBuilder().setSequence(2)).build(),
        ResultCode.RESULT_CODE_EVENT_NOT_FOUND);
    checkEqual(
        "the answer to acknowledging an unread event",
        executeCommand(
            createCommand()
                .setAcknowledgeDeadLetter(AcknowledgeDeadLetter.newBuilder().setSequence(1))),
        ResultCode.RESULT_CODE_EVENT_NOT_FOUND);
  }

  private void resumeRun() {
    nameCount = 1;
    executeCommand(createCommand().setResume(ResumeRun.getDefaultInstance()));
    waitForStatus(RunStatus.RUN_STATUS_COMPLETED);
  }

  private int countRuns(String workflow) {
    int runCount = 0;
    QueryResult page = QueryResult.getDefaultInstance();
    do {
      var filter = ListRuns.newBuilder().setWorkflow(workflow).setCursor(page.getNextCursor());
      page = operator.executeQuery(Query.newBuilder().setListRuns(filter).build());
      runCount += page.getRunsCount();
    } while (page.hasNextCursor());
    return runCount;
  }

  private void waitForStatus(RunStatus status) {
    simulation.cluster.waitUntil(
        "the run is " + status,
        () -> operator.describeRun(RUN_ID).getStatus() == status,
        Operator.TIMEOUT);
  }

  private ResultCode executeCommand(Command.Builder command) {
    List<ResultCode> codes = new ArrayList<>();
    operator.submitCommand(command.build(), result -> codes.add(result.getCode()));
    simulation.cluster.waitUntil(
        "the command is answered", () -> !codes.isEmpty(), Operator.TIMEOUT);
    return codes.getFirst();
  }

  private static Command.Builder createCommand() {
    return Command.newBuilder().setRunId(RUN_ID);
  }

  private static void checkEqual(String description, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw new Violation("repair", description + " is " + actual + ", expected " + expected);
    }
  }
}
