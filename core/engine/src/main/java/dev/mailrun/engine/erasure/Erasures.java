package dev.mailrun.engine.erasure;

import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.EraseLabels;
import dev.mailrun.protocol.Keys;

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
  public static void eraseEvents(Run run, int maxCount) {
    for (int count = 0; count < maxCount && hasUnerasedEvents(run); count++) {
      long sequence = run.record.getErasureOrBuilder().getErasedSequence() + 1;
      StoredEvent event = run.mailbox.getEvent(sequence);
      String referenceId = Keys.eraseKey(event.getReferenceId(), run.record.getInstanceId());
      run.payloads.release(event.getPayload());
      run.mailbox.setEvent(sequence, ErasedRecords.eraseEvent(event, referenceId));
      run.events.renameReference(event.getReferenceId(), referenceId);
      run.record.setPurgedSequence(Math.max(run.record.getPurgedSequence(), sequence));
      run.record.getErasureBuilder().setErasedSequence(sequence);
    }
  }

  /** Returns whether the run is erased, and other partitions may still have its labels. */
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
