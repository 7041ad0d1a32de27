package dev.mailrun.server.partition;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads the events that the answer to a commit will carry, before the commit is proposed. A commit
 * of a few bytes can load megabytes on every replica, and once it is in the log, nothing can
 * postpone that. The record has only the total size of the unread events, so only a read tells the
 * size of those that a wait takes.
 */
final class OutcomeLoader {
  /** Smaller outcomes are read like the items of any command, and never wait behind large ones. */
  private static final long MIN_LARGE_BYTES = 16 << 10;

  private static final long MAX_OUTCOME_BYTES = Limits.PAGE_BYTES + Limits.MAX_PAYLOAD_BYTES;

  private final Leadership leadership;
  private final RunLoader itemLoader;
  private final ReadBudget budget;
  private final ItemRead.Loader largeOutcomeLoader;

  OutcomeLoader(Leadership leadership, RunLoader itemLoader) {
    this.leadership = leadership;
    this.itemLoader = itemLoader;
    this.budget = leadership.getContext().readBudget();
    this.largeOutcomeLoader =
        new ItemRead.Loader(
            budget.getShare(ReadBudget.Purpose.OUTCOME), this::startRead, leadership::isActive);
  }

  /** See {@link Leadership#loadOutcome}. */
  void loadOutcome(RunHandle run, Command command, Consumer<ReadBudget.Reservation> submit) {
    int maxEventCount = getMaxEventCount(command);
    ReadBudget.Share smallShare = budget.getShare(ReadBudget.Purpose.COMMAND);
    if (maxEventCount == 0 || run.estimateUnreadBytes(Integer.MAX_VALUE) < MIN_LARGE_BYTES) {
      submit.accept(smallShare.createEmptyReservation());
      return;
    }
    long expectedBytes = Math.min(run.estimateUnreadBytes(maxEventCount), MAX_OUTCOME_BYTES);
    ItemPrefetch prefetch = leadership.getEngine().createCommandPrefetch(run, command);
    if (prefetch == null) {
      submit.accept(smallShare.createEmptyReservation());
      return;
    }
    Consumer<ReadBudget.Reservation> onLoaded =
        reservation -> {
          run.setCommitPrefetch(prefetch);
          submit.accept(reservation);
        };
    if (expectedBytes >= MIN_LARGE_BYTES) {
      largeOutcomeLoader.startAttempt(prefetch, expectedBytes, onLoaded);
      return;
    }
    var read = new ItemRead(prefetch, smallShare.createEmptyReservation(), MIN_LARGE_BYTES);
    startRead(
        read,
        () -> {
          if (read.getRefusedBytes() == 0) {
            onLoaded.accept(read.reservation);
          } else {
            read.reservation.releaseBytes();
            largeOutcomeLoader.startAttempt(prefetch, read.getRefusedBytes(), onLoaded);
          }
        });
  }

  private static int getMaxEventCount(Command command) {
    List<HistoryEntry> entries = command.getCommit().getEntriesList();
    HistoryEntry entry = entries.isEmpty() ? HistoryEntry.getDefaultInstance() : entries.getLast();
    if (entry.hasWait()) {
      return Math.max(1, entry.getWait().getMaxEvents());
    }
    return entry.hasCloseMailbox() ? Limits.MAX_OUTCOME_EVENTS : 0;
  }

  private void startRead(ItemRead read, Runnable callback) {
    itemLoader.prefetchItems(read);
    itemLoader.afterLoads(callback);
    itemLoader.expediteLoads();
  }
}
