package dev.mailrun.engine.deadletter;

import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.command.RunCommandHandler;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Command;

/** Acknowledges a dead letter. */
public final class AcknowledgeHandler extends RunCommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return Permission.OPERATE;
  }

  @Override
  public String findOperatorAction(Command command) {
    return "acknowledge_dead_letter";
  }

  @Override
  public void validateCommand(Command command) {}

  @Override
  protected boolean appliesToKeys() {
    return true;
  }

  @Override
  protected Outcome applyToRun(Run run, Command command, LogContext context) {
    return Outcome.changedIfOk(
        DeadLetters.acknowledgeDeadLetter(
            run, command.getAcknowledgeDeadLetter().getSequence(), context));
  }
}
