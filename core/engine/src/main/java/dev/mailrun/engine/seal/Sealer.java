package dev.mailrun.engine.seal;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.block.BlockGroups;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.BlockGroup;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.SealedState;
import dev.mailrun.engine.format.SealedStateOrBuilder;
import dev.mailrun.engine.format.StoredEntry;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.history.EncodedEntry;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.PayloadStore;
import dev.mailrun.engine.item.RecordCodec;
import dev.mailrun.engine.item.SealLimits;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.Scopes;
import dev.mailrun.protocol.MailboxEvent;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the record of a long run small, by moving its older history entries and their payloads into
 * compressed blocks, and its older events into pages. No result depends on what has been moved.
 *
 * <p>A command moves what the record alone holds, so it never waits for a read. Anything else, such
 * as a backlog of events or a history from format 1, is left to the paced purges.
 *
 * <p>Replicas may have different compressors, so every decision in format 3 goes by uncompressed
 * sizes. Format 2 depends on the output of the compressor that is written in Java.
 */
public final class Sealer {
  private static final int MAX_PAGES_PER_COMMAND = 16;
  private static final int MIN_BACKLOG_EVENTS = 4;

  /** Moving an event reads and writes it, and deletes its payload or its REFERENCE key. */
  private static final int ITEMS_PER_EVENT = 4;

  private static final int BYTES_PER_ITEM = 1_024;

  private record LoadedEntry(StoredEntry stored, ByteString entry, List<StoredEvent> events) {
    long computeQuotaBytes() {
      long quotaBytes = entry.size();
      for (StoredEvent event : events) {
        quotaBytes += Mailbox.computeQuotaBytes(event);
      }
      return quotaBytes;
    }

    EncodedEntry encode(Mailbox mailbox) {
      List<MailboxEvent> outcome = new ArrayList<>(events.size());
      for (int index = 0; index < events.size(); index++) {
        outcome.add(
            mailbox
                .toMailboxEvent(stored.getEventSequences(index), events.get(index), true)
                .build());
      }
      return new EncodedEntry(entry, outcome);
    }

    int computeMaxPayloadSize() {
      int maxSize = entry.size();
      for (StoredEvent event : events) {
        maxSize = Math.max(maxSize, PayloadStore.getSize(event.getPayload()));
      }
      return maxSize;
    }
  }

  private Sealer() {}

  /** Converts a run that has become long, and moves what needs no read. */
  public static void sealAfterChange(Run run, LogContext context) {
    boolean isBacklogDue =
        run.events.unpaged.pollBacklogDue(context.now()) && context.rules().batchesBacklogs();
    if ((context.rules().sealsLongRuns() && isConversionDue(run.record, run.limits))
        || (isBacklogDue && !run.record.hasSealed())) {
      convertRun(run);
    }
    if (context.rules().usesJoinedFormat() && run.record.hasSealed()) {
      run.record.setFormatVersion(RecordCodec.JOINED_FORMAT);
    }
    moveDueItems(run, false);
    if (isBacklogDue) {
      moveBacklog(run);
    }
  }

  private static void moveBacklog(Run run) {
    if (!run.record.hasBacklog()) {
      // No commit may come to complete the block and the group, which each send would rewrite.
      sealBlock(run, loadEntries(run, false));
      run.history.closeOpenGroup();
      moveDueItems(run, false);
    }
    run.events.unpaged.extendBacklog();
  }

  /**
   * Converts a short run before it gets a history entry of {@code sizeBytes} that format 1 would
   * store outside the record, from where each task would have to read it.
   */
  public static void convertForEntry(Run run, int sizeBytes, LogContext context) {
    if (context.rules().usesJoinedFormat()
        && !run.record.hasSealed()
        && !run.payloads.fitsInList(sizeBytes)) {
      convertRun(run);
    }
  }

