package dev.mailrun.sdk;

import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Measures the time from a send until its step begins on a worker that has to replay a history of
 * 50,000 entries: 25,000 waits with a 256-byte event, and 25,000 steps. Each repetition has a new
 * worker. Arguments: a node's client address, a run ID and the repetition count. The first call
 * with a run ID builds the history.
 */
final class ColdReplayBenchmark {
  private static final String WORKFLOW = "cold-replay";
  private static final EventKey<byte[]> SCAN = EventKey.of("scan", byte[].class);
  private static final int EVENT_COUNT = 25_000;

  private final ConnectionOptions connection;
  private final MailrunClient client;
  private final String runId;
  private final BlockingQueue<Long> handledSequences = new LinkedBlockingQueue<>();

  private record ScanWorkflow(BlockingQueue<Long> handledSequences)
      implements Workflow<String, String> {
    @Override
    public String run(WorkflowContext context, @Nullable String input) {
      while (true) {
        long sequence = context.waitFor(SCAN).sequence();
        context.step(
            "store-scan",
            Long.class,
            step -> {
              handledSequences.add(sequence);
              return sequence;
            });
      }
    }
  }

  private ColdReplayBenchmark(ConnectionOptions connection, MailrunClient client, String runId) {
    this.connection = connection;
    this.client = client;
    this.runId = runId;
  }

  public static void main(String[] arguments) throws InterruptedException {
    var connection = ConnectionOptions.of(arguments[0]);
    try (var client = MailrunClient.builder(connection).build()) {
      var benchmark = new ColdReplayBenchmark(connection, client, arguments[1]);
      if (client.start(arguments[1], WORKFLOW, null) == StartResult.STARTED) {
        benchmark.handleEvents(EVENT_COUNT);
      }
      for (int count = 0; count < Integer.parseInt(arguments[2]); count++) {
        System.out.println("replay_ms=" + benchmark.handleEvents(1).toMillis());
      }
    }
  }

  /** Returns the time from the first send until a new worker has begun the last step. */
  private Duration handleEvents(int eventCount) throws InterruptedException {
    var definition =
        WorkflowDefinition.of(WORKFLOW, String.class, new ScanWorkflow(handledSequences));
    Worker worker = Worker.builder(connection).register(definition).start();
    try (worker) {
      Thread.sleep(Duration.ofSeconds(1)); // Lets the worker attach to all nodes.
      long lastSequence = client.describe(runId).orElseThrow().eventCount() + eventCount;
      long startNanos = System.nanoTime();
      for (int count = 0; count < eventCount; count++) {
        client.send(runId, SCAN, new byte[256]);
      }
      long sequence;
      do {
        sequence = handledSequences.take();
      } while (sequence < lastSequence);
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }
  }
}
