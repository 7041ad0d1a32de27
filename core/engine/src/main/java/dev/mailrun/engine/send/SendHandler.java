package dev.mailrun.engine.send;

import static dev.mailrun.engine.command.Checks.check;
import static dev.mailrun.engine.command.Checks.checkAwaitedName;
import static dev.mailrun.engine.command.Checks.checkName;
import static dev.mailrun.engine.command.Checks.checkPayload;
import static dev.mailrun.engine.command.Checks.checkSentName;
import static dev.mailrun.engine.command.Checks.checkText;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandTarget;
import dev.mailrun.engine.command.OutboxCommands;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.command.RunCommandHandler;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.NameQueue;
import dev.mailrun.engine.item.PayloadStore;
import dev.mailrun.engine.key.KeyReferences;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.reset.DelayedAttempts;
import dev.mailrun.engine.start.RunStarts;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.OutboxReferenceIds;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.SendEvent;
import org.jspecify.annotations.Nullable;

/** Adds an event to a mailbox, and starts its run first if the send says how. */
public final class SendHandler extends RunCommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return OutboxCommands.isOutboxCommand(command) ? Permission.NODE : Permission.SEND;
  }

  @Override
  public void validateCommand(Command command) {
    validateSend(command.getSend());
    check(
        !command.getSend().hasStart() || !Keys.isRecordId(command.getRunId()),
        RunStarts.RESERVED_ID);
    check(
        !command.getSend().hasKey()
            || !Keys.isRecordId(command.getRunId())
            || Keys.removePrefix(command.getRunId()).equals(command.getSend().getKey().getKey()),
        "runId is the record of another key");
    check(
        !OutboxReferenceIds.isReserved(command.getSend().getReferenceId())
            || OutboxCommands.isOutboxCommand(command),
        "A referenceId that starts with mailrun:<16 hex digits>: is reserved for events between runs");
  }

  /** A delivered event only leaves an outbox, whose run cannot be purged until then. */
  @Override
  public boolean addsData(Command command) {
    return !OutboxCommands.isOutboxCommand(command);
  }

  @Override
  public boolean mayReadItems(RunHandle handle) {
    return mayHaveSpilled(handle) || Keys.isRecordId(handle.getRunId());
  }

  /** A list spills when an item does not fit, and no item takes half of the list's space. */
  static boolean mayHaveSpilled(RunHandle handle) {
    return handle.getEncodedSize() >= handle.getInlineLimits().listBytes() / 2
        || handle.hasSealedFormat();
  }

  @Override
  public @Nullable ItemPrefetch createPrefetch(
      RunHandle handle, Command command, LogContext context) {
    Run run = handle.getRun();
    if (run != null && run.isKey()) {
      return handle.createPrefetch(
          copy -> KeyReferences.findReference(copy, command.getSend().getReferenceId()));
    }
    SendEvent send = KeySends.scopeReference(command.getSend());
    return run != null
            && (run.events.mayReadToFind(send.getReferenceId())
                || run.record.getSpilledNameCount() > 0
                || mayReadTail(run, send.getName()))
        ? handle.createPrefetch(copy -> readSendItems(copy.mailbox, send))
        : null;
  }

  @Override
  protected boolean appliesToKeys() {
    return true;
  }

  @Override
  protected boolean needsHistory(Run purged, Command command) {
    SendEvent send = KeySends.scopeReference(command.getSend());
    // A failed run can be reset while it has its history, and records what the reset must know.
    boolean concernsReset =
        purged.getStatus() == RunStatus.RUN_STATUS_FAILED
            && (send.getDoubtMs() > 0 || Mailbox.isChildOutcomeName(send.getName()));
    if (concernsReset
        || send.getRemainingForwardCount() > 0
        || !send.getEarlierReferenceId().isEmpty()) {
      return true;
    }
    long sequence = purged.mailbox.findSequence(send.getReferenceId());
    return sequence != 0
        && !PayloadStore.isComparable(purged.mailbox.getEvent(sequence).getPayload());
  }

  @Override
  protected Outcome applyToRun(Run run, Command logged, LogContext context) {
    Command command = removeIgnoredHeaders(logged, context);
    SendEvent send = command.getSend();
    if (isSendToKeyRecord(command)) {
      return KeySends.applyToKey(run, command, context);
    }
    if (run.isKey()) {
      return Outcome.unchanged(RunResults.RUN_NOT_FOUND);
    }
    CommandResult result =
        send.hasKey()
            ? KeySends.applyToHolder(run, command, context)
            : Sends.applySend(run, command, false, context);
    boolean changedRun =
        switch (result.getCode()) {
          case RESULT_CODE_ACCEPTED -> true;
          // The receiver of a delivery records some of its refusals.
          case RESULT_CODE_QUOTA_EXCEEDED -> Sends.isRunToRun(send);
          default -> Sends.endsForwarding(send, context);
        };
    return new Outcome(
        result, DelayedAttempts.recordRefusal(run, send, result, context) || changedRun);
  }

  @Override
  protected Outcome applyToAbsentRun(CommandTarget partition, RunHandle handle, Command logged) {
    Command command = removeIgnoredHeaders(logged, partition.getContext());
    SendEvent send = command.getSend();
    if (isSendToKeyRecord(command)) {
      return KeySends.applyToAbsentKey(partition, handle, command);
    }
    if (!send.hasStart()) {
      return super.applyToAbsentRun(partition, handle, command);
    }
    LogContext context = partition.getContext();
    CommandResult refusal = handle.getRun() == null ? Sends.checkQuota(0, send, context) : null;
    if (refusal != null) {
      context.deliveries().recordRefusalWithoutRun(command);
      return Outcome.unchanged(refusal);
    }
    return RunStarts.startRun(
        partition,
        handle,
        command,
        send.getStart(),
        run -> {
          if (send.getRemainingForwardCount() > 0) {
            run.record.setIsFollowUp(true).setAwaitingForwards(true);
          }
          return Sends.applySend(run, command, true, context);
        });
  }

  /** Version 3 stores no headers, so they must not count in its quota either. */
  private static Command removeIgnoredHeaders(Command command, LogContext context) {
    if (!command.getSend().getPayload().hasHeaders() || context.rules().storesCodecMarks()) {
      return command;
    }
    Command.Builder changed = command.toBuilder();
    changed.getSendBuilder().getPayloadBuilder().clearHeaders();
    return changed.build();
  }

  private static boolean isSendToKeyRecord(Command command) {
    return command.getSend().hasKey() && Keys.isRecordId(command.getRunId());
  }

  private static void validateSend(SendEvent send) {
    // A forwarded event keeps its key.
    Keys.Reference reference = Keys.parseReference(send.getReferenceId());
    checkName("referenceId", reference.referenceId());
    checkText("key", reference.key(), Limits.MAX_NAME_BYTES);
    if (send.hasKey()) {
      checkName("key", send.getKey().getKey());
      check(!send.hasStart(), "A send to a key cannot start a run");
    }
    checkText("earlierReferenceId", send.getEarlierReferenceId(), Limits.MAX_NAME_BYTES);
    check(
        send.getPrecedingNamesCount() <= Limits.MAX_PRECEDING_NAMES,
        "precedingNames has more than " + Limits.MAX_PRECEDING_NAMES + " elements");
    for (int index = 0; index < send.getPrecedingNamesCount(); index++) {
      checkText("precedingNames", send.getPrecedingNames(index), Limits.MAX_NAME_BYTES);
    }
    if (send.hasStart()) {
      check(
          send.getTargetInstanceId() == 0
              && (send.getDeliveryStamp() == 0 || send.getStart().getInstanceId() != 0),
          "A send with targetInstanceId, or with deliveryStamp but no instanceId, cannot start a run");
      RunStarts.validateStart(send.getStart());
    }
    if (send.getTargetInstanceId() != 0 && Mailbox.isChildOutcomeName(send.getName())) {
      // An outcome wraps a result of the maximum size; the size of the command bounds it.
      checkAwaitedName(send.getName());
    } else {
      checkSentName(send.getName());
      checkPayload("payload", send.getPayload());
    }
  }

  private static boolean mayReadTail(Run run, String name) {
    NameQueue queue = run.mailbox.getQueue(name);
    return queue.getUnreadCount() > 0 && !run.events.isInline(queue.getTailSequence());
  }

  /** Reads the reference ID, and the original event or else the names and the tail of the queue. */
  static void readSendItems(Mailbox mailbox, SendEvent send) {
    long sequence = mailbox.findSequence(send.getReferenceId());
    if (sequence == 0) {
      var unused = Sends.hasClosedPrecedingName(mailbox, send);
      NameQueue queue = mailbox.getQueue(send.getName());
      sequence = queue.getUnreadCount() == 0 ? 0 : queue.getTailSequence();
    }
    if (mailbox.hasEvent(sequence)) {
      mailbox.getEvent(sequence);
    }
  }
}
