package dev.mailrun.engine.task;

import static dev.mailrun.engine.command.Checks.check;
import static dev.mailrun.engine.command.Checks.checkAwaitedName;
import static dev.mailrun.engine.command.Checks.checkCount;
import static dev.mailrun.engine.command.Checks.checkFailure;
import static dev.mailrun.engine.command.Checks.checkName;
import static dev.mailrun.engine.command.Checks.checkPayload;
import static dev.mailrun.engine.command.Checks.checkSentName;
import static dev.mailrun.engine.command.Checks.checkSize;
import static dev.mailrun.engine.command.Checks.checkText;
import static dev.mailrun.engine.command.Checks.createInvalid;

import dev.mailrun.engine.command.Checks;
import dev.mailrun.engine.label.LabelChecks;
import dev.mailrun.engine.limit.PermitRequests;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.EventReads;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ParentClosePolicy;
import dev.mailrun.protocol.ScopeRecord;
import dev.mailrun.protocol.StartChildEntry;
import dev.mailrun.protocol.UnreadEventPolicy;
import dev.mailrun.protocol.WaitEntry;
import java.util.HashSet;
import java.util.Set;

/** Checks the limits of a commit and its history entries. */
final class CommitValidator {
  private CommitValidator() {}

  static void validateCommit(CommitTask commit) {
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
    LabelChecks.checkChanges(commit);
    if (commit.hasPermitRequest()) {
      PermitRequests.validateRequest(commit);
    }
    check(!commit.getFollowsLostTask() || commit.hasFail(), "followsLostTask needs fail");
    check(
        !commit.getStartsStep() || commit.getEndCase() == CommitTask.EndCase.END_NOT_SET,
        "No step starts after the end of the run");
    UnreadEventPolicy policy = commit.getUnreadEventPolicy();
    checkText("followUpWorkflow", policy.getFollowUpWorkflow(), Limits.MAX_NAME_BYTES);
    checkCount("discardedNames", policy.getDiscardedNamesCount(), Limits.MAX_NAME_COUNT);
    for (int index = 0; index < policy.getDiscardedNamesCount(); index++) {
      checkSentName(policy.getDiscardedNames(index));
    }
  }

  private static void checkEntry(HistoryEntry entry) {
    check(!entry.hasPriorState(), "Only the state machine sets priorState");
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
        Markers.validateMarker(entry.getMarker());
        check(
            entry.getMarker().getCompletedSteps().getSerializedSize() <= EventReads.MAX_STEPS_BYTES,
            "completedSteps exceeds " + EventReads.MAX_STEPS_BYTES + " bytes");
      }
      case START_CHILD -> checkChildStarts(entry.getStartChild());
      case SEND_EVENT -> {
        if (entry.getSendEvent().getKey().isEmpty()) {
          checkName("The receiver's runId", entry.getSendEvent().getRunId());
        } else {
          checkName("key", entry.getSendEvent().getKey());
        }
        checkSentName(entry.getSendEvent().getName());
        checkPayload("payload", entry.getSendEvent().getPayload());
      }
      case KEY -> {
        checkName("key", entry.getKey().getKey());
        Checks.checkKeyOperation(entry.getKey().getOperation());
      }
      case CLOSE_MAILBOX -> {}
      case BLOCK, KIND_NOT_SET -> throw createInvalid("A history entry has no known kind");
    }
  }

  private static void checkScope(ScopeRecord scope, int position) {
    checkPayload("The value of the scope", scope.getValue());
    if (scope.hasEventHeaders()) {
      Checks.checkHeaders(scope.getEventHeaders());
    }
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
    LabelChecks.checkStartLabels(child.getLabelsList());
    check(child.getRenewedStamp() == 0, "The child's renewedStamp must be 0");
    check(
        child.getParentClosePolicy() != ParentClosePolicy.UNRECOGNIZED,
        "The child's parentClosePolicy is unknown");
  }
}
