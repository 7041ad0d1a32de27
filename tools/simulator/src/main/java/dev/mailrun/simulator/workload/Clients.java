package dev.mailrun.simulator.workload;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ALREADY_EXISTS;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_STARTED;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.AcknowledgeDeadLetter;
import dev.mailrun.protocol.CancelRun;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.simulator.cluster.Gateway;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.history.RunHistory;
import dev.mailrun.simulator.history.RunProgress;
import dev.mailrun.simulator.history.SendAttempt;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.transport.EventLoop.ScheduledTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The outside systems. They record every call in the history, and repeat a command through random
 * gateways until they have a definite answer, as a webhook sender does.
 */
public final class Clients {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(1_500);
  private static final Duration GATEWAY_TIMEOUT = Duration.ofSeconds(2);
  private static final Latency RETRY_DELAY = Latency.ofMillis(20, 600);
  private static final Set<ResultCode> DEFINITE_CODES =
      EnumSet.of(
          RESULT_CODE_OK,
          RESULT_CODE_STARTED,
          RESULT_CODE_ALREADY_EXISTS,
          RESULT_CODE_ACCEPTED,
          RESULT_CODE_DUPLICATE,
          RESULT_CODE_RUN_CLOSED,
          RESULT_CODE_EVENT_CLOSED,
          RESULT_CODE_QUOTA_EXCEEDED);

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final List<Consumer<RunHistory>> acceptanceTriggers = new ArrayList<>();
  private final Map<String, Long> refusalCounts = new TreeMap<>();
  private int pendingCount;

