package dev.mailrun.sdk;

import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the rate at which one run reads stored events, one in each wait. Arguments: a node's
 * client address and the repetition count.
 */
final class BusyRunBenchmark {
  private static final String WORKFLOW = "busy-run";
  private static final EventKey<byte[]> SCAN = EventKey.of("scan", byte[].class);
  private static final EventKey<byte[]> BEGIN = EventKey.of("begin", byte[].class);
  private static final int EVENT_COUNT = 2_000;

  private BusyRunBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    var connection = ConnectionOptions.of(arguments[0]);
    var definition = WorkflowDefinition.of(WORKFLOW, String.class, BusyRunBenchmark::readEvents);
    Worker worker = Worker.builder(connection).register(definition).start();
    try (worker;
        var client = MailrunClient.builder(connection).build()) {
      for (int count = 0; count < Integer.parseInt(arguments[1]); count++) {
        String runId = startRunWithEvents(client);
        long startNanos = System.nanoTime();
        client.send(runId, BEGIN, new byte[0]);
        client.awaitResult(runId, String.class, Duration.ofMinutes(2));
        System.out.printf(
            "events_per_second=%.0f%n",
            EVENT_COUNT * 1e9 / (double) (System.nanoTime() - startNanos));
      }
    }
  }

  private static String startRunWithEvents(MailrunClient client) {
    String runId = UUID.randomUUID().toString();
    client.start(runId, WORKFLOW, null);
    IntStream.range(0, EVENT_COUNT)
        .mapToObj(
            index -> client.sendAsync(runId, SCAN, new byte[256], ReferenceId.of("scan-" + index)))
        .toList()
        .forEach(CompletableFuture::join);
    return runId;
  }

  private static @Nullable String readEvents(WorkflowContext context, @Nullable String input) {
    context.waitFor(BEGIN);
    for (int count = 0; count < EVENT_COUNT; count++) {
      context.waitFor(SCAN);
    }
    return input;
  }
}
