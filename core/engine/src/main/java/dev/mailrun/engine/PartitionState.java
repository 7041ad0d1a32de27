package dev.mailrun.engine;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.archive.ArchiveLedger;
import dev.mailrun.engine.build.BuildLedger;
import dev.mailrun.engine.cache.RunCache;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandTarget;
import dev.mailrun.engine.context.EarlierLogRules;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.DeadLetters;
import dev.mailrun.engine.erasure.ErasureLedger;
import dev.mailrun.engine.erasure.Erasures;
import dev.mailrun.engine.feed.ChangeLog;
import dev.mailrun.engine.format.ClusterHold;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.engine.key.KeySchedule;
import dev.mailrun.engine.keyscheme.KeySchemes;
import dev.mailrun.engine.lifecycle.Lifecycle;
import dev.mailrun.engine.outbox.Outbox;
import dev.mailrun.engine.record.Identifiers;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.restore.ArchiveBackups;
import dev.mailrun.engine.restore.Restore;
import dev.mailrun.engine.retention.Archiver;
import dev.mailrun.engine.retention.Retention;
import dev.mailrun.engine.seal.Sealer;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.engine.wait.EventDeadlines;
import dev.mailrun.engine.wait.TimerEntry;
import dev.mailrun.engine.wait.Waits;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.EraseLabels;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.PermitBounds;
import dev.mailrun.protocol.RestoreStep;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.StartRun;
import org.jspecify.annotations.Nullable;

/** The state of a partition besides its runs, and the steps that all changes of a run share. */
final class PartitionState implements CommandTarget {
  /** The policy of a partition until an entry sets one. It must be the same in every release. */
  private static final PartitionPolicy INITIAL_POLICY =
      PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(1).build();

  private final SlotRange slots;
  private final RunCache cache;
  private final Migration migration;
  private final ArchiveLedger archive;
  private final ChangeLog changes;
  private final ErasureLedger erasures;
  private Restore restore;
  private BuildLedger builds;
  private LogContext context;
  private PermitBounds permitBounds;
  private long startedRunCount;
  private int sweptEndSlot;
  private long sweepNumber;

  PartitionState(SlotRange slots, ByteString metadata, RunCache cache, Migration migration) {
    this.slots = slots;
    this.cache = cache;
    this.migration = migration;
    PartitionMetadata stored = StoredMessages.parse(PartitionMetadata.parser(), metadata);
    if (stored.hasPolicy()) {
      checkVersion(stored.getPolicy());
    } else {
      stored = stored.toBuilder().setPolicy(INITIAL_POLICY).build();
    }
    archive = new ArchiveLedger(slots, stored);
    changes = new ChangeLog(slots, archive, stored, cache.getStore());
    erasures = new ErasureLedger(stored);
    permitBounds = stored.getPermitBounds();
    builds = migration.openBuilds(stored);
    openParts(stored, migration.openClock(stored));
  }

  private void openParts(PartitionMetadata stored, PartitionClock clock) {
    restore = migration.openRestore(slots, cache, stored);
    context =
        new LogContext(
            clock,
            stored.getPolicy(),
            migration.openDeliveries(stored),
            migration.openRules(stored),
            migration.openUpgrader(stored),
            stored.getHoldReleasedAt(),
            stored.getClusterHold(),
            archive.getHorizons());
    cache.setRunHorizon(context.horizons().runTime());
    cache.setUpgrader(context.upgrader());
    startedRunCount = stored.getStartedRunCount();
    sweptEndSlot = stored.getSweptEndSlot();
    sweepNumber = stored.getSweepNumber();
  }

