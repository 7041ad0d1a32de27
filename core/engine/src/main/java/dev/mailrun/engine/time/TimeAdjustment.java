package dev.mailrun.engine.time;

import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.build.BuildLedger;
import dev.mailrun.engine.command.LogContext;
import dev.mailrun.engine.deadletter.DeadLetters;
import dev.mailrun.engine.deadletter.Resends;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.record.RecordCodec;
import dev.mailrun.engine.task.KeySchemes;
import dev.mailrun.protocol.BackupChunk;
import dev.mailrun.protocol.RunRow;

/**
 * Applies the rewinds and catch-ups of a partition's log time to a run record. A stored record
 * lacks those since its last command, so whatever reads its times must adjust it first. An instance
 * is immutable, and any thread may use it.
 */
public final class TimeAdjustment {
  private final LogContext context;

  /** How far log time may still catch up. */
  private final long remainingLagMillis;

  /** A copy that nothing changes. */
  private final BuildLedger builds;

  public TimeAdjustment(LogContext context, long remainingLagMillis, BuildLedger builds) {
    this.builds = builds;
    this.context = context;
    this.remainingLagMillis = remainingLagMillis;
  }

  public LogContext getContext() {
    return context;
  }

  /** Returns whether {@code record} changed. */
  public static boolean adjustRecord(RunRecord.Builder record, LogContext context) {
    boolean rewound = Rewinds.adjustRecord(record, context);
    return Deadlines.applyCatchUp(record, context.totalCatchUpMillis()) || rewound;
  }

  /** Adjusts a copy of a stored record, unless it has changed since this object was created. */
  public void adjustCopy(RunRecord.Builder record) {
    if (record.getTotalRewindMs() <= context.rewinds().getTotalMs()) {
      adjustRecord(record, context);
    }
  }

  /**
   * Makes the records of {@code chunk} independent of the partition's counters, which a backup
   * lacks. The rows must have been stored before this object was created.
   */
  public BackupChunk exportChunk(BackupChunk chunk) {
    BackupChunk.Builder exported = chunk.toBuilder();
    for (RunRow.Builder row : exported.getRowsBuilderList()) {
      if (row.getItemKind() == 0) {
        RunRecord.Builder record = RecordCodec.decodeRecord(row.getValue().toByteArray());
        builds.exportRecord(record);
        exportRecord(record);
        KeySchemes.exportRecord(record, context);
        DeadLetters.markLettersBeforeVersion2(record, builds, context);
        Resends.exportRecord(record, context);
        row.setValue(UnsafeByteOperations.unsafeWrap(RecordCodec.encodeRecord(record)));
      }
    }
    return exported.build();
  }

  private void exportRecord(RunRecord.Builder record) {
    long totalRewindMillis = context.rewinds().getTotalMs();
    if (record.hasPurgeAt()) {
      // A purge that is early only computes its time again.
      record.setPurgeAt(
          Rewinds.subtractIfSet(
              record.getPurgeAt(), totalRewindMillis - record.getTotalRewindMs()));
    }
    adjustRecord(record, context);
    record
        .setRunnableSince(Rewinds.subtractIfSet(record.getRunnableSince(), totalRewindMillis))
        .clearTotalRewindMs();
    // A restore adds the possible lag to the deadline.
    if (record.getOpenWait().getPossibleLagMs() > remainingLagMillis) {
      record.getOpenWaitBuilder().setPossibleLagMs(remainingLagMillis);
    }
  }
}
