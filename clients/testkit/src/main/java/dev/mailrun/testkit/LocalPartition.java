package dev.mailrun.testkit;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.QueryHandlers;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandEffects;
import dev.mailrun.engine.key.KeyDelivery;
import dev.mailrun.engine.key.KeyFanOut;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.engine.query.ListRunsHandler;
import dev.mailrun.engine.store.SortedMapStore;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.ChangeSlice;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.FeedStatus;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyReceipt;
import dev.mailrun.protocol.PermitRequest;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadChanges;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An engine for all slots, with a manual clock and a queue of the work that is due. */
final class LocalPartition {
  /** An entry of a due index. Entries with one due time are ordered by {@code sequence}. */
  record DueWork(long dueTime, long sequence, Table index, String runId) {}

  private static final AtomicLong CREATED_COUNT = new AtomicLong();

  /** Partitions with one start time have one lineage, and would accept each other's cursors. */
  private final long lineageOffset = CREATED_COUNT.incrementAndGet();

  private final SortedMapStore store = new SortedMapStore();
  private final PartitionEngine engine;
  private final Queue<DueWork> dueWork =
      new PriorityQueue<>(
          Comparator.comparingLong(DueWork::dueTime).thenComparingLong(DueWork::sequence));
  final LocalLimits limits = new LocalLimits(this);
  private long nextSequence;
  private volatile long time;

  LocalPartition(long startTime) {
    engine = new PartitionEngine(SlotRange.ALL, ByteString.EMPTY, store, 0);
    time = startTime;
  }

  long getTime() {
    return time;
  }

  /** Moves the clock to {@code newTime}, unless that is in the past. */
  void advanceTo(long newTime) {
    time = Math.max(time, newTime);
    if (engine.getNextExpiryTime(0) <= time) {
      beginBatch();
    }
  }

  void schedule(Table index, String runId, long dueTime) {
    dueWork.add(new DueWork(dueTime, nextSequence++, index, runId));
  }

  /** Removes the earliest work that is due by {@code endTime} and still in its index. */
  @Nullable DueWork pollDueWork(long endTime) {
    while (!dueWork.isEmpty() && dueWork.element().dueTime() <= endTime) {
      DueWork work = dueWork.remove();
      if (callPinned(work.runId(), run -> run.getDueTime(work.index())) <= work.dueTime()) {
        return work;
      }
    }
    return null;
  }

  CommandResult apply(Command command) {
    CommandResult refusal = CommandHandlers.validateCommand(command);
    if (refusal != null) {
      return refusal;
    }
    beginBatch();
    return callPinned(command.getRunId(), run -> applyToHandle(run, command));
  }

  private void beginBatch() {
    engine.beginBatch(
        CommandBatch.newBuilder()
            .setEarliest(time)
            .setLatest(time)
            .setPolicy(PartitionEngine.DEFAULT_POLICY)
            .build());
  }

  private CommandResult applyToHandle(RunHandle run, Command command) {
    CommandEffects effects = engine.apply(run, command);
    effects.dueIndexes().forEach(index -> schedule(index, run.getRunId(), run.getDueTime(index)));
    if (run.getDueTime(Table.LIMITED) == Long.MAX_VALUE) {
      limits.removeRun(run.getRunId());
    }
    return effects.result();
  }

  QueryResult query(Query query) {
    if (query.hasReadChanges()) {
      return readChanges(query.getReadChanges());
    }
    if (!Queries.isListing(query)) {
      return callPinned(query.getRunId(), run -> engine.query(run, query));
    }
    return QueryHandlers.listPage(
        storeChanges(), SlotRange.ALL, ListRunsHandler.addTime(query, time), engine.getContext());
  }

  private QueryResult readChanges(ReadChanges read) {
    beginBatch();
    ChangeSlice.Builder slice =
        read.hasRange()
            ? engine.createFeedScan(read.getRange()).readSlice(store)
            : ChangeSlice.newBuilder();
    FeedStatus status = engine.getFeedStatus();
    return QueryResult.newBuilder()
        .setCode(RESULT_CODE_OK)
        .setChangeSlice(
            slice.setStatus(status.toBuilder().setLineage(status.getLineage() + lineageOffset)))
        .build();
  }

  /** Makes a checkpoint, and returns the store. */
  SortedMapStore storeChanges() {
    var batch = new WriteBatch();
    engine.drainWrites(batch);
    store.write(batch);
    engine.onWritesStored();
    return store;
  }

  String getWorkflow(String runId) {
    return callPinned(runId, RunHandle::getWorkflow);
  }

  /** Returns null unless the run waits for a permit. */
  @Nullable PermitRequest findPermitRequest(String runId) {
    return callPinned(
            runId,
            run ->
                Optional.of(run)
                    .filter(handle -> handle.getDueTime(Table.LIMITED) != Long.MAX_VALUE)
                    .map(handle -> requireNonNull(handle.getRun()).record.getPermitRequest()))
        .orElse(null);
  }

  /** Returns the task of a run that has handler work. */
  Task buildTask(String runId) {
    return callPinned(
        runId,
        run -> HistoryBlocks.expandTask(requireNonNull(engine.buildTask(run, 0, 0))).build());
  }

  /** Returns the first message of an outbox that is not empty. */
  boolean hasDelivery(String runId) {
    return callPinned(runId, run -> engine.getNextDelivery(run) != null);
  }

  Delivery getNextDelivery(String runId) {
    return callPinned(runId, run -> requireNonNull(engine.getNextDelivery(run)));
  }

  /** Serves each key whose work is due, once. */
  void serveDueKeys() {
    dueWork.stream()
        .filter(work -> work.index() == Table.KEYS)
        .map(DueWork::runId)
        .distinct()
        .filter(recordId -> callPinned(recordId, key -> key.getDueTime(Table.KEYS)) <= time)
        .toList()
        .forEach(this::serveKey);
  }

  /** Makes the next deliveries of a key, or else does its maintenance. */
  void serveKey(String recordId) {
    List<KeyDelivery> deliveries =
        callPinned(
            recordId, key -> KeyFanOut.listFirstDeliveries(requireNonNull(key.getRun()), time));
    List<KeyReceipt> receipts =
        deliveries.stream()
            .map(delivery -> delivery.createReceipt(apply(delivery.command())))
            // A run defers its queued events while its reset is pending.
            .filter(Objects::nonNull)
            .toList();
    apply(KeyDelivery.createMaintenance(recordId, receipts));
  }

  RunHistory readHistory(String runId) {
    QueryResult page = readHistoryPage(runId, 0);
    if (page.getCode() != RESULT_CODE_OK) {
      throw new IllegalArgumentException("Run \"" + runId + "\" does not exist");
    }
    RunDescription run = page.getRun();
    List<HistoryEntry> entries = new ArrayList<>(page.getHistoryList());
    while (entries.size() < run.getHistoryLength()) {
      entries.addAll(readHistoryPage(runId, entries.size()).getHistoryList());
    }
    return new RunHistory(run, entries);
  }

  private QueryResult readHistoryPage(String runId, int fromPosition) {
    var read = ReadHistory.newBuilder().setFromPosition(fromPosition).setIncludePayloads(true);
    return query(Query.newBuilder().setRunId(runId).setReadHistory(read).build());
  }

  private <T> T callPinned(String runId, Function<RunHandle, T> action) {
    RunHandle run = engine.pinRun(runId);
    try {
      return action.apply(run);
    } finally {
      run.unpin();
    }
  }
}