  /** Advances log time and adopts the policy for the commands of {@code batch}. */
  void beginBatch(CommandBatch batch) {
    // An absent policy has version 0. Any other older one is from a leader with an outdated map.
    PartitionPolicy policy =
        Policies.isOlder(batch.getPolicy(), context.policy())
            ? context.policy()
            : checkVersion(batch.getPolicy());
    LogContext previous = context;
    if (policy.getStateMachineVersion() == context.policy().getStateMachineVersion()) {
      PartitionClock clock = context.clock().advance(batch, policy, restore.isInProgress());
      // The retention of a restored cluster is set together with the hold that ends the restore.
      if (!restore.isInProgress()) {
        archive.advanceHorizons(clock, policy, context.deliveries());
        cache.setRunHorizon(archive.getHorizons().runTime());
      }
      context =
          new LogContext(
              clock,
              policy,
              context.deliveries(),
              context.rules(),
              context.upgrader(),
              computeReleaseTime(policy, clock.getLogTime()),
              computeLastHold(policy, clock.getLogTime(), context.rules()),
              archive.getHorizons());
    } else {
      switchVersion(batch, policy);
    }
    if (context.rules().restartsSweeps() && mayAdvanceDueTimes(previous, context)) {
      sweptEndSlot = 0;
      sweepNumber++;
    }
    if (policy.getScrubNumber() != previous.policy().getScrubNumber()) {
      erasures.recordErasure(context.now(), 0);
    }
    restore.recordPolicy(policy);
    if (batch.hasPermitBounds()) {
      permitBounds = batch.getPermitBounds();
    }
    if (context.rules().recordsChanges()) {
      changes.beginEntry(batch, Policies.getForkCount(policy), context);
    }
    builds.recordEntry(batch, context.clock().getIndexTime(), restore.isInProgress());
    if (startedRunCount == 0 && !restore.hasBegun() && context.rules().tracksSweep()) {
      sweptEndSlot = Slots.COUNT;
    }
  }

  /** A release before a restore does not concern its runs, and a rewind limits the time. */
  private long computeReleaseTime(PartitionPolicy policy, long logTime) {
    if (restore.isInProgress() || !context.rules().recordsHoldReleases()) {
      return 0;
    }
    return context.policy().getTimeoutsHeld() && !policy.getTimeoutsHeld()
        ? logTime
        : Math.min(context.holdReleasedAt(), logTime);
  }

  private ClusterHold computeLastHold(PartitionPolicy policy, long logTime, EarlierLogRules rules) {
    ClusterHold last = context.lastHold();
    if (!policy.getTimeoutsHeld() || !rules.recordsClosings()) {
      return last;
    }
    boolean begins = !context.policy().getTimeoutsHeld();
    long closedThrough = begins ? context.now() : last.getClosedThrough();
    return ClusterHold.newBuilder()
        .setNumber(last.getNumber() + (begins ? 1 : 0))
        .setClosedThrough(restore.isInProgress() ? 0 : Math.min(closedThrough, logTime))
        .build();
  }

  /** Returns whether an entry may have made work due earlier than its record has it scheduled. */
  private static boolean mayAdvanceDueTimes(LogContext previous, LogContext next) {
    PartitionPolicy before = previous.policy();
    PartitionPolicy after = next.policy();
    return after.getStateMachineVersion() != before.getStateMachineVersion()
        || after.getRunRetentionMs() < before.getRunRetentionMs()
        || after.getHistoryRetentionMs() < before.getHistoryRetentionMs()
        || (before.getTimeoutsHeld() && !after.getTimeoutsHeld())
        || next.now() < previous.now();
  }

  private void switchVersion(CommandBatch batch, PartitionPolicy policy) {
    int version = policy.getStateMachineVersion();
    PartitionClock clock =
        migration
            .switchClock(context.clock(), version)
            .advance(batch, policy, restore.isInProgress());
    PartitionMetadata.Builder metadata = createMetadata();
    migration.switchVersion(metadata, version, clock);
    metadata.setPolicy(policy);
    ClusterHold lastHold =
        computeLastHold(policy, clock.getLogTime(), migration.openRules(metadata.build()));
    PartitionMetadata converted =
        (lastHold.getNumber() == 0 ? metadata : metadata.setClusterHold(lastHold)).build();
    BuildLedger previous = builds;
    builds = migration.openBuilds(converted);
    builds.inheritUpdateCount(previous);
    openParts(converted, clock);
  }

