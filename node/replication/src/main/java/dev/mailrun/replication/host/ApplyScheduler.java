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

  /**
   * Each turn proposes an entry for each leader, however slow the node is. So it applies one too,
   * and another, which shortens a backlog. See journal/storms.md.
   */
  private static final int MIN_LEADER_ROUNDS = 2;

  /** Ends those rounds well before a heartbeat is missed. */
  private static final long MAX_LEADER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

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
    for (int roundIndex = 0; !runnable.isEmpty(); roundIndex++) {
      long elapsedNanos = context.getNanoTime() - startNanos;
      for (Applier applier : List.copyOf(runnable)) {
        keepIfWithinBudget(applier, roundIndex, elapsedNanos, appliedBytes);
      }
      Set<Applier> round = new LinkedHashSet<>(runnable);
      appliedBytes += applyInJobs(round);
      for (Applier applier : round) {
        if (keepIfWithinBudget(applier, roundIndex, elapsedNanos, appliedBytes)) {
          int entryBytes = applier.applyNextEntry();
          if (entryBytes == 0) {
            runnable.remove(applier);
          } else {
            appliedBytes += entryBytes;
            elapsedNanos = context.getNanoTime() - startNanos;
          }
        }
      }
    }
  }

  /** Returns false, and leaves {@code applier} to the next turn, if its budget has ended. */
  private boolean keepIfWithinBudget(
      Applier applier, int roundIndex, long elapsedNanos, long appliedBytes) {
    boolean isOwedEntry = roundIndex < MIN_LEADER_ROUNDS && applier.hasUnansweredProposals();
    if (appliedBytes < MAX_TURN_BYTES
        && elapsedNanos < (isOwedEntry ? MAX_LEADER_NANOS : MAX_TURN_NANOS)) {
      return true;
    }
    runnable.remove(applier);
    context.requestPartialTurn();
    return false;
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
