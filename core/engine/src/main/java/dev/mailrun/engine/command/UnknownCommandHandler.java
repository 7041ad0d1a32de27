package dev.mailrun.engine.command;

import static dev.mailrun.engine.command.Checks.createInvalid;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Results;

/** Refuses a command of a kind that this release lacks. */
public final class UnknownCommandHandler extends RunCommandHandler {
  private static final String MESSAGE = "The command has no known kind";

  @Override
  public Permission getPermission(Command command) {
    return Permission.NODE;
  }

  @Override
  public void validateCommand(Command command) {
    throw createInvalid(MESSAGE);
  }

  @Override
  protected Outcome applyToRun(Run run, Command command, LogContext context) {
    return Outcome.unchanged(Results.create(RESULT_CODE_INVALID_ARGUMENT, MESSAGE));
  }
}
