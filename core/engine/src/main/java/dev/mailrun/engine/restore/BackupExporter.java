package dev.mailrun.engine.restore;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.build.BuildLedger;
import dev.mailrun.engine.build.LastBuilds;
import dev.mailrun.engine.build.RestoredVersions;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.item.RecordCodec;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.engine.wait.EventDeadlines;
import dev.mailrun.protocol.BackupChunk;
import dev.mailrun.protocol.RunRow;
import java.util.List;

/**
 * Makes stored records independent of their partition's metadata, which a backup lacks. An instance
 * is immutable, and any thread may use it.
 */
public final class BackupExporter {
  private final LogContext context;
  private final BuildLedger builds;
  private final LastBuilds sourceBuilds;

  public BackupExporter(LogContext context, BuildLedger builds, LastBuilds sourceBuilds) {
    this.sourceBuilds = sourceBuilds;
    this.context = context;
    this.builds = builds.createCopy();
  }

  /** Exports stored rows, except the archived ones that have expired since they were read. */
  public BackupChunk exportRows(List<Mutation> rows) {
    BackupChunk.Builder chunk = BackupChunk.newBuilder();
    rows.stream()
        .filter(row -> !isExpired(row))
        .map(RunRowReader::createRow)
        .forEach(chunk::addRows);
    return exportChunk(chunk.build());
  }

  private boolean isExpired(Mutation row) {
    return ArchiveRows.isArchiveTable(row.table())
        && ArchiveRows.getTime(requireNonNull(row.value()))
            <= (row.table() == Table.ARCHIVED_HISTORIES
                ? context.horizons().historyTime()
                : context.horizons().runTime());
  }

  /** The rows of {@code chunk} must have been stored before this object was created. */
  public BackupChunk exportChunk(BackupChunk chunk) {
    BackupChunk.Builder exported = chunk.toBuilder();
    for (RunRow.Builder row : exported.getRowsBuilderList()) {
      if (row.getItemKind() == 0) {
        RunRecord.Builder record = RecordCodec.decodeRecord(row.getValue().toByteArray());
        RestoredVersions.exportRecord(record, sourceBuilds, context.policy());
        ArchiveBackups.exportRecord(record, context);
        EventDeadlines.exportRecord(record, context);
        builds.exportRecord(record);
        context.upgrader().exportRecord(record, context.clock());
        context.clock().exportRecord(record);
        row.setValue(UnsafeByteOperations.unsafeWrap(RecordCodec.encodeRecord(record)));
      }
    }
    return exported.build();
  }
}
