package dev.mailrun.server.dispatch;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Results;
import org.jspecify.annotations.Nullable;

/**
 * What a leader still needs of a worker's request when its command is applied.
 *
 * @param isDroppable whether the state machine can drop a part of the commit
 * @param cachedHandler the handler that the worker keeps if the run suspends, or null
 */
record CommitSummary(
    boolean hasProgress,
    boolean endsGeneration,
    boolean retriesStep,
    boolean isDroppable,
    RunHints.@Nullable CachedHandler cachedHandler,
    long firstCachedHandlerNumber) {
  static CommitSummary of(WorkerSession worker, Request request) {
    CommitTask commit = request.getCommand().getCommit();
    int entryCount = commit.getEntriesCount();
    int waitPosition = Math.max(0, commit.getPosition() + entryCount - 1);
    boolean endsGeneration = commit.getEndCase() != CommitTask.EndCase.END_NOT_SET;
    return new CommitSummary(
        entryCount > 0 || endsGeneration,
        endsGeneration,
        entryCount > 0 && !commit.getEntries(entryCount - 1).getWait().getRetriedStep().isEmpty(),
        Results.isDroppable(commit),
        request.getHandlerCached()
            ? new RunHints.CachedHandler(
                worker, commit.getGeneration(), waitPosition, request.getHandlerNumber())
            : null,
        request.getFirstCachedHandlerNumber());
  }

  /** See {@link Results#mayBeTruncated}. */
  boolean mayBeTruncated(CommandResult result) {
    return isDroppable && Results.hasParked(result);
  }
}
