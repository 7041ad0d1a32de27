package dev.mailrun.replication.group;

import dev.mailrun.replication.log.RecordBatch;
import dev.mailrun.replication.proto.SyncMark;
import dev.mailrun.storage.directory.LogEnd;
import dev.mailrun.storage.directory.StateFile;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Group commit: one write and one sync carry the records of all groups. The next batch accumulates
 * in the groups' logs while one is in flight.
 */
public final class LogWriter {
  private static final long STATE_FILE_SYNC_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final HostContext context;
  private final GroupTable groups;
  private final OperationTimer syncTimer;
  private final List<Runnable> afterNextBatch = new ArrayList<>();
  private long endPosition;
  private long stateFilePosition;
  private long stateFileDueNanos;
  private boolean syncingStateFile;
  private long syncCount;

  public LogWriter(HostContext context, GroupTable groups) {
    this.context = context;
    this.groups = groups;
    this.syncTimer = new OperationTimer(context.environment.loop());
    this.endPosition = context.wal.getEndPosition();
    this.stateFileDueNanos = context.getNanoTime();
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

  /** Syncs the state file in the background, at most once a second. No commit waits for that. */
  public void syncStateFileIfDue() {
    long position = context.peers.ledger.getOwnMark().getPosition();
    if (!syncingStateFile
        && position != stateFilePosition
        && context.getNanoTime() - stateFileDueNanos >= 0) {
      syncingStateFile = true;
      stateFilePosition = position;
      stateFileDueNanos = context.getNanoTime() + STATE_FILE_SYNC_INTERVAL_NANOS;
      context.tasks.run(
          context.environment.executors().walBackground(),
          context.environment.stateFile()::sync,
          () -> syncingStateFile = false);
    }
  }

  /** Starts a batch, unless one is in flight or nothing has changed. */
  public void writeBatch() {
    if (syncTimer.isRunning()) {
      return;
    }
    RecordBatch batch = new RecordBatch(endPosition);
    List<Runnable> completions = new ArrayList<>();
    StateFile.Mark mark = addGroupRecords(batch, completions);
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
          if (mark != null) {
            context.environment.stateFile().write(mark);
          }
        },
        () -> {
          syncCount++;
          syncTimer.stop();
          completions.forEach(Runnable::run);
          context.requestPartialTurn();
        });
  }

  /** Returns the node's mark once {@code batch} is durable, or null if that does not change. */
  private StateFile.@Nullable Mark addGroupRecords(RecordBatch batch, List<Runnable> completions) {
    for (Group group : groups.values()) {
      if (group.durable.isDirty()) {
        completions.add(group.writeTo(batch));
      }
    }
    // The ledger's own records do not count, or idle nodes would record each other forever.
    if (batch.isEmpty()) {
      return null;
    }
    long position = batch.getEndPosition();
    completions.add(() -> context.peers.ledger.onSynced(position));
    SyncMark current = context.peers.ledger.getOwnMark();
    return new StateFile.Mark(current.getIncarnationId(), current.getGeneration(), position);
  }

  private void runOnWriter(Runnable work, Runnable onDone) {
    context.tasks.run(context.environment.executors().walWriter(), work, onDone);
  }
}