  private static void convertRun(Run run) {
    RunRecord.Builder record = run.record;
    record
        .setFormatVersion(RecordCodec.SEALED_FORMAT)
        .getSealedBuilder()
        .setPageEventCount(run.limits.seal().pageEventCount())
        .setUnsealedBytes(record.getHistoryBytes() + record.getReadBytes());
    record.getEventsBuilder().clearInlineBytes();
    record.getHistoryBuilder().clearInlineBytes();
  }

  public static boolean isConversionDue(RunRecord.Builder record, InlineLimits limits) {
    return !record.hasSealed()
        && record.getFinalStatusValue() == 0
        && record.getHistoryBytes() + record.getReadBytes() > limits.listBytes() / 2;
  }

  /** Returns whether {@link #sealStoredItems} has work. */
  public static boolean hasDueItems(Run run) {
    return isSealable(run)
        && (isBlockDue(run, true) || run.events.isPageDue() || run.events.fingerprints.isMoveDue());
  }

  /** Returns about how many spilled history entries the next {@link #sealStoredItems} moves. */
  public static int estimateSpilledEntryCount(Run run) {
    if (!isSealable(run) || !run.history.hasSpilled()) {
      return 0;
    }
    return (int) Math.min(run.history.getSpilledCount(), estimateBlockEntryCount(run));
  }

  private static long estimateBlockEntryCount(Run run) {
    SealLimits limits = run.limits.seal();
    long entryBytes =
        1
            + run.record.getSealedOrBuilder().getUnsealedBytes()
                / Math.max(run.history.countSealableEntries(), 1);
    return Math.min(1 + limits.getMaxBlockBytes() / entryBytes, limits.getMaxEntryCount());
  }

  /** Returns the cost, in deleted items, of the events and bytes of {@link #sealStoredItems}. */
  public static int estimateItemCount(Run run) {
    if (!hasDueItems(run)) {
      return 0;
    }
    SealedStateOrBuilder state = run.record.getSealedOrBuilder();
    double blockShare =
        isBlockDue(run, true)
            ? Math.min(
                (double) estimateBlockEntryCount(run) / run.history.countSealableEntries(), 1)
            : 0;
    long readCount = run.mailbox.getEventCount() - run.record.getUnreadCount();
    double sealedCount = blockShare * Math.max(readCount - state.getLastSealedSequence(), 0);
    double pagedCount =
        Math.min(
            sealedCount + (double) (state.getLastSealedSequence() - state.getPagedEventCount()),
            MAX_PAGES_PER_COMMAND * state.getPageEventCount());
    return (int)
        (ITEMS_PER_EVENT * (sealedCount + pagedCount)
            + blockShare * state.getUnsealedBytes() / BYTES_PER_ITEM);
  }

  /** Moves a bounded amount of what is due, and reads the store for that. */
  public static void sealStoredItems(Run run) {
    if (hasDueItems(run)) {
      moveDueItems(run, true);
      if (run.events.fingerprints.isMoveDue()) {
        run.events.fingerprints.moveToBuckets();
      }
      if (!hasDueItems(run)) {
        run.history.inlineSpilledEntries();
        run.events.inlineSpilledEvents();
      }
    }
  }

  private static boolean isSealable(Run run) {
    return run.record.hasSealed() && !run.isClosed();
  }

  private static void moveDueItems(Run run, boolean mayRead) {
    if (!isSealable(run)) {
      return;
    }
    run.history.keptEntries.removeSkipped(Scopes.getSkippedRanges(run));
    if (isBlockDue(run, mayRead)) {
      sealBlock(run, loadEntries(run, mayRead));
    }
    for (int count = 0; count < MAX_PAGES_PER_COMMAND; count++) {
      if (!run.events.isPageDue() || !(mayRead || run.events.isNextPageInline())) {
        return;
      }
      run.events.addPage();
    }
  }

