package dev.mailrun.server.dispatch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.build.BuildChanges;
import dev.mailrun.engine.build.BuildLedger;
import dev.mailrun.engine.build.RestoredVersions;
import dev.mailrun.engine.build.VersionChecks;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.protocol.EarlierBuilds;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.VersionRules;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.server.partition.Leadership;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells each task of one leadership which other builds may have started a step of its run and
 * recorded nothing. The worker then avoids the new branch of a change that they may lack.
 *
 * <p>No such build is missed. A build is active in the log before it receives a task, and becomes
 * inactive only together with the time of its last lost task. A new leader assumes that every
 * active build has just lost tasks, unless it is logged as idle. A loss concerns every run that was
 * runnable at its time. That needs no state per run, and one log entry per build and not per task.
 *
 * <p>In the same way, a build's record lists a worker as a holder before that receives a task, and
 * until it has left. The next leader's {@link ReclaimWindow} waits for these workers.
 */
final class BuildTracker {
  /** Stands for the workers of a build beyond {@link #MAX_LISTED_HOLDERS}. */
  static final long UNLISTED_HOLDER_ID = 0;

  /** Every checkpoint stores the list. */
  static final int MAX_LISTED_HOLDERS = 32;

  private static final long DEACTIVATION_PERIOD_NANOS = SECONDS.toNanos(5);
  private static final int MAX_RECORD_BYTES = 4 << 10;

  /** The workers that are attached to this node. */
  interface AttachedWorkers {
    List<Long> listInstanceIds(String workflow, String buildId, int protocolVersion);
  }

  private record Key(String workflow, String buildId, int protocolVersion) {}

  private record DeferredSend(long updateCount, Runnable action) {}

  private final Leadership leadership;
  private final PartitionEngine engine;
  private final AttachedWorkers attachedWorkers;

  /** The engine's ledger, plus the losses that are not in the log. */
  private BuildLedger ledger;

  /** A restore has changed the engine's ledger. No task precedes a restore, and so no loss. */
  private boolean isLedgerStale;

  private final Map<Key, Build> builds = new LinkedHashMap<>();

  /** Each holds a credit of its worker. */
  private final ArrayDeque<DeferredSend> deferredSends = new ArrayDeque<>();

  private long proposedUpdateCount;
  private long lastDeactivationNanos;

  BuildTracker(Leadership leadership, AttachedWorkers attachedWorkers) {
    this.leadership = leadership;
    this.engine = leadership.getEngine();
    this.attachedWorkers = attachedWorkers;
    BuildLedger logged = engine.getBuilds();
    this.ledger = logged.createCopy();
    this.isLedgerStale = engine.isRestoring();
    this.proposedUpdateCount = logged.getUpdateCount();
    this.lastDeactivationNanos = leadership.getContext().loop().getNanoTime();
    for (BuildRecord record : logged.listRecords()) {
      if (record.getActive()) {
        var key = new Key(record.getWorkflow(), record.getBuildId(), record.getProtocolVersion());
        Build build = builds.computeIfAbsent(key, Build::new);
        if (!record.getIdle()) {
          build.onTaskLost();
        }
      }
    }
  }

  /** Sets the earlier builds of {@code task}, and returns the build that is to receive it. */
  Build prepareTask(Task.Builder task, RunHandle run, WorkerHello worker) {
    Build build = addHolder(task.getWorkflow(), worker);
    var earlierBuilds = build.findEarlierBuilds(run);
    if (earlierBuilds != null) {
      task.setEarlierBuilds(earlierBuilds);
    }
    // The copy of the ledger may be from before the switch to version 4.
    long version3EndTime = engine.getBuilds().getVersion3EndTime();
    task.setMayFollowVersion3Task(
        version3EndTime != 0 && ledger.mayHaveLostTask(run, version3EndTime));
    RestoredVersions restored = build.findRestoredVersions(run);
    if (restored != null) {
      task.putAllChosenVersions(restored.listChoices());
    }
    if (task.hasVersionConstraints()) {
      task.setVersionConstraints(build.createVersionChecks(run).createTaskConstraints());
    }
    if (worker.getProtocolVersion() < VersionRules.FIRST_VERSION) {
      VersionChecks.translateConstraints(task, worker.getProtocolVersion());
    }
    if (build.record.hasDeclaredChanges()) {
      DeclaredChanges declared = BuildChanges.listTaskChanges(build.record);
      if (declared.getSerializedSize() > 0) {
        task.setDeclaredChanges(declared);
      }
    }
    return build;
  }

