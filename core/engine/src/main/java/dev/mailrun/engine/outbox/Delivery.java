package dev.mailrun.engine.outbox;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CompleteDelivery;
import java.util.List;
import java.util.Map;

/**
 * The first message in the outbox of a run, or a batch of child starts. Receivers deduplicate the
 * commands, so they may be sent any number of times, and in any order. {@link CompleteDelivery}
 * records the answers.
 */
public record Delivery(long instanceId, long deliveryId, List<Command> commands, boolean isBatch) {
  Delivery(long instanceId, long deliveryId, Command command) {
    this(instanceId, deliveryId, List.of(command), false);
  }

  /** Returns the first command. */
  public Command command() {
    return commands.getFirst();
  }

  /** Records the answers of at least one receiver. The next delivery has the other commands. */
  public Command createCompletion(String senderRunId, Map<String, CommandResult> answersByRunId) {
    var completion =
        CompleteDelivery.newBuilder().setInstanceId(instanceId).setDeliveryId(deliveryId);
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
