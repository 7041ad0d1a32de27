package dev.mailrun.engine.task;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.ReclaimTask;

/**
 * Lets a task go on after a commit whose result its worker never got. While a task continues, the
 * record holds the ID of its last commit. That proves that the entries are this worker's, and not
 * those of another worker at the same position.
 */
public final class RepeatedCommits {
  private RepeatedCommits() {}

  static void recordCommit(Run run, CommitTask commit, boolean taskContinues, LogContext context) {
    if (!context.rules().recordsLastCommit()) {
      return;
    }
    run.record.setLastCommitId(taskContinues ? commit.getCommitId() : 0);
    if (taskContinues) {
      // A new build gets a parked run before its retry time, which must not delay its next task.
      run.record.setDispatchAt(Math.min(run.record.getDispatchAt(), context.now()));
    }
  }

  /** Returns the result of a commit whose position is not the run's. It changes nothing. */
  static CommandResult answerOutdatedCommit(Run run, CommitTask commit) {
    int entryCount = commit.getEntriesCount();
    if (entryCount == 0
        || !isLastCommit(run, commit.getCommitId())
        || commit.getPosition() + entryCount != run.history.getLength()) {
      return Tasks.TASK_LOST;
    }
    CommandResult.Builder result = RunResults.createBuilder(RESULT_CODE_OK, run);
    HistoryEntry lastEntry = commit.getEntries(entryCount - 1);
    if (!lastEntry.hasStep() && !lastEntry.hasMarker()) {
      result.setResolvedEntry(run.history.getEntry(run.history.getLength() - 1, true));
    }
    return result.setTaskContinues(true).build();
  }

  /** Returns whether the run has handler work, and the history that {@code task} describes. */
  public static boolean matchesTask(RunHandle handle, ReclaimTask task) {
    Run run = handle.getRun();
    return run != null
        && run.hasHandlerWork()
        && task.getInstanceId() == run.record.getInstanceId()
        && task.getGeneration() == run.getTaskGeneration()
        && (task.getPosition() == run.history.getLength() || isLastCommit(run, task.getCommitId()));
  }

  private static boolean isLastCommit(Run run, long commitId) {
    return commitId != 0 && commitId == run.record.getLastCommitId() && run.hasHandlerWork();
  }
}
