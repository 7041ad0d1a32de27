package dev.mailrun.engine.key;

import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_RELEASE;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.Checks;
import dev.mailrun.engine.command.CommandTarget;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.command.RunCommandHandler;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.ClaimKey;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import org.jspecify.annotations.Nullable;

/** Applies a claim, a subscription or its end to the record of a key. */
public final class ClaimKeyHandler extends RunCommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return Permission.NODE;
  }

  @Override
  public void validateCommand(Command command) {
    ClaimKey claim = command.getClaimKey();
    Checks.check(Keys.isRecordId(command.getRunId()), "runId is not the ID of a key's record");
    Checks.checkKeyOperation(claim.getOperation());
    Checks.checkName("The member's runId", claim.getMember().getRunId());
    Checks.checkCount(
        "The handover", claim.getHandover().getEventsCount(), Limits.MAX_OUTCOME_EVENTS);
  }

  @Override
  public boolean mayReadItems(RunHandle handle) {
    return true;
  }

  @Override
  public @Nullable ItemPrefetch createPrefetch(
      RunHandle handle, Command command, LogContext context) {
    return handle.createPrefetch(copy -> applyToRun(copy, command, context));
  }

  @Override
  protected boolean appliesToKeys() {
    return true;
  }

  @Override
  protected Outcome applyToRun(Run key, Command command, LogContext context) {
    return key.isKey()
        ? KeyRecords.createChange(KeyClaims.applyClaim(key, command, false, context))
        : Outcome.unchanged(KeyRecords.ID_IN_USE);
  }

  @Override
  protected Outcome applyToAbsentRun(CommandTarget partition, RunHandle handle, Command command) {
    LogContext context = partition.getContext();
    if (command.getClaimKey().getOperation() == KEY_OPERATION_RELEASE
        || command.getClaimKey().getDryRun()) {
      context.deliveries().recordRefusalWithoutRun(command);
      return Outcome.unchanged(RunResults.OK);
    }
    return KeyRecords.createRecord(
        partition, handle, command, key -> KeyClaims.applyClaim(key, command, true, context));
  }
}
