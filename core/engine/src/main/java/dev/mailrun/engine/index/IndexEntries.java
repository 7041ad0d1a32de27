package dev.mailrun.engine.index;

import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_COMPLETED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_FAILED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_PARKED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_UNSPECIFIED;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.outbox.Outbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.retention.Retention;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.engine.wait.TimerEntry;
import dev.mailrun.protocol.RunStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The index keys that a run record implies. A checkpoint writes the difference between the stored
 * and the current value, so an entry that comes and goes between checkpoints costs no store write.
 */
public record IndexEntries(
    String workflow,
    RunStatus status,
    long startedAt,
    long deadLetterCount,
    @Nullable ByteString deadLetterValue,
    int timerGroup,
    long timerTime,
    long dispatchTime,
    long outboxTime,
    long purgeTime) {
  public static final List<Table> DUE_INDEXES =
      List.of(Table.TIMERS, Table.RUNNABLE, Table.PARKED, Table.OUTBOX, Table.RETENTION);
  public static final long ABSENT = Long.MAX_VALUE;

  /** The entries of a run that does not exist. */
  static final IndexEntries NONE =
      new IndexEntries(
          "",
          RUN_STATUS_UNSPECIFIED,
          0,
          0,
          null,
          TimerEntry.NO_GROUP,
          ABSENT,
          ABSENT,
          ABSENT,
          ABSENT);

  private static final byte[] EMPTY_VALUE = {};

  public static IndexEntries derive(@Nullable Run run) {
    if (run == null) {
      return NONE;
    }
    return new IndexEntries(
        run.record.getWorkflow(),
        run.isVisible() ? run.getStatus() : RUN_STATUS_UNSPECIFIED,
        run.record.getStartedAt(),
        run.record.getDeadLetterCount(),
        DeadLetterIndex.encodeValue(run),
        TimerEntry.getGroup(run),
        PartitionClock.toIndexTime(run.record, TimerEntry.getDueTime(run)),
        run.hasHandlerWork()
            ? PartitionClock.toIndexTime(run.record, run.record.getDispatchAt())
            : ABSENT,
        Outbox.hasMessage(run)
            ? PartitionClock.toIndexTime(run.record, run.record.getOutboxSince())
            : ABSENT,
        PartitionClock.toIndexTime(run.record, Retention.getPurgeTime(run)));
  }

  public long getDueTime(Table index) {
    return switch (index) {
      case TIMERS -> timerTime;
      case RUNNABLE -> status == RUN_STATUS_PARKED ? ABSENT : dispatchTime;
      case PARKED -> status == RUN_STATUS_PARKED ? dispatchTime : ABSENT;
      case OUTBOX -> outboxTime;
      case RETENTION -> purgeTime;
      default -> throw new IllegalArgumentException("Table " + index + " is not a due index");
    };
  }

  public boolean isClosed() {
    return status == RUN_STATUS_COMPLETED
        || status == RUN_STATUS_FAILED
        || status == RUN_STATUS_CANCELLED;
  }

  /** Adds the writes that turn the keys of {@code stored} into the keys of these entries. */
  public void writeChanges(IndexEntries stored, byte[] runKey, WriteBatch batch) {
    // The run may have been deleted and started again since the last checkpoint.
    boolean replaced = stored.startedAt != startedAt || !stored.workflow.equals(workflow);
    for (Table index : DUE_INDEXES) {
      boolean isTimer = index == Table.TIMERS;
      if (replaced
          || stored.getDueTime(index) != getDueTime(index)
          || (isTimer && stored.timerGroup != timerGroup)) {
        byte[] value =
            isTimer && timerGroup != TimerEntry.NO_GROUP
                ? DueIndex.encodeTimerGroup(timerGroup)
                : EMPTY_VALUE;
        replaceKey(
            index, stored.encodeDueKey(index, runKey), encodeDueKey(index, runKey), value, batch);
      }
    }
    if (replaced || stored.status != status) {
      replaceKey(
          Table.LISTING,
          stored.encodeListingKey(runKey),
          encodeListingKey(runKey),
          EMPTY_VALUE,
          batch);
    }
    if (deadLetterValue != null && !deadLetterValue.equals(stored.deadLetterValue)) {
      batch.put(Table.DEAD_LETTERS, runKey, deadLetterValue.toByteArray());
    } else if (deadLetterValue == null && stored.deadLetterValue != null) {
      batch.delete(Table.DEAD_LETTERS, runKey);
    }
  }

  private byte @Nullable [] encodeDueKey(Table index, byte[] runKey) {
    long dueTime = getDueTime(index);
    boolean byWorkflow = index == Table.RUNNABLE || index == Table.PARKED;
    return dueTime == ABSENT
        ? null
        : DueIndex.encodeKey(runKey, byWorkflow ? workflow : "", dueTime);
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
