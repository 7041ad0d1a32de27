package dev.mailrun.replication.host;

import dev.mailrun.raft.Entry;
import dev.mailrun.replication.group.Applier;
import dev.mailrun.replication.group.Group;
import dev.mailrun.replication.group.GroupLifecycle;
import dev.mailrun.replication.group.GroupTable;
import dev.mailrun.replication.group.HostContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Shares a bounded part of each turn among the groups that have entries to apply. */
final class ApplyScheduler {
  private static final long MAX_TURN_BYTES = 1 << 20;
  private static final long MAX_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private final HostContext context;
  private final GroupTable groups;
  private final GroupLifecycle lifecycle;
  private final List<Group> statefulGroups = new ArrayList<>();
  private final ArrayDeque<Applier> runnable = new ArrayDeque<>();
  private int turnCount;

  ApplyScheduler(HostContext context, GroupTable groups, GroupLifecycle lifecycle) {
    this.context = context;
    this.groups = groups;
    this.lifecycle = lifecycle;
  }

  void runTurn() {
    statefulGroups.clear();
    for (Group group : groups.values()) {
      if (group.getApplier() != null) {
        statefulGroups.add(group);
      }
    }
    // The groups take turns at being first, for when the budget ends within one round.
    Collections.rotate(statefulGroups, turnCount++);
    for (Group group : statefulGroups) {
      Applier applier = group.getApplier();
      if (applier != null) {
        group.observeRaft();
        applier.updateLeadership();
        applier.followCheckpoints();
        runnable.add(applier);
      }
    }
    applyEntries();
    finishTurn();
  }

  private void applyEntries() {
    long startNanos = context.getNanoTime();
    long appliedBytes = 0;
    while (!runnable.isEmpty()) {
      Applier applier = runnable.removeFirst();
      int entryBytes = applier.applyNextEntry();
      if (entryBytes > 0) {
        runnable.add(applier);
        appliedBytes += entryBytes;
        if (appliedBytes >= MAX_TURN_BYTES
            || context.getNanoTime() - startNanos >= MAX_TURN_NANOS) {
          runnable.clear();
          context.requestPartialTurn();
        }
      }
    }
  }

  /** Starts at most one checkpoint, since draining a state machine occupies the loop. */
  private void finishTurn() {
    long nowNanos = context.getNanoTime();
    boolean checkpointStarted = false;
    for (Group group : statefulGroups) {
      Applier applier = group.getApplier();
      if (applier == null) {
        continue;
      }
      applier.updateLeadership();
      group.trimCache(applier.getAppliedIndex());
      Entry split = applier.getReadySplit();
      if (split != null) {
        lifecycle.applySplit(group, applier, split);
      } else if (applier.hasAppliedWholeLog()) {
        lifecycle.storeDormantChildren(group, applier);
      } else if (!checkpointStarted && applier.isCheckpointDue(nowNanos)) {
        // Its completion starts another turn, which serves the next group.
        applier.startCheckpoint();
        checkpointStarted = true;
      }
    }
  }
}
