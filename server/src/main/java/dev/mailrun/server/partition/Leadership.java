package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.engine.ItemPrefetch;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.replication.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One term in which this node leads a partition. All of the leader's memory (proposals, timers,
 * task assignments) belongs to this object and ends with it, so nothing that was proposed but not
 * committed can mislead a later term. The next leader rebuilds it from the due indexes.
 */
public final class Leadership {
  /** More than starts a checkpoint, and well below what pauses the application of live commands. */
  private static final long MAX_BACKGROUND_DIRTY_BYTES = 6 << 20;

  private static final long RECOVERY_NANOS = SECONDS.toNanos(5);
  private static final int RECOVERY_QUOTA = 24;

  private final Partitions owner;
  private final Replica replica;
  private final PartitionEngine engine;
  private final long term;
  private final long startNanos;
  private final Proposer proposer;
  private final PartitionReader reader;
  private final List<Service> services = new ArrayList<>();
  private boolean active = true;
  private boolean recordingTimeout;
  private boolean checkpointInFlight;
  private long checkpointStartNanos;

  /** Work that a leader derives from the due indexes. */
  public interface Service {
    /** Reports an added or changed entry of a due index. */
    void onDue(Table index, RunHandle run, long dueTime);

    /** Does a bounded amount of work, once per turn. */
    void poll();

    /** Calls {@code action} for each queue that the service has. */
    void forEachQueue(Consumer<DueQueue> action);

    default boolean hasHandlerBacklog() {
      return false;
    }

    /** Returns whether many runs of {@code workflow} are waiting for a task, for any reason. */
    default boolean hasTaskBacklog(String workflow) {
      return false;
    }

    default void onLogTime(long logTime) {}

    default void onEnd() {}
  }

  Leadership(Partitions owner, Replica replica, PartitionEngine engine, long term) {
    this.owner = owner;
    this.replica = replica;
    this.engine = engine;
    this.term = term;
    this.startNanos = owner.getContext().loop().getNanoTime();
    this.proposer = new Proposer(owner.getContext(), replica, engine);
    this.reader = new PartitionReader(this);
  }

  public PartitionContext getContext() {
    return owner.getContext();
  }

  public Replica getReplica() {
    return replica;
  }

  public PartitionEngine getEngine() {
    return engine;
  }

  PartitionReader getReader() {
    return reader;
  }

  public Pacer getPacer() {
    return owner.getPacer();
  }

  /** Returns {@code quota}, or much less while the store falls behind. */
  int limitByDirtyBytes(int quota) {
    return engine.getDirtyBytes() < MAX_BACKGROUND_DIRTY_BYTES ? quota : Math.ceilDiv(quota, 8);
  }

  /**
   * Returns this turn's quota of tasks, and of timeouts outside storms. Those that fell due while
   * the partition had no leader are late already, so a new leader does not yield to live latency.
   */
  public int getHandlerQuota() {
    boolean isRecovering = getContext().loop().getNanoTime() - startNanos < RECOVERY_NANOS;
    return Math.max(limitByDirtyBytes(getPacer().getQuota()), isRecovering ? RECOVERY_QUOTA : 0);
  }

  /** Returns whether runs are becoming runnable faster than this node commits their tasks. */
  boolean hasHandlerBacklog() {
    for (Service service : services) {
      if (service.hasHandlerBacklog()) {
        return true;
      }
    }
    return false;
  }

  boolean hasTaskBacklog(String workflow) {
    for (Service service : services) {
      if (service.hasTaskBacklog(workflow)) {
        return true;
      }
    }
    return false;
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
    return Math.max(engine.getLogTime(), getContext().time().getEarliest())
        + engine.getTotalRewindMillis();
  }

  /** Ensures that a turn starts when {@link #getTime} reaches {@code dueTime}. */
  void requestTurnAt(long dueTime) {
    if (dueTime != Long.MAX_VALUE) {
      getContext().time().requestTurnAt(dueTime - engine.getTotalRewindMillis());
    }
  }

