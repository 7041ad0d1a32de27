package dev.mailrun.server.rpc;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Slots;
import dev.mailrun.server.partition.Leadership;
import dev.mailrun.server.partition.Partition;
import dev.mailrun.server.partition.Partitions;
import dev.mailrun.server.partition.ReadBudget;
import java.util.List;
import java.util.function.Consumer;

/**
 * Delays the commits whose answers will carry large events. A commit of a few bytes can load
 * megabytes, and once it is in the log, nothing can postpone that.
 */
final class OutcomeLimiter {
  /** Smaller outcomes are bounded by the credits of workers, and never wait behind large ones. */
  private static final long MIN_RESERVED_BYTES = 16 << 10;

  private static final long MAX_OUTCOME_BYTES = Limits.PAGE_BYTES + Limits.MAX_PAYLOAD_BYTES;

  private final Partitions partitions;
  private final ReadBudget.Share budget;

  OutcomeLimiter(Partitions partitions) {
    this.partitions = partitions;
    budget = partitions.getContext().readBudget().getShare(ReadBudget.Purpose.OUTCOME);
  }

  /**
   * Calls {@code submit} once the outcome of {@code command} fits into the read budget. It must run
   * its argument after answering. The bytes stay reserved while the session's buffer is full.
   */
  void admitCommand(ClientSession session, Command command, Consumer<Runnable> submit) {
    long sizeBytes = Math.min(estimateOutcomeBytes(command), MAX_OUTCOME_BYTES);
    if (sizeBytes < MIN_RESERVED_BYTES) {
      submit.accept(() -> {});
    } else {
      budget.reserveBytes(
          sizeBytes,
          reservation ->
              submit.accept(() -> session.addWritableListener(reservation::releaseBytes)));
    }
  }

  private long estimateOutcomeBytes(Command command) {
    List<HistoryEntry> entries = command.getCommit().getEntriesList();
    HistoryEntry entry = entries.isEmpty() ? HistoryEntry.getDefaultInstance() : entries.getLast();
    if (!entry.hasWait() && !entry.hasCloseMailbox()) {
      return 0;
    }
    Partition partition = partitions.findPartition(Slots.computeSlot(command.getRunId()));
    Leadership leadership = partition == null ? null : partition.getLeadership();
    if (leadership == null) {
      return 0;
    }
    int maxEventCount =
        entry.hasWait() ? Math.max(1, entry.getWait().getMaxEvents()) : Limits.MAX_OUTCOME_EVENTS;
    // The run of an assigned task is pinned and loaded.
    RunHandle run = leadership.getEngine().pinRun(command.getRunId());
    long sizeBytes = run.isLoaded() ? run.estimateUnreadBytes(maxEventCount) : 0;
    run.unpin();
    return sizeBytes;
  }
}
