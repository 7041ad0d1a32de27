package dev.mailrun.engine.archive;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.Archive;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.item.ItemOverlay;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.ArchiveRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * An archived run, opened as an ordinary {@link Run} whose items are in memory. The run of its
 * handle is only the record in ARCHIVED_RUNS, and cannot read items.
 */
public final class ArchivedRun {
  public final Run run;
  private final Run stored;
  private final ItemOverlay items;

  /** The time of the row in ARCHIVED_HISTORIES, or 0 if none was read. */
  private final long historyTime;

  private ArchivedRun(Run stored, byte @Nullable [] history) {
    this.stored = stored;
    historyTime = history == null ? 0 : ArchiveRows.getTime(history);
    RunRecord whole = history == null ? null : decodeBody(history);
    items = ItemOverlay.createEmpty(stored.getItems());
    addItems(stored.record.getArchive());
    if (whole != null) {
      addItems(whole.getArchive());
    }
    RunRecord.Builder record = whole == null ? stored.record.clone() : whole.toBuilder();
    run = new Run(stored.runId, record.clearArchive(), items, stored.limits);
  }

  /** Opens the archived run {@code stored} with its history, for which it reads the store. */
  public static ArchivedRun open(Run stored, LogContext context) {
    byte[] value = hasHistory(stored, context) ? stored.getItems().findArchivedHistory() : null;
    // A restore may give the two rows of a run different times.
    boolean exists =
        value != null
            && ArchiveRows.hasBody(value)
            && ArchiveRows.getTime(value) > context.horizons().historyTime();
    var opened = new ArchivedRun(stored, exists ? value : null);
    // A backup stores what a restored run depends on only in the record without the history.
    if (stored.record.hasRestored() && context.rules().constrainsVersions()) {
      opened.run.record.setRestored(stored.record.getRestored());
      if (stored.record.hasBackupBuilds()) {
        opened.run.record.setBackupBuilds(stored.record.getBackupBuilds());
      }
    }
    opened.run.payloads.selectFormat(
        context.rules().usesSha256(), context.rules().storesCodecMarks());
    return opened;
  }

  /** Reads the history of {@code stored}, at the cost of an operation on all that it holds. */
  public static void prefetchHistory(Run stored) {
    byte[] value = stored.getItems().findArchivedHistory();
    long itemCount = stored.mailbox.getEventCount() + stored.record.getArchive().getHistoryLength();
    stored.getItems().addCost(itemCount, value == null ? 0 : value.length);
  }

  /** Opens {@code stored} as it is after its history has expired, which needs no read. */
  public static Run openWithoutHistory(Run stored) {
    return new ArchivedRun(stored, null).run;
  }

  /** Returns whether {@code stored} is archived with a history that has not expired. */
  public static boolean hasHistory(Run stored, LogContext context) {
    return stored.record.getArchiveOrBuilder().getHistoryTime() > context.horizons().historyTime();
  }

  private static RunRecord decodeBody(byte[] value) {
    int offset = ArchiveRows.HEADER_BYTES;
    return StoredMessages.parse(
        RunRecord.parser(), UnsafeByteOperations.unsafeWrap(value, offset, value.length - offset));
  }

  /** Returns the value of ARCHIVED_HISTORIES for a record that has its history time. */
  public static byte[] encodeHistory(RunRecord whole) {
    int sizeBytes = whole.getSerializedSize();
    byte[] value = ArchiveRows.allocateValue(whole.getArchive().getHistoryTime(), sizeBytes);
    try {
      whole.writeTo(CodedOutputStream.newInstance(value, ArchiveRows.HEADER_BYTES, sizeBytes));
    } catch (IOException e) {
      throw new UncheckedIOException("A record exceeds its computed size of " + sizeBytes, e);
    }
    return value;
  }

  /**
   * Gives the items of {@link #run} their own keys again, and deletes the archived history. The
   * caller stores the result, which replaces the other archived rows.
   */
  public Run makeMutable() {
    RunItems target = stored.getItems();
    items.writeChanges(target);
    if (historyTime != 0) {
      target.putArchivedHistory(ArchiveRows.encodeTombstone(historyTime));
    }
    return new Run(run.runId, run.record, target, run.limits);
  }

  private void addItems(Archive archive) {
    archive.getItemsList().forEach(item -> items.getChanges().put(item.getKey(), item.getValue()));
  }
}
