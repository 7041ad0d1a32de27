package dev.mailrun.engine.erasure;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.record.Identifiers;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.EraseLabels;
import dev.mailrun.protocol.FeedLink;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Slots;

/**
 * The stages of an erasure. The first command erases the record. Purges then delete the history and
 * the replies and erase the events, while the outbox has the labels removed from the change feed.
 */
public final class Erasures {
  private Erasures() {}

  /** Begins to erase a closed run that has no dead letter and no pending delivery. */
  public static void beginErasure(Run run, long now) {
    run.history.discardAll();
    ErasedRecords.eraseRecord(run);
    run.record.setHistoryPurged(true).getErasureBuilder().setErasedAt(now).setIsPending(true);
  }

  public static boolean isPending(Run run) {
    return run.record.getErasureOrBuilder().getIsPending();
  }

  public static boolean hasUnerasedEvents(Run run) {
    return isPending(run)
        && run.record.getErasureOrBuilder().getErasedSequence() < run.mailbox.getEventCount();
  }

  /** Erases at most {@code maxCount} further events. No history entry may refer to them. */
  public static void eraseEvents(Run run, int maxCount, LogContext context) {
    for (int count = 0; count < maxCount && hasUnerasedEvents(run); count++) {
      long sequence = run.record.getErasureOrBuilder().getErasedSequence() + 1;
      StoredEvent event = run.mailbox.getEvent(sequence);
      String referenceId = Keys.eraseKey(event.getReferenceId(), run.record.getInstanceId());
      if (context.rules().scrubsKeysAtErasure()) {
        addKeyLink(run, event.getReferenceId());
      }
      run.payloads.release(event.getPayload());
      run.mailbox.setEvent(sequence, ErasedRecords.eraseEvent(event, referenceId));
      run.events.renameReference(event.getReferenceId(), referenceId);
      run.record.setPurgedSequence(Math.max(run.record.getPurgedSequence(), sequence));
      run.record.getErasureBuilder().setErasedSequence(sequence);
    }
  }

  /**
   * The log and the queue of a key may have had the payload. A link without a row makes its
   * partition scrub its disks. It goes first, because the outbox may be delivering the last link.
   */
  private static void addKeyLink(Run run, String referenceId) {
    String key = Keys.parseReference(referenceId).key();
    if (!key.isEmpty()) {
      int slot = Slots.computeSlot(Keys.formatRecordId(key));
      if (run.record.getFeedLinksList().stream().noneMatch(link -> link.getSlot() == slot)) {
        run.record.addFeedLinks(0, FeedLink.newBuilder().setSlot(slot));
      }
    } else if (Identifiers.isResendReferenceId(referenceId)
        && run.record.getFeedLinksList().stream().noneMatch(FeedLink::getScrubsAllPartitions)) {
      // The reference ID does not name the key that may have had the dead letter.
      run.record.addFeedLinks(
          0,
          FeedLink.newBuilder().setSlot(Slots.computeSlot(run.runId)).setScrubsAllPartitions(true));
    }
  }

  /**
   * Returns whether the run is erased, and other partitions may still have its labels or payloads.
   */
  public static boolean hasLabelsInFeed(Run run) {
    return run.record.getFeedLinksCount() > 0 && run.record.hasErasure();
  }

  /** Returns the next request of a run that {@link #hasLabelsInFeed}. */
  public static EraseLabels createLabelRequest(Run run) {
    return EraseLabels.newBuilder()
        .setRunId(run.runId)
        .setInstanceId(run.record.getInstanceId())
        .setLink(run.record.getFeedLinksList().getLast())
        .build();
  }

  /** Records the answer to {@link #createLabelRequest}. */
  public static void recordRemainingRow(Run run, long rowNumber) {
    int index = run.record.getFeedLinksCount() - 1;
    if (rowNumber == 0) {
      run.record.removeFeedLinks(index);
    } else {
      run.record.getFeedLinksBuilder(index).setRowNumber(rowNumber);
    }
  }
}
