package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.engine.Delivery;
import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CompleteDelivery;
import dev.mailrun.transport.client.ClusterClient;

/**
 * Delivers the commands that runs address to other runs. A command is repeated until its answer is
 * recorded; the receiver deduplicates it.
 */
final class OutboxService extends DueIndexService {
  private static final Pace PACE = new Pace(64, 256);
  private static final long DELIVERY_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private final ClusterClient client;

  OutboxService(Leadership leadership, ClusterClient client) {
    super(leadership, Table.OUTBOX, PACE);
    this.client = client;
  }

  @Override
  void handle(RunHandle run, Completion onDone) {
    Delivery delivery = leadership.getEngine().getNextDelivery(run);
    if (delivery == null) {
      throw new IllegalStateException("A run has an OUTBOX entry but no delivery");
    }
    client.submit(
        delivery.command(),
        DELIVERY_TIMEOUT_NANOS,
        answer -> {
          if (Results.isRetryable(answer)) {
            onDone.complete(false);
          } else {
            leadership.submit(
                createCompletion(run.getRunId(), delivery, answer),
                result -> onDone.complete(!Results.isRetryable(result)));
          }
        });
  }

  private static Command createCompletion(String runId, Delivery delivery, CommandResult answer) {
    return Command.newBuilder()
        .setRunId(runId)
        .setCompleteDelivery(
            CompleteDelivery.newBuilder()
                .setInstanceId(delivery.instanceId())
                .setDeliveryId(delivery.deliveryId())
                .setResult(answer))
        .build();
  }
}
