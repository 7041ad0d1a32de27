package dev.mailrun.engine;

import static dev.mailrun.engine.Commands.createStart;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_STARTED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandEffects;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.DeadLetterIndex;
import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.SealLimits;
import dev.mailrun.engine.restore.RunRowReader;
import dev.mailrun.engine.retention.SweepPage;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DeadLetter;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.ListDeadLetters;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RestoreAction;
import dev.mailrun.protocol.RestoreStep;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** An engine with its store, a manual log time, and the leader's background work on demand. */
public final class TestPartition {
  public static final long START_TIME = 1_800_000_000_000L;

  /** Spills nearly everything, so that short tests reach the paths of long runs. */
  public static final InlineLimits TINY_LIMITS =
      new InlineLimits(8, 0, 80, 1, new SealLimits(8, 1, 120, 2, 4));

  public record Notification(Table index, String runId, long dueTime) {}

  public final CountingStore store = new CountingStore();
  public final List<Notification> notifications = new ArrayList<>();
  public final List<String> closedRunIds = new ArrayList<>();
  public PartitionEngine engine;
  public long now = START_TIME;
  public long uncertaintyMillis;
  public long possibleLagMillis;
  public boolean isLagDisputed;
  public long correctionEpoch;
  public long timeEpoch;
  public long timeCorrectionMillis;
  public long deadLetterCount;

  /** Replaces the engine before each command, so that all state must come from the store. */
  public boolean restartsBeforeCommands;

  private final InlineLimits limits;
  private final Migration migration;
  private ByteString metadata = ByteString.EMPTY;
  private WriteBatch inFlightBatch;

  public TestPartition(InlineLimits limits) {
    this(limits, PartitionEngine.STATE_MACHINE_VERSION, Migration.NONE);
  }

  public TestPartition(InlineLimits limits, int stateMachineVersion, Migration migration) {
    this.migration = migration;
    this.limits = limits;
    openEngine(SlotRange.ALL);
    setPolicy(
        PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(stateMachineVersion));
  }

  void recordNotification(Table index, RunHandle run) {
    notifications.add(new Notification(index, run.getRunId(), run.getDueTime(index)));
  }

  /** Applies a command of the current batch, and records its effects. */
  public CommandResult applyToHandle(RunHandle run, Command command) {
    deadLetterCount -= (run.getRun() == null ? 0 : run.getRun().record.getDeadLetterCount());
    CommandEffects effects = engine.apply(run, command);
    deadLetterCount += (run.getRun() == null ? 0 : run.getRun().record.getDeadLetterCount());
    effects.dueIndexes().forEach(index -> recordNotification(index, run));
    if (effects.closedRun()) {
      closedRunIds.add(run.getRunId());
    }
    return effects.result();
  }

  public TestRun getRun(String runId) {
    return new TestRun(this, runId);
  }

  public TestRun startRun(String runId) {
    TestRun run = getRun(runId);
    assertThat(run.start(createStart("shipment")).getCode()).isEqualTo(RESULT_CODE_STARTED);
    return run;
  }

  public void setPolicy(PartitionPolicy.Builder policy) {
    engine.beginBatch(CommandBatch.newBuilder().setEarliest(now).setPolicy(policy).build());
  }

  public CommandResult apply(Command command) {
    assertThat(CommandHandlers.validateCommand(command)).isNull();
    if (restartsBeforeCommands) {
      restart(SlotRange.ALL);
    }
    beginBatch();
    return callPinned(command.getRunId(), handle -> applyToHandle(handle, command));
  }

  public void beginBatch() {
    engine.beginBatch(
        CommandBatch.newBuilder()
            .setEarliest(now)
            .setLatest(now + uncertaintyMillis)
            .setPossibleLagMs(possibleLagMillis)
            .setLagIsDisputed(isLagDisputed)
            .setCorrectionEpoch(correctionEpoch)
            .setTimeEpoch(timeEpoch)
            .setTimeCorrectionMs(timeCorrectionMillis)
            .build());
  }

  /**
   * Applies the first entry of the next time epoch, in which time has changed by {@code millis}.
   */
  public void correctTime(long millis) {
    now += millis;
    correctionEpoch++;
    beginBatch();
  }

  public <T> T callPinned(String runId, Function<RunHandle, T> action) {
    RunHandle handle = engine.pinRun(runId);
    try {
      return action.apply(handle);
    } finally {
      handle.unpin();
    }
  }

  /** Drains the engine, but leaves the batch invisible until {@link #finishCheckpoint}. */
  public WriteBatch beginCheckpoint() {
    finishCheckpoint();
    inFlightBatch = new WriteBatch();
    metadata = engine.drainWrites(inFlightBatch);
    inFlightBatch.compressRecords();
    return inFlightBatch;
  }

  void finishCheckpoint() {
    if (inFlightBatch != null) {
      store.write(inFlightBatch);
      inFlightBatch = null;
      engine.onWritesStored();
    }
  }

  public WriteBatch writeCheckpoint() {
    WriteBatch batch = beginCheckpoint();
    finishCheckpoint();
    return batch;
  }

  public void restart(SlotRange slots) {
    writeCheckpoint();
    openEngine(slots);
  }

  /** Returns the first chunk of a backup. */
  public List<RunRow> exportRows() {
    writeCheckpoint();
    var chunk = new RunRowReader(store, List.of(SlotRange.ALL)).readChunk();
    return engine.createBackupExporter().exportChunk(chunk).getRowsList();
  }