  public Clients(Scheduler scheduler, SimulatedCluster cluster, SplittableRandom random) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.random = random;
  }

  /** Returns whether every planned call was made, and every command has a definite answer. */
  public boolean isIdle() {
    return pendingCount == 0;
  }

  /** Returns how often a limit refused a command, by counter name. */
  public Map<String, Long> getRefusalCounts() {
    return refusalCounts;
  }

  public void planAt(long epochNanos, Runnable call) {
    pendingCount++;
    scheduler.scheduleAt(
        epochNanos,
        () -> {
          pendingCount--;
          call.run();
        });
  }

  /** Runs {@code trigger} right after the next send is answered as accepted. */
  public void onNextAcceptance(Consumer<RunHistory> trigger) {
    acceptanceTriggers.add(trigger);
  }

  /** Returns an SDK client two times in three, and otherwise a node. */
  public Gateway drawGateway() {
    List<Gateway> gateways =
        random.nextInt(3) == 0 ? cluster.getNodeGateways() : cluster.getClients();
    return gateways.get(random.nextInt(gateways.size()));
  }

  public void start(RunHistory run, String workflow) {
    Command command = createCommand(run).setStart(createStart(run, workflow)).build();
    submit(
        drawGateway(),
        command,
        () ->
            result -> {
              if (DEFINITE_CODES.contains(result.getCode())) {
                run.recordStarted();
              }
            });
  }

  public void send(RunHistory run, String name, String referenceId) {
    send(run, name, referenceId, drawGateway());
  }

  public void send(RunHistory run, String name, String referenceId, Gateway gateway) {
    send(run, createSend(name, referenceId).build(), gateway);
  }

  public void sendWithStart(RunHistory run, String name, String referenceId, Gateway gateway) {
    StartRun start = createStart(run, ScriptedWorkflow.NAME);
    send(run, createSend(name, referenceId).setStart(start).build(), gateway);
  }

  private void send(RunHistory run, SendEvent send, Gateway gateway) {
    submit(
        gateway,
        createCommand(run).setSend(send).build(),
        () -> {
          SendAttempt attempt = run.recordSendInvoked(send.getName(), send.getReferenceId());
          return result -> {
            run.recordSendAnswered(attempt, result);
            if (result.getCode() == RESULT_CODE_ACCEPTED) {
              acceptanceTriggers.forEach(t -> scheduler.scheduleAt(0, () -> t.accept(run)));
              acceptanceTriggers.clear();
            }
          };
        });
  }

  public void cancel(RunHistory run) {
    run.recordCloseRequested(false);
    Command command = createCommand(run).setCancel(CancelRun.getDefaultInstance()).build();
    submit(drawGateway(), command, () -> _ -> {});
  }

  public void acknowledgeDeadLetter(RunHistory run, long sequence) {
    var request = AcknowledgeDeadLetter.newBuilder().setSequence(sequence);
    Command command = createCommand(run).setAcknowledgeDeadLetter(request).build();
    submit(drawGateway(), command, () -> _ -> {});
  }

  /** Repeats the send of a stored event once, without recording it in the history. */
  public void resend(RunHistory run, MailboxEvent event, Consumer<CommandResult> onResult) {
    Command command =
        createCommand(run).setSend(createSend(event.getName(), event.getReferenceId())).build();
    drawGateway().execute(client -> client.submit(command, REQUEST_TIMEOUT.toNanos(), onResult));
  }

  public void terminate(RunHistory run) {
    run.recordCloseRequested(true);
    Command command = createCommand(run).setTerminate(TerminateRun.getDefaultInstance()).build();
    submit(drawGateway(), command, () -> _ -> {});
  }

  /** Reads the run once, sometimes with a long poll, and checks that the answer is not stale. */
  public void describe(RunHistory run, Gateway gateway) {
    RunProgress expected = run.getKnownProgress();
    int waitMillis = random.nextInt(4) == 0 ? random.nextInt(2_000) : 0;
    // The clients are not idle while a node may hold the poll.
    planAt(scheduler.getNowNanos() + Duration.ofMillis(2L * waitMillis).toNanos(), () -> {});
    Query query =
        Query.newBuilder()
            .setRunId(run.getRunId())
            .setDescribe(DescribeRun.newBuilder().setWaitMs(waitMillis))
            .build();
    gateway.execute(
        client ->
            client.query(
                query, REQUEST_TIMEOUT.toNanos(), result -> run.recordRead(expected, result)));
  }

  /** Repeats a command for a run outside the history until it has a definite answer. */
  public void submit(Command command) {
    submit(drawGateway(), command, () -> _ -> {});
  }

  /** {@code recordAttempt} is called before each attempt, and its result with the answer. */
  private void submit(
      Gateway gateway, Command command, Supplier<Consumer<CommandResult>> recordAttempt) {
    pendingCount++;
    new Submission(command, recordAttempt).attempt(gateway);
  }

  private static Command.Builder createCommand(RunHistory run) {
    return Command.newBuilder().setRunId(run.getRunId());
  }

  private static StartRun createStart(RunHistory run, String workflow) {
    Payload input = Payloads.encode(new ScriptedWorkflow.Input(run.getRunId(), 0));
    return StartRun.newBuilder().setWorkflow(workflow).setInput(input).build();
  }

  static SendEvent.Builder createSend(String name, String referenceId) {
    ByteString data = ByteString.copyFromUtf8(SendAttempt.createPayload(name, referenceId));
    return SendEvent.newBuilder()
        .setName(name)
        .setReferenceId(referenceId)
        .setPayload(Payload.newBuilder().setData(data).setContentType("text/plain"));
  }

  private final class Submission {
    private final Command command;
    private final Supplier<Consumer<CommandResult>> recordAttempt;
    private ScheduledTask retry = () -> {};
    private boolean answered;

    Submission(Command command, Supplier<Consumer<CommandResult>> recordAttempt) {
      this.command = command;
      this.recordAttempt = recordAttempt;
    }

    void attempt(Gateway gateway) {
      Consumer<CommandResult> callback = recordAttempt.get().andThen(this::onResult);
      scheduleRetry(GATEWAY_TIMEOUT);
      gateway.execute(client -> client.submit(command, REQUEST_TIMEOUT.toNanos(), callback));
    }

    private void onResult(CommandResult result) {
      switch (result.getCode()) {
        case RESULT_CODE_OVERLOADED -> refusalCounts.merge("refusals.overloaded", 1L, Long::sum);
        case RESULT_CODE_QUOTA_EXCEEDED -> refusalCounts.merge("refusals.quota", 1L, Long::sum);
        default -> {}
      }
      if (answered) {
        return;
      }
      if (DEFINITE_CODES.contains(result.getCode())) {
        answered = true;
        pendingCount--;
        retry.cancel();
      } else {
        scheduleRetry(RETRY_DELAY.draw(random));
      }
    }

    private void scheduleRetry(Duration delay) {
      retry.cancel();
      retry = scheduler.schedule(delay, () -> attempt(drawGateway()));
    }
  }
}
