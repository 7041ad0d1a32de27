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
import dev.mailrun.engine.command.LogContext;
import dev.mailrun.engine.deadletter.DeadLetters;
import dev.mailrun.engine.deadletter.Resends;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.format.RewindState;
import dev.mailrun.engine.index.IndexEntries;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.engine.lifecycle.Lifecycle;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.engine.outbox.DeliveryFence;
import dev.mailrun.engine.outbox.Outbox;
import dev.mailrun.engine.query.RunQueries;
import dev.mailrun.engine.record.Identifiers;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.record.Sealer;
import dev.mailrun.engine.restore.Restore;
import dev.mailrun.engine.retention.Retention;
import dev.mailrun.engine.send.Sends;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.task.CodecRecords;
import dev.mailrun.engine.task.KeySchemes;
import dev.mailrun.engine.task.Parking;
import dev.mailrun.engine.task.Tasks;
import dev.mailrun.engine.time.CatchUpCounter;
import dev.mailrun.engine.time.Rewinds;
import dev.mailrun.engine.time.TimeAdjustment;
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
  private final Restore restore;
  private final CatchUpCounter catchUp;
  private final BuildLedger builds;
  private final DeliveryFence deliveryFence;
  private LogContext context;
  private long startedRunCount;
  private int sweptEndSlot;

  /**
   * Opens a partition.
   *
   * @param metadata the value of the last stored {@link #drainWrites}, or empty for a new partition
   * @param cacheBytes the heap for runs that are neither pinned nor dirty
   */
  public PartitionEngine(
      SlotRange slots, ByteString metadata, KeyValueReader store, long cacheBytes) {
    this(slots, metadata, store, cacheBytes, InlineLimits.DEFAULT);
  }

  /** Opens a partition with {@code limits}, which must be equal on all its replicas. */
  public PartitionEngine(
      SlotRange slots,
      ByteString metadata,
      KeyValueReader store,
      long cacheBytes,
      InlineLimits limits) {
    this(slots, metadata, new RunCache(store, cacheBytes, limits));
  }

  PartitionEngine(SlotRange slots, ByteString metadata, RunCache cache) {
    PartitionMetadata stored = StoredMessages.parse(PartitionMetadata.parser(), metadata);
    PartitionPolicy policy = stored.hasPolicy() ? checkVersion(stored.getPolicy()) : INITIAL_POLICY;
    this.slots = slots;
    this.cache = cache;
    this.restore = new Restore(slots, cache, stored.getRestore());
    this.catchUp = new CatchUpCounter(stored.getCatchUp());
    long logTime = stored.getLogTime();
    this.context =
        new LogContext(
            logTime,
            logTime,
            0,
            catchUp.getTotalMillis(),
            stored.getRewinds(),
            policy,
            stored.getSkippedVersion2(),
            stored.getVersion1EndTime());
    this.builds = new BuildLedger(stored);
    this.deliveryFence = new DeliveryFence(stored.getDeliveryFence());
    this.startedRunCount = stored.getStartedRunCount();
    this.sweptEndSlot = stored.getSweptEndSlot();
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
    long now = Math.max(context.now(), batch.getEarliest());
    RewindState rewinds = context.rewinds();
    long upperBound = Math.max(batch.getEarliest(), batch.getLatest()) + batch.getPossibleLagMs();
    if (batch.getEarliest() > 0 && isRewindDue(upperBound)) {
      now = batch.getEarliest();
      rewinds = Rewinds.addRewind(context, now, upperBound);
    }
    rewinds = Rewinds.recordEpoch(rewinds, batch, context.now(), now);
    if (restore.isInProgress()) {
      rewinds = Rewinds.excludeEarlierRuns(rewinds, now);
    }
    // An absent policy has version 0. Any other older one is from a leader with an outdated map.
    PartitionPolicy policy =
        Policies.isOlder(batch.getPolicy(), context.policy())
            ? context.policy()
            : checkVersion(batch.getPolicy());
    long latest = Math.max(now, batch.getLatest());
    long lagMillis = Math.max(batch.getLatest() + batch.getPossibleLagMs() - latest, 0);
    catchUp.recordEntry(batch, now - context.now(), latest + lagMillis - now, lagMillis);
    if (context.getRewoundMillis() > 0) {
      catchUp.recordRewoundEntry(batch, now - context.now(), context.totalCatchUpMillis());
    }
    boolean followsVersion1 = context.now() > 0 && !context.isVersionAtLeast(2);
    if (policy.getStateMachineVersion() >= 3 && !context.isVersionAtLeast(3)) {
      if (context.isVersionAtLeast(2) && getTotalRewindMillis() == 0) {
        builds.recordVersion2StartTime();
      }
      long startTime = builds.getVersion2StartTime();
      context = context.withEarlierRuns(followsVersion1, startTime > 0 ? startTime : context.now());
      builds.switchToVersion3();
    }
    context =
        new LogContext(
            now,
            latest,
            lagMillis,
            catchUp.getTotalMillis(),
            rewinds,
            policy,
            context.skippedVersion2(),
            context.version1EndTime());
    if (!context.isVersionAtLeast(2) || restore.isInProgress()) {
      builds.markUnknownUntil(now + getTotalRewindMillis());
    }
    batch.getBuildsList().forEach(builds::update);
    builds.recordActivity(now + getTotalRewindMillis(), followsVersion1);
    if (context.isVersionAtLeast(3) && startedRunCount == 0 && !restore.hasBegun()) {
      sweptEndSlot = Slots.COUNT;
    }
  }

  /** Returns the number of last slots that may hold long runs in the format of version 1. */
  public int countUnsweptSlots() {
    return Math.clamp(slots.endSlot() - sweptEndSlot, 0, slots.size());
  }

  /** Returns the applied state, which only a batch may change. */
  public BuildLedger getBuilds() {
    return builds;
  }

  /** Returns a log time that is not after any dispatch since the run last suspended. */
  public long getRunnableSince(RunHandle handle) {
    return Tasks.getRunnableSince(Objects.requireNonNull(handle.getRun()).record);
  }

  /** Returns whether log time may lag, so that an interval without entries delays timeouts. */
  public boolean isLagPossible() {
    return catchUp.isLagPossible() || context.getRewoundMillis() > 0;
  }

  /** Returns whether an entry with {@code upperBound} on true time would set log time back. */
  public boolean isRewindDue(long upperBound) {
    return Rewinds.isDue(context, upperBound);
  }

  /** Returns the last epoch of cluster time in the log, or 0. */
  public long getTimeEpoch() {
    return context.rewinds().getTimeEpoch();
  }

  /** Returns how far the time of the due indexes is ahead of log time, which is normally 0. */
  public long getTotalRewindMillis() {
    return context.rewinds().getTotalMs();
  }

  /** Returns the adjustment for records that are read from the store off the engine's thread. */
  public TimeAdjustment getTimeAdjustment() {
    return new TimeAdjustment(context, catchUp.getState().getGapMs(), builds.createCopy());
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
      run.payloads.selectDigest(context);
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
      builds.setBackupVersion(
          step.getStateMachineVersion(), context.now() + getTotalRewindMillis());
      if (context.isVersionAtLeast(3)) {
        int version = step.getStateMachineVersion();
        context = context.withEarlierRuns(version < 2, version < 3 ? context.now() : 0);
      }
    }
    return result;
  }

  private void purgeRun(RunHandle handle, Run run, boolean convertsOnly) {
    boolean isDeleted = !convertsOnly && Retention.purgeRun(run, context);
    if (isDeleted) {
      deliveryFence.onRunDeleted(run);
    }
    commitChange(handle, isDeleted ? null : run);
  }

  /** Answers a query of one run from applied state. An overdue wait still appears open. */
  public QueryResult query(RunHandle handle, Query query) {
    if (!slots.contains(handle.getSlot())) {
      return Results.toQueryResult(RunResults.SLOT_MOVED);
    }
    Run run = handle.getRun();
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
    CodecRecords.addCodec(task, run, builds);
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
    return handle.createPrefetch(copy -> RunQueries.answerQuery(copy, query));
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
    if (context.isVersionAtLeast(3)) {
      batch.allowCompression();
    }
    cache.drainWrites(batch);
    PartitionMetadata.Builder metadata =
        PartitionMetadata.newBuilder()
            .setLogTime(context.now())
            .setPolicy(context.policy())
            .setStartedRunCount(startedRunCount)
            .setSweptEndSlot(sweptEndSlot)
            .setSkippedVersion2(context.skippedVersion2())
            .setVersion1EndTime(context.version1EndTime())
            .setRestore(restore.getProgress())
            .setCatchUp(catchUp.getState())
            .setDeliveryFence(deliveryFence.getAbsentRunFence());
    builds.writeTo(metadata);
    if (getTotalRewindMillis() > 0 || getTimeEpoch() != 0) {
      metadata.setRewinds(context.rewinds());
    }
    return metadata.build().toByteString();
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
          : deliveryFence.refuseForAbsentRun(command, context);
    }
    if (handle.getRun() != null) {
      return Results.create(
          RESULT_CODE_UNAVAILABLE, "An expired run with this ID is still being deleted");
    }
    CommandResult refusal = command.hasSend() ? Sends.checkQuota(0, send, context.policy()) : null;
    if (refusal != null) {
      deliveryFence.onRefusalWithoutRun(command, context);
      return refusal;
    }
    long fence = deliveryFence.getAbsentRunFence();
    refusal = DeliveryFence.checkStamp(command, fence, context);
    if (refusal != null) {
      return refusal;
    }
    Run run = cache.createRun(handle);
    run.record.setTotalRewindMs(getTotalRewindMillis());
    run.payloads.selectDigest(context);
    long instanceId =
        Identifiers.computeInstanceId(handle.getRunId(), context.now(), ++startedRunCount);
    StartRun start = command.hasStart() ? command.getStart() : send.getStart();
    Lifecycle.initializeRun(run, start, instanceId, context.now());
    KeySchemes.initializeRun(run, start, builds, context);
    deliveryFence.onRunStarted(run);
    DeliveryFence.recordAnswer(run, command, context);
    if (send.getRemainingForwardCount() > 0) {
      run.record.setIsFollowUp(true).setAwaitingForwards(true);
    }
    CommandResult result =
        command.hasStart()
            ? Lifecycle.createStarted(run, command.getStart())
            : Sends.applySend(run, command, fence, context);
    commitChange(handle, run);
    return result;
  }

  private CommandResult applyToRun(RunHandle handle, Run run, Command command) {
    boolean timesAdjusted = TimeAdjustment.adjustRecord(run.record, context);
    boolean timedOut = expireOpenWait(run);
    CommandResult result = executeCommand(run, command);
    if (command.hasSetTimeoutHold()) {
      expireOpenWait(run);
    }
    boolean entryExpired = command.hasExpire() && TimerEntry.isEarly(run);
    boolean stampRecorded = DeliveryFence.recordAnswer(run, command, context);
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
      default ->
          Sends.endsForwarding(command.getSend(), context)
              || command.getSend().getPrecedesTimeEpoch() != 0;
    };
  }

  /** Executes a command, which may modify {@code run} only as {@link #modifiesRun} states. */
  private CommandResult executeCommand(Run run, Command command) {
    long now = context.now();
    return switch (command.getKindCase()) {
      case START -> Lifecycle.repeatStart(run, command.getStart(), context);
      case SEND -> Sends.applySend(run, command, DeliveryFence.getFence(run), context);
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
    if (context.now() < Waits.getDeadline(run) || TimeoutHolds.isOpenWaitHeld(run, context)) {
      return false;
    }
    Waits.resolveOpenWait(run, WAIT_RESOLUTION_TIMEOUT, List.of(), context.now());
    return true;
  }

  private void commitChange(RunHandle handle, @Nullable Run run) {
    if (run != null) {
      Rewinds.adjustRecord(run.record, context);
      Resends.markLettersOfVersion1(run, handle.getIndexEntries(), context);
      DeadLetters.markLettersBeforeVersion2(run.record, builds, context);
      TimerEntry.updateSchedule(run, context);
      Outbox.updateSchedule(run, context.now());
      DeadLetters.updateFirstSequence(run, context);
      Sealer.sealAfterChange(run, context);
      Retention.updateSchedule(run, context);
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

  private static PartitionPolicy checkVersion(PartitionPolicy policy) {
    int version = policy.getStateMachineVersion();
    if (version < 1 || version > STATE_MACHINE_VERSION) {
      throw new IllegalStateException(
          "The partition uses state machine version "
              + version
              + ", but this release supports 1 to "
              + STATE_MACHINE_VERSION);
    }
    return policy;
  }
}
