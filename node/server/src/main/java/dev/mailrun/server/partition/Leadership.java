package dev.mailrun.server.partition;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.Policies;
import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandEffects;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.PermitBounds;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.replication.Replica;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One term in which this node leads a partition. All of the leader's memory (proposals, timers,
 * task assignments) belongs to this object and ends with it, so nothing that was proposed but not
 * committed can mislead a later term. The next leader rebuilds it from the due indexes.
 */
public final class Leadership {
  private final PartitionContext context;
  private final RunLoader loader;
  private final RunLoader itemLoader;
  private final QueryLoader queryLoader;
  private final Scheduler scheduler;
  private final Replica replica;
  private final PartitionEngine engine;
  private final DeliveryDependencies dependencies;
  private final long term;
  private final Proposer proposer;
  private final PartitionReader reader;
  private final OutcomeLoader outcomeLoader;
  private final CommandPacer pacer;
  private final ArchiveExpiryService archiveExpiry = new ArchiveExpiryService(this);
  private final List<Service> services = new ArrayList<>();
  private final Map<Table, IndexDiscovery> discoveries = new EnumMap<>(Table.class);
  private boolean active = true;
  private long startedCheckpoint;
  private long storedCheckpoint;
  private long checkpointStartNanos;

  /** Work that a leader derives from the due indexes. */
  public interface Service {
    /**
     * Reports an added or changed entry of a due index. Later commands of the same log entry may
     * already have changed {@code run}.
     *
     * @param expiredDeadline the deadline whose ExpireWait caused that, or {@link Long#MAX_VALUE}
     */
    void onDue(Table index, RunHandle run, long expiredDeadline);

    /**
     * May do work ahead of {@link #onDue} for a run that has handler work. It runs in the
     * partition's job, so it must change nothing that partitions share, and cannot use the loop.
     */
    default void prepareRunnable(RunHandle run) {}

    /** Offers the flows that have due work to the scheduler, once per turn. */
    void poll();

    default void onLogTime(long logTime) {}

    default void onEnd() {}
  }

  Leadership(
      PartitionContext context,
      RunLoader loader,
      RunLoader itemLoader,
      QueryLoader queryLoader,
      RecordWindow window,
      Scheduler scheduler,
      Replica replica,
      PartitionEngine engine,
      DeliveryDependencies dependencies,
      long term,
      BatchTimer batchTimer) {
    this.context = context;
    this.loader = loader;
    this.itemLoader = itemLoader;
    this.queryLoader = queryLoader;
    this.scheduler = scheduler;
    this.replica = replica;
    this.engine = engine;
    this.dependencies = dependencies;
    this.term = term;
    this.proposer = new Proposer(context, loader, window, replica, engine, batchTimer);
    this.reader = new PartitionReader(replica, this::isActive, () -> findRefusal() != null);
    this.outcomeLoader = new OutcomeLoader(this, itemLoader);
    this.pacer = new CommandPacer(this);
    addService(pacer);
  }

  public CommandPacer getPacer() {
    return pacer;
  }

  QueryLoader getQueryLoader() {
    return queryLoader;
  }

  public PartitionContext getContext() {
    return context;
  }

  public Replica getReplica() {
    return replica;
  }

  public PartitionEngine getEngine() {
    return engine;
  }

  ArchiveExpiryService getArchiveExpiry() {
    return archiveExpiry;
  }

  PartitionReader getReader() {
    return reader;
  }

