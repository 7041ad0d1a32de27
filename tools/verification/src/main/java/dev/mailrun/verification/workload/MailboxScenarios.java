package dev.mailrun.verification.workload;

import static dev.mailrun.verification.workload.Scripts.AWAIT_CHILD;
import static dev.mailrun.verification.workload.Scripts.CLOSE_MAILBOX;
import static dev.mailrun.verification.workload.Scripts.STEP;
import static dev.mailrun.verification.workload.Scripts.createScript;
import static dev.mailrun.verification.workload.Scripts.createWait;
import static dev.mailrun.verification.workload.Scripts.getRelayName;
import static dev.mailrun.verification.workload.Scripts.relayEvent;
import static dev.mailrun.verification.workload.Scripts.toOperation;
import static dev.mailrun.verification.workload.Scripts.waitFor;
import static dev.mailrun.verification.workload.Scripts.waitForever;

import dev.mailrun.protocol.Limits;
import dev.mailrun.verification.trace.Answer;
import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.Operation;
import dev.mailrun.verification.trace.Script;
import dev.mailrun.verification.trace.TrueTime;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;

/** The scenarios that are about order, duplicates and the end of a run. */
final class MailboxScenarios {
  private static final List<String> NAMES = List.of("a", "b/ü +%", Conventions.DISCARDED_NAME);
  private static final int MAX_CONCURRENT_REQUESTS = 1_000;
  private static final int MAX_HOT_SEND_COUNT = 60_000;

  private MailboxScenarios() {}

  /**
   * Sends each of two reference IDs through every endpoint at once. The second races the end of the
   * run, and is sent once more after it.
   */
  static void runDuplicates(RunDriver run) throws InterruptedException {
    var random = ThreadLocalRandom.current();
    boolean stoppedByOperator = random.nextBoolean();
    Script script =
        createScript(waitForever("a"), STEP, waitForever("end"))
            .setFails(random.nextBoolean())
            .setOperationsPerIteration(random.nextInt(3))
            .setForwardsUnread(random.nextInt(4) == 0)
            .build();
    try (var tasks = new TaskGroup(MAX_CONCURRENT_REQUESTS)) {
      tasks.startTask(() -> run.sendWithStart("b", "with-start", script));
      run.sendWithStart("b", "with-start", script);
    }
    sendThroughAllEndpoints(run, "first");
    Thread.sleep(random.nextInt(30));
    try (var tasks = new TaskGroup(MAX_CONCURRENT_REQUESTS)) {
      boolean terminate = random.nextBoolean();
      long sendDelayMillis = random.nextInt(stoppedByOperator ? 3 : 20);
      tasks.startTask(
          stoppedByOperator
              ? () -> run.stopRun(run.pickEndpoint(0.5), terminate)
              : () -> run.sendEvent(run.sdk(), "end", "end"));
      if (stoppedByOperator && random.nextBoolean()) {
        tasks.startTask(() -> run.sendEvent(run.sdk(), "end", "end"));
      }
      Thread.sleep(sendDelayMillis);
      sendThroughAllEndpoints(run, "second");
    }
    // Long enough that a fault, a failover or a snapshot can lie between original and retry.
    Thread.sleep(random.nextInt(20_000));
    run.sendEvent(run.pickEndpoint(0.5), "a", "first");
    run.sendEvent(run.pickEndpoint(0.5), "a", "second");
    run.sendEvent(run.pickEndpoint(0.5), "a", "third");
  }

  /** Three concurrent senders fill a mailbox that a random series of waits reads. */
  static void runOrderedMailbox(RunDriver run) throws InterruptedException {
    var random = ThreadLocalRandom.current();
    Script.Builder script =
        createScript()
            .setForwardsUnread(random.nextInt(4) == 0)
            .setOperationsPerIteration(random.nextInt(4))
            .setCatchesSuspension(random.nextInt(4) == 0);
    for (int index = 0; index < 8; index++) {
      script.addOperations(createRandomOperation());
    }
    if (random.nextInt(4) == 0) {
      script.addOperations(CLOSE_MAILBOX);
    }
    run.startRun(script);
    try (var tasks = new TaskGroup(MAX_CONCURRENT_REQUESTS)) {
      for (String sender : List.of("x", "y", "z")) {
        tasks.startTask(() -> sendSeries(run, sender));
      }
    }
  }