  /** Loads the rows of a backup of {@code backupVersion}, and leaves the timeouts held. */
  public void restoreRows(List<RunRow> rows, int backupVersion) {
    setPolicy(
        engine.getPolicy().toBuilder()
            .setTimeoutsHeld(true)
            .setRestored(engine.getPolicy().getStateMachineVersion() >= 4));
    var step = RestoreStep.newBuilder().setBackupId("b1").setStateMachineVersion(backupVersion);
    applyRestoreStep("any", step.setAction(RestoreAction.RESTORE_ACTION_BEGIN));
    for (RunRow row : rows) {
      applyRestoreStep(
          row.getRunId(), step.setAction(RestoreAction.RESTORE_ACTION_LOAD_ROW).setRow(row));
    }
    applyRestoreStep("any", step.setAction(RestoreAction.RESTORE_ACTION_FINISH).clearRow());
  }

  void applyRestoreStep(String runId, RestoreStep.Builder step) {
    assertThat(getRun(runId).apply(Command.newBuilder().setRestore(step)).getCode())
        .isEqualTo(RESULT_CODE_OK);
  }

  /**
   * Does all due deliveries, purges and expiries, found through the stored indexes as a leader
   * finds them.
   */
  public void runBackgroundWork() {
    for (int round = 0; round < 10_000; round++) {
      if (engine.getNextExpiryTime(0) <= now + engine.getTotalRewindMillis()) {
        beginBatch();
      }
      List<String> senderIds = findDueRunIds(Table.OUTBOX);
      List<String> purgedIds = findDueRunIds(Table.RETENTION);
      if (senderIds.isEmpty() && purgedIds.isEmpty()) {
        return;
      }
      senderIds.forEach(runId -> getRun(runId).deliverNextIfPending());
      purgedIds.forEach(runId -> getRun(runId).purge());
    }
    throw new AssertionError("Background work remains after 10,000 rounds");
  }

  /** Does the sweep as a leader does, if one is due. */
  public void sweep() {
    writeCheckpoint();
    if (engine.countUnsweptSlots() == 0) {
      return;
    }
    LogContext context = engine.getContext();
    SweepPage page =
        SweepPage.readPage(
            store,
            Slots.encodeKeyPrefix(0),
            Slots.COUNT,
            limits,
            context.upgrader(),
            run -> SweepPage.isScheduleLate(run, context));
    var purge =
        PurgeRun.newBuilder()
            .setConvertsOnly(true)
            .setScannedForUpgrades(true)
            .setSweepNumber(engine.getSweepNumber());
    page.runIds().forEach(runId -> getRun(runId).apply(Command.newBuilder().setPurge(purge)));
    getRun("any").apply(Command.newBuilder().setPurge(purge.setSweptEndSlot(page.getEndSlot())));
  }

  public List<String> findDueRunIds(Table index) {
    writeCheckpoint();
    return store.getDueEntries(index).stream()
        .filter(entry -> entry.dueTime() <= now + engine.getTotalRewindMillis())
        .map(DueIndex.Entry::runId)
        .toList();
  }

  public List<DeadLetter> listDeadLetters(int pageSize) {
    return listPages(
            cursor ->
                Query.newBuilder()
                    .setListDeadLetters(
                        ListDeadLetters.newBuilder().setLimit(pageSize).setCursor(cursor)))
        .flatMap(page -> page.getDeadLettersList().stream())
        .toList();
  }

  public long countIndexedDeadLetters() {
    writeCheckpoint();
    long letterCount = 0;
    try (var cursor = store.openCursor(Table.DEAD_LETTERS, Slots.encodeKeyPrefix(Slots.COUNT))) {
      for (boolean valid = cursor.seek(new byte[0]); valid; valid = cursor.next()) {
        letterCount += DeadLetterIndex.countDeadLetters(store, cursor);
      }
    }
    return letterCount;
  }

  public List<String> listRunIds(ListRuns.Builder filter) {
    return listRuns(filter).stream().map(RunDescription::getRunId).toList();
  }

  public List<RunDescription> listRuns(ListRuns.Builder filter) {
    return listPages(cursor -> Query.newBuilder().setListRuns(filter.setCursor(cursor)))
        .flatMap(page -> page.getRunsList().stream())
        .toList();
  }

  /** Follows the cursors as if the slots belonged to two partitions. */
  private Stream<QueryResult> listPages(Function<ListCursor, Query.Builder> createQuery) {
    writeCheckpoint();
    int halfCount = Slots.COUNT / 2;
    List<QueryResult> pages = new ArrayList<>();
    QueryResult page = QueryResult.getDefaultInstance();
    do {
      int firstSlot = page.getNextCursor().getSlot() / halfCount * halfCount;
      Query query = createQuery.apply(page.getNextCursor()).build();
      assertThat(QueryHandlers.validateQuery(query)).isNull();
      page =
          QueryHandlers.listPage(
              store, new SlotRange(firstSlot, firstSlot + halfCount), query, engine.getContext());
      assertThat(page.getCode()).isEqualTo(RESULT_CODE_OK);
      pages.add(page);
    } while (page.hasNextCursor());
    return pages.stream();
  }

  private void openEngine(SlotRange slots) {
    engine = new PartitionEngine(slots, metadata, store, 1 << 20, limits, migration);
  }
}
