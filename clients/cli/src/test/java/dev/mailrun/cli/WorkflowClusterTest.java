package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.examples.Milestone;
import dev.mailrun.examples.ShipmentOrder;
import dev.mailrun.examples.ShipmentResult;
import dev.mailrun.examples.ShipmentWorkflow;
import dev.mailrun.examples.TrackingResult;
import dev.mailrun.examples.TrackingWorkflow;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.testkit.HistoryReplayer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workflows through the SDK on three node processes, with workers in and outside this JVM. */
final class WorkflowClusterTest extends SdkTestBase {
  private static final EventKey<Integer> AMOUNT = EventKey.of("amount", Integer.class);
  private static final EventKey<Integer> FINISH = EventKey.of("finish", Integer.class);
  private static final byte[] BINARY_PAYLOAD = {0, (byte) 0xff, '{'};

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    connectClient(TestCluster.start(directory, 3, 2));
  }

  @Test
  void childrenAndSendsCrossPartitionsExactlyOnce() throws Exception {
    Workflow<Integer, Integer> parent =
        (context, childCount) -> {
          List<ChildRun<Integer>> children = new ArrayList<>();
          for (int index = 1; index <= childCount; index++) {
            children.add(context.startChild("child-" + index, "double", null, Integer.class));
            context.send("child-" + index, AMOUNT, index);
          }
          return children.stream().mapToInt(ChildRun::awaitResult).sum();
        };
    try (var _ =
        startWorker(
            "1",
            define("parent", parent),
            define("double", (context, _) -> 2 * context.waitFor(AMOUNT).payload()))) {
      client.start("parent", "parent", 40);
      assertThat(awaitResult("parent", Integer.class)).isEqualTo(40 * 41);
      assertThat(client.describe("parent").orElseThrow().eventCount()).isEqualTo(40);
      assertThat(client.describe("child-40").orElseThrow().eventCount()).isEqualTo(1);
    }
  }

  @Test
  void followUpReceivesUnreadEventsThatAreNotDiscarded() throws Exception {
    var scan = EventKey.of("scan", Integer.class);
    var refunded = new AtomicInteger();
    var order =
        define("order", (context, _) -> context.waitFor(FINISH).payload())
            .forwardUnreadTo("refund")
            .discardUnread(scan);
    var refund =
        define(
            "refund",
            (context, _) -> {
              int total =
                  context.closeMailbox().stream()
                      .mapToInt(event -> event.payloadAs(Integer.class))
                      .sum();
              context.step("refund", step -> refunded.set(total));
              return total;
            });
    try (var _ = startWorker("1", order, refund)) {
      client.start("order", "order", null);
      client.send("order", AMOUNT, 5);
      client.send("order", scan, 100);
      client.send("order", AMOUNT, 7);
      client.send("order", FINISH, 0);
      TestCluster.waitUntil("the follow-up has refunded both amounts", () -> refunded.get() == 12);
      assertThat(client.listEvents("order").map(event -> event.state().name()))
          .containsExactly("FORWARDED", "DISCARDED", "FORWARDED", "READ");
    }
  }

  @Test
  void continueAsNewKeepsEventsAndReferenceIds() throws Exception {
    Workflow<Integer, Integer> counter =
        (context, total) -> {
          int amount = context.waitFor(AMOUNT).payload();
          return amount == 0 ? total : context.<Integer>continueAsNew(total + amount);
        };
    try (var _ = startWorker("1", define("counter", counter))) {
      client.start("counter", "counter", 0);
      for (int index = 0; index < 40; index++) {
        SendResult result = client.send("counter", AMOUNT, 1, ReferenceId.of("r" + index % 20));
        assertThat(result)
            .isInstanceOf(index < 20 ? SendResult.Accepted.class : SendResult.Duplicate.class);
      }
      client.send("counter", AMOUNT, 0);
      assertThat(awaitResult("counter", Integer.class)).isEqualTo(20);
    }
  }

  @Test
  void parkedRunAcceptsSendsAndResumesWithVersionedCode() throws Exception {
    try (var _ = startWorker("1", define("billing", (context, _) -> readTwoEvents(context)))) {
      client.start("billing", "billing", null);
      TestCluster.waitUntil(
          "the wait is open",
          () -> client.describe("billing").orElseThrow().openWait().isPresent());
    }
    Workflow<Integer, Integer> unversioned =
        (context, _) -> context.step("fee", Integer.class, step -> 100) + readTwoEvents(context);
    try (var _ = startWorker("2", define("billing", unversioned))) {
      client.send("billing", AMOUNT, 1);
      TestCluster.waitUntil(
          "the run is parked",
          () -> client.describe("billing").orElseThrow().state() == RunState.PARKED);
      assertThat(client.describe("billing").orElseThrow().failure().orElseThrow().message())
          .contains("position 0", "wait for [amount]", "step \"fee\"");
      assertThat(client.send("billing", FINISH, 2)).isInstanceOf(SendResult.Accepted.class);
    }
    Workflow<Integer, Integer> versioned =
        (context, input) ->
            context.getVersion("fee", 1) == 0
                ? readTwoEvents(context)
                : unversioned.run(context, input);
    try (var _ = startWorker("3", define("billing", versioned))) {
      assertThat(awaitResult("billing", Integer.class)).isEqualTo(3);
    }
  }

  @Test
  void stepLongerThanTheWorkerTimeoutKeepsItsTask() throws Exception {
    var attemptCount = new AtomicInteger();
    var slow =
        define(
            "slow",
            (context, _) ->
                context.step(
                    "slow",
                    Integer.class,
                    step -> {
                      int attempt = attemptCount.incrementAndGet();
                      Thread.sleep(2L * Limits.WORKER_TIMEOUT_MILLIS);
                      return attempt;
                    }));
    try (var _ = startWorker("1", slow)) {
      client.start("slow", "slow", null);
      assertThat(awaitResult("slow", Integer.class)).isEqualTo(1);
    }
  }

  @Test
  void shipmentsFinishWhileAWorkerIsFrozenAndAnotherIsKilled() throws Exception {
    List<String> runIds = IntStream.range(0, 60).mapToObj(index -> "shipment-" + index).toList();
    TestCluster.pause(cluster.getWorker(0));
    runIds.forEach(runId -> client.start(runId, ShipmentWorkflow.NAME, null));
    runIds.forEach(runId -> client.send(runId, ShipmentWorkflow.PAYMENT, BINARY_PAYLOAD));
    for (String runId : runIds) {
      TestCluster.waitUntil(
          runId + " waits for customs",
          () -> client.describe(runId).orElseThrow().historyLength() == 3);
    }
    TestCluster.resume(cluster.getWorker(0));
    runIds.forEach(runId -> client.send(runId, ShipmentWorkflow.CUSTOMS, BINARY_PAYLOAD));
    cluster.getWorker(1).kill();
    runIds.forEach(runId -> client.send(runId, ShipmentWorkflow.DELIVERED, BINARY_PAYLOAD));
    for (String runId : runIds) {
      ShipmentResult result = awaitResult(runId, ShipmentResult.class);
      assertThat(result.milestones()).extracting(Milestone::sequence).containsExactly(1L, 2L, 3L);
      assertThat(client.describe(runId).orElseThrow().historyLength()).isEqualTo(6);
    }
  }

  @Test
  void unpaidShipmentIsCancelledAndRefusesItsPayment() throws Exception {
    client.start("unpaid", ShipmentWorkflow.NAME, new ShipmentOrder(50L, null, null, null));
    assertThat(awaitResult("unpaid", ShipmentResult.class).outcome()).isEqualTo("unpaid");
    assertThat(client.send("unpaid", ShipmentWorkflow.PAYMENT, BINARY_PAYLOAD))
        .isInstanceOf(SendResult.Refused.class);
  }

  @Test
  void trackingReadsEveryScanOnce() throws Exception {
    client.start("tracking", TrackingWorkflow.NAME, null);
    IntStream.range(0, 200)
        .forEach(_ -> client.send("tracking", TrackingWorkflow.SCAN, BINARY_PAYLOAD));
    client.send("tracking", TrackingWorkflow.DELIVERED, BINARY_PAYLOAD);
    TrackingResult result = awaitResult("tracking", TrackingResult.class);
    assertThat(result.scanCount()).isEqualTo(200);
    assertThat(result.lastSequence()).isEqualTo(201);
  }

  @Test
  void exportOfSeveralPagesHasTheInputAndTheResult() throws Exception {
    var workflow =
        define(
            "paged",
            (context, stepCount) -> {
              for (int index = 0; index < stepCount; index++) {
                context.step("scan", byte[].class, _ -> new byte[900_000]);
              }
              return stepCount;
            });
    try (var _ = startWorker("1", workflow)) {
      client.start("paged", "paged", 4);
      assertThat(awaitResult("paged", Integer.class)).isEqualTo(4);
    }
    TestInstallation.Result export = cluster.runCommand("history", "paged", "--export");
    var run = RunDescription.parseFrom(export.json().path("encodedRun").binaryValue());
    assertThat(run.getResult().getData().toStringUtf8()).isEqualTo("4");
    new HistoryReplayer(workflow).replayJson(export.output());
  }

  @Test
  void undecodableEventsAreSkippedAsDeadLetters() throws Exception {
    var workflow =
        define(
            "strict",
            (context, _) -> {
              while (true) {
                try {
                  return context.waitFor(AMOUNT).payload();
                } catch (PayloadDecodeException e) {
                  context.setStatusValue(e.getMessage());
                }
              }
            });
    try (var _ = startWorker("1", workflow)) {
      client.start("strict", "strict", null);
      // The history becomes long enough for the worker to cache the handler.
      for (int index = 0; index < 40; index++) {
        cluster.getHttp(0).send("strict", "amount", "bad-" + index, index % 2 == 0 ? "9.99" : "");
      }
      client.send("strict", AMOUNT, 999);
      assertThat(awaitResult("strict", Integer.class)).isEqualTo(999);
      assertThat(client.describe("strict").orElseThrow().deadLetterCount()).isEqualTo(40);
    }
  }

  private static int readTwoEvents(WorkflowContext context) {
    return context.waitFor(AMOUNT).payload() + context.waitFor(FINISH).payload();
  }

  private static Worker startWorker(String buildId, WorkflowDefinition<?>... workflows) {
    return Worker.builder(ConnectionOptions.of(cluster.getClientAddresses().getFirst()))
        .buildId(buildId)
        .registerAll(List.of(workflows))
        .start();
  }
}
