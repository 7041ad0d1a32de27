package dev.mailrun.simulator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReplyAddress;
import dev.mailrun.protocol.ReplyState;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Senders repeat requests and wait for their replies, while the runs reply, ignore some events and
 * continue as new. Each reply holds a random number, so one that was seen before it was durable
 * would later differ. A wait lasts longer than the scenario, so only a commit or the end of a run
 * can answer it.
 */
final class ReplyScenario {
  private static final EventKey<String> QUESTION = EventKey.of("question", String.class);
  private static final List<String> RUN_IDS = RunSendScenario.createRunIds("desk-", 3);
  private static final int REQUEST_COUNT = 72;

  /**
   * A reply repeats the payload and this header, so its check finds a lost or wrong one of either.
   */
  private static final String REQUEST_HEADER = "request";

  private static final Duration HISTORY_RETENTION = Duration.ofSeconds(40);
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration QUERY_TIMEOUT = Duration.ofMillis(2L * Limits.MAX_WAIT_MILLIS);

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Operator operator;
  private final Map<Integer, ReplyAddress> addresses = new TreeMap<>();
  private final Map<Integer, String> replies = new TreeMap<>();

  /** The requests whose attempts lack an answer, with one element for each attempt. */
  private final List<Integer> waitingRequests = new ArrayList<>();

  private boolean isClosing;

  private ReplyScenario(Simulation simulation, SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = simulation.scheduler;
    operator = new Operator(scheduler, cluster, simulation.random.split());
  }

  static ClusterShape drawShape(RandomGenerator random) {
    return ClusterShape.draw(
        random,
        PartitionEngine.DEFAULT_POLICY.toBuilder()
            .setHistoryRetentionMs(HISTORY_RETENTION.toMillis())
            .build());
  }

  static void run(Simulation simulation) {
    var disruption =
        new Disruption(
            simulation,
            List.of(WorkflowDefinition.of("desk", Integer.class, ReplyScenario::answerQuestions)));
    var source = new ReplyScenario(simulation, simulation.cluster);
    source.operator.executeCommands(
        RUN_IDS.stream()
            .map(
                runId ->
                    RunSendScenario.createStart(runId, "desk", 1 + 10 * RUN_IDS.indexOf(runId))));
    for (int attempt = 0; attempt < 2 * REQUEST_COUNT; attempt++) {
      source.planRequest(attempt % REQUEST_COUNT, disruption.drawDelay());
    }
    Map<Integer, String> repliesInBackup = new TreeMap<>();
    disruption.runAndHeal(() -> repliesInBackup.putAll(source.replies));
    source.waitForReplies();
    source.checkOtherInstances();
    disruption.checkRestoredCluster(
        cluster -> {
          var target = new ReplyScenario(simulation, cluster);
          target.replies.putAll(repliesInBackup);
          IntStream.range(0, REQUEST_COUNT)
              .forEach(request -> target.planRequest(request, Duration.ZERO));
          target.waitForReplies();
          target.closeRuns();
        });
    boolean checksExpiry = simulation.random.nextInt(4) == 0;
    if (checksExpiry) {
      // This run continues as new after every event.
      source.waitForExpiry(RUN_IDS.getFirst(), Duration.ofMinutes(2));
    }
    source.closeRuns();
    if (checksExpiry) {
      source.waitForExpiry(RUN_IDS.getLast(), HISTORY_RETENTION);
    }
  }

  private static boolean answerQuestions(WorkflowContext context, int eventsPerGeneration) {
    for (int count = 0; count < eventsPerGeneration; count++) {
      Received<String> question = context.waitFor(QUESTION);
      int request = Integer.parseInt(question.payload());
      if (request % 4 == 0) {
        context.step("decide", _ -> {});
      }
      if (!isIgnored(request)) {
        question.reply(
            question.payload()
                + ":"
                + question.headers().get(REQUEST_HEADER)
                + ":"
                + context.randomUuid()
                + " ".repeat(request % 5 == 0 ? 5_000 : 0));
        question.reply("a second reply");
      }
    }
    return context.continueAsNew(eventsPerGeneration);
  }