  PartitionMetadata.Builder createMetadata() {
    PartitionMetadata.Builder metadata =
        PartitionMetadata.newBuilder()
            .setPolicy(context.policy())
            .setStartedRunCount(startedRunCount)
            .setSweptEndSlot(sweptEndSlot)
            .setSweepNumber(sweepNumber)
            .setFirstErasureTime(erasures.getFirstTime())
            .setRequiredScrubNumber(erasures.getRequiredScrubNumber())
            .setHoldReleasedAt(context.holdReleasedAt());
    if (context.lastHold().getNumber() != 0) {
      metadata.setClusterHold(context.lastHold());
    }
    if (permitBounds.getSerializedSize() > 0) {
      metadata.setPermitBounds(permitBounds);
    }
    context.clock().writeTo(metadata);
    context.deliveries().writeTo(metadata);
    context.upgrader().writeTo(metadata);
    archive.writeTo(metadata);
    changes.writeTo(metadata);
    restore.writeTo(metadata);
    builds.writeTo(metadata);
    return metadata;
  }

  private PartitionPolicy checkVersion(PartitionPolicy policy) {
    int version = policy.getStateMachineVersion();
    if (version < migration.getMinVersion() || version > PartitionEngine.STATE_MACHINE_VERSION) {
      throw new IllegalStateException(
          "The partition uses state machine version "
              + version
              + ", but this release supports "
              + migration.getMinVersion()
              + " to "
              + PartitionEngine.STATE_MACHINE_VERSION);
    }
    return policy;
  }

  /**
   * Returns the number of last slots that may hold runs with an earlier format or a late schedule.
   */
  int countUnsweptSlots() {
    return Math.clamp(slots.endSlot() - sweptEndSlot, 0, slots.size());
  }

  long getSweepNumber() {
    return sweepNumber;
  }

  Restore getRestore() {
    return restore;
  }

  ArchiveLedger getArchive() {
    return archive;
  }

  PermitBounds getPermitBounds() {
    return permitBounds;
  }

  ErasureLedger getErasures() {
    return erasures;
  }

  ChangeLog getChanges() {
    return changes;
  }

  BuildLedger getBuilds() {
    return builds;
  }

  @Override
  public LogContext getContext() {
    return context;
  }

  @Override
  public boolean prepareRun(Run run) {
    KeySchedule.prepareRewind(run, context);
    boolean isAdjusted = context.clock().adjustRecord(run.record);
    boolean areDeadlinesChanged = EventDeadlines.closeDueNames(run, context);
    return Waits.expireOpenWait(run, context) || isAdjusted || areDeadlinesChanged;
  }

  @Override
  public Run startRun(RunHandle handle, StartRun start) {
    Run run = cache.createRun(handle);
    context.clock().initializeRecord(run.record);
    run.payloads.selectFormat(context.rules().usesSha256(), context.rules().storesCodecMarks());
    long instanceId =
        Identifiers.computeInstanceId(handle.getRunId(), context.now(), ++startedRunCount);
    Lifecycle.initializeRun(run, start, instanceId, context.now());
    KeySchemes.initializeRun(run, start, builds.getProtocol1ActiveAt(), context);
    context.deliveries().onRunStarted(run);
    return run;
  }

