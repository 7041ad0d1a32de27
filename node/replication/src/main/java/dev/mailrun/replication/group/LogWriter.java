package dev.mailrun.replication.group;

import dev.mailrun.replication.log.RecordBatch;
import dev.mailrun.replication.proto.SyncMark;
import dev.mailrun.storage.directory.LogEnd;
import dev.mailrun.storage.directory.StateFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Group commit: one write and one sync carry the records of all groups. The next batch accumulates
 * in the groups' logs while one is in flight.
 */
public final class LogWriter {
  private final HostContext context;
  private final GroupTable groups;
  private final OperationTimer syncTimer;
  private final StateFileSyncer stateFileSyncer;
  private final SyncDelay syncDelay;
  private final List<Runnable> afterNextBatch = new ArrayList<>();
  private long endPosition;
  private long syncCount;

  public LogWriter(HostContext context, GroupTable groups) {
    this.context = context;
    this.groups = groups;
    this.syncTimer = new OperationTimer(context.environment.loop());
    this.endPosition = context.wal.getEndPosition();
    this.stateFileSyncer = new StateFileSyncer(context);
    this.syncDelay = new SyncDelay(context.environment.loop(), context.environment.turns());
  }

  public long getSyncCount() {
    return syncCount;
  }

  public long getSyncLatencyNanos() {
    return Math.max(syncTimer.getLatencyNanos(), stateFileSyncer.getBlockingLatencyNanos());
  }

  /** Rewrites the state of the node and of every group, and then releases older records. */
  void releaseBelow(long position) {
    groups.values().forEach(group -> group.durable.markDirty());
    context.peers.ledger.markDirty();
    afterNextBatch.add(() -> runOnWriter(() -> context.wal.releaseBelow(position), () -> {}));
  }

  /** Writes the next batch, and passes on the position of the new file that follows it. */
  void beginScrub(Consumer<Long> onRolled) {
    context.peers.ledger.markDirty();
    afterNextBatch.add(
        () ->
            context.tasks.call(
                context.environment.executors().walWriter(), context.wal::beginScrub, onRolled));
    context.requestTurn();
  }

  void trimSpareSegments() {
    runOnWriter(context.wal::trimSpareSegments, () -> {});
  }

  public void tick() {
    stateFileSyncer.tick();
  }

  /** Starts a batch, unless one is in flight, more entries are expected, or nothing has changed. */
  public void writeBatch() {
    for (Group group : groups.values()) {
      if (group.durable.isDirty()) {
        syncDelay.recordUnwritten(group.getLeaderId());
      }
    }
    if (syncTimer.isRunning() || stateFileSyncer.isFull() || !syncDelay.tryEndBatch()) {
      return;
    }
    RecordBatch batch = new RecordBatch(endPosition);
    List<Group.Write> writes = new ArrayList<>();
    for (Group group : groups.values()) {
      if (group.durable.isDirty()) {
        writes.add(group.writeTo(batch));
      }
    }
    // The ledger's own records do not count, or idle nodes would record each other forever.
    SyncMark current = context.peers.ledger.getOwnMark();
    var mark =
        new StateFile.Mark(
            current.getIncarnationId(), current.getGeneration(), batch.getEndPosition());
    boolean hasLedger = context.peers.ledger.isDirty();
    if (hasLedger) {
      context.peers.ledger.writeTo(batch);
    }
    if (batch.isEmpty()) {
      return;
    }
    List<Runnable> completions = List.copyOf(afterNextBatch);
    afterNextBatch.clear();
    endPosition = batch.getEndPosition();
    var logEnd = new LogEnd(context.peers.ledger.getLogId(), endPosition);
    syncTimer.start();
    runOnWriter(
        () -> {
          batch.appendTo(context.wal);
          context.environment.directory().recordLogEnd(logEnd);
          if (!writes.isEmpty()) {
            context.environment.stateFile().write(mark);
          }
        },
        () -> {
          syncCount++;
          syncTimer.stop();
          if (hasLedger) {
            context.peers.onLedgerSynced();
          }
          if (!writes.isEmpty()) {
            completeWrites(writes, mark.position());
          }
          completions.forEach(Runnable::run);
          context.requestPartialTurn();
        });
  }

  private void completeWrites(List<Group.Write> writes, long markPosition) {
    boolean awaitsStateFile = stateFileSyncer.isRequired();
    writes.forEach(write -> write.onLogged(awaitsStateFile));
    context.peers.ledger.onSynced(markPosition);
    if (awaitsStateFile) {
      stateFileSyncer.runAfterSync(() -> writes.forEach(Group.Write::onSynced));
    }
  }

  private void runOnWriter(Runnable work, Runnable onDone) {
    context.tasks.run(context.environment.executors().walWriter(), work, onDone);
  }
}
