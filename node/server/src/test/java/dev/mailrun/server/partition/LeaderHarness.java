package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.build.LastBuilds;
import dev.mailrun.engine.restore.RunRowReader;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RestoreAction;
import dev.mailrun.protocol.RestoreStep;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.SourceBuild;
import dev.mailrun.replication.Replica;
import dev.mailrun.replication.StateMachine;
import dev.mailrun.server.StubClusterClock;
import dev.mailrun.server.dispatch.Dispatcher;
import dev.mailrun.server.environment.NodeLimits;
import dev.mailrun.server.environment.NodeMetrics;
import dev.mailrun.storage.MemoryStateStore;
import dev.mailrun.storage.archive.ArchiveSettings;
import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.disk.MemoryDisk;
import dev.mailrun.transport.ManualEventLoop;
import dev.mailrun.transport.TurnScheduler;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;

/** The leader of one partition on virtual time, over a log whose commits the test can delay. */
public final class LeaderHarness implements Replica {
  public boolean isolated;
  public boolean diskFull;
  public static final int READ_BUDGET_BYTES = 64 << 20;

  private static final long EPOCH_MILLIS = 1_800_000_000_000L;
  private static final long CHECKPOINT_PERIOD_NANOS = MILLISECONDS.toNanos(250);

  private record LogEntry(long index, ByteString data, long commitNanos) {}

  private static final class WritableCaller implements QueryCaller {
    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void addWritableListener(Runnable listener) {
      throw new AssertionError("A query waits although its caller is writable");
    }

    @Override
    public void removeWritableListener(Runnable listener) {}
  }

  public final ManualEventLoop loop = new ManualEventLoop();
  public final Dispatcher dispatcher;
  public final List<Command> appliedCommands = new ArrayList<>();
  final ArchiveStore store =
      new ArchiveStore(
          new MemoryStateStore(),
          new MemoryDisk(),
          ArchiveSettings.DEFAULT,
          new SplittableRandom(1));
  public final TurnScheduler turns = new TurnScheduler(loop);
  public final ReadBudget readBudget = new ReadBudget(loop, turns, READ_BUDGET_BYTES);
  private final ArrayDeque<LogEntry> unapplied = new ArrayDeque<>();
  private final CommandBatch.Builder earlierBatch = CommandBatch.newBuilder();
  public final Partitions partitions;
  private final StateMachine machine;
  final RecordingRouter router = new RecordingRouter(loop);
  Executor scanExecutor = loop;
  Executor searchExecutor = loop;
  PartitionPolicy policy = PartitionEngine.DEFAULT_POLICY;
  boolean refusesProposals;
  long writtenKeyCount;
  private long commitDelayNanos = MILLISECONDS.toNanos(1);
  private long checkpointDelayNanos = MILLISECONDS.toNanos(20);
  private long possibleLagMillis;
  private long catchUpMillis;
  private long lastIndex;
  private long term = 1;
  private boolean checkpointInFlight;

  List<Integer> otherVoterIds = List.of();
  final StubClusterClock clock =
      new StubClusterClock(
          () -> new ClusterClock.Interval(getTime(), getTime() + 1, possibleLagMillis, false));

  public LeaderHarness() {
    this(NodeLimits.createForHeap(1_536 << 20));
  }

  public LeaderHarness(NodeLimits limits) {
    var metrics = new NodeMetrics(new CompositeMeterRegistry(), loop);
    partitions =
        new Partitions(
            new PartitionContext(
                loop,
                turns,
                new NodeTime(loop, turns, loop::getNanoTime),
                new DeadlineConfirmer(loop, turns),
                store,
                loop,
                task -> scanExecutor.execute(task),
                task -> searchExecutor.execute(task),
                () -> policy,
                metrics,
                limits,
                readBudget),
            1 << 16);
    dispatcher = new Dispatcher(loop, turns, metrics, limits);
    partitions.addLeadershipListener(dispatcher::onLeadershipStart);
    partitions.start(clock, router);
    turns.setLingerNanos(MILLISECONDS.toNanos(1));
    machine = partitions.create(this, ByteString.EMPTY);
    machine.onLeadershipStart(term);
    scheduleCheckpoints();
  }

