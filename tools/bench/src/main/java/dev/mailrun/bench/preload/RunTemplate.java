package dev.mailrun.bench.preload;

import dev.mailrun.bench.model.ClosedRuns;
import dev.mailrun.bench.model.RunScript;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.index.ListingIndex;
import dev.mailrun.engine.item.RecordCodec;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.SortedMapStore;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.examples.ExampleWorkflows;
import dev.mailrun.examples.JourneyWorkflow;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.testkit.StoredRows;
import dev.mailrun.testkit.TestEnvironment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The rows of one run that the engine and the SDK executed, which it copies for other run IDs. A
 * copy has its own times of start and end. It keeps the times of the template's events and history
 * entries, and its instance ID, which seeds the fingerprints of the reference IDs.
 */
final class RunTemplate {
  private interface Row {
    void addCopy(byte[] runKey, long shiftMillis, WriteBatch batch);
  }

  private final List<Map.Entry<Table, Row>> rows = new ArrayList<>();

  private RunTemplate(String runId, TestEnvironment environment) {
    SortedMapStore store = StoredRows.readRows(environment);
    int runKeyBytes = RunKeys.encodeRunKey(runId).length;
    boolean hasHistory = !store.getEntries(Table.ARCHIVED_HISTORIES).isEmpty();
    for (Table table : EnumSet.complementOf(EnumSet.of(Table.ARCHIVED_CHANGES))) {
      store
          .getEntries(table)
          .forEach(
              (key, value) ->
                  rows.add(
                      Map.entry(table, createRow(table, key, value, runKeyBytes, hasHistory))));
    }
  }

  /** Executes {@code script}, whose events must leave the run open. */
  static RunTemplate executeLive(RunScript script, long startedAt) {
    TestEnvironment environment = startRun(script, startedAt);
    sendEvents(environment, script);
    return new RunTemplate(script.runId(), environment);
  }

  /** Executes the first run of {@code cohort}, and its history's purge if that has happened. */
  static RunTemplate executeClosed(RunScript script, ClosedRuns.Cohort cohort) {
    TestEnvironment environment =
        startRun(script, cohort.firstClosedAt() - ClosedRuns.LIFETIME_MILLIS);
    environment.advanceTime(Duration.ofMillis(ClosedRuns.LIFETIME_MILLIS));
    sendEvents(environment, script);
    if (!cohort.withHistory()) {
      environment.advanceTime(Duration.ofMillis(ClosedRuns.HISTORY_RETENTION_MILLIS));
    }
    return new RunTemplate(script.runId(), environment);
  }

  /** Adds the rows of a run {@code runId} that is {@code shiftMillis} later than the template. */
  void addCopy(String runId, long shiftMillis, Predicate<Table> tables, WriteBatch batch) {
    byte[] runKey = RunKeys.encodeRunKey(runId);
    for (Map.Entry<Table, Row> row : rows) {
      if (tables.test(row.getKey())) {
        row.getValue().addCopy(runKey, shiftMillis, batch);
      }
    }
  }

  private static TestEnvironment startRun(RunScript script, long startedAt) {
    // That also omits the check of determinism, which would execute each replay twice.
    var environment = new TestEnvironment(Instant.ofEpochMilli(startedAt)).allowTaskFailures();
    // With the manual clock, the replicas of a long run get the same rows on separate machines.
    var journey = new JourneyWorkflow(environment::getTime);
    environment.register(
        ExampleWorkflows.SHIPMENT, journey.defineRecordedLoop(), journey.definePlainLoop());
    environment.getClient().start(script.runId(), script.workflow(), script.input());
    return environment;
  }

  private static void sendEvents(TestEnvironment environment, RunScript script) {
    for (RunScript.Send send : script.sends()) {
      environment
          .getClient()
          .send(script.runId(), send.key(), send.payload(), ReferenceId.of(send.referenceId()));
    }
  }

  private static Row createRow(
      Table table, byte[] key, byte[] value, int runKeyBytes, boolean hasHistory) {
    return switch (table) {
      case RUNS -> (runKey, _, batch) -> batch.put(table, runKey, value);
      case ARCHIVED_RUNS, ARCHIVED_HISTORIES -> createArchivedRow(table, value, hasHistory);
      case OVERFLOW, PAYLOADS -> createItemRow(table, key, value, Short.BYTES + runKeyBytes);
      case TIMERS, RETENTION -> {
        DueIndex.Entry entry = DueIndex.decodeKey(key);
        yield (runKey, shift, batch) -> batch.put(table, copyKey(entry, runKey, shift), value);
      }
      case LISTING, ARCHIVED_COMPLETIONS -> {
        DueIndex.Entry entry = DueIndex.decodeKey(ListingIndex.removeStatus(key));
        int status = ListingIndex.decodeStatus(key);
        yield (runKey, shift, batch) ->
            batch.put(
                table,
                ListingIndex.insertStatus(copyKey(entry, runKey, shift), status),
                shiftValue(value, shift));
      }
      default -> throw new IllegalStateException("A template run has a row of table " + table);
    };
  }

  private static byte[] shiftValue(byte[] indexValue, long shiftMillis) {
    return indexValue.length == 0
        ? indexValue
        : ArchiveRows.encodeValue(
            ArchiveRows.getTime(indexValue) + shiftMillis, ArchiveRows.getBody(indexValue));
  }

  private static Row createArchivedRow(Table table, byte[] value, boolean hasHistory) {
    RunRecord template = RecordCodec.decodeRecord(ArchiveRows.getBody(value)).build();
    return (runKey, shiftMillis, batch) -> {
      long closedAt = template.getClosedAt() + shiftMillis;
      RunRecord.Builder record =
          template.toBuilder()
              .setStartedAt(template.getStartedAt() + shiftMillis)
              .setClosedAt(closedAt);
      record
          .getArchiveBuilder()
          .setRunTime(table == Table.ARCHIVED_RUNS ? closedAt : 0)
          .setHistoryTime(hasHistory ? closedAt : 0);
      batch.put(table, runKey, ArchiveRows.encodeValue(closedAt, RecordCodec.encodeRecord(record)));
    };
  }

  /** The key of an item is the slot, the length-prefixed run ID and a suffix. */
  private static Row createItemRow(Table table, byte[] key, byte[] value, int suffixOffset) {
    int suffixBytes = key.length - suffixOffset;
    return (runKey, _, batch) -> {
      int runIdBytes = runKey.length - RunKeys.SLOT_BYTES;
      ByteBuffer copy =
          ByteBuffer.allocate(Short.BYTES + runKey.length + suffixBytes)
              .put(runKey, 0, RunKeys.SLOT_BYTES)
              .putShort((short) runIdBytes)
              .put(runKey, RunKeys.SLOT_BYTES, runIdBytes)
              .put(key, suffixOffset, suffixBytes);
      batch.put(table, copy.array(), value);
    };
  }

  private static byte[] copyKey(DueIndex.Entry entry, byte[] runKey, long shiftMillis) {
    return DueIndex.encodeKey(runKey, entry.workflow(), entry.dueTime() + shiftMillis);
  }
}
