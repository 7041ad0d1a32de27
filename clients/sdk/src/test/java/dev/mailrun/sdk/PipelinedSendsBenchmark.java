package dev.mailrun.sdk;

import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Measures the rate of one client's pipelined sends to one run. Arguments: a node's client address,
 * the repetition count and the payload size.
 */
@SuppressWarnings("FutureReturnValueIgnored") // whenComplete receives every failure.
final class PipelinedSendsBenchmark {
  private static final EventKey<byte[]> SCAN = EventKey.of("scan", byte[].class);
  private static final int SEND_COUNT = 100_000;
  private static final int MAX_IN_FLIGHT = 2_000;

  private PipelinedSendsBenchmark() {}

  public static void main(String[] arguments) throws InterruptedException {
    var payload = new byte[Integer.parseInt(arguments[2])];
    try (var client = MailrunClient.builder(ConnectionOptions.of(arguments[0])).build()) {
      for (int count = 0; count < Integer.parseInt(arguments[1]); count++) {
        String runId = UUID.randomUUID().toString();
        client.start(runId, "pipelined-sends", null);
        long startNanos = System.nanoTime();
        int acceptedCount = sendEvents(client, runId, payload);
        System.out.printf(
            "accepted=%d sends_per_second=%.0f%n",
            acceptedCount, acceptedCount * 1e9 / (double) (System.nanoTime() - startNanos));
      }
    }
  }

  /** Returns the number of accepted sends. */
  private static int sendEvents(MailrunClient client, String runId, byte[] payload)
      throws InterruptedException {
    var permits = new Semaphore(MAX_IN_FLIGHT);
    var acceptedCount = new AtomicInteger();
    for (int index = 0; index < SEND_COUNT; index++) {
      permits.acquire();
      client
          .sendAsync(runId, SCAN, payload, ReferenceId.of("scan-" + index))
          .whenComplete(
              (result, failure) -> {
                acceptedCount.addAndGet(result instanceof SendResult.Accepted ? 1 : 0);
                permits.release();
              });
    }
    permits.acquire(MAX_IN_FLIGHT);
    return acceptedCount.get();
  }
}
