package dev.mailrun.replication.group;

import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.replication.checkpoint.RowCodec;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.AppliedState;
import dev.mailrun.replication.proto.Checkpoint;
import dev.mailrun.replication.proto.EncodedRows;
import dev.mailrun.replication.proto.ReplicaRecord;
import java.util.List;

/**
 * Schedules and stores the checkpoints of one {@link Applier}, at most one at a time. A checkpoint
 * is one atomic batch with the state machine's changes and the index that they reach.
 */
public final class CheckpointWriter {
  private static final int MAX_SHARED_BYTES = 8 << 20;

  /**
   * A checkpoint costs each replica a sync, about as much as a hundred runs. One that is smaller
   * than this part of a full one waits {@link #SMALL_CHECKPOINT_DELAY_INTERVALS} longer, since it
   * leaves a new leader little to execute.
   */
  private static final int SMALL_CHECKPOINT_DIVISOR = 16;

  /** It must stay well below the timeout of a follower's {@code CheckpointInbox}. */
  private static final int SMALL_CHECKPOINT_DELAY_INTERVALS = 2;

  private final HostContext context;
  private final ReplicationSettings.Apply settings;
  private final int groupId;
  private final CheckpointSender sender;
  private long index;
  private long dueNanos;
  private boolean requested;
  private boolean writing;

  CheckpointWriter(HostContext context, int groupId, CheckpointSender sender, long storedIndex) {
    this.context = context;
    this.settings = context.settings.apply();
    this.groupId = groupId;
    this.sender = sender;
    this.index = storedIndex;
    this.dueNanos = context.getNanoTime();
  }

  /** Returns the index of the last checkpoint that was started. */
  long getIndex() {
    return index;
  }

  boolean isWriting() {
    return writing;
  }

  void requestCheckpoint() {
    requested = true;
  }

  boolean isDue(long appliedIndex, long dirtyBytes, long nowNanos) {
    long delayNanos =
        dirtyBytes < settings.checkpointBytes() / SMALL_CHECKPOINT_DIVISOR
            ? SMALL_CHECKPOINT_DELAY_INTERVALS * settings.checkpointInterval().toNanos()
            : 0;
    return !writing
        && (requested
            || (appliedIndex > index && nowNanos - dueNanos >= delayNanos)
            || dirtyBytes >= settings.checkpointBytes());
  }

  /** Stores this replica's own changes, and then offers them to its followers, if it has any. */
  void writeLocal(WriteBatch batch, AppliedState state, boolean hasFollowers, Runnable onStored) {
    long previousIndex = index;
    long intervalNanos = settings.checkpointInterval().toNanos();
    index = state.getIndex();
    dueNanos =
        context.getNanoTime()
            + context.environment.random().nextLong(intervalNanos * 3 / 4, intervalNanos * 5 / 4);
    requested = false;
    writing = true;
    boolean shared =
        hasFollowers && previousIndex < index && batch.getSizeBytes() <= MAX_SHARED_BYTES;
    context.tasks.call(
        context.environment.executors().storeWriter(),
        () -> {
          batch.compressRecords();
          context.environment.store().write(addState(batch, state));
          return shared ? RowCodec.encode(batch) : EncodedRows.getDefaultInstance();
        },
        rows -> {
          writing = false;
          sender.listeners.forEach(listener -> listener.onCheckpoint(previousIndex, state, batch));
          onStored.run();
          if (shared) {
            sender.publish(createCheckpoint(previousIndex, state, rows));
          }
        });
  }

  /** Stores consecutive checkpoints of the leader as one, from {@link #getIndex} on. */
  void writeReceived(List<Checkpoint> checkpoints, AppliedState state, Runnable onStored) {
    index = state.getIndex();
    writing = true;
    context.writeStore(
        store -> store.write(addState(decodeRows(checkpoints), state)),
        () -> {
          writing = false;
          onStored.run();
        });
  }

  public static WriteBatch decodeRows(List<Checkpoint> checkpoints) {
    WriteBatch batch = RowCodec.decode(checkpoints.getFirst().getRows());
    for (Checkpoint later : checkpoints.subList(1, checkpoints.size())) {
      RowCodec.decode(later.getRows()).getMutations().forEach(batch::add);
    }
    return batch.markFromLeader();
  }

  private static Checkpoint.Builder createCheckpoint(
      long previousIndex, AppliedState state, EncodedRows rows) {
    return Checkpoint.newBuilder()
        .setPreviousIndex(previousIndex)
        .setIndex(state.getIndex())
        .setTerm(state.getTerm())
        .setMetadata(state.getMetadata())
        .setConfigurationVersion(state.getConfigurationVersion())
        .setRows(rows);
  }

  private WriteBatch addState(WriteBatch batch, AppliedState state) {
    return Records.putReplica(batch, groupId, ReplicaRecord.newBuilder().setState(state).build());
  }
}
