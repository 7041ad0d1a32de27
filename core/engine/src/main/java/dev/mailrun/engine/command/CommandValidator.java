package dev.mailrun.engine.command;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_PAYLOAD_TOO_LARGE;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.restore.Restore;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.CompleteDelivery;
import dev.mailrun.protocol.EventReads;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.OutboxReferenceIds;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.ScopeRecord;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.StartChildEntry;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.UnreadEventPolicy;
import dev.mailrun.protocol.WaitEntry;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the limits that need no state. The leader calls it before a proposal, so that the log
 * holds only commands whose size and work are bounded.
 */
public final class CommandValidator {
  private static final int MAX_REASON_BYTES = 16 << 10;

  private static final class RefusalException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private final ResultCode code;

    RefusalException(ResultCode code, String message) {
      super(message, null, false, false);
      this.code = code;
    }

    CommandResult toResult() {
      return Results.create(code, requireNonNull(getMessage()));
    }
  }

  private CommandValidator() {}

  /** Returns the refusal of {@code command}, or null if it is valid. */
  public static @Nullable CommandResult validate(Command command) {
    try {
      checkCommand(command);
      return null;
    } catch (RefusalException e) {
      return e.toResult();
    }
  }

  /** Returns the refusal of {@code query}, or null if it is valid. */
  public static @Nullable CommandResult validate(Query query) {
    try {
      checkQuery(query);
      return null;
    } catch (RefusalException e) {
      return e.toResult();
    }
  }

  /** Returns whether {@code command} uses fields that only the outbox of a run may set. */
  public static boolean isOutboxCommand(Command command) {
    SendEvent send = command.getSend();
    return send.getTargetInstanceId() != 0
        || send.getRemainingForwardCount() != 0
        || send.getDeliveryStamp() != 0
        || send.hasTargetGeneration()
        || !send.getEarlierReferenceId().isEmpty()
        || isOutboxStart(send.getStart())
        || isOutboxStart(command.getStart());
  }

  private static boolean isOutboxStart(StartRun start) {
    return !start.getParentRunId().isEmpty()
        || start.getInstanceId() != 0
        || start.getDeliveryStamp() != 0;
  }

  private static void checkCommand(Command command) {
    checkName("runId", command.getRunId());
    check(
        command.getSenderSlot() >= 0 && command.getSenderSlot() < Slots.COUNT,
        "senderSlot is not a slot");
    switch (command.getKindCase()) {
      case START -> checkStart(command.getStart());
      case SEND -> {
        checkSend(command.getSend());
        check(
            !OutboxReferenceIds.isReserved(command.getSend().getReferenceId())
                || isOutboxCommand(command)
                || command.getSend().getIsVersion1Resend(),
            "A referenceId that starts with mailrun:<16 hex digits>: is reserved for events between runs");
      }
      case CANCEL -> checkText("reason", command.getCancel().getReason(), MAX_REASON_BYTES);
      case TERMINATE -> checkText("reason", command.getTerminate().getReason(), MAX_REASON_BYTES);
      case COMMIT -> checkCommit(command.getCommit());
      case FAIL_TASK -> {
        checkFailure(command.getFailTask().getCause());
        checkText("buildId", command.getFailTask().getCrashedBuildId(), Limits.MAX_NAME_BYTES);
      }
      case COMPLETE_DELIVERY -> checkCompletion(command.getCompleteDelivery());
      case RESTORE -> {
        checkName("backupId", command.getRestore().getBackupId());
        check(
            Restore.isWellFormed(command.getRunId(), command.getRestore()),
            "The restore step has an unknown action, item kind or record format");
      }
      case RESEND_DEAD_LETTER -> checkResend(command.getResendDeadLetter());
      case RESUME, SET_TIMEOUT_HOLD, ACKNOWLEDGE_DEAD_LETTER, EXPIRE, PURGE -> {}
      case KIND_NOT_SET -> throw createInvalid("The command has no known kind");
    }
    checkSize(
        "The command",
        command.getSerializedSize(),
        Limits.MAX_COMMIT_BYTES + 2 * Limits.MAX_NAME_BYTES);
  }

  private static void checkQuery(Query query) {
    switch (query.getKindCase()) {
      case DESCRIBE, LIST_EVENTS, GET_EVENT, READ_HISTORY, FIND_RECEIVER ->
          checkName("runId", query.getRunId());
      case LIST_RUNS -> {
        checkCursor(query.getListRuns().getCursor());
        checkText("workflow", query.getListRuns().getWorkflow(), Limits.MAX_NAME_BYTES);
        check(
            query.getListRuns().getStatus() != RunStatus.UNRECOGNIZED,
            "status is not a known run status");
      }
      case LIST_DEAD_LETTERS -> checkCursor(query.getListDeadLetters().getCursor());
      case KIND_NOT_SET -> throw createInvalid("The query has no known kind");
    }
  }

  private static void checkCursor(ListCursor cursor) {
    int slot = cursor.getSlot();
    ByteString afterKey = cursor.getAfterKey();
    check(
        slot >= 0
            && slot < Slots.COUNT
            && (afterKey.isEmpty()
                || afterKey.startsWith(ByteString.copyFrom(Slots.encodeKeyPrefix(slot)))),
        "The page token is not from a listing");
  }

  private static void checkStart(StartRun start) {
    checkName("workflow", start.getWorkflow());
    checkPayload("input", start.getInput());
    checkText("parentRunId", start.getParentRunId(), Limits.MAX_NAME_BYTES);
  }

  private static void checkSend(SendEvent send) {
    checkName("referenceId", send.getReferenceId());
    checkText("earlierReferenceId", send.getEarlierReferenceId(), Limits.MAX_NAME_BYTES);
    if (send.hasStart()) {
      check(
          send.getTargetInstanceId() == 0
              && (send.getDeliveryStamp() == 0 || send.getStart().getInstanceId() != 0),
          "A send with targetInstanceId, or with deliveryStamp but no instanceId, cannot start a run");
      checkStart(send.getStart());
    }
    if (send.getTargetInstanceId() != 0 && Mailbox.isChildOutcomeName(send.getName())) {
      // An outcome wraps a result of the maximum size; the size of the command bounds it.
      checkAwaitedName(send.getName());
    } else {
      checkSentName(send.getName());
      checkPayload("payload", send.getPayload());
    }
  }

  private static void checkResend(ResendDeadLetter resend) {
    checkName("The target's runId", resend.getTargetRunId());
    check(resend.getRequestToken() != 0, "requestToken must not be 0");
    if (!resend.getName().isEmpty()) {
      checkSentName(resend.getName());
    }
    checkText("referenceId", resend.getReferenceId(), Limits.MAX_NAME_BYTES);
    checkText("startWorkflow", resend.getStartWorkflow(), Limits.MAX_NAME_BYTES);
  }

  private static void checkCommit(CommitTask commit) {
    checkSize("The commit", commit.getSerializedSize(), Limits.MAX_COMMIT_BYTES);
    checkCount("entries", commit.getEntriesCount(), Limits.MAX_COMMIT_ENTRIES);
    for (int index = 0; index < commit.getEntriesCount(); index++) {
      HistoryEntry entry = commit.getEntries(index);
      checkEntry(entry);
      if (entry.getMarker().hasScope()) {
        checkScope(entry.getMarker().getScope(), commit.getPosition() + index);
      }
      boolean isLast =
          index == commit.getEntriesCount() - 1
              && commit.getEndCase() == CommitTask.EndCase.END_NOT_SET;
      check(
          isLast || entry.hasStep() || entry.hasMarker(),
          "Only a step or a marker may precede another entry or the end of the run");
    }
    checkPayload("result", commit.getComplete());
    checkPayload("input", commit.getContinueAsNew());
    checkPayload("statusValue", commit.getStatusValue());
    checkFailure(commit.getFail());
    UnreadEventPolicy policy = commit.getUnreadEventPolicy();
    checkText("followUpWorkflow", policy.getFollowUpWorkflow(), Limits.MAX_NAME_BYTES);
    checkCount("discardedNames", policy.getDiscardedNamesCount(), Limits.MAX_NAME_COUNT);
    for (int index = 0; index < policy.getDiscardedNamesCount(); index++) {
      checkSentName(policy.getDiscardedNames(index));
    }
  }

  private static void checkEntry(HistoryEntry entry) {
    switch (entry.getKindCase()) {
      case WAIT -> checkWait(entry.getWait());
      case STEP -> {
        checkText("The step name", entry.getStep().getName(), Limits.MAX_NAME_BYTES);
        checkPayload("The step result", entry.getStep().getResult());
        checkFailure(entry.getStep().getFailure());
      }
      case MARKER -> {
        checkText("The marker name", entry.getMarker().getName(), Limits.MAX_NAME_BYTES);
        checkFailure(entry.getMarker().getFailure());
        check(
            entry.getMarker().getCompletedSteps().getSerializedSize() <= EventReads.MAX_STEPS_BYTES,
            "completedSteps exceeds " + EventReads.MAX_STEPS_BYTES + " bytes");
      }
      case START_CHILD -> checkChildStarts(entry.getStartChild());
      case SEND_EVENT -> {
        checkName("The receiver's runId", entry.getSendEvent().getRunId());
        checkSentName(entry.getSendEvent().getName());
        checkPayload("payload", entry.getSendEvent().getPayload());
      }
      case CLOSE_MAILBOX -> {}
      case BLOCK, KIND_NOT_SET -> throw createInvalid("A history entry has no known kind");
    }
  }

  private static void checkScope(ScopeRecord scope, int position) {
    checkPayload("The value of the scope", scope.getValue());
    check(
        scope.getStartPosition() >= 0
            && scope.getStartPosition() <= scope.getSkipFrom()
            && scope.getSkipFrom() <= position,
        "A scope needs 0 <= startPosition <= skipFrom <= the position of its record");
  }

  private static void checkWait(WaitEntry wait) {
    checkCount("The wait's names", wait.getNamesCount(), Limits.MAX_NAME_COUNT);
    for (int index = 0; index < wait.getNamesCount(); index++) {
      checkAwaitedName(wait.getNames(index));
    }
    check(wait.getTimeoutMs() >= 0, "timeoutMs must not be negative");
    check(wait.getMaxEvents() >= 0, "maxEvents must not be negative");
    check(
        wait.getNamesCount() > 0 || wait.hasTimeoutMs() || wait.hasDeadline(),
        "A wait needs an event name, a timeout or a deadline");
  }

  private static void checkChildStarts(StartChildEntry first) {
    checkChildStart(first);
    checkCount("The following children", first.getFollowingCount(), Limits.MAX_CHILD_BATCH - 1);
    Set<String> runIds = new HashSet<>(Set.of(first.getRunId()));
    for (StartChildEntry child : first.getFollowingList()) {
      checkChildStart(child);
      check(
          runIds.add(child.getRunId())
              && child.getFollowingCount() == 0
              && child.getResultValue() == 0
              && first.getResultValue() == 0,
          "The children of a batch need distinct run IDs, no result and no nested batch");
    }
  }

  private static void checkChildStart(StartChildEntry child) {
    checkName("The child's runId", child.getRunId());
    checkName("The child's workflow", child.getWorkflow());
    checkPayload("The child's input", child.getInput());
    check(child.getRenewedStamp() == 0, "The child's renewedStamp must be 0");
  }

  private static void checkCompletion(CompleteDelivery completion) {
    if (completion.hasReceiver()) {
      checkFinalResult(completion.getReceiver());
    } else if (completion.hasResult() || completion.getChildAnswersCount() == 0) {
      checkFinalResult(completion.getResult());
    }
    completion.getChildAnswersList().forEach(answer -> checkFinalResult(answer.getResult()));
  }

  private static void checkFinalResult(CommandResult result) {
    int code = result.getCodeValue();
    check(
        code > 0
            && code < ResultCode.RESULT_CODE_NOT_LEADER_VALUE
            && result.getCode() != ResultCode.UNRECOGNIZED,
        "A delivery completes only with a final result");
  }

  private static void checkSentName(String name) {
    checkName("The event name", name);
    check(
        !Mailbox.isChildOutcomeName(name),
        "Event names that start with " + Limits.CHILD_EVENT_PREFIX + " are reserved");
  }

  private static void checkAwaitedName(String name) {
    checkName(
        "The event name",
        Mailbox.isChildOutcomeName(name)
            ? name.substring(Limits.CHILD_EVENT_PREFIX.length())
            : name);
  }

  private static void checkPayload(String field, Payload payload) {
    checkSize(field, payload.getData().size(), Limits.MAX_PAYLOAD_BYTES);
    String contentType = payload.getContentType();
    checkText("contentType", contentType, Limits.MAX_NAME_BYTES);
    for (int index = 0; index < contentType.length(); index++) {
      char character = contentType.charAt(index);
      check(
          (character >= ' ' && character <= '~') || character == '\t',
          "contentType must be printable ASCII");
    }
  }

  private static void checkFailure(Failure failure) {
    checkSize("The failure", failure.getSerializedSize(), Limits.MAX_PAYLOAD_BYTES);
  }

  private static void checkName(String field, String value) {
    if (value.isEmpty()) {
      throw createInvalid(field + " must not be empty");
    }
    checkText(field, value, Limits.MAX_NAME_BYTES);
  }

  /** An unpaired surrogate is refused because two different strings would share one UTF-8 key. */
  private static void checkText(String field, String value, int maxBytes) {
    long byteCount = value.length();
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      if (character >= 0x80) {
        boolean isSurrogate = Character.isSurrogate(character);
        if (isSurrogate
            && Character.isBmpCodePoint(value.codePointAt(index))
            && Character.isBmpCodePoint(value.codePointBefore(index + 1))) {
          throw createInvalid(field + " has an unpaired surrogate at index " + index);
        }
        byteCount += character < 0x800 || isSurrogate ? 1 : 2;
      }
    }
    if (byteCount > maxBytes) {
      throw createInvalid(
          field + " has " + byteCount + " bytes of UTF-8; the limit is " + maxBytes);
    }
  }

  private static void checkSize(String field, int sizeBytes, int maxBytes) {
    if (sizeBytes > maxBytes) {
      throw new RefusalException(
          RESULT_CODE_PAYLOAD_TOO_LARGE,
          field + " has " + sizeBytes + " bytes; the limit is " + maxBytes);
    }
  }

  private static void checkCount(String field, int count, int maxCount) {
    if (count > maxCount) {
      throw createInvalid(field + " has " + count + " elements; the limit is " + maxCount);
    }
  }

  private static void check(boolean condition, String message) {
    if (!condition) {
      throw createInvalid(message);
    }
  }

  private static RefusalException createInvalid(String message) {
    return new RefusalException(RESULT_CODE_INVALID_ARGUMENT, message);
  }
}
