package dev.mailrun.server.partition;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Proposes entries for an idle partition, since only log time expires archived runs. It does so
 * rarely by itself, which frees their files, and at once for a query that could see such a run.
 */
final class ArchiveExpiryService implements Leadership.Service {
  private static final long IDLE_INTERVAL_MILLIS = 60_000;

  /** The longest that a query sees a run beyond its retention. */
  private static final long QUERY_INTERVAL_MILLIS = 100;

  private final Leadership leadership;
  private final List<Runnable> waiters = new ArrayList<>();
  private @Nullable Command command;
  private boolean isProposing;
  private long retryTime;

  ArchiveExpiryService(Leadership leadership) {
    this.leadership = leadership;
  }

  @Override
  public void onDue(Table index, RunHandle run, long expiredDeadline) {}

  @Override
  public void poll() {
    long dueTime = getDueTime(IDLE_INTERVAL_MILLIS);
    if (dueTime > leadership.getTime()) {
      leadership.requestTurnAt(dueTime);
    } else {
      proposeEntry();
    }
  }

  /** Runs {@code action} once the overdue runs have expired, or an attempt at that has failed. */
  void runAfterExpiry(Runnable action) {
    if (getDueTime(QUERY_INTERVAL_MILLIS) > leadership.getTime()) {
      action.run();
    } else {
      runAfterEntry(action);
    }
  }

  /** Runs {@code action} once another entry is applied, or an attempt at that has failed. */
  void runAfterEntry(Runnable action) {
    waiters.add(action);
    proposeEntry();
  }

  private long getDueTime(long minIntervalMillis) {
    return Math.max(leadership.getEngine().getNextExpiryTime(minIntervalMillis), retryTime);
  }

  private void proposeEntry() {
    if (isProposing) {
      return;
    }
    if (command == null) {
      command =
          Command.newBuilder()
              .setRunId(Slots.findRunId(leadership.getReplica().getSlots().firstSlot()))
              .setPurge(PurgeRun.newBuilder().setConvertsOnly(true))
              .build();
    }
    isProposing = true;
    leadership.submit(command, this::onResult);
  }

  private void onResult(CommandResult result) {
    retryTime = Results.isRetryable(result) ? leadership.getTime() + QUERY_INTERVAL_MILLIS : 0;
    // The caller is in the middle of applying an entry.
    leadership.getContext().loop().execute(this::resumeWaiters);
  }

  private void resumeWaiters() {
    isProposing = false;
    List<Runnable> resumed = List.copyOf(waiters);
    waiters.clear();
    resumed.forEach(Runnable::run);
    leadership.getContext().turns().requestTurn();
  }
}
