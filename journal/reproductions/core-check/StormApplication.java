import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.*;
import java.io.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.Supplier;

/** The workers and senders of record_storms.py. Each payload is a unique token. */
public class StormApplication extends Application {
  static final EventKey<String> PAYMENT = EventKey.of("payment", String.class);
  static final int READER_COUNT = 60;

  public static void main(String[] arguments) throws Exception {
    processName = arguments[2];
    recordFile = new FileOutputStream(processName + ".jsonl", true);
    var connection = ConnectionOptions.of(arguments[1].split(",")).withCaFile(Path.of("secrets/ca.crt"))
        .withAccessToken(Files.readString(Path.of("secrets/tokens/" + (arguments[0].equals("worker") ? "worker" : "send") + ".token")));
    if (arguments[0].equals("worker")) {
      for (int index = 1; index < Integer.parseInt(arguments[3]); index++) {
        startWorker(connection);
      }
      startWorker(connection).awaitTermination();
      return;
    }
    try (var client = MailrunClient.builder(connection).build(); var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      if (arguments[0].equals("load")) {
        runLoad(client, executor, Long.parseLong(arguments[3]));
      } else {
        runStorm(client, executor, Integer.parseInt(arguments[3]), Long.parseLong(arguments[4]));
      }
    }
  }

  static void recordRead(WorkflowContext context, long sequence, String token) {
    writeRecord("read", context.runId(), "instance", context.startedAt().toEpochMilli(), "sequence", sequence, "token", token);
  }

  static int drainMailbox(WorkflowContext context) {
    context.closeMailbox().forEach(event -> recordRead(context, event.sequence(), new String(event.payload()).replace("\"", "")));
    return 0;
  }

  static int readPayments(WorkflowContext context) {
    for (int count = context.newRandom().nextInt(70); count > 0; count--) {
      var events = context.waitForBatch(List.of(PAYMENT), 1 + count % 2, WaitOptions.timeout(Duration.ofMillis(150)));
      events.forEach(event -> recordRead(context, event.sequence(), event.payload()));
      context.step("work", step -> Thread.sleep(10));
    }
    context.sleep(Duration.ofMillis(500));
    return 0;
  }

  static Worker startWorker(ConnectionOptions connection) {
    var worker = Worker.builder(connection)
        .register(WorkflowDefinition.of("drainer", Integer.class, (context, input) -> readPayments(context) + drainMailbox(context)))
        .register(WorkflowDefinition.of("forwarder", Integer.class, (context, input) -> readPayments(context)).forwardUnreadTo("collector"))
        .register(WorkflowDefinition.of("collector", Integer.class, (context, input) -> drainMailbox(context)))
        .register(WorkflowDefinition.of("child", String.class, (context, token) -> {
          recordRead(context, 1, token);
          return token;
        }))
        .register(WorkflowDefinition.of("sender", Integer.class, (context, index) -> {
          String token = context.runId();
          try {
            writeRecord("send", token, "token", token, "answer", "accepted", "sequence", context.send("reader-" + index % READER_COUNT, PAYMENT, token));
          } catch (SendRefusedException e) {
            writeRecord("send", token, "token", token, "answer", e.code().toLowerCase(Locale.ROOT), "sequence", 0);
          } catch (TerminalException e) {
            writeRecord("send", token, "token", token, "answer", "unknown", "sequence", 0);
          }
          token += "-child";
          try {
            String result = context.startChild("child-" + index, "child", token, String.class).awaitResult();
            writeRecord("send", context.runId(), "token", token, "answer", "accepted", "sequence", result.equals(token) ? 1 : -1);
          } catch (TerminalException e) {
            writeRecord("send", context.runId(), "token", token, "answer", e.getClass().getSimpleName(), "sequence", 0);
          }
          return 0;
        }))
        .register(WorkflowDefinition.of("storm", Long.class, StormApplication::awaitPayment))
        .register(WorkflowDefinition.of("probe", Long.class, StormApplication::awaitPayment))
        .start();
    Runtime.getRuntime().addShutdownHook(new Thread(worker::close));
    return worker;
  }

  static int awaitPayment(WorkflowContext context, Long deadline) {
    var events = context.waitForBatch(List.of(PAYMENT), 1, WaitOptions.deadline(Instant.ofEpochMilli(deadline)).closeOnTimeout());
    writeRecord("outcome", context.runId(), "deadline", deadline, "isTimeout", events.isEmpty(), "instance", context.startedAt().toEpochMilli());
    events.forEach(event -> recordRead(context, event.sequence(), event.payload()));
    return 0;
  }

  static void recordSend(String runId, String token, Supplier<SendResult> call) {
    long start = System.currentTimeMillis();
    String answer = "accepted";
    long sequence = 0;
    try {
      switch (call.get()) {
        case SendResult.Accepted accepted -> sequence = accepted.sequence();
        case SendResult.Duplicate duplicate -> sequence = duplicate.sequence();
        case SendResult.Refused refused -> answer = refused.code().name().toLowerCase(Locale.ROOT);
      }
    } catch (OutcomeUnknownException e) {
      answer = "unknown";
    }
    writeRecord("send", runId, "start", start, "token", token, "answer", answer, "sequence", sequence);
  }

  static CompletableFuture<?> startWait(MailrunClient client, String runId, String workflow, long deadline) {
    return client.startAsync(runId, workflow, deadline).thenRun(() -> writeRecord("start", runId));
  }

  static void runLoad(MailrunClient client, Executor executor, long endTime) throws Exception {
    var random = new Random();
    for (int count = 0; System.currentTimeMillis() < endTime; count++) {
      int index = random.nextInt(READER_COUNT);
      boolean hasStart = count % 2 == 0;
      String runId = "reader-" + index;
      String token = (hasStart ? "start-" : "plain-") + count;
      executor.execute(() -> recordSend(runId, token, () -> hasStart
          ? client.sendWithStart(runId, PAYMENT, token, ReferenceId.of(token), index % 2 == 0 ? "drainer" : "forwarder", 0)
          : client.send(runId, PAYMENT, token)));
      if (count % 10 == 0) {
        client.startAsync("sender-" + count, "sender", random.nextInt(5 * READER_COUNT));
        startWait(client, "probe-" + count, "probe", System.currentTimeMillis() + 2000);
      }
      Thread.sleep(3);
    }
  }

  static void runStorm(MailrunClient client, ExecutorService executor, int runCount, long deadline) throws Exception {
    var permits = new Semaphore(1000);
    for (int index = 0; index < runCount; index++) {
      permits.acquire();
      String runId = processName + "-" + index;
      startWait(client, runId, "storm", deadline).whenComplete((result, error) -> permits.release());
      if (index % 10 == 0) {
        executor.submit(() -> {
          Thread.sleep(Math.max(0, deadline + ThreadLocalRandom.current().nextInt(-700, 300) - System.currentTimeMillis()));
          recordSend(runId, runId, () -> client.send(runId, PAYMENT, runId));
          return null;
        });
      }
    }
    permits.acquire(1000);
  }
}