  @Override
  public List<Integer> listOtherVoterIds() {
    return otherVoterIds;
  }

  public long getTime() {
    return EPOCH_MILLIS + catchUpMillis + NANOSECONDS.toMillis(loop.getNanoTime());
  }

  public void advanceMillis(long millis) {
    loop.advance(MILLISECONDS.toNanos(millis));
  }

  void setPossibleLagMillis(long millis) {
    possibleLagMillis = millis;
  }

  public void setStateMachineVersion(int version) {
    policy = policy.toBuilder().setStateMachineVersion(version).build();
  }

  public void setRunQuotaBytes(long quotaBytes) {
    policy = policy.toBuilder().setRunQuotaBytes(quotaBytes).build();
  }

  /** Returns the rows of a backup, which must fit into one chunk. */
  public List<RunRow> exportRows() {
    advanceMillis(2 * NANOSECONDS.toMillis(CHECKPOINT_PERIOD_NANOS));
    var chunk = new RunRowReader(store, List.of(SlotRange.ALL)).readChunk();
    return getLeadership().getEngine().createBackupExporter().exportChunk(chunk).getRowsList();
  }

  /** Restores {@code rows} a minute later, within the current leadership. */
  public void restoreRows(List<RunRow> rows, List<SourceBuild> lastBuilds) {
    catchUpClusterTime(60_000);
    policy = policy.toBuilder().setTimeoutsHeld(true).setRestored(true).build();
    var step =
        RestoreStep.newBuilder()
            .setBackupId("backup")
            .setStateMachineVersion(policy.getStateMachineVersion());
    applyRestoreStep("any", step.setAction(RestoreAction.RESTORE_ACTION_BEGIN));
    for (RunRow row : rows) {
      applyRestoreStep(
          row.getRunId(), step.setAction(RestoreAction.RESTORE_ACTION_LOAD_ROW).setRow(row));
    }
    step.getSourceBuildsBuilder().addAllBuilds(lastBuilds);
    applyRestoreStep("any", step.setAction(RestoreAction.RESTORE_ACTION_FINISH).clearRow());
  }

  /** Returns the builds that a backup names. */
  public List<SourceBuild> listLastBuilds() {
    return LastBuilds.selectLast(
        LastBuilds.streamCandidates(getLeadership().getEngine().getBuilds()));
  }

  /** Changes the settings as the controller does, with the next revision. */
  public void changePolicy(UnaryOperator<PartitionPolicy.Builder> change) {
    policy =
        change
            .apply(policy.toBuilder())
            .setSettingsRevision(policy.getSettingsRevision() + 1)
            .build();
    getLeadership().getContext().turns().requestTurn();
    advanceMillis(50);
  }

  private void applyRestoreStep(String runId, RestoreStep.Builder step) {
    var result = submit(Command.newBuilder().setRunId(runId).setRestore(step).build());
    advanceMillis(50);
    assertThat(result.get().getCode()).isEqualTo(ResultCode.RESULT_CODE_OK);
  }

  public void catchUpClusterTime(long millis) {
    catchUpMillis += millis;
  }

  public void setCommitDelayMillis(long millis) {
    commitDelayNanos = MILLISECONDS.toNanos(millis);
  }

  void setCheckpointDelayMillis(long millis) {
    checkpointDelayNanos = MILLISECONDS.toNanos(millis);
  }

  public AtomicReference<CommandResult> submit(Command command) {
    var result = new AtomicReference<CommandResult>();
    if (policy.getStateMachineVersion() < Limits.MIN_SUPPORTED_VERSION) {
      editEarlierEntry().addCommands(command);
    } else {
      getLeadership().submit(command, result::set);
    }
    return result;
  }

