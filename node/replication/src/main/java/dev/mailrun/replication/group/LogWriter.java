package dev.mailrun.replication.group;

import dev.mailrun.replication.log.RecordBatch;
import dev.mailrun.storage.directory.LogEnd;
import java.util.ArrayList;
import java.util.List;

/**
 * Group commit: one write and one sync carry the records of all groups. The next batch accumulates
 * in the groups' logs while one is in flight.
 */
public final class LogWriter {
  private final HostContext context;
  private final GroupTable groups;
  private final OperationTimer syncTimer;
  private final List<Runnable> afterNextBatch = new ArrayList<>();
  private long endPosition;

  private long syncCount;

  public LogWriter(HostContext context, GroupTable groups) {
    this.context = context;
    this.groups = groups;
    this.syncTimer = new OperationTimer(context.environment.loop());
    this.endPosition = context.wal.getEndPosition();
  }

  public long getSyncCount() {
    return syncCount;
  }

  public long getSyncLatencyNanos() {
    return syncTimer.getLatencyNanos();
  }

  /** Rewrites the state of the node and of every group, and then releases older records. */
  void releaseBelow(long position) {
    groups.values().forEach(group -> group.durable.markDirty());
    context.peers.ledger.markDirty();
    afterNextBatch.add(() -> runOnWriter(() -> context.wal.releaseBelow(position), () -> {}));
  }

  void trimSpareSegments() {
    runOnWriter(context.wal::trimSpareSegments, () -> {});
  }

  /** Starts a batch, unless one is in flight or nothing has changed. */
  public void writeBatch() {
    if (syncTimer.isRunning()) {
      return;
    }
    RecordBatch batch = new RecordBatch(endPosition);
    List<Runnable> completions = new ArrayList<>();
    addGroupRecords(batch, completions);
    if (context.peers.ledger.isDirty()) {
      context.peers.ledger.writeTo(batch);
      completions.addFirst(context.peers::onLedgerSynced);
    }
    if (batch.isEmpty()) {
      return;
    }
    completions.addAll(afterNextBatch);
    afterNextBatch.clear();
    endPosition = batch.getEndPosition();
    var logEnd = new LogEnd(context.peers.ledger.getLogId(), endPosition);
    syncTimer.start();
    runOnWriter(
        () -> {
          batch.appendTo(context.wal);
          context.environment.directory().recordLogEnd(logEnd);
        },
        () -> {
          syncCount++;
          syncTimer.stop();
          completions.forEach(Runnable::run);
          context.requestPartialTurn();
        });
  }

  private void addGroupRecords(RecordBatch batch, List<Runnable> completions) {
    for (Group group : groups.values()) {
      if (group.durable.isDirty()) {
        completions.add(group.writeTo(batch));
      }
    }
    // The ledger's own records do not count, or idle nodes would record each other forever.
    if (!batch.isEmpty()) {
      long position = batch.getEndPosition();
      completions.add(() -> context.peers.ledger.onSynced(position));
    }
  }

  private void runOnWriter(Runnable work, Runnable onDone) {
    context.tasks.run(context.environment.executors().walWriter(), work, onDone);
  }
}
