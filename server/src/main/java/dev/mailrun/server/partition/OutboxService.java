package dev.mailrun.server.partition;

import dev.mailrun.engine.Delivery;
import dev.mailrun.engine.ItemPrefetch;
import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Delivers the commands that runs address to other runs. A command is repeated until its answer is
 * recorded; the receiver deduplicates it.
 *
 * <p>Each destination partition is a group of the queue, so an unavailable one delays no other. A
 * run is in group 0 until it is loaded, which reveals its destination. A batch of child starts
 * counts toward that of its first unanswered start.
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
    int sizeBytes = delivery.commands().stream().mapToInt(Command::getSerializedSize).sum();
    int group = 1 + router.getPartitionIndex(delivery.command().getRunId());
    if (!job.moveToGroup(run, group, delivery.commands().size(), sizeBytes)) {
      reservation.releaseBytes();
      return;
    }
    reservation.shrinkTo(sizeBytes);
    Map<String, CommandResult> answersByRunId = new LinkedHashMap<>();
    for (Command command : delivery.commands()) {
      router.submit(
          command,
          answer -> {
            answersByRunId.put(command.getRunId(), answer);
            if (answersByRunId.size() == delivery.commands().size()) {
              reservation.releaseBytes();
              recordAnswers(run, delivery, answersByRunId, job);
            }
          });
    }
  }

  private void recordAnswers(
      RunHandle run, Delivery delivery, Map<String, CommandResult> answersByRunId, Job job) {
    boolean needsRetry = answersByRunId.values().removeIf(answer -> !isFinal(answer));
    if (answersByRunId.isEmpty()) {
      job.complete(run, false);
    } else {
      leadership.submit(
          delivery.createCompletion(run.getRunId(), answersByRunId),
          result -> job.complete(run, !needsRetry && !Results.isRetryable(result)));
    }
  }

  /** A denial concerns this node's token, which differs between nodes while it is replaced. */
  private static boolean isFinal(CommandResult answer) {
    return !Results.isRetryable(answer)
        && answer.getCode() != ResultCode.RESULT_CODE_UNAUTHENTICATED
        && answer.getCode() != ResultCode.RESULT_CODE_PERMISSION_DENIED;
  }
}
