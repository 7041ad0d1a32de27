package dev.mailrun.cli;

import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.testkit.TestEnvironment;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;

/** Completes one run in the test kit, and one on the node whose address is its argument. */
public final class SdkApplication {
  record Payment(long cents, Optional<Instant> paidAt) {}

  private static final EventKey<Payment> PAYMENT = EventKey.of("payment", Payment.class);
  private static final WorkflowDefinition<Void> ORDER =
      WorkflowDefinition.of(
          "order",
          Void.class,
          (context, input) -> {
            Payment payment = context.waitFor(PAYMENT).payload();
            return context.step("book", Payment.class, step -> payment).cents();
          });

  private SdkApplication() {}

  public static void main(String[] arguments) throws Exception {
    System.out.println("test kit: " + payOrder(new TestEnvironment().register(ORDER).getClient()));
    var connection = ConnectionOptions.of(arguments[0]);
    try (var _ = Worker.builder(connection).register(ORDER).start();
        var client = MailrunClient.builder(connection).build()) {
      System.out.println("node: " + payOrder(client));
    }
  }

  private static long payOrder(MailrunClient client) throws Exception {
    String runId = UUID.randomUUID().toString();
    client.start(runId, "order", null);
    client.send(runId, PAYMENT, new Payment(950, Optional.of(Instant.EPOCH)));
    return client.awaitResult(runId, Long.class, Duration.ofMinutes(1));
  }
}
