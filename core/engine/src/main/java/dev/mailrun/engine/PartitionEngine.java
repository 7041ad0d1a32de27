package dev.mailrun.engine;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.archive.ArchivedRun;
import dev.mailrun.engine.build.BuildLedger;
import dev.mailrun.engine.build.LastBuilds;
import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunCache;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandEffects;
import dev.mailrun.engine.command.CommandHandler;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.RunActivity;
import dev.mailrun.engine.context.EarlierLogRules;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.context.RunUpgrader;
import dev.mailrun.engine.feed.FeedScan;
import dev.mailrun.engine.index.IndexEntries;
import dev.mailrun.engine.item.CodecMarks;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.keyscheme.KeySchemes;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.engine.outbox.Outbox;
import dev.mailrun.engine.parking.RunnableTime;
import dev.mailrun.engine.random.DiscardedDraws;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.restore.BackupExporter;
import dev.mailrun.engine.restore.Restore;
import dev.mailrun.engine.retention.Archiver;
import dev.mailrun.engine.retention.Retention;
import dev.mailrun.engine.seal.Sealer;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.task.Tasks;
import dev.mailrun.engine.time.Millis;
import dev.mailrun.engine.wait.TimeoutHolds;
import dev.mailrun.protocol.ChangeRange;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.FeedStatus;
import dev.mailrun.protocol.FieldVersions;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.PermitBounds;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RandomSeeds;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Task;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine of the runs in one range of slots, confined to one thread.
 *
 * <p>Results and stored state depend only on the sequence of batches, never on the cache or on the
 * timing of checkpoints. The engine fires no timers: every command first expires the overdue wait
 * of its run, and the leader proposes commands for the entries of the due indexes. Commands must
 * have passed {@link CommandHandlers#validateCommand}.
 */
public final class PartitionEngine {
  public static final int STATE_MACHINE_VERSION = FieldVersions.LATEST_VERSION;
  public static final PartitionPolicy DEFAULT_POLICY =
      PartitionPolicy.newBuilder()
          .setStateMachineVersion(STATE_MACHINE_VERSION)
          .setRunRetentionMs(Duration.ofDays(30).toMillis())
          .setHistoryRetentionMs(Duration.ofDays(3).toMillis())
          .setRunQuotaBytes(1L << 30)
          .build();

  private final SlotRange slots;
  private final RunCache cache;
  private final PartitionState state;
  private final RandomSeeds randomSeeds = new RandomSeeds();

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
    this.cache = new RunCache(store, cacheBytes, limits, RunIndexes.SCHEMA);
    this.state = new PartitionState(slots, metadata, cache, migration);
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
    state.beginBatch(batch);
  }

  /**
   * Returns the number of last slots that may hold runs with an earlier format or a late schedule.
   */
  public int countUnsweptSlots() {
    return state.countUnsweptSlots();
  }

  /**
   * Returns how often the sweep has started again. A scan counts only under the number of its
   * start.
   */
  public long getSweepNumber() {
    return state.getSweepNumber();
  }

  /** Returns the applied state, which only a batch may change. */
  public BuildLedger getBuilds() {
    return state.getBuilds();
  }

  /** Returns the builds that the restored backup names, until the restored state ends. */
  public LastBuilds getSourceBuilds() {
    return state.getRestore().getSourceBuilds();
  }

  /** Returns a log time that is not after any dispatch since the run last suspended. */
  public long getRunnableSince(RunHandle handle) {
    return RunnableTime.getRunnableSince(Objects.requireNonNull(handle.getRun()).record);
  }

  /** Returns whether log time may lag, so that an interval without entries delays timeouts. */
  public boolean isLagPossible() {
    return state.getContext().clock().isLagPossible();
  }

  /** Returns whether log time is over 1 s beyond {@code upperBound}, which needs a correction. */
  public boolean isLogTimeAheadOf(long upperBound) {
    return state.getContext().clock().isLogTimeAheadOf(upperBound);
  }

  /** Returns the highest time epoch in the log. */
  public long getTimeEpoch() {
    return state.getContext().clock().getTimeEpoch();
  }

  /** Returns how far the time of the due indexes is ahead of log time, which is normally 0. */
  public long getTotalRewindMillis() {
    return state.getContext().clock().getIndexOffsetMillis();
  }

  /** Returns the context of the last entry, for reads of the store off the engine's thread. */
  public LogContext getContext() {
    return state.getContext();
  }

  /** Returns the last {@code CommandBatch.recovery_id} in the log. */
  public long getRecoveryId() {
    return state.getChanges().getRecoveryId();
  }

  /** Returns the last {@code CommandBatch.permit_bounds}. */
  public PermitBounds getPermitBounds() {
    return state.getPermitBounds();
  }

  /** Describes the change feed after the last entry, which must have state machine version 4. */
  public FeedStatus getFeedStatus() {
    return state.getChanges().getStatus(state.getContext(), state.getRestore().hasBegun());
  }

  /** Prepares a read of the changes so far. */
  public FeedScan createFeedScan(ChangeRange range) {
    return state.getChanges().createScan(range, state.getContext());
  }

  /** Returns the exporter for the rows that are stored now. */
  public BackupExporter createBackupExporter() {
    return new BackupExporter(state.getContext(), state.getBuilds(), getSourceBuilds());
  }

  /** Returns the log time of the first erasure in this partition or its ancestors, or 0. */
  public long getFirstErasureTime() {
    return state.getErasures().getFirstTime();
  }

  /** Returns the lowest {@code ClusterSettings.scrub_number} that covers the erasures so far. */
  public long getRequiredScrubNumber() {
    return state.getRequiredScrubNumber();
  }

  public long getLogTime() {
    return state.getContext().now();
  }

  public PartitionPolicy getPolicy() {
    return state.getContext().policy();
  }

  /** Returns whether runs may be incomplete, so that no query or due work may touch them. */
  public boolean isRestoring() {
    return state.getRestore().isInProgress();
  }

  /** Returns whether a restore can no longer be aborted, and needs a timeout hold to finish. */
  public boolean isLoadingBackup() {
    return state.getRestore().isLoading();
  }

  /** Returns whether the run has an open wait that stays open after its deadline. */
  public boolean isTimeoutHeld(RunHandle handle) {
    Run run = handle.getRun();
    return run != null && TimeoutHolds.isOpenWaitHeld(run, state.getContext());
  }

  /** Applies a command of the current batch to the pinned handle of its run. */
  public CommandEffects apply(RunHandle handle, Command command) {
    if (!slots.contains(handle.getSlot())) {
      return CommandEffects.createRefusal(RunResults.SLOT_MOVED);
    }
    IndexEntries previous = handle.getIndexEntries();
    Run run = handle.getRun();
    if (run != null) {
      EarlierLogRules rules = state.getContext().rules();
      run.payloads.selectFormat(rules.usesSha256(), rules.storesCodecMarks());
      run.timeoutCount = 0;
      run.stepFailureCount = 0;
    }
    CommandHandler handler = CommandHandlers.getHandler(command);
    if (isRestoring() && !handler.isAllowedDuringRestore()) {
      return CommandEffects.createRefusal(Restore.IN_PROGRESS);
    }
    Outcome outcome = handler.applyCommand(state, handle, command);
    IndexEntries current = handle.getIndexEntries();
    return new CommandEffects(
        outcome.result(),
        current.listChangedDueIndexes(previous, outcome.renewedIndexes()),
        current.getStatus() != previous.getStatus() && current.isClosed(),
        command.hasRestore() ? null : describeActivity(run, previous, current, command, outcome));
  }

  /** {@code run} is the one that the handler has changed, or null if it did not exist before. */
  private static @Nullable RunActivity describeActivity(
      @Nullable Run run,
      IndexEntries previous,
      IndexEntries current,
      Command command,
      Outcome outcome) {
    boolean started =
        previous.getStatus() == RunStatus.RUN_STATUS_UNSPECIFIED
            && current.getStatus() != RunStatus.RUN_STATUS_UNSPECIFIED;
    boolean closed = current.isClosed() && !previous.isClosed();
    boolean failedTask = command.hasFailTask() && outcome.changedRun();
    int timeoutCount = run == null ? 0 : run.timeoutCount;
    int stepFailureCount = run == null ? 0 : run.stepFailureCount;
    if (!started && !closed && !failedTask && timeoutCount == 0 && stepFailureCount == 0) {
      return null;
    }
    Failure failure = null;
    if (failedTask) {
      failure = command.getFailTask().getCause();
    } else if (closed && current.getStatus() == RunStatus.RUN_STATUS_FAILED) {
      failure = command.getCommit().getFail();
    }
    return new RunActivity(
        current.getWorkflow(),
        started,
        closed ? current.getStatus() : RunStatus.RUN_STATUS_UNSPECIFIED,
        timeoutCount,
        stepFailureCount,
        failedTask,
        failure);
  }

  /** Answers a query of one run from applied state. An overdue wait still appears open. */
  public QueryResult query(RunHandle handle, Query query) {
    if (!slots.contains(handle.getSlot())) {
      return Results.toQueryResult(RunResults.SLOT_MOVED);
    }
    Run run = handle.getRun();
    return QueryHandlers.answerQuery(
        run != null && run.isVisible() ? run : null, query, state.getContext());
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
    int firstPosition = Tasks.getFirstPosition(run, cachedGeneration, cachedPosition);
    Task prepared = handle.findPreparedTask(firstPosition);
    handle.setPreparedTask(null);
    Task.Builder task =
        prepared == null ? Tasks.buildTask(run, firstPosition) : prepared.toBuilder();
    if (state.getContext().rules().storesCodecMarks()) {
      task.setUnmarkedEventCount(run.mailbox.getUnmarkedEventCount());
      if (task.hasInput() && !run.record.hasUnmarkedEventCount()) {
        task.setInput(CodecMarks.markIf(true, task.getInput()));
      }
    }
    if (run.record.hasCodec()) {
      task.setCodec(run.record.getCodec());
    } else {
      RunUpgrader upgrader = state.getContext().upgrader();
      upgrader.describeUnrecordedCodec(task, run, state.getBuilds().getProtocol1ActiveAt());
      task.setFirstWorkerUnknown(upgrader.isFirstWorkerUnknown(run));
    }
    ByteString secret = getPolicy().getRandomSecret();
    if (!secret.isEmpty()) {
      task.setRandomSeed(DiscardedDraws.deriveSeed(randomSeeds, secret, run));
    }
    return task.setInheritsPositionKeys(KeySchemes.inheritsPositionKeys(run, state.getContext()))
        .setStateMachineVersion(state.getContext().policy().getStateMachineVersion());
  }

  /** Returns the value of {@code Task.unread_event_names}. */
  public List<String> listUnreadEventNames(RunHandle handle) {
    return Tasks.listUnreadEventNames(Objects.requireNonNull(handle.getRun()));
  }

  /** Returns a prefetch for {@link #buildTask}, or null if the task needs no store read. */
  public @Nullable ItemPrefetch createTaskPrefetch(
      RunHandle handle, int cachedGeneration, int cachedPosition) {
    Run run = handle.getRun();
    if (run == null || !run.hasHandlerWork()) {
      return null;
    }
    int firstPosition = Tasks.getFirstPosition(run, cachedGeneration, cachedPosition);
    return handle.findPreparedTask(firstPosition) == null
        ? Tasks.createPrefetch(handle, run, firstPosition)
        : null;
  }

  /**
   * Does ahead of {@link #buildTask} what depends only on the run, unless that needs a store read,
   * or a restore may not have loaded all of the run yet.
   */
  public void prepareTask(RunHandle handle, int cachedGeneration, int cachedPosition) {
    Run run = handle.getRun();
    if (run != null
        && !isRestoring()
        && run.hasHandlerWork()
        && createTaskPrefetch(handle, cachedGeneration, cachedPosition) == null) {
      Task task =
          Tasks.buildTask(run, Tasks.getFirstPosition(run, cachedGeneration, cachedPosition))
              .build();
      // Each history entry keeps its size, which dispatch needs.
      var unused = task.getSerializedSize();
      handle.setPreparedTask(task);
    }
  }

  /** Returns a prefetch for {@link #query}, or null if the query needs no store read. */
  public @Nullable ItemPrefetch createQueryPrefetch(RunHandle handle, Query query) {
    LogContext current = state.getContext();
    if (handle.isArchived()) {
      return QueryHandlers.needsHistory(query) ? createHistoryPrefetch(handle) : null;
    }
    return handle.createPrefetch(copy -> QueryHandlers.answerQuery(copy, query, current));
  }

  /** Returns false if no command of {@code kind} needs {@link #createCommandPrefetch}. */
  public boolean mayReadItems(RunHandle handle, Command.KindCase kind) {
    return handle.isArchived() || CommandHandlers.getHandler(kind).mayReadItems(handle);
  }

  /** Returns a prefetch for {@link #apply}, or null if the command needs no store read. */
  public @Nullable ItemPrefetch createCommandPrefetch(RunHandle handle, Command command) {
    if (state.getRestore().isInProgress()) {
      return null;
    }
    CommandHandler handler = CommandHandlers.getHandler(command);
    if (!handle.isArchived()) {
      return handler.createPrefetch(handle, command, state.getContext());
    }
    Run stored = Objects.requireNonNull(handle.getRun());
    return handler.readsArchivedHistory(stored, command, state.getContext())
        ? createHistoryPrefetch(handle)
        : null;
  }

  private @Nullable ItemPrefetch createHistoryPrefetch(RunHandle handle) {
    return ArchivedRun.hasHistory(Objects.requireNonNull(handle.getRun()), state.getContext())
        ? handle.createPrefetch(ArchivedRun::prefetchHistory)
        : null;
  }

  /** Returns a prefetch for {@link #getNextDelivery}, or null if that needs no store read. */
  public @Nullable ItemPrefetch createDeliveryPrefetch(RunHandle handle) {
    LogContext current = state.getContext();
    return handle.createPrefetch(copy -> Outbox.getNextDelivery(copy, current));
  }

  /** Returns about how many history entries a purge of the run reads in order to seal them. */
  public int estimateSealingReadCount(RunHandle handle) {
    return Sealer.estimateSpilledEntryCount(Objects.requireNonNull(handle.getRun()));
  }

  /** Returns whether the next purge of the run moves it to the archive. */
  public boolean isArchivingDue(RunHandle handle) {
    return Archiver.isDue(Objects.requireNonNull(handle.getRun()), state.getContext());
  }

  /** Returns about how many items the next purge of the run touches, besides sealed entries. */
  public int estimatePurgedItemCount(RunHandle handle) {
    Run run = Objects.requireNonNull(handle.getRun());
    return isArchivingDue(handle)
        ? Archiver.estimateItemCount(run)
        : Retention.estimateItemCount(run);
  }

  /**
   * Returns the index time from which an entry expires archived runs, or {@link Long#MAX_VALUE}.
   * Only the last run's expiry can be less than {@code minIntervalMillis} after the last entry.
   */
  public long getNextExpiryTime(long minIntervalMillis) {
    long logTime = state.getArchive().getNextExpiryTime(state.getContext(), minIntervalMillis);
    return Millis.addSaturated(logTime, getTotalRewindMillis());
  }

  /** Returns the number of runs in memory that are in use or not yet stored. */
  public int getPinnedRunCount() {
    return cache.getPinnedCount();
  }

  /** Returns the first message in the run's outbox, or null if it is empty. */
  public @Nullable Delivery getNextDelivery(RunHandle handle) {
    Run run = handle.getRun();
    return run == null ? null : Outbox.getNextDelivery(run, state.getContext());
  }

  /** Returns the approximate heap that changes since the last {@link #drainWrites} occupy. */
  public long getDirtyBytes() {
    return cache.getDirtyBytes() + state.getChanges().getDirtyBytes();
  }

  /** Adds all changes since the last call to {@code batch}, and returns the metadata to store. */
  public ByteString drainWrites(WriteBatch batch) {
    if (state.getContext().rules().compressesRecords()) {
      batch.allowCompression();
    }
    cache.drainWrites(batch);
    state.getChanges().drainWrites(batch);
    state.getArchive().drainWrites(batch);
    state.getErasures().drainWrites(batch, slots);
    return state.createMetadata().build().toByteString();
  }

  /** Reports that the batch of the last {@link #drainWrites} is visible in the store. */
  public void onWritesStored() {
    cache.onWritesStored();
    state.getChanges().onWritesStored();
  }

  /** Calls {@code action} for every due index entry that a scan of the store could miss. */
  public void forEachUnstoredEntry(BiConsumer<Table, RunHandle> action) {
    for (RunHandle handle : cache.getUnstoredRuns()) {
      for (Table index : RunIndexes.SCHEMA.getDueTables()) {
        if (handle.getDueTime(index) != IndexEntries.ABSENT) {
          action.accept(index, handle);
        }
      }
    }
  }
}
