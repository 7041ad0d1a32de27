package dev.mailrun.engine.index;

import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_COMPLETED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_FAILED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_UNSPECIFIED;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.RunStatus;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The index keys that a run record implies. A checkpoint writes the difference between the stored
 * and the current value, so an entry that comes and goes between checkpoints costs no store write.
 */
public final class IndexEntries {
  public static final long ABSENT = Long.MAX_VALUE;

  private static final byte[] EMPTY_VALUE = {};

  private final IndexSchema schema;
  private final String workflow;
  private final String queueName;
  private final RunStatus status;
  private final long startedAt;

  /** The time of the rows of an archived run, and otherwise 0. */
  private final long archiveTime;

  private final boolean hasRecord;

  /** The index time of the entry in each due index of the schema, and then the groups. */
  private final long[] dueValues;

  /** Has only the tables in which the run has rows. */
  private final Map<Table, Map<ByteString, ByteString>> rowsByTable;

  /** Derives the entries of {@code run}, or those of a run that does not exist. */
  public IndexEntries(IndexSchema schema, @Nullable Run run) {
    this.schema = schema;
    workflow = run == null ? "" : run.record.getWorkflow();
    status = run == null || !run.isVisible() ? RUN_STATUS_UNSPECIFIED : run.getStatus();
    startedAt = run == null ? 0 : run.record.getStartedAt();
    archiveTime = run == null ? 0 : run.record.getArchiveOrBuilder().getRunTime();
    hasRecord = run != null;
    dueValues = new long[schema.valueCount];
    String derivedQueueName = "";
    for (int position = 0; position < schema.dueIndexes.length; position++) {
      RunIndex.ByDueTime index = schema.dueIndexes[position];
      long dueTime =
          run == null ? ABSENT : PartitionClock.toIndexTime(run.record, index.deriveDueTime(run));
      dueValues[position] = dueTime;
      if (run != null && dueTime != ABSENT && index.getTable() == Table.LIMITED) {
        derivedQueueName = index.deriveQueueName(run);
      }
      if (schema.groupPositions[position] >= 0) {
        dueValues[schema.groupPositions[position]] =
            run == null || dueTime == ABSENT ? RunIndex.ByDueTime.NO_GROUP : index.deriveGroup(run);
      }
    }
    queueName = derivedQueueName;
    rowsByTable = run == null ? Map.of() : deriveRows(schema, run);
  }

  private static Map<Table, Map<ByteString, ByteString>> deriveRows(IndexSchema schema, Run run) {
    Map<Table, Map<ByteString, ByteString>> rowsByTable = null;
    for (RunIndex.ByKey index : schema.keyIndexes) {
      Map<ByteString, ByteString> rows = index.deriveRows(run);
      if (!rows.isEmpty()) {
        rowsByTable = rowsByTable == null ? new EnumMap<>(Table.class) : rowsByTable;
        rowsByTable.put(index.getTable(), rows);
      }
    }
    return rowsByTable == null ? Map.of() : rowsByTable;
  }

  public String getWorkflow() {
    return workflow;
  }

  /** Returns the queue of the entry in LIMITED, or an empty string. */
  public String getQueueName() {
    return queueName;
  }

  /** Returns the status, which is unspecified if the run does not exist. */
  public RunStatus getStatus() {
    return status;
  }

  /** Returns the time of the rows of an archived run, and otherwise 0. */
  public long getArchiveTime() {
    return archiveTime;
  }

  /** Returns whether the run has a row in RUNS. */
  public boolean hasMutableRecord() {
    return hasRecord && archiveTime == 0;
  }

  public long getDueTime(Table index) {
    return dueValues[schema.getDuePosition(index)];
  }

  public int getGroup(Table index) {
    return getGroupAt(schema.getDuePosition(index));
  }

  private int getGroupAt(int position) {
    int groupPosition = schema.groupPositions[position];
    return groupPosition < 0 ? RunIndex.ByDueTime.NO_GROUP : (int) dueValues[groupPosition];
  }

  public Map<ByteString, ByteString> getRows(Table index) {
    return rowsByTable.getOrDefault(index, Map.of());
  }

  public boolean isClosed() {
    return status == RUN_STATUS_COMPLETED
        || status == RUN_STATUS_FAILED
        || status == RUN_STATUS_CANCELLED;
  }

