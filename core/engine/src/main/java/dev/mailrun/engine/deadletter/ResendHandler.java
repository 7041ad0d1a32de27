package dev.mailrun.engine.deadletter;

import static dev.mailrun.engine.command.Checks.check;
import static dev.mailrun.engine.command.Checks.checkName;
import static dev.mailrun.engine.command.Checks.checkSentName;
import static dev.mailrun.engine.command.Checks.checkText;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;

import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.command.RunCommandHandler;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.start.RunStarts;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ResendDeadLetter;

/** Begins the re-send of a dead letter, or reports its result. */
public final class ResendHandler extends RunCommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return Permission.OPERATE;
  }

  @Override
  public String findOperatorAction(Command command) {
    return "resend_dead_letter";
  }

  @Override
  public void validateCommand(Command command) {
    ResendDeadLetter resend = command.getResendDeadLetter();
    checkName("The target's runId", resend.getTargetRunId());
    check(resend.getRequestToken() != 0, "requestToken must not be 0");
    if (!resend.getName().isEmpty()) {
      checkSentName(resend.getName());
    }
    checkText("referenceId", resend.getReferenceId(), Limits.MAX_NAME_BYTES);
    checkText("startWorkflow", resend.getStartWorkflow(), Limits.MAX_NAME_BYTES);
    check(
        resend.getStartWorkflow().isEmpty() || !Keys.isRecordId(resend.getTargetRunId()),
        RunStarts.RESERVED_ID);
  }

  @Override
  protected boolean appliesToKeys() {
    return true;
  }

  @Override
  protected Outcome applyToRun(Run run, Command command, LogContext context) {
    CommandResult result = Resends.applyResend(run, command.getResendDeadLetter(), context);
    return new Outcome(
        result, result.getCode() == RESULT_CODE_OK || result.getCode() == RESULT_CODE_ACCEPTED);
  }
}
