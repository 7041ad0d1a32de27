package dev.mailrun.server.partition;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.Migration;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.migration.log.EarlierVersions;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.replication.Replica;
import dev.mailrun.replication.StateMachine;
import dev.mailrun.transport.Job;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a partition: it prefetches the runs of appended entries and applies committed
 * ones. Everything that only the leader does belongs to its {@link Leadership}.
 */
public final class Partition implements StateMachine.Reloadable {
  static final Migration MIGRATION = new EarlierVersions();

  /** What the node keeps track of. */
  interface Listener {
    void onLeadershipStart(Leadership leadership);

    void onLeadershipEnd(Leadership leadership);

    void onCommandsProposed(int count);

    void onCommandsApplied(int count);

    void onClose(Partition partition);

    boolean isChangeJournalEnabled();

    boolean requestWorker(String workflow, int leaderNodeId);
  }

  private final PartitionContext context;
  private final Scheduler scheduler;
  private final Listener listener;
  private final Replica replica;
  private final RunLoader loader;
  private final RunLoader itemLoader;
  private final QueryLoader queryLoader;
  private final RecordWindow window;
  private final BatchTimer batchTimer;
  private final ArrayDeque<AnnouncedEntry> announced = new ArrayDeque<>();
  private PartitionEngine engine;
  private DeliveryDependencies dependencies;
  private ChangeJournal journal;
  private long cacheBytes;
  private @Nullable Leadership leadership;

  /** The first announced entry, from its job until {@link #apply} reports its commands. */
  private @Nullable EntryExecution executedEntry;

  private long commandCount;
  private boolean closed;

  Partition(
      PartitionContext context,
      RunLoader loader,
      RunLoader itemLoader,
      QueryLoader queryLoader,
      Scheduler scheduler,
      Listener listener,
      Replica replica,
      ByteString metadata) {
    this.context = context;
    this.scheduler = scheduler;
    this.listener = listener;
    this.replica = replica;
    this.loader = loader;
    this.itemLoader = itemLoader;
    this.queryLoader = queryLoader;
    this.window = new RecordWindow(context);
    this.batchTimer = new BatchTimer(context.time());
    reload(metadata);
  }

  @Override
  public void reload(ByteString metadata) {
    onTruncate(0);
    engine =
        new PartitionEngine(
            replica.getSlots(),
            metadata,
            context.store(),
            cacheBytes,
            context.limits().inline(),
            MIGRATION);
    dependencies = new DeliveryDependencies(metadata);
    journal =
        new ChangeJournal(replica.getSlots(), dependencies.getPosition(), engine.getLogTime());
    // Before version 4, a later entry may set log time back without a new epoch.
    if (engine.getPolicy().getStateMachineVersion() >= 4) {
      context.time().recordLogTime(engine);
    }
  }

  public Replica getReplica() {
    return replica;
  }

  public @Nullable Leadership getLeadership() {
    return leadership;
  }

  /** Returns the number of commands that this instance has applied. */
  long getCommandCount() {
    return commandCount;
  }

  int getPinnedRunCount() {
    return engine.getPinnedRunCount();
  }

  void setCacheBytes(long cacheBytes) {
    this.cacheBytes = cacheBytes;
    engine.setCacheBytes(cacheBytes);
  }

  @Override
  public void onCommandLogged() {
    batchTimer.onBatchLogged();
  }

  @Override
  public void onTruncate(long fromIndex) {
    while (!announced.isEmpty() && announced.getLast().index >= fromIndex) {
      announced.removeLast().discard();
    }
  }

  /** A leader has loaded the records of its entries within the window before it proposed them. */
  @Override
  public boolean canPrefetch() {
    return leadership != null || window.hasRoom();
  }

  @Override
  public void onAppend(long index, long term, ByteString data) {
    Proposer.Proposal proposal =
        leadership != null && leadership.getTerm() == term
            ? leadership.getProposer().announceProposal(index)
            : null;
    AnnouncedEntry entry;
    if (proposal == null) {
      entry = parseEntry(index, data);
    } else {
      listener.onCommandsProposed(proposal.commands.getCount());
      entry =
          new AnnouncedEntry(
              index, proposal.header, proposal.commands, loader, context.readBudget());
    }
    entry.startLoading();
    announced.add(entry);
    loader.requestLoads();
  }

