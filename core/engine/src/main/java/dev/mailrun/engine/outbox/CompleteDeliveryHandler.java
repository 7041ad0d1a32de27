package dev.mailrun.engine.outbox;

import static dev.mailrun.engine.command.Checks.check;

import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.command.RunCommandHandler;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CompleteDelivery;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import java.util.List;

/** Records the answer to the first message of an outbox. */
public final class CompleteDeliveryHandler extends RunCommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return Permission.NODE;
  }

  @Override
  public boolean isProposedByLeader() {
    return true;
  }

  @Override
  public void validateCommand(Command command) {
    CompleteDelivery completion = command.getCompleteDelivery();
    if (completion.hasReceiver()) {
      checkFinalResult(completion.getReceiver());
    } else if (completion.hasResult() || completion.getChildAnswersCount() == 0) {
      checkFinalResult(completion.getResult());
    }
    completion.getChildAnswersList().forEach(answer -> checkFinalResult(answer.getResult()));
  }

  @Override
  protected boolean appliesToKeys() {
    return true;
  }

  @Override
  protected Outcome applyToRun(Run run, Command command, LogContext context) {
    return Outcome.changedIfOk(
        Outbox.completeDelivery(run, command.getCompleteDelivery(), context),
        List.of(Table.OUTBOX));
  }

  private static void checkFinalResult(CommandResult result) {
    check(
        result.getCodeValue() > 0
            && !Results.isRetryable(result)
            && result.getCode() != ResultCode.UNRECOGNIZED,
        "A delivery completes only with a final result");
  }
}
