package dev.mailrun.simulator.key;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.simulator.cluster.Gateway;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Clients;
import dev.mailrun.verification.key.KeyHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Passes a few keys between holders and subscribers while senders send to them. Senders repeat
 * events at the same instant and much later, so that retries meet every change of a key.
 */
public final class KeyWorkload {
  public static final Duration DURATION = Duration.ofSeconds(4);

  static final List<String> KEYS = List.of("parcel-1", "parcel-2", "container-1");

  private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(1_500);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(700);
  private static final int MEMBER_COUNT = 18;
  private static final int SEND_COUNT = 90;

  /** A command and its delay from the start of the workload. */
  private record PlannedCommand(int delayMillis, Command command) {}

  final Set<String> claimantIds = new HashSet<>();

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final List<PlannedCommand> starts = new ArrayList<>();
  private final List<PlannedCommand> terminations = new ArrayList<>();
  private final List<PlannedCommand> sends = new ArrayList<>();

  /** The commands of each have one delay. */
  private final List<List<PlannedCommand>> pipelines = new ArrayList<>();

  private int pendingCount;

  /** Draws the requests. */
  public KeyWorkload(Scheduler scheduler, SplittableRandom random) {
    this.scheduler = scheduler;
    this.random = random;
    for (int index = 0; index < MEMBER_COUNT; index++) {
      drawMember("member-" + index);
    }
    for (int index = 0; index < 3; index++) {
      var sender = new KeyWorkflows.Sender(drawKey(), random.nextBoolean());
      starts.add(
          new PlannedCommand(
              drawDelay() / 2, createStart("sender-" + index, KeyWorkflows.SENDER, sender)));
    }
    for (int index = 0; index < SEND_COUNT; index++) {
      Command send =
          drawSend(
              KEYS.get(index % KEYS.size()), "ref-" + index / KEYS.size(), random.nextBoolean());
      int delayMillis = drawDelay();
      for (int repetition = random.nextInt(1, 4); repetition > 0; repetition--) {
        sends.add(new PlannedCommand(delayMillis, send));
        delayMillis += random.nextBoolean() ? 0 : drawDelay() / 2;
      }
    }
    for (int index = 0; index < 4; index++) {
      drawPipeline(index);
    }
  }

  private void drawMember(String runId) {
    String key = drawKey();
    boolean subscribes = key.startsWith("container") != (random.nextInt(6) == 0);
    var member =
        new KeyWorkflows.Member(
            key,
            subscribes,
            random.nextInt(1, 4),
            random.nextInt(900),
            random.nextBoolean(),
            random.nextInt(4) == 0);
    if (!subscribes) {
      claimantIds.add(runId);
    }
    int delayMillis = drawDelay();
    starts.add(new PlannedCommand(delayMillis, createStart(runId, KeyWorkflows.MEMBER, member)));
    if (random.nextInt(4) == 0) {
      // Many of these meet a claim that is pending.
      terminations.add(
          new PlannedCommand(
              delayMillis + random.nextInt(random.nextBoolean() ? 40 : 600),
              Command.newBuilder()
                  .setRunId(runId)
                  .setTerminate(TerminateRun.getDefaultInstance())
                  .build()));
    }
  }

  /** A long one needs several pages of the queue, and of the reference IDs of its holder. */
  private void drawPipeline(int number) {
    boolean isLong = random.nextInt(8) == 0;
    String prefix = "pipeline-" + number + "-".repeat(isLong ? 400 : 1);
    String key = drawKey();
    int delayMillis = drawDelay();
    boolean buffer = random.nextInt(4) != 0;
    pipelines.add(
        IntStream.range(0, isLong ? 140 : 12)
            .mapToObj(
                index -> new PlannedCommand(delayMillis, drawSend(key, prefix + index, buffer)))
            .toList());
  }