  /** Sends 1,000 events a second until the run refuses one because it has closed. */
  static void runHotRun(RunDriver run) throws InterruptedException {
    Script.Builder script =
        createScript().setOperationsPerIteration(ThreadLocalRandom.current().nextInt(3));
    for (int index = 0; index < 10; index++) {
      script.addOperations(waitFor(Duration.ofMillis(100)));
      script.addOperations(toOperation(createWait(Duration.ofSeconds(1), "a").setMaxEvents(80)));
    }
    run.startRun(
        script.addOperations(ThreadLocalRandom.current().nextBoolean() ? STEP : CLOSE_MAILBOX));
    var closed = new AtomicBoolean();
    long startMicros = TrueTime.getMicros();
    try (var tasks = new TaskGroup(MAX_CONCURRENT_REQUESTS)) {
      for (int index = 0; index < MAX_HOT_SEND_COUNT && !closed.get(); index++) {
        TrueTime.sleepUntilMicros(startMicros + index * 1_000L);
        String referenceId = "hot-" + index;
        tasks.startTask(
            () -> {
              if (run.sendEvent(run.sdk(), "a", referenceId) == Answer.ANSWER_RUN_CLOSED) {
                closed.set(true);
              }
            });
      }
    }
  }

  /** Reads through random nodes before, during and directly after each change of a run. */
  static void runReads(RunDriver run) throws InterruptedException {
    try (var tasks = new TaskGroup(MAX_CONCURRENT_REQUESTS)) {
      tasks.startTask(() -> run.readRun(run.pickEndpoint(0.8)));
      tasks.startTask(() -> run.sendEvent(run.pickEndpoint(0.8), "b", "before-start"));
      run.startRun(createScript(waitForever("a"), waitForever("a"), STEP, waitForever("a")));
      for (int index = 0; index < 3; index++) {
        tasks.startTask(() -> run.readRun(run.pickEndpoint(0.8)));
        run.sendEvent(run.pickEndpoint(0.3), "a", "a-" + index);
        tasks.startTask(() -> run.readRun(run.pickEndpoint(0.8)));
        Thread.sleep(ThreadLocalRandom.current().nextInt(300));
      }
      tasks.startTask(() -> run.readRun(run.pickEndpoint(0.8)));
    }
  }

  /** A parent starts a child, exchanges events with it, and waits for its result. */
  static void runFamily(RunDriver run) throws InterruptedException {
    String childId = Scripts.getChildId(run.runId());
    Script.Builder child =
        createScript(
            waitForever(getRelayName(1)),
            relayEvent(run.runId(), 2),
            STEP,
            waitForever(getRelayName(3)));
    run.startRun(
        createScript(
            STEP,
            Operation.newBuilder().setStartChild(child).build(),
            relayEvent(childId, 1),
            waitForever(getRelayName(2)),
            relayEvent(childId, 3),
            AWAIT_CHILD));
  }

  /**
   * Sends the largest payload, name and reference ID, and a payload of one byte more. The run reads
   * one large event, and the other becomes a dead letter.
   */
  static void runLimits(RunDriver run) throws InterruptedException {
    String name = "ü".repeat(Limits.MAX_NAME_BYTES / 2);
    String referenceId = "r".repeat(Limits.MAX_NAME_BYTES);
    byte[] payload = Events.createLargePayload(Limits.MAX_PAYLOAD_BYTES);
    run.startRun(createScript(waitForever(name), STEP, waitForever("end")));
    run.sendEvent(
        run.pickEndpoint(0.5), name, "oversized", Events.createLargePayload(payload.length + 1));
    run.sendEvent(run.pickEndpoint(0.5), name, referenceId, payload);
    run.sendEvent(run.pickEndpoint(0.5), name, "unread", payload);
    run.sendEvent(run.pickEndpoint(0.5), name, referenceId, payload);
    run.sendEvent(run.sdk(), "end", "end");
  }

  /** One sender in ten uses another payload, which makes the losing payload a conflict. */
  private static void sendThroughAllEndpoints(RunDriver run, String referenceId)
      throws InterruptedException {
    try (var tasks = new TaskGroup(MAX_CONCURRENT_REQUESTS)) {
      for (Endpoint endpoint : run.getEndpoints()) {
        int variant = ThreadLocalRandom.current().nextInt(10) == 0 ? 1 : 0;
        tasks.startTask(() -> run.sendEvent(endpoint, "a", referenceId, variant));
      }
    }
  }

  private static void sendSeries(RunDriver run, String sender) throws InterruptedException {
    var random = ThreadLocalRandom.current();
    for (int index = 0; index < 4; index++) {
      Thread.sleep(random.nextInt(150));
      String name = NAMES.get(random.nextInt(NAMES.size()));
      run.sendEvent(run.pickEndpoint(0.2), name, sender + index);
    }
  }

  private static Operation createRandomOperation() {
    var random = ThreadLocalRandom.current();
    Duration timeout = Duration.ofMillis(random.nextInt(4) * 50L);
    String name = NAMES.get(random.nextInt(2));
    return switch (random.nextInt(8)) {
      case 0 -> STEP;
      case 1 -> waitFor(timeout.plusMillis(1));
      case 2 -> waitFor(timeout, NAMES.get(0), NAMES.get(1));
      case 3 -> toOperation(createWait(timeout, name, NAMES.get(2)).setMaxEvents(3));
      default -> waitFor(timeout, name);
    };
  }
}
