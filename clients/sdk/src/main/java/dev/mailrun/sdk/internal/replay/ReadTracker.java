package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.CompletedSteps;
import dev.mailrun.protocol.EventReads;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.ScopeRecord;
import org.jspecify.annotations.Nullable;

/**
 * Attributes completed steps to the preceding event wait or closeMailbox. A node does so only for
 * the last read, but a handler can fail to decode an event of any earlier one.
 */
final class ReadTracker implements ScopedState {
  /** One event wait, or all pages of one closeMailbox. */
  static final class Read {
    private final int position;
    private final CompletedSteps.Builder steps = CompletedSteps.newBuilder();
    private int lastStepPosition = -1;
    private int lastNamePosition = -1;
    private int endPosition = -1;

    /** The last read before the scope that contains this one, or null outside of scopes. */
    private final @Nullable Read outerRead;

    private Read(int position, @Nullable Read outerRead) {
      this.position = position;
      this.outerRead = outerRead;
    }

    CompletedSteps getSteps() {
      return steps.build();
    }
  }

  private @Nullable Read lastRead;
  private boolean expectsMailboxPage;

  @Nullable Read getLastRead() {
    return lastRead;
  }

  void addEntry(HistoryEntry entry, int position, int scopeStartPosition) {
    boolean beginsRead =
        entry.hasCloseMailbox() ? !expectsMailboxPage : EventReads.isEventWait(entry.getWait());
    expectsMailboxPage = entry.getCloseMailbox().getHasMore();
    if (lastRead != null && lastRead.endPosition < 0) {
      if (beginsRead) {
        lastRead.endPosition = position;
      } else if (entry.getStep().hasResult()) {
        EventReads.addStep(lastRead.steps, entry.getStep().getName());
        lastRead.lastStepPosition = position;
        if (lastRead.steps.getNamesCount() == lastRead.steps.getCount()) {
          lastRead.lastNamePosition = position;
        }
      }
    }
    if (beginsRead) {
      lastRead = new Read(position, findReadBefore(scopeStartPosition));
    }
  }

  /** Events that the scope itself has read do not outlive it, so their steps need no record. */
  @Override
  public void saveState(ScopeRecord.Builder scope) {
    Read read = findReadBefore(scope.getStartPosition());
    if (read != null) {
      scope.setEarlierReadEnded(read.endPosition >= scope.getStartPosition());
      if (read.lastNamePosition >= scope.getSkipFrom()) {
        scope.setEarlierReadSteps(read.steps);
      } else if (read.lastStepPosition >= scope.getSkipFrom()) {
        scope.setEarlierReadSteps(CompletedSteps.newBuilder().setCount(read.steps.getCount()));
      }
    }
  }

  @Override
  public void restoreState(ScopeRecord scope) {
    Read read = findReadBefore(scope.getStartPosition());
    if (read != null && scope.getEarlierReadEnded()) {
      read.endPosition = scope.getStartPosition();
    }
    if (read != null && scope.hasEarlierReadSteps()) {
      CompletedSteps steps = scope.getEarlierReadSteps();
      read.steps.setCount(steps.getCount());
      read.lastStepPosition = scope.getSkipFrom();
      if (steps.getNamesCount() > 0) {
        read.steps.clearNames().addAllNames(steps.getNamesList());
        read.lastNamePosition = scope.getSkipFrom();
      }
    }
    lastRead = read;
  }

  private @Nullable Read findReadBefore(int position) {
    Read read = lastRead;
    while (read != null && read.position >= position) {
      read = read.outerRead;
    }
    return read;
  }
}