  /** Returns a lower bound of true time that is not before any recorded outcome. */
  public long getClusterTime() {
    NodeTime time = getContext().time();
    return proposer.isRewindDue()
        ? time.getEarliest()
        : Math.max(engine.getLogTime(), time.getEarliest());
  }

  /** Returns whether the command that was applied last came from the timer service. */
  public boolean isRecordingTimeout() {
    return recordingTimeout;
  }

  void setRecordingTimeout(boolean recordingTimeout) {
    this.recordingTimeout = recordingTimeout;
  }

  public void addService(Service service) {
    services.add(service);
  }

  /** Adds {@code record} to the next entry. Records are applied in order, or the term ends. */
  public void proposeBuild(BuildRecord record) {
    proposer.enqueueBuild(record);
  }

  /** Proposes a valid command. The callback runs exactly once. */
  public void submit(Command command, Consumer<CommandResult> callback) {
    if (active) {
      proposer.enqueue(command, callback);
    } else {
      callback.accept(NodeResults.NOT_LEADER);
    }
  }

  /**
   * Pins and loads a run, then calls {@code callback}, which must unpin it. The leadership may have
   * ended by then.
   */
  public void loadRun(String runId, Consumer<RunHandle> callback) {
    RunHandle run = engine.pinRun(runId);
    if (run.isLoaded()) {
      callback.accept(run);
    } else {
      owner.getLoader().prefetch(run);
      owner.getLoader().afterLoads(() -> callback.accept(run));
      owner.requestLoads();
    }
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
    ReadBudget.Share share = getContext().readBudget().getShare(purpose);
    if (prefetch == null) {
      action.accept(share.createEmptyReservation());
    } else {
      new ItemRead.Loader(share, this::startRead, this::isActive).loadItems(prefetch, action);
    }
  }

  private void startRead(ItemRead read, Runnable callback) {
    owner.getLoader().prefetchItems(read);
    owner.getLoader().afterLoads(callback);
    owner.requestLoads();
  }

  /** Returns false while tasks wait for the read budget. A turn follows when that ends. */
  public boolean canLoadTask() {
    return !getContext().readBudget().getShare(ReadBudget.Purpose.TASK).hasWaiters();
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
      long nowNanos = getContext().loop().getNanoTime();
      getContext().metrics().recordCommit(nowNanos - proposal.proposedNanos());
      getPacer()
          .recordEntry(countLiveCommands(proposal.batch()), proposal.proposedNanos(), nowNanos);
    }
    return proposal;
  }

  private static int countLiveCommands(CommandBatch batch) {
    int liveCount = 0;
    for (int position = 0; position < batch.getCommandsCount(); position++) {
      Command command = batch.getCommands(position);
      liveCount += command.hasSend() || command.hasStart() ? 1 : 0;
    }
    return liveCount;
  }

  void onDue(Table index, RunHandle run, long dueTime) {
    for (Service service : services) {
      service.onDue(index, run, dueTime);
    }
  }

  void poll() {
    if (checkpointInFlight) {
      long elapsedNanos = getContext().loop().getNanoTime() - checkpointStartNanos;
      getPacer().getSpareCapacity().recordCheckpointInFlight(elapsedNanos);
    }
    if (!engine.isRestoring()) {
      services.forEach(Service::poll);
    }
    proposer.proposeQueued();
  }

  void onCheckpointStart() {
    checkpointInFlight = true;
    checkpointStartNanos = getContext().loop().getNanoTime();
    services.forEach(service -> service.forEachQueue(DueQueue::onCheckpointStart));
    reader.onCheckpointStart();
  }

  void onCheckpointStored() {
    checkpointInFlight = false;
    services.forEach(service -> service.forEachQueue(DueQueue::onCheckpointStored));
    reader.onCheckpointStored();
    getContext().turns().requestTurn();
  }

  void end() {
    active = false;
    services.forEach(Service::onEnd);
    proposer.abort();
    reader.abort();
  }
}
