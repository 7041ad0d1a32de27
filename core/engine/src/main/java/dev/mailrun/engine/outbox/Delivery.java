package dev.mailrun.engine.outbox;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CompleteDelivery;
import dev.mailrun.protocol.Query;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first message in the outbox of a run, or a batch that starts or stops children. Receivers
 * deduplicate the commands, so they may be sent any number of times, and in any order. {@link
 * CompleteDelivery} records the answers.
 *
 * @param lookup in place of commands, for a send that is not yet bound to an instance
 */
public record Delivery(
    long instanceId,
    long deliveryId,
    List<Command> commands,
    boolean isBatch,
    @Nullable Query lookup) {
  Delivery(long instanceId, long deliveryId, Command command) {
    this(instanceId, deliveryId, List.of(command), false, null);
  }

  Delivery(long instanceId, long deliveryId, Query lookup) {
    this(instanceId, deliveryId, List.of(), false, lookup);
  }

  /** Records the answer to {@link #lookup}. If that binds the send, the next delivery has it. */
  public Command createBinding(String senderRunId, CommandResult receiver) {
    var completion = startCompletion().setReceiver(receiver);
    return Command.newBuilder().setRunId(senderRunId).setCompleteDelivery(completion).build();
  }

  private CompleteDelivery.Builder startCompletion() {
    return CompleteDelivery.newBuilder().setInstanceId(instanceId).setDeliveryId(deliveryId);
  }

  /** Returns the first command. */
  public Command command() {
    return commands.getFirst();
  }

  /** Records the answers of at least one receiver. The next delivery has the other commands. */
  public Command createCompletion(String senderRunId, Map<String, CommandResult> answersByRunId) {
    var completion = startCompletion();
    answersByRunId.forEach(
        (runId, answer) -> {
          if (isBatch) {
            completion.addChildAnswersBuilder().setRunId(runId).setResult(answer);
          } else {
            completion.setResult(answer);
          }
        });
    return Command.newBuilder().setRunId(senderRunId).setCompleteDelivery(completion).build();
  }
}