  private Command drawSend(String key, String referenceId, boolean buffer) {
    String text = referenceId + " ".repeat(random.nextInt(20) == 0 ? 5_000 : 0);
    return Keys.createSend(
        key,
        SendEvent.newBuilder()
            .setName(random.nextInt(3) == 0 ? KeyWorkflows.PAYMENT : KeyWorkflows.SCAN)
            .setReferenceId(referenceId)
            .setAwaitsReply(referenceId.endsWith("1"))
            .setPayload(Payload.newBuilder().setData(ByteString.copyFromUtf8(text))),
        buffer);
  }

  private String drawKey() {
    return KEYS.get(random.nextInt(KEYS.size()));
  }

  private int drawDelay() {
    return random.nextInt((int) DURATION.toMillis());
  }

  private static Command createStart(String runId, String workflow, Object input) {
    return Command.newBuilder()
        .setRunId(runId)
        .setStart(StartRun.newBuilder().setWorkflow(workflow).setInput(Payloads.encode(input)))
        .build();
  }

  List<String> listRunIds() {
    return starts.stream().map(start -> start.command().getRunId()).toList();
  }

  public boolean isIdle() {
    return pendingCount == 0;
  }

  /** Makes every request from now on. A second call repeats them, as senders do after a restore. */
  public void planRequests(SimulatedCluster cluster, Clients clients, KeyLedger ledger) {
    Consumer<PlannedCommand> submitter =
        planned ->
            planAfter(
                planned,
                () ->
                    new Submission(clients, ledger, planned.command())
                        .attempt(clients.drawGateway()));
    starts.forEach(submitter);
    sends.forEach(submitter);
    terminations.forEach(submitter);
    for (List<PlannedCommand> pipeline : pipelines) {
      Gateway client = cluster.getClients().get(random.nextInt(cluster.getClients().size()));
      ledger.history.pipelines.add(
          pipeline.stream().map(planned -> identifyEvent(planned.command())).toList());
      planAfter(
          pipeline.getFirst(),
          () ->
              pipeline.forEach(
                  planned -> new Submission(clients, ledger, planned.command()).attempt(client)));
    }
  }

  /** Repeats each send once more, when no run has a key any longer. */
  public void repeatSends(Clients clients, KeyLedger ledger) {
    sends.stream()
        .map(PlannedCommand::command)
        .distinct()
        .forEach(send -> new Submission(clients, ledger, send).attempt(clients.drawGateway()));
  }

  private void planAfter(PlannedCommand planned, Runnable action) {
    pendingCount++;
    scheduler.schedule(
        Duration.ofMillis(planned.delayMillis()),
        () -> {
          pendingCount--;
          action.run();
        });
  }

  private static KeyHistory.EventId identifyEvent(Command send) {
    return new KeyHistory.EventId(
        send.getSend().getKey().getKey(), send.getSend().getReferenceId());
  }

  /** Repeats a command through random gateways until it has a definite answer. */
  private final class Submission {
    private final Clients clients;
    private final KeyLedger ledger;
    private final Command command;
    private boolean isAnswered;

    Submission(Clients clients, KeyLedger ledger, Command command) {
      this.clients = clients;
      this.ledger = ledger;
      this.command = command;
      pendingCount++;
    }

    void attempt(Gateway gateway) {
      var attempt = new KeyHistory.Attempt(ledger.getNow(), command.getSend().getKey().getBuffer());
      if (command.hasSend()) {
        ledger.history.listAttempts(identifyEvent(command)).add(attempt);
      } else if (command.hasTerminate()) {
        ledger.history.terminationTimesByRunId.putIfAbsent(command.getRunId(), ledger.getNow());
      }
      gateway.execute(
          client ->
              client.submit(
                  command, REQUEST_TIMEOUT.toNanos(), result -> recordResult(attempt, result)));
      scheduler.schedule(
          RETRY_INTERVAL,
          () -> {
            if (!isAnswered) {
              attempt(clients.drawGateway());
            }
          });
    }

    private void recordResult(KeyHistory.Attempt attempt, CommandResult result) {
      if (command.hasSend()) {
        ledger.recordAnswer(identifyEvent(command), attempt, result);
      }
      if (!isAnswered && !Results.isRetryable(result)) {
        isAnswered = true;
        pendingCount--;
      }
    }
  }
}
