package dev.mailrun.simulator;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.SendRefusedException;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.history.RunSendRecord;
import dev.mailrun.simulator.history.RunSendRecord.Answer;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Runs send to run IDs whose instances start, close, are purged and start again. Meanwhile nodes
 * fail, attempts are repeated late, and their answers are lost for longer than the run retention.
 * {@link RunSendRecord} checks each answer.
 */
final class RunSendScenario {
  private static final EventKey<String> NOTE = EventKey.of("note", String.class);
  private static final List<String> SENDER_IDS = createRunIds("sender-", 6);
  private static final List<String> RECEIVER_IDS = createRunIds("receiver-", 3);
  private static final int SENDS_PER_SENDER = 16;
  private static final Duration SEND_INTERVAL = Duration.ofMillis(400);
  private static final Duration RECEIVER_LIFETIME = Duration.ofMillis(1_200);
  private static final Duration RUN_RETENTION = Duration.ofSeconds(2);
  private static final Duration LOAD_PERIOD = Duration.ofSeconds(9);
  private static final Duration ANSWER_LOSS_PERIOD = Duration.ofSeconds(6);
  private static final Latency START_INTERVAL = Latency.ofMillis(0, 600);

  private final Simulation simulation;
  private final SplittableRandom random;
  private final Operator operator;
  private final RunSendRecord record;
  private boolean losesAnswers;
  private int startCount;

  private RunSendScenario(Simulation simulation) {
    this.simulation = simulation;
    random = simulation.random.split();
    operator = new Operator(simulation.scheduler, simulation.cluster, random);
    record = new RunSendRecord(simulation.scheduler, RUN_RETENTION);
  }

  static ClusterShape drawShape(RandomGenerator random) {
    return ClusterShape.draw(
        random,
        PartitionEngine.DEFAULT_POLICY.toBuilder()
            .setHistoryRetentionMs(RUN_RETENTION.toMillis())
            .setRunRetentionMs(RUN_RETENTION.toMillis())
            .build());
  }

  static void run(Simulation simulation) {
    var scenario = new RunSendScenario(simulation);
    AccountingScenarios.delayDeliveries(simulation);
    scenario.startSenders();
    scenario.planFaults();
    scenario.startReceivers();
    simulation.heal();
    simulation.cluster.waitUntil(
        "every send is answered and every receiver has closed",
        () -> scenario.record.isComplete(SENDER_IDS.size() * SENDS_PER_SENDER),
        Operator.TIMEOUT);
    scenario.record.checkAnswers();
  }

  private void startSenders() {
    simulation.cluster.addWorker(
        List.of(
            WorkflowDefinition.of("note-sender", Integer.class, this::sendNotes),
            WorkflowDefinition.of("note-receiver", Integer.class, this::receiveNotes)));
    operator.executeCommands(
        SENDER_IDS.stream()
            .map(runId -> createStart(runId, "note-sender", SENDER_IDS.indexOf(runId))));
  }

  private void planFaults() {
    if (random.nextBoolean()) {
      simulation.faults.planRandomFaults(LOAD_PERIOD);
      return;
    }
    simulation
        .cluster
        .getNodes()
        .forEach(node -> node.getMachine().setFrameTransformer(this::loseAnswers));
    Duration delay = Duration.ofMillis(random.nextInt(2_000));
    simulation.scheduler.schedule(delay, () -> losesAnswers = true);
    simulation.scheduler.schedule(delay.plus(ANSWER_LOSS_PERIOD), () -> losesAnswers = false);
  }

  private MessageLite loseAnswers(MessageLite message) {
    return losesAnswers ? loseAnswers(message, result -> result.getLogPosition() != 0) : message;
  }

  /** Replaces the selected results in a frame of a node by UNKNOWN. */
  static MessageLite loseAnswers(MessageLite message, Predicate<CommandResult> isLost) {
    if (!(message instanceof NodeFrame)) {
      return message;
    }
    NodeFrame.Builder changed;
    try {
      // A node adds its responses in serialized form.
      changed = NodeFrame.parseFrom(message.toByteString()).toBuilder();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a node has sent a malformed NodeFrame", e);
    }
    for (Response.Builder response : changed.getResponsesBuilderList()) {
      if (isLost.test(response.getResult())) {
        response.setResult(Results.create(ResultCode.RESULT_CODE_UNKNOWN, "The answer was lost"));
      }
    }
    return changed.build();
  }

  private void startReceivers() {
    long endNanos = simulation.scheduler.getNowNanos() + LOAD_PERIOD.toNanos();
    while (simulation.scheduler.getNowNanos() < endNanos) {
      String runId = RECEIVER_IDS.get(random.nextInt(RECEIVER_IDS.size()));
      int instance = ++startCount;
      record.onStartSubmitted(instance, runId);
      Command.Builder start = createStart(runId, "note-receiver", instance).toBuilder();
      start.getStartBuilder().setRequestToken(instance);
      operator.submitCommand(
          start.build(),
          result ->
              record.onStartAnswered(instance, result.getCode() == ResultCode.RESULT_CODE_STARTED));
      simulation.scheduler.runFor(START_INTERVAL.draw(random));
    }
  }

  private boolean sendNotes(WorkflowContext context, int senderIndex) {
    for (int index = 0; index < SENDS_PER_SENDER; index++) {
      String note = context.runId() + "/" + index;
      String receiverId = RECEIVER_IDS.get((senderIndex + index) % RECEIVER_IDS.size());
      record.onSendCalled(note, receiverId);
      record.onSendReturned(note, sendNote(context, receiverId, note));
      context.sleep(SEND_INTERVAL);
    }
    return true;
  }

  private static Answer sendNote(WorkflowContext context, String receiverId, String note) {
    try {
      context.send(receiverId, NOTE, note);
      return Answer.ACCEPTED;
    } catch (SendRefusedException _) {
      return Answer.REFUSED;
    } catch (TerminalException _) {
      return Answer.UNKNOWN;
    }
  }

  private boolean receiveNotes(WorkflowContext context, int instance) {
    record.onReceiverRunning(instance);
    context.sleep(RECEIVER_LIFETIME);
    record.onReceiverClosing(instance);
    record.onReceiverClosed(
        instance,
        context.closeMailbox().stream().map(event -> event.payloadAs(String.class)).toList());
    return true;
  }

  /**
   * The text form of {@code input} must be JSON, as that of a number or of a list of numbers is.
   */
  static Command createStart(String runId, String workflow, Object input) {
    Command.Builder command = Command.newBuilder().setRunId(runId);
    command
        .getStartBuilder()
        .setWorkflow(workflow)
        .getInputBuilder()
        .setData(ByteString.copyFromUtf8(input.toString()));
    return command.build();
  }

  static List<String> createRunIds(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }
}
