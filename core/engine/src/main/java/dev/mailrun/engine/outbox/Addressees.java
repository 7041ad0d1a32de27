package dev.mailrun.engine.outbox;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.ResendWatches;
import dev.mailrun.engine.format.Addressee;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.FindReceiver;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SendEvent;
import org.jspecify.annotations.Nullable;

/**
 * Binds a send that starts no run to one instance of its receiver's ID.
 *
 * <p>The outbox reads that instance linearizably, after the send's commit, and logs it before the
 * first attempt. So the send finds every run that started before its call, whatever the clocks
 * read. A refusal by the lookup is final, since no attempt has left. Once the send is bound, no
 * successor of a purged receiver can store it again.
 */
public final class Addressees {
  private Addressees() {}

  /** Answers a lookup of {@code run}, which is null if it does not exist. */
  public static QueryResult findReceiver(
      @Nullable Run run, FindReceiver lookup, LogContext context) {
    if (!context.deliveries().bindsSends()) {
      return Results.toQueryResult(
          Results.create(RESULT_CODE_UNAVAILABLE, "The receiver's partition is being upgraded"));
    }
    CommandResult receiver = RunResults.RUN_NOT_FOUND;
    if (run != null && !lookup.hasUnresolvedSequence()) {
      receiver = describeReceiver(run, lookup);
    } else if (run != null && ResendWatches.isUnresolved(run, lookup)) {
      receiver = RunResults.OK;
    }
    return QueryResult.newBuilder().setCode(RESULT_CODE_OK).setReceiver(receiver).build();
  }

  /**
   * A closed run refuses at once, because its purge could precede an attempt and make it unknown.
   */
  private static CommandResult describeReceiver(Run run, FindReceiver lookup) {
    boolean refuses =
        run.isClosed()
            && lookup.getReferenceIdsList().stream()
                .allMatch(referenceId -> run.mailbox.findSequence(referenceId) == 0);
    return (refuses ? RunResults.createRunClosed(run) : RunResults.OK)
        .toBuilder()
            .setInstanceId(run.record.getInstanceId())
            .setStartedAt(run.record.getStartedAt())
            .build();
  }

  /** Returns the attempt of {@code command} if it is bound, and otherwise its lookup. */
  static Delivery createDelivery(
      Run sender, long deliveryId, Command command, Addressee addressee) {
    long senderInstanceId = sender.record.getInstanceId();
    if (addressee.getInstanceId() != 0) {
      Command.Builder bound = command.toBuilder();
      bound.getSendBuilder().setTargetInstanceId(addressee.getInstanceId());
      return new Delivery(senderInstanceId, deliveryId, bound.build());
    }
    SendEvent send = command.getSend();
    Query.Builder lookup = Query.newBuilder().setRunId(command.getRunId());
    lookup.getFindReceiverBuilder().addReferenceIds(send.getReferenceId());
    if (!send.getEarlierReferenceId().isEmpty()) {
      lookup.getFindReceiverBuilder().addReferenceIds(send.getEarlierReferenceId());
    }
    return new Delivery(senderInstanceId, deliveryId, lookup.build());
  }

  /** Returns the answer to an attempt. A receiver that it does not find has been purged. */
  static CommandResult resolveAttempt(CommandResult result) {
    return result.getCode() == RESULT_CODE_RUN_NOT_FOUND
        ? RunResults.RECEIVER_MAY_BE_PURGED
        : result;
  }
}
