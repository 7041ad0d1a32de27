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
 */
final class OutboxService extends DueIndexService {
  private static final int RUNS_PER_TURN = 64;

  private final CommandRouter router;

  OutboxService(Leadership leadership, CommandRouter router) {
    super(leadership, Table.OUTBOX);
    this.router = router;
  }

  /** Deliveries are live traffic, so the pacer does not slow them. */
  @Override
  public void poll() {
    if (mainSource.startRuns(RUNS_PER_TURN, TURNS_IN_FLIGHT * RUNS_PER_TURN)) {
      leadership.getPacer().markQuotaExhausted();
    }
  }

  @Override
  void handle(RunHandle run, Completion onDone) {
    ItemPrefetch prefetch = leadership.getEngine().createDeliveryPrefetch(run);
    leadership.loadItems(
        ReadBudget.Purpose.DELIVERY,
        prefetch,
        reservation -> sendDelivery(run, reservation, onDone));
  }

  private void sendDelivery(RunHandle run, ReadBudget.Reservation reservation, Completion onDone) {
    Delivery delivery = leadership.isActive() ? leadership.getEngine().getNextDelivery(run) : null;
    if (delivery == null) {
      // The run or the leadership ended while the items were loaded.
      reservation.releaseBytes();
      onDone.complete(true);
      return;
    }
    reservation.shrinkTo(delivery.command().getSerializedSize());
    router.submit(
        delivery.command(),
        answer -> {
          reservation.releaseBytes();
          if (!isFinal(answer)) {
            onDone.complete(false);
          } else {
            leadership.submit(
                createCompletion(run.getRunId(), delivery, answer),
                result -> onDone.complete(!Results.isRetryable(result)));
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
