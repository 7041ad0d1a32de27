package dev.mailrun.replication.host;

import dev.mailrun.replication.group.Applier;
import dev.mailrun.replication.group.CheckpointWriter;
import dev.mailrun.replication.group.Group;
import dev.mailrun.replication.group.GroupLifecycle;
import dev.mailrun.replication.group.GroupTable;
import dev.mailrun.replication.group.HostContext;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.AppliedState;
import dev.mailrun.replication.proto.Checkpoint;
import dev.mailrun.replication.proto.ReplicaRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets a follower that is far behind store retained checkpoints without receiving their entries.
 *
 * <p>A checkpoint holds committed state, so it is a snapshot for a store that has its predecessors.
 * As during a snapshot, the member is stateless: it votes by its old log, and takes no entries.
 * Each write leaves a complete state with a start record, at which a restart would begin the log.
 * The running member resets its log only after a flush. A membership change or a split ends the
 * fast-forward, because every replica executes those.
 */
final class FastForwarder {
  private static final int SILENCE_TIMEOUT_TICKS = 10;

  private final HostContext context;
  private final GroupTable groups;
  private final GroupLifecycle lifecycle;

  /** The fast-forwards that wait for a checkpoint, and not for the store. */
  private final List<Position> waiting = new ArrayList<>();

  private record Position(Group group, AppliedState state, long reachedNanos) {}

  FastForwarder(HostContext context, GroupTable groups, GroupLifecycle lifecycle) {
    this.context = context;
    this.groups = groups;
    this.lifecycle = lifecycle;
  }

  void runTurn() {
    for (Group group : groups.values()) {
      Applier applier = group.getApplier();
      // The leader commits without such a member, so nothing waits for its acknowledgements.
      if (applier != null && group.lacksCommittedEntries() && !group.durable.isSuspect()) {
        tryStart(group, applier);
      }
    }
    waiting.removeIf(this::tryAdvance);
  }

  private void tryStart(Group group, Applier applier) {
    Checkpoint next = applier.findStorableCheckpoint();
    if (next == null || context.shuttingDown || group.hasCommittedSplit()) {
      return;
    }
    AppliedState state =
        AppliedState.newBuilder()
            .setIndex(applier.getAppliedIndex())
            .setSlots(applier.getOutline().getSlots())
            .setMembership(applier.getMembership().encode())
            .setConfigurationVersion(applier.getOutline().getConfigurationVersion())
            .build();
    if (canStore(group, state, next)) {
      group.detachState();
      group.busy = true;
      group.fastForwardIndex = state.getIndex();
      storeCheckpoints(group, state);
    }
  }

  private boolean tryAdvance(Position position) {
    Group group = position.group();
    Checkpoint next = group.inbox.findNext(position.state().getIndex());
    long timeoutNanos = SILENCE_TIMEOUT_TICKS * context.settings.tickInterval().toNanos();
    if (next != null && canStore(group, position.state(), next)) {
      storeCheckpoints(group, position.state());
    } else if (!group.inbox.isEmpty()
        || context.getNanoTime() - position.reachedNanos() > timeoutNanos) {
      lifecycle.installState(group, position.state(), () -> group.fastForwardIndex = 0);
    } else {
      return false;
    }
    return true;
  }

  private static boolean canStore(Group group, AppliedState state, Checkpoint checkpoint) {
    return checkpoint.getReplacesEntries()
        && checkpoint.getConfigurationVersion() == state.getConfigurationVersion()
        && (group.log.contains(checkpoint.getIndex(), checkpoint.getTerm())
            || !group.log.isAheadOf(advanceState(state, checkpoint)));
  }

  private void storeCheckpoints(Group group, AppliedState previous) {
    List<Checkpoint> checkpoints =
        group.inbox.takeConsecutive(next -> canStore(group, previous, next), context.getNanoTime());
    AppliedState state = advanceState(previous, checkpoints.getLast());
    ReplicaRecord record = lifecycle.createStartRecord(group, state);
    context.writeStore(
        store ->
            store.write(
                Records.putReplica(CheckpointWriter.decodeRows(checkpoints), group.id, record)),
        () -> {
          group.fastForwardIndex = state.getIndex();
          waiting.add(new Position(group, state, context.getNanoTime()));
        });
  }

  private static AppliedState advanceState(AppliedState state, Checkpoint checkpoint) {
    return state.toBuilder()
        .setIndex(checkpoint.getIndex())
        .setTerm(checkpoint.getTerm())
        .setMetadata(checkpoint.getMetadata())
        .build();
  }
}