  @Override
  public void storeRun(RunHandle handle, Run run) {
    KeySchedule.prepareRewind(run, context);
    context.clock().adjustIndexTimes(run.record);
    context.rules().onRunChanged(run, handle.getIndexEntries().getRows(Table.DEAD_LETTERS));
    if (Erasures.isPending(run)) {
      recordErasure();
      Retention.finishErasureIfComplete(run);
    }
    EventDeadlines.updateSchedule(run, context);
    TimerEntry.updateSchedule(run, context);
    Outbox.updateSchedule(run, context.now());
    DeadLetters.updateFirstSequence(run, context);
    Sealer.sealAfterChange(run, context);
    Retention.updateSchedule(run, context);
    KeySchedule.updateSchedule(run, context);
    context.upgrader().upgradeRecord(run.record);
    if (context.rules().recordsChanges()) {
      changes.recordTransitions(run, handle.getIndexEntries(), context);
    }
    if (run.isClosed() && run.hasOnlyRecordKey() && Archiver.isDue(run, context)) {
      archiveRun(handle, run);
    } else {
      handle.update(run);
    }
  }

  @Override
  public void recordOperation(Run run, String action, String tokenName) {
    if (context.rules().recordsChanges()) {
      changes.recordOperation(run, action, tokenName, context);
    }
  }

  @Override
  public void recordErasure() {
    // The policy may lag behind the cluster map, whose next number would then have had its scrub.
    long scrubNumber = Math.max(context.policy().getScrubNumber() + 1, context.now());
    erasures.recordErasure(context.now(), context.rules().scrubsAllPartitions() ? scrubNumber : 0);
  }

  /** Returns the lowest {@code ClusterSettings.scrub_number} that covers the erasures so far. */
  long getRequiredScrubNumber() {
    // The erasures of version 4 have scrubbed only some partitions.
    long minNumber = erasures.getFirstTime() != 0 && context.rules().scrubsAllPartitions() ? 1 : 0;
    return Math.max(
        minNumber, Math.max(erasures.getRequiredScrubNumber(), context.policy().getScrubNumber()));
  }

  @Override
  public long eraseLabels(EraseLabels request) {
    if (!slots.contains(request.getLink().getSlot())) {
      return request.getLink().getRowNumber();
    }
    recordErasure();
    return changes.eraseLabels(request, context);
  }

  @Override
  public void archiveRun(RunHandle handle, Run run) {
    Run archived = Archiver.archiveRun(run, context);
    if (archived == null) {
      run.record.getArchiveBuilder().setOversized(true);
      if (context.rules().reportsOnlyChanges()) {
        // The caller may have recorded the run's transitions, which the handle does not yet show.
        Retention.updateSchedule(run, context);
        handle.update(run);
      } else {
        storeRun(handle, run);
      }
    } else {
      archive.recordRun(archived);
      handle.update(archived);
    }
  }

  @Override
  public void deleteRun(RunHandle handle, Run run) {
    context.deliveries().onRunDeleted(run);
    handle.update(null);
  }

  @Override
  public CommandResult applyRestoreStep(RunHandle handle, RestoreStep step) {
    boolean wasInProgress = restore.isInProgress();
    CommandResult result = restore.applyStep(handle, step, startedRunCount > 0, context);
    if (restore.isLoading() && step.hasRow()) {
      recordRestoredRow(handle.getRun(), step.getRow());
    }
    if (!wasInProgress && restore.isInProgress()) {
      builds.setBackupVersion(step.getStateMachineVersion(), context.clock().getIndexTime());
      // A backup of any version may precede the end of its cluster's sweep.
      sweptEndSlot = 0;
      PartitionMetadata.Builder metadata = createMetadata();
      migration.beginRestore(metadata, step.getStateMachineVersion());
      openParts(metadata.build(), context.clock());
    }
    return result;
  }

  private void recordRestoredRow(@Nullable Run run, RunRow row) {
    if (row.getItemKind() == ArchiveBackups.HISTORY_KIND) {
      // It may have expired just after the backup's snapshot, so that its run no longer names it.
      archive.recordHistory(ArchiveLedger.computeRowTime(context.now(), context.clock()));
    } else if (run != null && run.isArchived()) {
      archive.recordRun(run);
    }
  }

  @Override
  public void recordSweptSlots(int endSlot, long scanNumber) {
    if (scanNumber == sweepNumber) {
      sweptEndSlot = Math.max(sweptEndSlot, endSlot);
    }
  }
}