  private static boolean isBlockDue(Run run, boolean needsPurge) {
    SealLimits limits = run.limits.seal();
    int entryCount = run.history.countSealableEntries();
    int factor = getBlockSizeFactor(run.record, needsPurge);

    return entryCount >= limits.getDueEntryCount()
        || (entryCount >= factor * limits.minEntryCount()
            && run.record.getSealedOrBuilder().getUnsealedBytes()
                >= (long) factor * limits.blockBytes());
  }

  /** Makes blocks larger if each costs a command, and the first, so that a short run has none. */
  private static int getBlockSizeFactor(RunRecord.Builder record, boolean needsPurge) {
    if (needsPurge) {
      // Without a backlog, one purge lets the later commands seal by themselves again.
      return record.getUnreadCount() >= MIN_BACKLOG_EVENTS ? 8 : 2;
    }
    return record.getSealedOrBuilder().getEntryCount() == 0 ? 2 : 1;
  }

  /** Returns the entries of the next block, or none if that needs a read which is not allowed. */
  private static List<LoadedEntry> loadEntries(Run run, boolean mayRead) {
    SealLimits limits = run.limits.seal();
    int entryCount = Math.min(run.history.countSealableEntries(), limits.getMaxEntryCount());
    if (!mayRead && run.history.hasSpilled()) {
      return List.of();
    }
    List<LoadedEntry> entries = new ArrayList<>(entryCount);
    for (long sizeBytes = 0;
        entries.size() < entryCount && sizeBytes <= limits.getMaxBlockBytes(); ) {
      StoredEntry stored = run.history.getUnsealedEntry(entries.size());
      if (!mayRead && stored.hasExternalId()) {
        return List.of();
      }
      List<StoredEvent> events = new ArrayList<>(stored.getEventSequencesCount());
      for (long sequence : stored.getEventSequencesList()) {
        StoredEvent event =
            mayRead || run.events.isInline(sequence) ? run.mailbox.getEvent(sequence) : null;
        if (event == null || (!mayRead && event.getPayload().getExternalId() != 0)) {
          return List.of();
        }
        events.add(event);
      }
      entries.add(new LoadedEntry(stored, run.history.loadEntryBytes(stored), events));
      sizeBytes += entries.getLast().computeQuotaBytes();
    }
    return entries;
  }

  private static void sealBlock(Run run, List<LoadedEntry> entries) {
    if (entries.isEmpty()) {
      return;
    }
    SealedState.Builder state = run.record.getSealedBuilder();
    BlockGroup.Builder sealed = BlockGroup.newBuilder();
    List<EncodedEntry> content = new ArrayList<>(entries.size());
    for (LoadedEntry loaded : entries) {
      StoredEntry stored = loaded.stored();
      // Only the last entry can be too large, because that size ends the block.
      boolean copied = loaded.computeMaxPayloadSize() <= run.limits.seal().getMaxBlockBytes();
      if (copied) {
        EncodedEntry entry = loaded.encode(run.mailbox);
        content.add(RecordCodec.hasJoinedFormat(run.record) ? entry : entry.toCanonicalEntry());
        run.history.release(stored);
      } else {
        sealed.setLastEntry(stored.toByteString());
      }
      for (int index = 0; index < stored.getEventSequencesCount(); index++) {
        long sequence = stored.getEventSequences(index);
        if (copied && !run.mailbox.sealPayload(sequence, loaded.events().get(index))) {
          sealed.addRetainedSequences(sequence);
        }
        state.setLastSealedSequence(Math.max(state.getLastSealedSequence(), sequence));
      }
      BlockGroups.addUnsealedBytes(run.record, -loaded.computeQuotaBytes());
    }
    if (!content.isEmpty()) {
      run.history.keptEntries.copyFromBlock(content, Scopes.getSkippedRanges(run));
      sealed.addBlocks(EncodedEntry.encodeBlock(content));
    }
    run.history.replaceFirstUnsealed(entries.size(), sealed.build());
  }
}
