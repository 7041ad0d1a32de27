package dev.mailrun.replication.group;

import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.log.RecordBatch;
import dev.mailrun.replication.proto.SyncMark;
import dev.mailrun.storage.directory.LogEnd;
import dev.mailrun.storage.directory.StateFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Group commit: one write and one sync carry the records of all groups. The next batch accumulates
 * in the groups' logs while one is in flight.
 *
 * <p>A voter that receives this node's marks can reveal a later rollback of the disk. For one that
 * does not, the state file must, also after a power loss. So a batch of that voter's groups is
 * complete only once the state file is synced too.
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

  /**
   * Syncs the state file in the background once a second, and at once when a voter stops receiving
   * marks, since an earlier batch may still be committed.
   */
  public void syncStateFileIfDue() {
    long position = context.peers.ledger.getOwnMark().getPosition();
    if (!syncingStateFile
        && position != stateFilePosition
        && (context.getNanoTime() - stateFileDueNanos >= 0 || needsDurableMark(groups.values()))) {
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
    List<Group> dirtyGroups = new ArrayList<>();
    StateFile.Mark mark = addGroupRecords(batch, completions, dirtyGroups);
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
          if (mark != null && needsDurableMark(dirtyGroups)) {
            stateFilePosition = mark.position();
            runOnWriter(context.environment.stateFile()::sync, () -> completeBatch(completions));
          } else {
            completeBatch(completions);
          }
        });
  }

  private void completeBatch(List<Runnable> completions) {
    syncCount++;
    syncTimer.stop();
    completions.forEach(Runnable::run);
    context.requestPartialTurn();
  }

  /**
   * A state file on the data disk is restored with it, and a witness directory is synced anyway.
   */
  private boolean needsDurableMark(Collection<Group> writtenGroups) {
    return context.environment.stateFile().isOnOtherDevice()
        && !context.environment.directory().hasWitness()
        && writtenGroups.stream().anyMatch(this::hasVoterWithoutMarks);
  }

  private boolean hasVoterWithoutMarks(Group group) {
    RaftNode raft = group.getRaft();
    return raft != null
        && raft.getMembership().voters().stream()
            .anyMatch(id -> id != context.nodeId && !context.peers.isReceivingMarks(id));
  }

  /** Returns the node's mark once {@code batch} is durable, or null if that does not change. */
  private StateFile.@Nullable Mark addGroupRecords(
      RecordBatch batch, List<Runnable> completions, List<Group> dirtyGroups) {
    for (Group group : groups.values()) {
      if (group.durable.isDirty()) {
        dirtyGroups.add(group);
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