  private static boolean isIgnored(int request) {
    return request % 7 == 0;
  }

  private void planRequest(int request, Duration delay) {
    Command.Builder command = Command.newBuilder().setRunId(RUN_IDS.get(request % RUN_IDS.size()));
    command
        .getSendBuilder()
        .setName(QUESTION.name())
        .setReferenceId("request-" + request)
        .setAwaitsReply(true)
        .getPayloadBuilder()
        .setData(ByteString.copyFromUtf8("\"" + request + "\""))
        .getHeadersBuilder()
        .putValues(REQUEST_HEADER, "header-" + request);
    waitingRequests.add(request);
    scheduler.schedule(
        delay,
        () ->
            operator.submitCommand(
                command.build(), result -> awaitReply(request, result.getReplyAddress())));
  }

  private void awaitReply(int request, ReplyAddress address) {
    check(
        address.getSequence() > 0
            && addresses.computeIfAbsent(request, _ -> address).equals(address),
        request,
        address);
    Query query = Queries.createReplyQuery(address, Limits.MAX_WAIT_MILLIS);
    Consumer<QueryResult> callback =
        result -> {
          if (result.getCodeValue() >= ResultCode.RESULT_CODE_NOT_LEADER_VALUE) {
            scheduler.schedule(Duration.ofMillis(50), () -> awaitReply(request, address));
          } else {
            checkAnswer(request, result);
            waitingRequests.remove(Integer.valueOf(request));
          }
        };
    cluster
        .getClients()
        .getLast()
        .execute(client -> client.query(query, QUERY_TIMEOUT.toNanos(), callback));
  }

  private void checkAnswer(int request, QueryResult result) {
    String reply = result.getReply().getData().toStringUtf8();
    check(
        isIgnored(request)
            ? isClosing && result.getReplyState() == ReplyState.REPLY_STATE_NONE
            : reply.startsWith("\"" + request + ":header-" + request + ":")
                && replies.computeIfAbsent(request, _ -> reply).equals(reply),
        request,
        result);
  }

  private void waitForReplies() {
    cluster.waitUntil(
        "every request has its reply, unless it is ignored",
        () ->
            addresses.size() == REQUEST_COUNT
                && waitingRequests.stream().allMatch(ReplyScenario::isIgnored),
        ANSWER_TIMEOUT);
    // A reply that only a former leader had would now be missing or differ.
    replies.keySet().forEach(request -> checkAnswer(request, readReply(request)));
  }

  /** The address of an earlier run with the same ID, or of a purged run, gets no reply. */
  private void checkOtherInstances() {
    ReplyAddress address = requireNonNull(addresses.get(1));
    for (ReplyAddress.Builder other :
        List.of(
            address.toBuilder().setInstanceId(~address.getInstanceId()),
            address.toBuilder().setRunId("absent"))) {
      QueryResult result = operator.executeQuery(Queries.createReplyQuery(other.build(), 0));
      check(result.getReplyState() == ReplyState.REPLY_STATE_EXPIRED, 1, result);
    }
  }

  private void closeRuns() {
    isClosing = true;
    RUN_IDS.forEach(
        runId -> operator.submitCommand(RestoreScenario.createTermination(runId), _ -> {}));
    cluster.waitUntil(
        "the end of the runs answers the ignored requests",
        waitingRequests::isEmpty,
        ANSWER_TIMEOUT);
  }

  private void waitForExpiry(String runId, Duration retention) {
    scheduler.runFor(retention);
    for (int request : replies.keySet()) {
      if (requireNonNull(addresses.get(request)).getRunId().equals(runId)) {
        cluster.waitUntil(
            "the reply to request " + request + " expires",
            () -> readReply(request).getReplyState() == ReplyState.REPLY_STATE_EXPIRED,
            ANSWER_TIMEOUT);
      }
    }
  }

  private QueryResult readReply(int request) {
    return operator.executeQuery(
        Queries.createReplyQuery(requireNonNull(addresses.get(request)), 0));
  }

  private static void check(boolean condition, int request, Object answer) {
    if (!condition) {
      throw new Violation("reply", "request " + request + " was answered " + answer);
    }
  }
}
