package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.HistoryEntry;
import java.util.List;

/**
 * The committed entries that a handler receives when it starts or resumes.
 *
 * @param entries consecutive entries from the handler's position; they may end before the history
 * @param historyLength the number of committed entries
 * @param reachedStep whether an earlier execution for this task already ran up to a step that
 *     follows the history, so that the code before that step is a replay too
 * @param isStepStartRecorded whether the run has recorded that such a step starts
 */
public record HistorySlice(
    List<HistoryEntry> entries,
    int historyLength,
    boolean reachedStep,
    boolean isStepStartRecorded) {
  /** Creates the slice of a task without {@code declared_changes}. */
  public HistorySlice(List<HistoryEntry> entries, int historyLength, boolean reachedStep) {
    this(entries, historyLength, reachedStep, false);
  }
}
