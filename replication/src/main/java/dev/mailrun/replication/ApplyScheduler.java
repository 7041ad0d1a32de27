package dev.mailrun.replication;

import dev.mailrun.raft.Entry;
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
  private final GroupLifecycle lifecycle;
  private final List<Group> groups = new ArrayList<>();
  private final ArrayDeque<Applier> runnable = new ArrayDeque<>();
  private int turnCount;

  ApplyScheduler(HostContext context, GroupLifecycle lifecycle) {
    this.context = context;
    this.lifecycle = lifecycle;
  }

  void runTurn() {
    groups.clear();
    for (Group group : context.groups.values()) {
      if (group.getApplier() != null) {
        groups.add(group);
      }
    }
    // The groups take turns at being first, for when the budget ends within one round.
    Collections.rotate(groups, turnCount++);
    for (Group group : groups) {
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
          context.requestTurn();
        }
      }
    }
  }

  /** Starts at most one checkpoint, since draining a state machine occupies the loop. */
  private void finishTurn() {
    long nowNanos = context.getNanoTime();
    boolean checkpointStarted = false;
    for (Group group : groups) {
      Applier applier = group.getApplier();
      if (applier == null) {
        continue;
      }
      applier.updateLeadership();
      group.trimCache(applier.getAppliedIndex());
      Entry split = applier.getReadySplit();
      if (split != null) {
        lifecycle.applySplit(group, applier, split);
      } else if (!checkpointStarted && applier.isCheckpointDue(nowNanos)) {
        // Its completion starts another turn, which serves the next group.
        applier.startCheckpoint();
        checkpointStarted = true;
      }
    }
  }
}