  /**
   * Returns the due indexes whose entry has another time than in {@code previous}, or is renewed.
   */
  public Set<Table> listChangedDueIndexes(IndexEntries previous, List<Table> renewedIndexes) {
    Set<Table> changed = EnumSet.noneOf(Table.class);
    for (int position = 0; position < schema.dueIndexes.length; position++) {
      long dueTime = dueValues[position];
      Table table = schema.getDueTables().get(position);
      if (dueTime != ABSENT
          && (dueTime != previous.dueValues[position] || renewedIndexes.contains(table))) {
        changed.add(table);
      }
    }
    return changed;
  }

  /** Reads one value of each object that every instance has. */
  public long touchObjects() {
    return dueValues[dueValues.length - 1];
  }

  /** Adds the writes that turn the keys of {@code stored} into the keys of these entries. */
  public void writeChanges(IndexEntries stored, byte[] runKey, WriteBatch batch) {
    // The run may have been deleted and started again since the last checkpoint.
    boolean replaced = stored.startedAt != startedAt || !stored.workflow.equals(workflow);
    boolean hasOtherQueue = !stored.queueName.equals(queueName);
    for (int position = 0; position < schema.dueIndexes.length; position++) {
      int group = getGroupAt(position);
      if (replaced
          || (hasOtherQueue && schema.dueIndexes[position].getTable() == Table.LIMITED)
          || stored.dueValues[position] != dueValues[position]
          || stored.getGroupAt(position) != group) {
        replaceKey(
            schema.getDueTables().get(position),
            stored.encodeDueKey(position, runKey),
            encodeDueKey(position, runKey),
            group == RunIndex.ByDueTime.NO_GROUP ? EMPTY_VALUE : DueIndex.encodeGroup(group),
            batch);
      }
    }
    boolean moved = stored.archiveTime != archiveTime;
    if (replaced || moved || stored.status != status) {
      byte[] storedKey = stored.encodeListingKey(runKey);
      if (storedKey != null) {
        stored.deleteRow(Table.LISTING, storedKey, batch);
      }
      byte[] key = encodeListingKey(runKey);
      if (key != null) {
        putRow(Table.LISTING, key, EMPTY_VALUE, batch);
      }
    }
    if (!rowsByTable.isEmpty() || !stored.rowsByTable.isEmpty()) {
      for (RunIndex.ByKey index : schema.keyIndexes) {
        replaceRows(index.getTable(), stored, moved, batch);
      }
    }
  }

  private void replaceRows(Table table, IndexEntries stored, boolean moved, WriteBatch batch) {
    Map<ByteString, ByteString> storedRows = stored.getRows(table);
    Map<ByteString, ByteString> rows = getRows(table);
    for (ByteString key : storedRows.keySet()) {
      if (moved || !rows.containsKey(key)) {
        stored.deleteRow(table, key.toByteArray(), batch);
      }
    }
    rows.forEach(
        (key, value) -> {
          if (moved || !value.equals(storedRows.get(key))) {
            putRow(table, key.toByteArray(), value.toByteArray(), batch);
          }
        });
  }

  private void putRow(Table index, byte[] key, byte[] value, WriteBatch batch) {
    if (archiveTime == 0) {
      batch.put(index, key, value);
    } else {
      batch.put(getArchiveTable(index), key, ArchiveRows.encodeValue(archiveTime, value));
    }
  }

  private void deleteRow(Table index, byte[] key, WriteBatch batch) {
    if (archiveTime == 0) {
      batch.delete(index, key);
    } else {
      batch.put(getArchiveTable(index), key, ArchiveRows.encodeTombstone(archiveTime));
    }
  }

  private Table getArchiveTable(Table index) {
    return requireNonNull(
        ArchivedIndexes.findTable(index, status), "An archived run has a row of a mutable index");
  }

  private byte @Nullable [] encodeDueKey(int position, byte[] runKey) {
    long dueTime = dueValues[position];
    if (dueTime == ABSENT) {
      return null;
    }
    RunIndex.ByDueTime index = schema.dueIndexes[position];
    String name = index.getTable() == Table.LIMITED ? queueName : "";
    return DueIndex.encodeKey(runKey, index.isKeyedByWorkflow() ? workflow : name, dueTime);
  }

  private byte @Nullable [] encodeListingKey(byte[] runKey) {
    return status == RUN_STATUS_UNSPECIFIED
        ? null
        : ListingIndex.insertStatus(
            DueIndex.encodeKey(runKey, workflow, startedAt), status.getNumber());
  }

  private static void replaceKey(
      Table table,
      byte @Nullable [] oldKey,
      byte @Nullable [] newKey,
      byte[] value,
      WriteBatch batch) {
    if (oldKey != null) {
      batch.delete(table, oldKey);
    }
    if (newKey != null) {
      batch.put(table, newKey, value);
    }
  }
}