  /** Returns the next entry of a version whose commands this leader would refuse. */
  public CommandBatch.Builder editEarlierEntry() {
    if (!earlierBatch.hasPolicy()) {
      loop.execute(
          () -> {
            propose(earlierBatch.build().toByteString());
            earlierBatch.clear();
          });
    }
    return earlierBatch.setEarliest(getTime()).setLatest(getTime() + 1).setPolicy(policy);
  }

  public AtomicReference<QueryResult> describe(String runId, int waitMillis) {
    var describe = DescribeRun.newBuilder().setWaitMs(waitMillis);
    return read(Query.newBuilder().setRunId(runId).setDescribe(describe).build());
  }

  public AtomicReference<QueryResult> read(Query query) {
    var result = new AtomicReference<QueryResult>();
    Leadership leadership = getLeadership();
    if (policy.getStateMachineVersion() < Limits.MIN_SUPPORTED_VERSION) {
      // As the earlier release, since this leader would refuse.
      leadership.loadRun(
          query.getRunId(), run -> result.set(leadership.getEngine().query(run, query)));
    } else {
      new QueryExecution(leadership, query, new WritableCaller(), result::set).start();
    }
    return result;
  }

  /** Ends the term, discards the uncommitted entries, and leads the next term. */
  public void reelect() {
    machine.onLeadershipEnd();
    unapplied.clear();
    machine.onTruncate(0);
    machine.onLeadershipStart(++term);
  }

  /** Ends the leadership and starts another in the same term, as a split does. */
  public void restartLeadership() {
    machine.onLeadershipEnd();
    machine.onLeadershipStart(term);
  }

  /** Begins the window of a backup. */
  public void blockDeliveries() {
    partitions.getDeliveryGate().addBlock();
  }

  public int getPinnedRunCount() {
    return getLeadership().getEngine().getPinnedRunCount();
  }

  public Leadership getLeadership() {
    return partitions.getLeaderships().getFirst();
  }

  @Override
  public long propose(ByteString data) {
    if (refusesProposals) {
      return 0;
    }
    var entry = new LogEntry(++lastIndex, data, loop.getNanoTime() + commitDelayNanos);
    unapplied.add(entry);
    machine.onCommandLogged();
    loop.execute(
        () -> {
          if (unapplied.contains(entry)) {
            machine.onAppend(entry.index(), term, data);
          }
        });
    loop.schedule(commitDelayNanos, this::resumeApply);
    return entry.index();
  }

  @Override
  public void resumeApply() {
    while (!unapplied.isEmpty() && unapplied.getFirst().commitNanos() <= loop.getNanoTime()) {
      LogEntry entry = unapplied.getFirst();
      if (!machine.apply(entry.index(), term, entry.data())) {
        return;
      }
      unapplied.removeFirst();
      appliedCommands.addAll(EntryCompression.parseEntry(entry.data()).getCommandsList());
    }
  }

  private void scheduleCheckpoints() {
    requestCheckpoint();
    loop.schedule(CHECKPOINT_PERIOD_NANOS, this::scheduleCheckpoints);
  }

  @Override
  public void requestCheckpoint() {
    if (!checkpointInFlight) {
      checkpointInFlight = true;
      loop.execute(this::writeCheckpoint);
    }
  }

  private void writeCheckpoint() {
    var batch = new WriteBatch();
    machine.drainWrites(batch);
    writtenKeyCount += batch.getMutations().size();
    loop.schedule(
        checkpointDelayNanos,
        () -> {
          store.write(batch);
          checkpointInFlight = false;
          machine.onWritesStored();
        });
  }

  @Override
  public boolean hasDiskSpace() {
    return !diskFull;
  }

  @Override
  public boolean isIsolated() {
    return isolated;
  }

  @Override
  public void confirmRead(ReadCallback callback) {
    loop.execute(() -> callback.onRead(true));
  }

  @Override
  public int getGroupId() {
    return 1;
  }

  @Override
  public SlotRange getSlots() {
    return SlotRange.ALL;
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public int getLeaderNodeId() {
    return 1;
  }
}
