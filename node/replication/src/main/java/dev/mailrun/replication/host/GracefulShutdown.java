package dev.mailrun.replication.host;

import dev.mailrun.protocol.Fitness;
import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.fitness.Successors;
import dev.mailrun.replication.group.Applier;
import dev.mailrun.replication.group.Group;
import dev.mailrun.replication.group.GroupTable;
import dev.mailrun.replication.group.HostContext;
import dev.mailrun.replication.group.LogTruncator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Stops a host so that its groups keep a leader and its restart has little to apply again. */
final class GracefulShutdown {
  private enum Stage {
    HANDING_OVER,
    CHECKPOINTING,
    FLUSHING,
    CLOSING
  }

  private final HostContext context;
  private final GroupTable groups;
  private final LogTruncator truncator;
  private final Runnable onStopped;
  private final long handOverDeadlineNanos;
  private final Set<Integer> awaitedGroupIds = new TreeSet<>();
  private Stage stage = Stage.HANDING_OVER;
  private boolean flushed;

  GracefulShutdown(
      HostContext context, GroupTable groups, LogTruncator truncator, Runnable onStopped) {
    this.context = context;
    this.groups = groups;
    this.truncator = truncator;
    this.onStopped = onStopped;
    this.handOverDeadlineNanos =
        context.getNanoTime()
            + context.settings.tickInterval().toNanos()
                * context.settings.raft().minElectionTicks();
  }

  /** Runs in every turn. The completion of any blocking task starts a turn. */
  void advance() {
    if (stage == Stage.HANDING_OVER
        && (handOverLeaderships() || context.getNanoTime() - handOverDeadlineNanos >= 0)) {
      context.stopped = true;
      stage = Stage.CHECKPOINTING;
    }
    if (stage == Stage.CHECKPOINTING && context.tasks.isIdle()) {
      listAppliers().forEach(Applier::checkpointAndClose);
      context.writeStore(_ -> {}, () -> truncator.requestFlush(() -> flushed = true));
      stage = Stage.FLUSHING;
    }
    if (stage == Stage.FLUSHING && flushed && context.tasks.isIdle()) {
      listAppliers().forEach(Applier::close);
      context.tasks.run(context.environment.executors().walWriter(), context.wal::close, onStopped);
      stage = Stage.CLOSING;
    }
  }

  private List<Applier> listAppliers() {
    return groups.values().stream().map(Group::getApplier).filter(Objects::nonNull).toList();
  }

  /** Returns whether no leadership remains that another voter could take. */
  private boolean handOverLeaderships() {
    for (Group group : groups.values()) {
      RaftNode raft = group.getRaft();
      if (raft == null) {
        continue;
      }
      if (raft.isLeader()) {
        if (Successors.transferLeadership(
            raft, context.peers.fitness, Fitness.FITNESS_NO_CLIENTS, _ -> true)) {
          awaitedGroupIds.add(group.id);
        } else {
          awaitedGroupIds.remove(group.id);
        }
      } else {
        raft.setElectable(false);
        // The successor may need this member's vote.
        if (raft.getLeaderId() != 0) {
          awaitedGroupIds.remove(group.id);
        }
      }
    }
    context.peers.flush(/* awaited= */ false);
    return awaitedGroupIds.isEmpty();
  }
}
