package dev.mailrun.engine;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.build.BuildLedger;
import dev.mailrun.engine.cache.CommandItems;
import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunCache;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandEffects;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.DeadLetters;
import dev.mailrun.engine.deadletter.Resends;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.index.IndexEntries;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.engine.keyscheme.KeySchemes;
import dev.mailrun.engine.lifecycle.Lifecycle;
import dev.mailrun.engine.outbox.Addressees;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.engine.outbox.Outbox;
import dev.mailrun.engine.parking.Parking;
import dev.mailrun.engine.parking.RunnableTime;
import dev.mailrun.engine.query.RunQueries;
import dev.mailrun.engine.record.Identifiers;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.record.Sealer;
import dev.mailrun.engine.restore.BackupExporter;
import dev.mailrun.engine.restore.Restore;
import dev.mailrun.engine.retention.Retention;
import dev.mailrun.engine.send.Sends;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.task.Tasks;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.engine.wait.TimeoutHolds;
import dev.mailrun.engine.wait.TimerEntry;
import dev.mailrun.engine.wait.Waits;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RestoreStep;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.Task;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine of the runs in one range of slots, confined to one thread.
 *
 * <p>Results and stored state depend only on the sequence of batches, never on the cache or on the
 * timing of checkpoints. The engine fires no timers: every command first expires the overdue wait
 * of its run, and the leader proposes commands for the entries of the due indexes. Commands must
 * have passed {@code CommandValidator}.
 */
public final class PartitionEngine {
  public static final int STATE_MACHINE_VERSION = 4;
  public static final PartitionPolicy DEFAULT_POLICY =
      PartitionPolicy.newBuilder()
          .setStateMachineVersion(STATE_MACHINE_VERSION)
          .setRunRetentionMs(Duration.ofDays(30).toMillis())
          .setHistoryRetentionMs(Duration.ofDays(3).toMillis())
          .setRunQuotaBytes(1L << 30)
          .build();

  /** The policy of a partition until an entry sets one. It must be the same in every release. */
  static final PartitionPolicy INITIAL_POLICY =
      DEFAULT_POLICY.toBuilder().setStateMachineVersion(1).build();

  private static final Table[] DUE_INDEXES = IndexEntries.DUE_INDEXES.toArray(Table[]::new);

  private final SlotRange slots;
  private final RunCache cache;
  private final Migration migration;
  private Restore restore;
  private BuildLedger builds;
  private LogContext context;
  private long startedRunCount;
  private int sweptEndSlot;

  /**
   * Opens a partition without data of earlier releases.
   *
   * @param metadata the value of the last stored {@link #drainWrites}, or empty for a new partition
   * @param cacheBytes the heap for runs that are neither pinned nor dirty
   */
  public PartitionEngine(
      SlotRange slots, ByteString metadata, KeyValueReader store, long cacheBytes) {
    this(slots, metadata, store, cacheBytes, InlineLimits.DEFAULT, Migration.NONE);
  }