  /** Logs that {@code worker} may hold tasks of {@code workflow}, unless the log says so. */
  Build addHolder(String workflow, WorkerHello worker) {
    var key = new Key(workflow, worker.getBuildId(), worker.getProtocolVersion());
    Build build = builds.computeIfAbsent(key, Build::new);
    build.addHolder(worker);
    return build;
  }

  /**
   * Logs a build that follows another before it has a task, so that a backup names it even after
   * its workers have stopped. A workflow that this partition has never executed stays out of the
   * ledger.
   */
  void onBuildAttached(String workflow, WorkerHello worker) {
    if (logsLastBuilds() && !engine.isRestoring() && engine.getBuilds().hasWorkflow(workflow)) {
      var key = new Key(workflow, worker.getBuildId(), worker.getProtocolVersion());
      builds.computeIfAbsent(key, Build::new).activate(worker);
    }
  }

  /** Logs the builds that {@code worker} leaves without a worker and a task as idle. */
  void onWorkerClosed(WorkerHello worker, Predicate<Build> hasAssignment) {
    if (!leadership.isActive()
        || engine.getPolicy().getStateMachineVersion() < VersionRules.FIRST_VERSION) {
      return;
    }
    builds.forEach(
        (key, build) -> {
          if (key.buildId().equals(worker.getBuildId())
              && build.record.getActive()
              && !build.record.getIdle()
              && attachedWorkers
                  .listInstanceIds(key.workflow(), key.buildId(), key.protocolVersion())
                  .isEmpty()
              && !hasAssignment.test(build)) {
            build.propose(build.record.toBuilder().setIdle(true));
          }
        });
  }

  private BuildRecord getRecord(Key key) {
    if (isLedgerStale) {
      ledger = engine.getBuilds().createCopy();
      isLedgerStale = false;
    }
    return ledger.getRecord(
        BuildRecord.newBuilder()
            .setWorkflow(key.workflow())
            .setBuildId(key.buildId())
            .setProtocolVersion(key.protocolVersion())
            .build());
  }

  void onEntryApplied() {
    isLedgerStale |= engine.isRestoring();
    while (!deferredSends.isEmpty() && isApplied(deferredSends.getFirst().updateCount())) {
      deferredSends.removeFirst().action().run();
    }
  }

  /** Runs the remaining sends, whose assignments have ended, so that they return their credits. */
  void onLeadershipEnd() {
    deferredSends.forEach(send -> send.action().run());
    deferredSends.clear();
  }

  void poll() {
    long nowNanos = leadership.getContext().loop().getNanoTime();
    if (nowNanos - lastDeactivationNanos >= DEACTIVATION_PERIOD_NANOS) {
      lastDeactivationNanos = nowNanos;
      builds.values().removeIf(Build::deactivateIfDetached);
    }
  }

  /** A replica of an earlier release would drop the fields that a backup names builds by. */
  private boolean logsLastBuilds() {
    return engine.getPolicy().getStateMachineVersion() >= 4;
  }

  private static boolean hasVersionMarker(CommitTask commit) {
    for (int index = 0; index < commit.getEntriesCount(); index++) {
      if (commit.getEntries(index).getMarker().getKind() == MarkerKind.MARKER_KIND_VERSION) {
        return true;
      }
    }
    return false;
  }

  private long getIndexTime() {
    return engine.getLogTime() + engine.getTotalRewindMillis();
  }

  private boolean isApplied(long updateCount) {
    return engine.getBuilds().getUpdateCount() >= updateCount;
  }

  /** One build of one workflow. */
  final class Build {
    /** The holders that were not attached at the last check, and have had no task since. */
    private final Set<Long> detachedHolderIds = new HashSet<>();