  public IndexDiscovery getDiscovery(Table index) {
    return discoveries.computeIfAbsent(index, _ -> new IndexDiscovery(this, index));
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public long getTerm() {
    return term;
  }

  public boolean isActive() {
    return active;
  }

  /**
   * Returns a time of the due indexes that is reached once an entry proposed from now on is
   * applied.
   */
  public long getTime() {
    return Math.max(engine.getLogTime(), context.time().getEarliest())
        + engine.getTotalRewindMillis();
  }

  /** Ensures that a turn starts when {@link #getTime} reaches {@code dueTime}. */
  void requestTurnAt(long dueTime) {
    if (dueTime != Long.MAX_VALUE) {
      context.time().requestTurnAt(dueTime - engine.getTotalRewindMillis());
    }
  }

  /** Returns a lower bound of true time that is not before any recorded outcome. */
  public long getClusterTime() {
    NodeTime time = context.time();
    return proposer.hasNewEpoch()
        ? time.getEarliest()
        : Math.max(engine.getLogTime(), time.getEarliest());
  }

  public void addService(Service service) {
    services.add(service);
  }

  /** Adds {@code record} to the next entry. Records are applied in order, or the term ends. */
  public void proposeBuild(BuildRecord record) {
    proposer.enqueueBuild(record);
  }

  /** Adds {@code bounds} to the next entry, which needs state machine version 4. */
  public void proposePermitBounds(PermitBounds bounds) {
    proposer.enqueuePermitBounds(bounds);
  }

  /** Proposes a valid command. The callback runs exactly once. */
  public void submit(Command command, Consumer<CommandResult> callback) {
    submit(command, /* isExpedited= */ false, callback);
  }

  /** With {@code isExpedited}, this partition's commands are proposed without a linger. */
  public void submit(Command command, boolean isExpedited, Consumer<CommandResult> callback) {
    if (!active) {
      callback.accept(NodeResults.NOT_LEADER);
    } else if (isAwaitingRestore() && !command.hasRestore()) {
      callback.accept(NodeResults.RESTORING);
    } else if (isForkUnverified()) {
      callback.accept(NodeResults.FORK_UNVERIFIED);
    } else {
      context.confirmer().submitCommand(this, command, isExpedited, callback);
    }
  }

  void enqueueCommand(Command command, boolean isExpedited, Consumer<CommandResult> callback) {
    if (isExpedited) {
      context.turns().requestAwaitedTurn(this::proposeIfActive);
    }
    proposer.enqueue(command, callback);
  }

  /** Reports true once a majority has confirmed this leadership after the call. */
  public void confirmLeadership(Consumer<Boolean> callback) {
    reader.confirmLeadership(callback);
  }

  /** Returns why no query, task or due work may touch the runs now, or null if they may. */
  public @Nullable CommandResult findRefusal() {
    if (engine.isRestoring() || isAwaitingRestore()) {
      return NodeResults.RESTORING;
    }
    return isForkUnverified() ? NodeResults.FORK_UNVERIFIED : null;
  }

  boolean isForkUnverified() {
    return dependencies.isUnverified(context.policy().get());
  }

  DeliveryDependencies getDependencies() {
    return dependencies;
  }

  /** The map has the setting before the partition has any log entry. */
  private boolean isAwaitingRestore() {
    return context.policy().get().getAwaitingRestore()
        && !Policies.isOlder(context.policy().get(), engine.getPolicy());
  }

  private void proposeIfActive() {
    if (active) {
      proposer.proposeQueued();
    }
  }

  /**
   * Pins and loads a run, then calls {@code callback}, which must unpin it. The leadership may have
   * ended by then.
   */
  public void loadRun(String runId, Consumer<RunHandle> callback) {
    RunHandle run = engine.pinRun(runId);
    loader.prefetch(run);
    if (run.isLoaded()) {
      callback.accept(run);
    } else {
      loader.afterLoads(() -> callback.accept(run));
      loader.requestLoads();
    }
  }

  /** Does the same as {@link #loadRun} for a command, which will linger before its proposal. */
  void loadRunWithoutLinger(String runId, Consumer<RunHandle> callback) {
    loadRun(runId, callback);
    loader.expediteLoads();
  }

  /**
   * Does the same as {@link #loadRun} within the read budget, for any number of runs that have or
   * had a task. {@code callback} must also release the reservation.
   *
   * @param lastSizeBytes the run's size when it was last in memory, or 0 if that is unknown
   */
  public void loadAssignedRun(
      String runId, int lastSizeBytes, BiConsumer<RunHandle, ReadBudget.Reservation> callback) {
    context
        .readBudget()
        .getShare(ReadBudget.Purpose.ASSIGNED_RUN)
        .reserveBytes(
            (long) lastSizeBytes + context.limits().inline().getMaxItemBytes(),
            reservation -> {
              RunHandle run = engine.pinRun(runId);
              Runnable onLoaded =
                  () -> {
                    reservation.resizeTo(run.estimateHeapBytes());
                    callback.accept(run, reservation);
                  };
              if (run.isLoaded() || !active) {
                onLoaded.run();
              } else {
                loader.prefetch(run);
                loader.afterLoads(onLoaded);
                loader.expediteLoads();
              }
            });
  }

  /** Returns whether calls of {@link #loadAssignedRun} on this node wait for the read budget. */
  public boolean hasQueuedAssignedRuns() {
    return context.readBudget().getShare(ReadBudget.Purpose.ASSIGNED_RUN).hasWaiters();
  }

  /**
   * Calls {@code submit} once the events that answer the worker's {@code command} fit into the read
   * budget. The caller keeps {@code run} pinned until the result. It then clears {@link
   * RunHandle#setCommitPrefetch}, and releases the reservation once the answer has left.
   */
  public void loadOutcome(RunHandle run, Command command, Consumer<ReadBudget.Reservation> submit) {
    outcomeLoader.loadOutcome(run, command, submit);
  }

  /**
   * Runs {@code action} once the items of a task are in memory, which is at once if {@code
   * prefetch} is null. They are charged to the read budget until it returns. The run must stay
   * pinned until then, and the leadership may have ended.
   */
  public void loadItems(@Nullable ItemPrefetch prefetch, Runnable action) {
    loadItems(
        ReadBudget.Purpose.TASK,
        prefetch,
        reservation -> {
          action.run();
          reservation.releaseBytes();
        });
  }

  /** Runs {@code action} with the items in memory. It must release the reservation. */
  void loadItems(
      ReadBudget.Purpose purpose,
      @Nullable ItemPrefetch prefetch,
      Consumer<ReadBudget.Reservation> action) {
    ReadBudget.Share share = context.readBudget().getShare(purpose);
    if (prefetch == null) {
      action.accept(share.createEmptyReservation());
    } else {
      new ItemRead.Loader(share, this::startRead, this::isActive).loadItems(prefetch, action);
    }
  }

  private void startRead(ItemRead read, Runnable callback) {
    itemLoader.prefetchItems(read);
    itemLoader.afterLoads(callback);
    itemLoader.requestLoads();
  }

  /** Returns false while tasks wait for the read budget. A turn follows when that ends. */
  public boolean canLoadTask() {
    return !context.readBudget().getShare(ReadBudget.Purpose.TASK).hasWaiters();
  }

  Proposer getProposer() {
    return proposer;
  }

  Proposer.@Nullable Proposal beginEntry(long index) {
    for (Service service : services) {
      service.onLogTime(engine.getLogTime());
    }
    Proposer.Proposal proposal = proposer.takeProposal(index);
    if (proposal != null) {
      long nowNanos = context.loop().getNanoTime();
      scheduler
          .getBudget()
          .recordEntry(proposal.commands.getLiveCount(), proposal.proposedNanos, nowNanos);
    }
    return proposal;
  }

  void prepareRunnable(RunHandle run) {
    for (Service service : services) {
      service.prepareRunnable(run);
    }
  }

  void handleEffects(RunHandle run, Command command, CommandEffects effects, long expiredDeadline) {
    for (Table index : effects.dueIndexes()) {
      announceEntry(index, run, expiredDeadline);
    }
    if (effects.activity() != null) {
      context.metrics().getWorkflows().recordActivity(run.getRunId(), effects.activity());
    }
    if (effects.closedRun()) {
      reader.onRunClosed(run.getRunId());
    } else if (command.hasCommit() && effects.result().getCode() == ResultCode.RESULT_CODE_OK) {
      reader.onCommit(run.getRunId(), command.getCommit());
    }
  }

  /** Reports every due index entry that a scan of the store could miss to the services. */
  public void announceUnstoredRuns() {
    engine.forEachUnstoredEntry((index, run) -> announceEntry(index, run, Long.MAX_VALUE));
  }

  private void announceEntry(Table index, RunHandle run, long expiredDeadline) {
    for (Service service : services) {
      service.onDue(index, run, expiredDeadline);
    }
  }

  void poll() {
    proposer.admitWaiting();
    if (storedCheckpoint < startedCheckpoint) {
      long elapsedNanos = context.loop().getNanoTime() - checkpointStartNanos;
      scheduler.getBudget().recordCheckpointInFlight(elapsedNanos);
    }
    if (findRefusal() == null) {
      services.forEach(Service::poll);
    }
  }

  /** Returns the number of the checkpoint that will contain a change that is made now. */
  long getNextCheckpoint() {
    return startedCheckpoint + 1;
  }

  long getStoredCheckpoint() {
    return storedCheckpoint;
  }

  void onCheckpointStart() {
    startedCheckpoint++;
    checkpointStartNanos = context.loop().getNanoTime();
    reader.onCheckpointStart();
  }

  void onCheckpointStored() {
    storedCheckpoint = startedCheckpoint;
    reader.onCheckpointStored();
    context.turns().requestTurn();
  }

  void end() {
    active = false;
    services.forEach(Service::onEnd);
    context.confirmer().abortCommits(this);
    proposer.abort();
    reader.abort();
  }
}