  @Override
  public @Nullable Job createApplyJob() {
    AnnouncedEntry entry = announced.getFirst();
    if (!entry.isLoaded()) {
      return null;
    }
    return new Job(
        entry.commands.getCount(),
        () -> {
          executedEntry = beginExecution(entry);
          executedEntry.executeAhead(leadership == null ? _ -> {} : leadership::prepareRunnable);
        });
  }

  @Override
  public boolean apply(long index, long term, ByteString data) {
    AnnouncedEntry entry = announced.getFirst();
    if (entry.index != index) {
      throw new IllegalStateException(
          "Entry " + index + " is applied, but entry " + entry.index + " was announced next");
    }
    if (!entry.isLoaded()) {
      loader.afterNextBatch(this::resumeApply);
      loader.requestLoads();
      return false;
    }
    announced.removeFirst();
    if (leadership != null && leadership.getTerm() != term) {
      throw new IllegalStateException(
          "The leader of term " + leadership.getTerm() + " applies an entry of term " + term);
    }
    applyCommands(entry);
    entry.releaseItems();
    entry.commands.releaseRecords();
    return true;
  }

  private void applyCommands(AnnouncedEntry entry) {
    int entrySize = entry.commands.getCount();
    commandCount += entrySize;
    listener.onCommandsApplied(entrySize);
    EntryExecution execution = executedEntry == null ? beginExecution(entry) : executedEntry;
    executedEntry = null;
    journal.recordEntry(dependencies.getPosition(), engine.getLogTime());
    Proposer.Proposal proposal = leadership == null ? null : leadership.beginEntry(entry.index);
    for (int position = 0; position < entrySize; position++) {
      EntryExecution.ExecutedCommand executed = execution.takeCommand(position);
      RunHandle run = entry.commands.getRun(position);
      if (leadership != null) {
        leadership.handleEffects(
            run, executed.command(), executed.effects(), executed.expiredDeadline());
      }
      if (proposal != null) {
        proposal.callbacks.get(position).accept(executed.result());
      }
      run.unpin();
    }
  }

  private EntryExecution beginExecution(AnnouncedEntry entry) {
    return new EntryExecution(entry, engine, dependencies, replica.getSlots().firstSlot());
  }

  private void resumeApply() {
    if (!closed) {
      replica.resumeApply();
    }
  }

  private AnnouncedEntry parseEntry(long index, ByteString data) {
    CommandBatch batch = EntryCompression.parseEntry(data);
    var commands = new PinnedCommands(engine, loader, window);
    batch.getCommandsList().forEach(commands::addCommand);
    CommandBatch header = batch.toBuilder().clearCommands().build();
    return new AnnouncedEntry(index, header, commands, loader, context.readBudget());
  }

  /** A build is active until the leader has been without its workers for 5 to 10 s. */
  @Override
  public boolean prepareLeadership() {
    boolean hasWorkers = true;
    for (BuildRecord build : engine.getBuilds().listRecords()) {
      if (build.getActive()) {
        hasWorkers &= listener.requestWorker(build.getWorkflow(), replica.getLeaderNodeId());
      }
    }
    return hasWorkers;
  }

  @Override
  public void onLeadershipStart(long term) {
    context.time().recordLogTime(engine);
    leadership =
        new Leadership(
            context,
            loader,
            itemLoader,
            queryLoader,
            window,
            scheduler,
            replica,
            engine,
            dependencies,
            term,
            batchTimer);
    listener.onLeadershipStart(leadership);
    leadership.announceUnstoredRuns();
  }

  @Override
  public void onLeadershipEnd() {
    Leadership ended = leadership;
    leadership = null;
    if (ended != null) {
      listener.onLeadershipEnd(ended);
      ended.end();
    }
  }

  @Override
  public long getDirtyBytes() {
    return engine.getDirtyBytes();
  }

  @Override
  public ByteString drainWrites(WriteBatch batch) {
    if (executedEntry != null) {
      throw new IllegalStateException("A checkpoint would include an entry beyond its index");
    }
    if (leadership != null) {
      leadership.onCheckpointStart();
    }
    ByteString metadata = engine.drainWrites(batch);
    journal.drainWrites(
        batch,
        listener.isChangeJournalEnabled() && engine.getPolicy().getStateMachineVersion() >= 4);
    return metadata.concat(dependencies.encodeMetadata());
  }

  @Override
  public void onWritesStored() {
    engine.onWritesStored();
    if (leadership != null) {
      leadership.onCheckpointStored();
    }
  }

  @Override
  public void close() {
    closed = true;
    onTruncate(0);
    listener.onClose(this);
  }
}