    private BuildRecord record;
    private long activationCount;
    private boolean wasDetached;

    private Build(Key key) {
      record = getRecord(key);
    }

    @Nullable EarlierBuilds findEarlierBuilds(RunHandle run) {
      EarlierBuilds logged = ledger.findEarlierBuilds(record, run);
      RestoredVersions restored = findRestoredVersions(run);
      return restored == null ? logged : restored.adjustEarlierBuilds(logged);
    }

    private @Nullable RestoredVersions findRestoredVersions(RunHandle run) {
      RunRecord.Builder runRecord = requireNonNull(run.getRun()).record;
      return runRecord.hasRestored()
          ? new RestoredVersions(
              runRecord, record, ledger, engine.getSourceBuilds(), engine.getPolicy())
          : null;
    }

    /** Returns why the run may not record a version of {@code commit}, or null. */
    @Nullable String findVersionObjection(RunHandle run, CommitTask commit) {
      // A repeated commit records nothing.
      if (!hasVersionMarker(commit)
          || !run.exists()
          || commit.getPosition() != run.createTaskFailure().getPosition()) {
        return null;
      }
      return createVersionChecks(run).findObjection(commit);
    }

    /**
     * Marks a commit that fails the run at a position where a lost task may have started a step.
     */
    Command addLostTask(RunHandle run, Command command) {
      CommitTask commit = command.getCommit();
      return commit.hasFail()
              && StaleChoices.hasOnlyMarkers(commit)
              && engine.getPolicy().getStateMachineVersion() >= VersionRules.FIRST_VERSION
              && run.exists()
              && ledger.mayHaveLostTask(requireNonNull(run.getRun()).record)
          ? command.toBuilder().setCommit(commit.toBuilder().setFollowsLostTask(true)).build()
          : command;
    }

    VersionChecks createVersionChecks(RunHandle run) {
      RunRecord.Builder runRecord = requireNonNull(run.getRun()).record;
      PartitionPolicy policy = engine.getPolicy();
      return new VersionChecks(
          runRecord,
          record,
          ledger,
          policy.getRestored() ? findRestoredVersions(run) : null,
          policy.getStateMachineVersion() >= VersionRules.FIRST_VERSION);
    }

    private BuildRecord addDeclaration(WorkerHello worker) {
      return Math.min(worker.getProtocolVersion(), engine.getPolicy().getStateMachineVersion())
              < VersionRules.FIRST_VERSION
          ? record
          : BuildChanges.addDeclaration(
              record,
              worker.getDeclaredChangesOrDefault(
                  record.getWorkflow(), DeclaredChanges.getDefaultInstance()),
              getIndexTime());
    }

    /** A build that was active or lost a task at an earlier version gets the earliest time. */
    private BuildRecord addActivationTime(BuildRecord build) {
      return build.getActivatedAt() != 0
              || engine.getPolicy().getStateMachineVersion() < VersionRules.FIRST_VERSION
          ? build
          : build.toBuilder()
              .setActivatedAt(
                  build.getActive() || build.getTaskLostAt() != 0 ? 1 : Math.max(getIndexTime(), 1))
              .build();
    }

    private void addHolder(WorkerHello worker) {
      long instanceId = worker.getInstanceId();
      long holderId =
          record.getHolderIdsCount() < MAX_LISTED_HOLDERS || hasHolder(instanceId)
              ? instanceId
              : UNLISTED_HOLDER_ID;
      wasDetached = false;
      detachedHolderIds.remove(holderId);
      boolean isNewHolder = !hasHolder(holderId);
      BuildRecord declared = addActivationTime(addDeclaration(worker));
      if (isNewHolder || !record.getActive() || record.getIdle() || !declared.equals(record)) {
        BuildRecord.Builder changed =
            declared.toBuilder().setActive(true).clearIdle().clearDeactivatedAt();
        propose(isNewHolder ? changed.addHolderIds(holderId) : changed);
        activationCount = proposedUpdateCount;
      }
    }

