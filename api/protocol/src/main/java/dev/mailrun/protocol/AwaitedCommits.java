package dev.mailrun.protocol;

/**
 * Recognizes the commits that a task's next commit waits for. Workers and nodes pass them on
 * without a linger, which would limit the run to one step or wait in each period.
 */
public final class AwaitedCommits {
  /** Most waits suspend their run. A task that has outlasted this many is reading a backlog. */
  private static final int MAX_LINGERING_COMMITS = 8;

  private AwaitedCommits() {}

  /** Returns whether {@code command} is awaited, after {@code earlierCount} others of its task. */
  public static boolean isAwaited(Command command, long earlierCount) {
    CommitTask commit = command.getCommit();
    int entryCount = commit.getEntriesCount();
    return earlierCount >= MAX_LINGERING_COMMITS
        || (entryCount > 0
            && commit.getEndCase() == CommitTask.EndCase.END_NOT_SET
            && commit.getEntries(entryCount - 1).hasStep());
  }
}
