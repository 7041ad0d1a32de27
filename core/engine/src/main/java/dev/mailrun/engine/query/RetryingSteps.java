package dev.mailrun.engine.query;

import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_CANCELLED;

import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.PrintableText;
import dev.mailrun.protocol.RetryingStep;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.WaitEntry;
import org.jspecify.annotations.Nullable;

/**
 * Finds the retrying steps of a run at the end of its history. A step is retrying from the start of
 * its backoff until its next attempt is recorded.
 */
record RetryingSteps(Run run, ScanBudget budget) {
  /** Bounds the reads for a description, since a group of parallel steps may have thousands. */
  private static final int MAX_DESCRIBED_ENTRIES = 64;

  private static final int MAX_TEXT_LENGTH = 500;

  boolean isRetrying(String stepName) {
    WaitEntry backoff = findBackoff();
    return backoff != null
        && (backoff.getRetriedStep().equals(stepName)
            || findFailedAttempt(stepName, Integer.MAX_VALUE) != null);
  }

  /**
   * Describes the retrying step {@code stepName}, or if that is empty the one that the backoff
   * names. Returns null if no step is retrying.
   */
  @Nullable RetryingStep describeStep(String stepName) {
    WaitEntry backoff = findBackoff();
    if (backoff == null) {
      return null;
    }
    var step =
        RetryingStep.newBuilder()
            .setName(stepName.isEmpty() ? backoff.getRetriedStep() : stepName)
            .setNextAttemptAt(run.record.hasOpenWait() ? backoff.getDeadline() : 0);
    HistoryEntry attempt = findFailedAttempt(step.getName(), MAX_DESCRIBED_ENTRIES);
    if (attempt != null) {
      Failure failure = attempt.getStep().getFailure();
      step.setFailedAt(attempt.getRecordedAt())
          .getLastFailureBuilder()
          .setType(PrintableText.truncate(failure.getType(), MAX_TEXT_LENGTH))
          .setMessage(PrintableText.truncate(failure.getMessage(), MAX_TEXT_LENGTH));
    }
    return step.build();
  }

  private @Nullable WaitEntry findBackoff() {
    WaitEntry wait = run.record.getOpenWait();
    int length = run.history.getLength();
    // An uncommitted outcome has events, which no backoff has, and which are costly to read.
    if (length > 0 && run.hasHandlerWork() && !run.record.getLastOutcomeUncommitted()) {
      wait = readEntry(length - 1).getWait();
    }
    return wait.getRetriedStep().isEmpty() || wait.getResolution() == WAIT_RESOLUTION_CANCELLED
        ? null
        : wait;
  }

  /** A backoff names one of its parallel steps. Their attempts precede it in branch order. */
  private @Nullable HistoryEntry findFailedAttempt(String stepName, int maxEntryCount) {
    int backoffPosition = run.history.getLength() - 1;
    int firstPosition = Math.max(backoffPosition - maxEntryCount, 0);
    int laterBranchIndex = Integer.MAX_VALUE;
    for (int position = backoffPosition - 1;
        position >= firstPosition && laterBranchIndex > 0;
        position--) {
      HistoryEntry entry = readEntry(position);
      if (entry.hasMarker()) {
        continue;
      }
      StepEntry attempt = entry.getStep();
      if (!entry.hasStep() || attempt.getBranchIndex() >= laterBranchIndex) {
        return null;
      }
      if (attempt.getWillRetry() && attempt.getName().equals(stepName)) {
        return entry;
      }
      laterBranchIndex = attempt.getBranchIndex();
    }
    return null;
  }

  private HistoryEntry readEntry(int position) {
    HistoryEntry entry = run.history.getEntry(position, false);
    budget.chargeRead(entry.getSerializedSize());
    return entry;
  }
}