    private void activate(WorkerHello worker) {
      wasDetached = false;
      if (!record.getActive()) {
        propose(
            addActivationTime(addDeclaration(worker)).toBuilder()
                .setActive(true)
                .clearDeactivatedAt());
        activationCount = proposedUpdateCount;
      }
    }

    private boolean hasHolder(long holderId) {
      return record.getHolderIdsList().contains(holderId);
    }

    /**
     * Runs {@code send} once the log has the build and its holders, or the leadership has ended.
     */
    void runWhenActive(Runnable send) {
      if (isApplied(activationCount)) {
        send.run();
      } else {
        deferredSends.add(new DeferredSend(activationCount, send));
      }
    }

    /** Learns from a command that a worker of this build has submitted. */
    void onCommand(RunHandle run, Command command) {
      if (command.hasFailTask() && command.getFailTask().getStepStarted()) {
        onTaskLost();
      }
      for (int index = 0; index < command.getCommit().getEntriesCount(); index++) {
        MarkerEntry marker = command.getCommit().getEntries(index).getMarker();
        if (marker.getKind() == MarkerKind.MARKER_KIND_VERSION
            && record.getActive()
            && record.getSerializedSize() < MAX_RECORD_BYTES) {
          learnChange(run, marker);
        }
      }
    }

    private void learnChange(RunHandle run, MarkerEntry marker) {
      String changeId = marker.getName();
      boolean isNewChange = !record.getChangeIdsList().contains(changeId);
      // A version above 0 is the build's latest, unless an operator or a reset chose it.
      boolean isNewVersion =
          marker.getValue() > record.getVersionsOrDefault(changeId, 0)
              && marker.getValue() <= Integer.MAX_VALUE
              && !engine.getPolicy().containsChosenVersions(changeId)
              && run.exists()
              && !requireNonNull(run.getRun())
                  .record
                  .getVersionConstraints()
                  .containsVersions(changeId)
              && logsLastBuilds();
      if (isNewChange || isNewVersion) {
        BuildRecord.Builder changed = record.toBuilder();
        if (isNewChange) {
          changed.addChangeIds(changeId);
        }
        propose(isNewVersion ? changed.putVersions(changeId, (int) marker.getValue()) : changed);
      }
    }

    /** Reports a task that ended without a commit of all that its handler did. */
    void onTaskLost() {
      long indexTime = getIndexTime();
      if (record.getTaskLostAt() < indexTime) {
        record = record.toBuilder().setTaskLostAt(indexTime).build();
        ledger.update(record);
      }
    }

    /** Waits for a whole period without a worker, by which time all its tasks have ended. */
    private boolean deactivateIfDetached() {
      List<Long> attachedIds =
          attachedWorkers.listInstanceIds(
              record.getWorkflow(), record.getBuildId(), record.getProtocolVersion());
      boolean deactivates = attachedIds.isEmpty() && wasDetached;
      wasDetached = attachedIds.isEmpty();
      if (!deactivates) {
        removeDetachedHolders(attachedIds);
      } else if (record.getActive()) {
        propose(
            record.toBuilder()
                .setActive(false)
                .clearIdle()
                .clearHolderIds()
                .setDeactivatedAt(logsLastBuilds() ? leadership.getClusterTime() : 0));
      }
      return deactivates;
    }

    private void removeDetachedHolders(List<Long> attachedIds) {
      Set<Long> absentIds = new HashSet<>(record.getHolderIdsList());
      attachedIds.forEach(id -> absentIds.remove(hasHolder(id) ? id : UNLISTED_HOLDER_ID));
      List<Long> holderIds = new ArrayList<>(record.getHolderIdsList());
      if (holderIds.removeIf(id -> absentIds.contains(id) && detachedHolderIds.contains(id))) {
        propose(record.toBuilder().clearHolderIds().addAllHolderIds(holderIds));
      }
      detachedHolderIds.clear();
      detachedHolderIds.addAll(absentIds);
    }

    private void propose(BuildRecord.Builder changed) {
      record = changed.build();
      ledger.update(record);
      proposedUpdateCount++;
      leadership.proposeBuild(record);
    }
  }
}
