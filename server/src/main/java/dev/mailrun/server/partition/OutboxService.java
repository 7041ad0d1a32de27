package dev.mailrun.server.partition;

import dev.mailrun.engine.Delivery;
import dev.mailrun.engine.ItemPrefetch;
import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CompleteDelivery;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;

/**
 * Delivers the commands that runs address to other runs. A command is repeated until its answer is
 * recorded; the receiver deduplicates it.
 *
 * <p>Each destination partition is a group of the queue, so an unavailable one delays no other. A
 * run is in group 0 until it is loaded, which reveals its destination.
 */
final class OutboxService extends DueIndexService {
  private static final int MAX_TOKENS_IN_FLIGHT = 512;

  private final CommandRouter router;

  OutboxService(Leadership leadership, CommandRouter router) {
    super(leadership, Table.OUTBOX, Scheduler.WorkClass.DELIVERY, MAX_TOKENS_IN_FLIGHT);
    this.router = router;
  }

  @Override
  void handle(RunHandle run, Job job) {
    ItemPrefetch prefetch = leadership.getEngine().createDeliveryPrefetch(run);
    leadership.loadItems(
        ReadBudget.Purpose.DELIVERY, prefetch, reservation -> sendDelivery(run, reservation, job));
  }

  private void sendDelivery(RunHandle run, ReadBudget.Reservation reservation, Job job) {
    Delivery delivery = leadership.isActive() ? leadership.getEngine().getNextDelivery(run) : null;
    if (delivery == null) {
      // The run or the leadership ended while the items were loaded.
      reservation.releaseBytes();
      job.complete(run, true);
      return;
    }
    int sizeBytes = delivery.command().getSerializedSize();
    int group = 1 + router.getPartitionIndex(delivery.command().getRunId());
    if (!job.moveToGroup(run, group, sizeBytes)) {
      reservation.releaseBytes();
      return;
    }
    reservation.shrinkTo(sizeBytes);
    router.submit(
        delivery.command(),
        answer -> {
          reservation.releaseBytes();
          if (!isFinal(answer)) {
            job.complete(run, false);
          } else {
            leadership.submit(
                createCompletion(run.getRunId(), delivery, answer),
                result -> job.complete(run, !Results.isRetryable(result)));
          }
        });
  }

  /** A denial concerns this node's token, which differs between nodes while it is replaced. */
  private static boolean isFinal(CommandResult answer) {
    return !Results.isRetryable(answer)
        && answer.getCode() != ResultCode.RESULT_CODE_UNAUTHENTICATED
        && answer.getCode() != ResultCode.RESULT_CODE_PERMISSION_DENIED;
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