  /** Opens a partition with {@code limits}, which must be equal on all its replicas. */
  public PartitionEngine(
      SlotRange slots,
      ByteString metadata,
      KeyValueReader store,
      long cacheBytes,
      InlineLimits limits,
      Migration migration) {
    this.slots = slots;
    this.cache = new RunCache(store, cacheBytes, limits);
    this.migration = migration;
    PartitionMetadata stored = StoredMessages.parse(PartitionMetadata.parser(), metadata);
    if (stored.hasPolicy()) {
      checkVersion(stored.getPolicy());
    } else {
      stored = stored.toBuilder().setPolicy(INITIAL_POLICY).build();
    }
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
            migration.openUpgrader(stored));
    cache.setUpgrader(context.upgrader());
    startedRunCount = stored.getStartedRunCount();
    sweptEndSlot = stored.getSweptEndSlot();
  }

  /** Returns the handle of {@code runId} without I/O. The caller must unpin it. */
  public RunHandle pinRun(String runId) {
    return cache.pin(runId);
  }

  /** Changes the heap for runs that are neither pinned nor dirty, and evicts the excess. */
  public void setCacheBytes(long cacheBytes) {
    cache.setCapacityBytes(cacheBytes);
  }

  /** Advances log time and adopts the policy for the commands of {@code batch}. */
  public void beginBatch(CommandBatch batch) {
    // An absent policy has version 0. Any other older one is from a leader with an outdated map.
    PartitionPolicy policy =
        Policies.isOlder(batch.getPolicy(), context.policy())
            ? context.policy()
            : checkVersion(batch.getPolicy());
    if (policy.getStateMachineVersion() == context.policy().getStateMachineVersion()) {
      PartitionClock clock = context.clock().advance(batch, policy, restore.isInProgress());
      context =
          new LogContext(clock, policy, context.deliveries(), context.rules(), context.upgrader());
    } else {
      switchVersion(batch, policy);
    }
    builds.recordEntry(batch, context.clock().getIndexTime(), restore.isInProgress());
    if (startedRunCount == 0 && !restore.hasBegun() && context.rules().tracksSweep()) {
      sweptEndSlot = Slots.COUNT;
    }
  }

  private void switchVersion(CommandBatch batch, PartitionPolicy policy) {
    int version = policy.getStateMachineVersion();
    PartitionClock clock =
        migration
            .switchClock(context.clock(), version)
            .advance(batch, policy, restore.isInProgress());
    PartitionMetadata.Builder metadata = createMetadata();
    migration.switchVersion(metadata, version, clock);
    PartitionMetadata converted = metadata.setPolicy(policy).build();
    BuildLedger previous = builds;
    builds = migration.openBuilds(converted);
    builds.inheritUpdateCount(previous);
    openParts(converted, clock);
  }

  /** Returns the number of last slots that may hold runs in the format of an earlier release. */
  public int countUnsweptSlots() {
    return Math.clamp(slots.endSlot() - sweptEndSlot, 0, slots.size());
  }

  /** Returns the applied state, which only a batch may change. */
  public BuildLedger getBuilds() {
    return builds;
  }

  /** Returns a log time that is not after any dispatch since the run last suspended. */
  public long getRunnableSince(RunHandle handle) {
    return RunnableTime.getRunnableSince(Objects.requireNonNull(handle.getRun()).record);
  }

  /** Returns whether log time may lag, so that an interval without entries delays timeouts. */
  public boolean isLagPossible() {
    return context.clock().isLagPossible();
  }

  /** Returns whether an entry with {@code upperBound} on true time would set log time back. */
  public boolean isRewindDue(long upperBound) {
    return context.clock().isRewindDue(upperBound);
  }

  /** Returns the last epoch of cluster time in the log, or 0. */
  public long getTimeEpoch() {
    return context.clock().getTimeEpoch();
  }

  /** Returns how far the time of the due indexes is ahead of log time, which is normally 0. */
  public long getTotalRewindMillis() {
    return context.clock().getIndexOffsetMillis();
  }

  /** Returns the context of the last entry, for reads of the store off the engine's thread. */
  public LogContext getContext() {
    return context;
  }

  /** Returns the exporter for the rows that are stored now. */
  public BackupExporter createBackupExporter() {
    return new BackupExporter(context, builds);
  }

  public long getLogTime() {
    return context.now();
  }

  public PartitionPolicy getPolicy() {
    return context.policy();
  }

  /** Returns whether runs may be incomplete, so that no query or due work may touch them. */
  public boolean isRestoring() {
    return restore.isInProgress();
  }

  /** Returns whether a restore can no longer be aborted, and needs a timeout hold to finish. */
  public boolean isLoadingBackup() {
    return restore.isLoading();
  }

  /** Returns whether the run has an open wait that stays open after its deadline. */
  public boolean isTimeoutHeld(RunHandle handle) {
    Run run = handle.getRun();
    return run != null && TimeoutHolds.isOpenWaitHeld(run, context);
  }

  /** Applies a command of the current batch to the pinned handle of its run. */
  public CommandEffects apply(RunHandle handle, Command command) {
    if (!slots.contains(handle.getSlot())) {
      return new CommandEffects(RunResults.SLOT_MOVED, Set.of(), false);
    }
    IndexEntries previous = handle.getIndexEntries();
    Run run = handle.getRun();
    if (run != null) {
      run.payloads.selectDigest(context.rules().usesSha256());
    }
    CommandResult result;
    if (command.hasRestore()) {
      result = applyRestoreStep(handle, command.getRestore());
    } else if (restore.isInProgress()) {
      result = Restore.IN_PROGRESS;
    } else if (run != null && command.hasPurge()) {
      purgeRun(handle, run, command.getPurge().getConvertsOnly());
      result = RunResults.OK;
    } else if (run == null || !run.isVisible()) {
      result = applyToAbsentRun(handle, command);
    } else {
      result = applyToRun(handle, run, command);
    }
    // A backup of any version may precede the end of its cluster's sweep.
    sweptEndSlot =
        restore.isInProgress() ? 0 : Math.max(sweptEndSlot, command.getPurge().getSweptEndSlot());
    return deriveEffects(previous, handle.getIndexEntries(), command, result);
  }

  private CommandResult applyRestoreStep(RunHandle handle, RestoreStep step) {
    boolean wasInProgress = restore.isInProgress();
    CommandResult result = restore.applyStep(handle, step, startedRunCount > 0, context);
    if (!wasInProgress && restore.isInProgress()) {
      builds.setBackupVersion(step.getStateMachineVersion(), context.clock().getIndexTime());
      PartitionMetadata.Builder metadata = createMetadata();
      migration.beginRestore(metadata, step.getStateMachineVersion());
      openParts(metadata.build(), context.clock());
    }
    return result;
  }

  private void purgeRun(RunHandle handle, Run run, boolean convertsOnly) {
    boolean isDeleted = !convertsOnly && Retention.purgeRun(run, context.now(), context);
    if (isDeleted) {
      context.deliveries().onRunDeleted(run);
    }
    commitChange(handle, isDeleted ? null : run);
  }

  /** Answers a query of one run from applied state. An overdue wait still appears open. */
  public QueryResult query(RunHandle handle, Query query) {
    if (!slots.contains(handle.getSlot())) {
      return Results.toQueryResult(RunResults.SLOT_MOVED);
    }
    Run run = handle.getRun();
    if (query.hasFindReceiver()) {
      return Addressees.findReceiver(
          run != null && run.isVisible() ? run : null, query.getFindReceiver(), context);
    }
    return run == null || !run.isVisible()
        ? Results.toQueryResult(RunResults.RUN_NOT_FOUND)
        : TimeoutHolds.addHolds(
            RunQueries.adjustOpenWait(RunQueries.answerQuery(run, query), run, context),
            run,
            context);
  }

  /**
   * Returns a task without its token, or null if the handler has no work. Its page of history
   * starts at {@code cachedPosition} if the run is still in {@code cachedGeneration}, and otherwise
   * at 0.
   */
  public Task.@Nullable Builder buildTask(
      RunHandle handle, int cachedGeneration, int cachedPosition) {
    Run run = handle.getRun();
    if (run == null || !run.hasHandlerWork()) {
      return null;
    }
    Task.Builder task =
        Tasks.buildTask(run, Tasks.getFirstPosition(run, cachedGeneration, cachedPosition));
    if (run.record.hasCodec()) {
      task.setCodec(run.record.getCodec());
    } else {
      context.upgrader().describeUnrecordedCodec(task, run, builds.getProtocol1ActiveAt());
    }
    return task.setInheritsPositionKeys(KeySchemes.inheritsPositionKeys(run, context))
        .setStateMachineVersion(context.policy().getStateMachineVersion());
  }

  /** Returns a prefetch for {@link #buildTask}, or null if the task needs no store read. */
  public @Nullable ItemPrefetch createTaskPrefetch(
      RunHandle handle, int cachedGeneration, int cachedPosition) {
    Run run = handle.getRun();
    if (run == null || !run.hasHandlerWork()) {
      return null;
    }
    int firstPosition = Tasks.getFirstPosition(run, cachedGeneration, cachedPosition);
    return Tasks.createPrefetch(handle, run, firstPosition);
  }

  /** Returns a prefetch for {@link #query}, or null if the query needs no store read. */
  public @Nullable ItemPrefetch createQueryPrefetch(RunHandle handle, Query query) {
    LogContext current = context;
    return handle.createPrefetch(
        query.hasFindReceiver()
            ? copy -> Addressees.findReceiver(copy, query.getFindReceiver(), current)
            : copy -> RunQueries.answerQuery(copy, query));
  }

  /** Returns false if no command of {@code kind} needs {@link #createCommandPrefetch}. */
  public boolean mayReadItems(RunHandle handle, Command.KindCase kind) {
    return CommandItems.mayReadItems(handle, kind);
  }

  /** Returns a prefetch for {@link #apply}, or null if the command needs no store read. */
  public @Nullable ItemPrefetch createCommandPrefetch(RunHandle handle, Command command) {
    return restore.isInProgress() ? null : CommandItems.createPrefetch(handle, command, context);
  }

  /** Returns a prefetch for {@link #getNextDelivery}, or null if that needs no store read. */
  public @Nullable ItemPrefetch createDeliveryPrefetch(RunHandle handle) {
    LogContext current = context;
    return handle.createPrefetch(copy -> Outbox.getNextDelivery(copy, current));
  }

  /** Returns about how many history entries a purge of the run reads in order to seal them. */
  public int estimateSealingReadCount(RunHandle handle) {
    return Sealer.estimateSpilledEntryCount(Objects.requireNonNull(handle.getRun()));
  }

  /** Returns the number of runs in memory that are in use or not yet stored. */
  public int getPinnedRunCount() {
    return cache.getPinnedCount();
  }

  /** Returns the first message in the run's outbox, or null if it is empty. */
  public @Nullable Delivery getNextDelivery(RunHandle handle) {
    Run run = handle.getRun();
    return run == null ? null : Outbox.getNextDelivery(run, context);
  }

  /** Returns the approximate heap that changes since the last {@link #drainWrites} occupy. */
  public long getDirtyBytes() {
    return cache.getDirtyBytes();
  }

  /** Adds all changes since the last call to {@code batch}, and returns the metadata to store. */
  public ByteString drainWrites(WriteBatch batch) {
    if (context.rules().compressesRecords()) {
      batch.allowCompression();
    }
    cache.drainWrites(batch);
    return createMetadata().build().toByteString();
  }

  private PartitionMetadata.Builder createMetadata() {
    PartitionMetadata.Builder metadata =
        PartitionMetadata.newBuilder()
            .setPolicy(context.policy())
            .setStartedRunCount(startedRunCount)
            .setSweptEndSlot(sweptEndSlot);
    context.clock().writeTo(metadata);
    context.deliveries().writeTo(metadata);
    context.upgrader().writeTo(metadata);
    restore.writeTo(metadata);
    builds.writeTo(metadata);
    return metadata;
  }

  /** Reports that the batch of the last {@link #drainWrites} is visible in the store. */
  public void onWritesStored() {
    cache.onWritesStored();
  }

  /** Calls {@code action} for every due index entry that a scan of the store could miss. */
  public void forEachUnstoredEntry(BiConsumer<Table, RunHandle> action) {
    for (RunHandle handle : cache.getUnstoredRuns()) {
      for (Table index : IndexEntries.DUE_INDEXES) {
        if (handle.getDueTime(index) != IndexEntries.ABSENT) {
          action.accept(index, handle);
        }
      }
    }
  }

  private CommandResult applyToAbsentRun(RunHandle handle, Command command) {
    SendEvent send = command.getSend();
    if (!command.hasStart() && !send.hasStart()) {
      return command.hasCommit() || command.hasFailTask()
          ? Tasks.TASK_LOST
          : context.deliveries().refuseForAbsentRun(command, context);
    }
    if (handle.getRun() != null) {
      return Results.create(
          RESULT_CODE_UNAVAILABLE, "An expired run with this ID is still being deleted");
    }
    CommandResult refusal = command.hasSend() ? Sends.checkQuota(0, send, context) : null;
    if (refusal != null) {
      context.deliveries().recordRefusalWithoutRun(command);
      return refusal;
    }
    refusal = context.deliveries().checkStart(command, context);
    if (refusal != null) {
      return refusal;
    }
    Run run = cache.createRun(handle);
    context.clock().initializeRecord(run.record);
    run.payloads.selectDigest(context.rules().usesSha256());
    long instanceId =
        Identifiers.computeInstanceId(handle.getRunId(), context.now(), ++startedRunCount);
    StartRun start = command.hasStart() ? command.getStart() : send.getStart();
    Lifecycle.initializeRun(run, start, instanceId, context.now());
    KeySchemes.initializeRun(run, start, builds.getProtocol1ActiveAt(), context);
    context.deliveries().onRunStarted(run);
    context.deliveries().recordAnswer(run, command);
    if (send.getRemainingForwardCount() > 0) {
      run.record.setIsFollowUp(true).setAwaitingForwards(true);
    }
    CommandResult result =
        command.hasStart()
            ? Lifecycle.createStarted(run, command.getStart())
            : Sends.applySend(run, command, true, context);
    commitChange(handle, run);
    return result;
  }

  private CommandResult applyToRun(RunHandle handle, Run run, Command command) {
    boolean timesAdjusted = context.clock().adjustRecord(run.record);
    boolean timedOut = expireOpenWait(run);
    CommandResult result = executeCommand(run, command);
    if (command.hasSetTimeoutHold()) {
      expireOpenWait(run);
    }
    boolean entryExpired = command.hasExpire() && TimerEntry.isEarly(run);
    boolean stampRecorded = context.deliveries().recordAnswer(run, command);
    if (modifiesRun(command, result)
        || stampRecorded
        || timesAdjusted
        || entryExpired
        || timedOut) {
      commitChange(handle, run);
    }
    return result;
  }

  private boolean modifiesRun(Command command, CommandResult result) {
    return switch (result.getCode()) {
      case RESULT_CODE_ACCEPTED -> true;
      case RESULT_CODE_OK -> !command.hasExpire();
      case RESULT_CODE_QUOTA_EXCEEDED -> Sends.isRunToRun(command.getSend());
      default -> Sends.endsForwarding(command.getSend(), context);
    };
  }

  /** Executes a command, which may modify {@code run} only as {@link #modifiesRun} states. */
  private CommandResult executeCommand(Run run, Command command) {
    long now = context.now();
    return switch (command.getKindCase()) {
      case START -> Lifecycle.repeatStart(run, command.getStart(), context);
      case SEND -> Sends.applySend(run, command, false, context);
      case CANCEL -> Lifecycle.cancelRun(run, command.getCancel(), now);
      case TERMINATE -> Lifecycle.terminateRun(run, command.getTerminate(), context);
      case RESUME -> Parking.resumeRun(run, context);
      case ACKNOWLEDGE_DEAD_LETTER ->
          DeadLetters.acknowledgeDeadLetter(
              run, command.getAcknowledgeDeadLetter().getSequence(), context);
      case RESEND_DEAD_LETTER -> Resends.applyResend(run, command.getResendDeadLetter(), context);
      case COMMIT -> Tasks.commitTask(run, command.getCommit(), context);
      case FAIL_TASK -> Tasks.failTask(run, command.getFailTask(), context);
      case COMPLETE_DELIVERY ->
          Outbox.completeDelivery(run, command.getCompleteDelivery(), context);
      case SET_TIMEOUT_HOLD -> TimeoutHolds.setHold(run, command.getSetTimeoutHold(), context);
      case EXPIRE -> RunResults.OK;
      default -> Results.create(RESULT_CODE_INVALID_ARGUMENT, "The command has no known kind");
    };
  }

  /** Records the timeout of the open wait if it is due and not held. Returns whether it did. */
  private boolean expireOpenWait(Run run) {
    if (!context.clock().isExpired(Waits.getDeadline(run))
        || TimeoutHolds.isOpenWaitHeld(run, context)) {
      return false;
    }
    Waits.resolveOpenWait(run, WAIT_RESOLUTION_TIMEOUT, List.of(), context.now());
    return true;
  }

  private void commitChange(RunHandle handle, @Nullable Run run) {
    if (run != null) {
      context.clock().adjustIndexTimes(run.record);
      context.rules().onRunChanged(run, handle.getIndexEntries().deadLetterValue());
      TimerEntry.updateSchedule(run, context);
      Outbox.updateSchedule(run, context.now());
      DeadLetters.updateFirstSequence(run, context);
      Sealer.sealAfterChange(run, context);
      Retention.updateSchedule(run, context);
      context.upgrader().upgradeRecord(run.record);
    }
    handle.update(run);
  }

  private static CommandEffects deriveEffects(
      IndexEntries previous, IndexEntries current, Command command, CommandResult result) {
    Set<Table> dueIndexes = EnumSet.noneOf(Table.class);
    for (Table index : DUE_INDEXES) {
      long dueTime = current.getDueTime(index);
      if (dueTime != IndexEntries.ABSENT
          && (dueTime != previous.getDueTime(index) || endsWorkOfIndex(index, command, result))) {
        dueIndexes.add(index);
      }
    }
    return new CommandEffects(
        result, dueIndexes, current.status() != previous.status() && current.isClosed());
  }

  /** Returns whether the command ended one unit of the work that an entry of the index requests. */
  private static boolean endsWorkOfIndex(Table index, Command command, CommandResult result) {
    if (result.getCode() != RESULT_CODE_OK) {
      return false;
    }
    return switch (index) {
      case RUNNABLE, PARKED ->
          command.hasFailTask() || (command.hasCommit() && !result.getTaskContinues());
      // The leader dropped the entry if it fell due during the hold.
      case TIMERS -> command.hasSetTimeoutHold();
      case OUTBOX -> command.hasCompleteDelivery();
      case RETENTION -> command.hasPurge();
      default -> false;
    };
  }

  private PartitionPolicy checkVersion(PartitionPolicy policy) {
    int version = policy.getStateMachineVersion();
    if (version < migration.getMinVersion() || version > STATE_MACHINE_VERSION) {
      throw new IllegalStateException(
          "The partition uses state machine version "
              + version
              + ", but this release supports "
              + migration.getMinVersion()
              + " to "
              + STATE_MACHINE_VERSION);
    }
    return policy;
  }
}
