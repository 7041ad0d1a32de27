package dev.mailrun.engine.restore;

import static dev.mailrun.engine.command.Checks.check;
import static dev.mailrun.engine.command.Checks.checkName;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandHandler;
import dev.mailrun.engine.command.CommandTarget;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.Command;

/** Applies one step of a restore. */
public final class RestoreHandler implements CommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return Permission.NODE;
  }

  @Override
  public void validateCommand(Command command) {
    checkName("backupId", command.getRestore().getBackupId());
    check(
        Restore.isWellFormed(command.getRunId(), command.getRestore()),
        "The restore step has an unknown action, item kind or record format");
  }

  @Override
  public boolean addsData(Command command) {
    return true;
  }

  @Override
  public boolean isAllowedDuringRestore() {
    return true;
  }

  @Override
  public Outcome applyCommand(CommandTarget partition, RunHandle handle, Command command) {
    return Outcome.changedIfOk(partition.applyRestoreStep(handle, command.getRestore()));
  }
}
