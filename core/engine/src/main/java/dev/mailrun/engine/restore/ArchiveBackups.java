package dev.mailrun.engine.restore;

import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.archive.ArchiveLedger;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.Archive;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.RunRow;

/**
 * The rows of archived runs in a backup. Each is a record: that of ARCHIVED_RUNS as any other
 * run's, and that of ARCHIVED_HISTORIES under {@link #HISTORY_KIND}.
 */
public final class ArchiveBackups {
  /** No kind of {@link RunItems} has this number. */
  public static final int HISTORY_KIND = 460;

  private ArchiveBackups() {}

  static RunRow createRow(Table table, byte[] key, byte[] value) {
    int offset = ArchiveRows.HEADER_BYTES;
    return RunRow.newBuilder()
        .setRunId(RunKeys.decodeRunId(key))
        .setItemKind(table == Table.ARCHIVED_HISTORIES ? HISTORY_KIND : 0)
        .setValue(UnsafeByteOperations.unsafeWrap(value, offset, value.length - offset))
        .build();
  }

  /** The backup has no horizons, and its cluster may get a longer retention. */
  static void exportRecord(RunRecord.Builder record, LogContext context) {
    if (record.hasArchive()
        && record.getArchive().getHistoryTime() <= context.horizons().historyTime()) {
      record.getArchiveBuilder().clearHistoryTime().clearHistoryLength();
    }
  }

  /** Gives either record of an archived run the times that it would get in this partition. */
  static void importRecord(RunRecord.Builder record, LogContext context) {
    Archive.Builder archive = record.getArchiveBuilder();
    if (archive.getRunTime() != 0) {
      archive.setRunTime(ArchiveLedger.computeRunTime(record, context.clock()));
    }
    if (archive.getHistoryTime() != 0) {
      archive.setHistoryTime(ArchiveLedger.computeRowTime(record.getClosedAt(), context.clock()));
    }
  }
}
