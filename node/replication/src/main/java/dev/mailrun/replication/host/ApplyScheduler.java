package dev.mailrun.replication.host;

import dev.mailrun.raft.Entry;
import dev.mailrun.replication.group.Applier;
import dev.mailrun.replication.group.Group;
import dev.mailrun.replication.group.GroupLifecycle;
import dev.mailrun.replication.group.GroupTable;
import dev.mailrun.replication.group.HostContext;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Job;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Shares a bounded part of each turn among the groups that have entries to apply. */
final class ApplyScheduler {
  private static final long MAX_TURN_BYTES = 1 << 20;
  private static final long MAX_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private final HostContext context;
  private final GroupTable groups;
  private final GroupLifecycle lifecycle;
  private final List<Group> statefulGroups = new ArrayList<>();
  private final Set<Applier> runnable = new LinkedHashSet<>();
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

  /** Applies one entry of each group in a round, until none is left or the turn's budget ends. */
  private void applyEntries() {
    long startNanos = context.getNanoTime();
    long appliedBytes = 0;
    while (!runnable.isEmpty()) {
      Set<Applier> round = new LinkedHashSet<>(runnable);
      appliedBytes += applyInJobs(round);
      boolean hasBudget = true;
      for (Iterator<Applier> rest = round.iterator(); hasBudget && rest.hasNext(); ) {
        Applier applier = rest.next();
        int entryBytes = applier.applyNextEntry();
        if (entryBytes == 0) {
          runnable.remove(applier);
        } else {
          appliedBytes += entryBytes;
          hasBudget = hasBudget(startNanos, appliedBytes);
        }
      }
      if (!runnable.isEmpty() && !hasBudget(startNanos, appliedBytes)) {
        runnable.clear();
        context.requestPartialTurn();
      }
    }
  }

  private boolean hasBudget(long startNanos, long appliedBytes) {
    return appliedBytes < MAX_TURN_BYTES && context.getNanoTime() - startNanos < MAX_TURN_NANOS;
  }

  /**
   * Applies the entries of {@code round} that have jobs on several threads, if that saves time. It
   * then removes their groups from the round, and returns their size. They are all finished before
   * any other entry, because one of the controller could close or checkpoint a group.
   */
  private long applyInJobs(Set<Applier> round) {
    EventLoop loop = context.environment.loop();
    if (!loop.needsJobThreads()) {
      return 0;
    }
    Map<Applier, Job> jobs = new LinkedHashMap<>();
    for (Applier applier : round) {
      Job job = applier.createApplyJob();
      if (job != null) {
        jobs.put(applier, job);
      }
    }
    if (jobs.isEmpty() || !loop.tryRunJobs(List.copyOf(jobs.values()))) {
      return 0;
    }
    round.removeAll(jobs.keySet());
    long appliedBytes = 0;
    for (Applier applier : jobs.keySet()) {
      appliedBytes += applier.finishApplyJob();
    }
    return appliedBytes;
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
