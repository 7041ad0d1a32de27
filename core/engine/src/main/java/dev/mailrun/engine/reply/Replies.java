package dev.mailrun.engine.reply;

import static dev.mailrun.protocol.ReplyState.REPLY_STATE_EXPIRED;
import static dev.mailrun.protocol.ReplyState.REPLY_STATE_NONE;
import static dev.mailrun.protocol.ReplyState.REPLY_STATE_PENDING;
import static dev.mailrun.protocol.ReplyState.REPLY_STATE_REPLIED;

import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.format.StoredReplies;
import dev.mailrun.engine.format.StoredRepliesOrBuilder;
import dev.mailrun.engine.item.ReplyList;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.ReplyAddress;
import dev.mailrun.protocol.ReplyState;
import dev.mailrun.protocol.SendEvent;

/**
 * Records one reply for each event, and removes replies with their history.
 *
 * <p>A handler often replies and continues as new in one commit, before the sender has asked for
 * the reply. So the replies of a generation outlive it by one to two {@link #GRACE_MILLIS}.
 */
public final class Replies {
  /** Covers the retries of a sender through several failovers. */
  static final long GRACE_MILLIS = 60_000;

  private Replies() {}

  /**
   * Stores the reply of {@code marker}, unless its event has one. It counts as history in the
   * quota.
   */
  public static void recordReply(Run run, MarkerEntry marker) {
    long sequence = marker.getValue();
    if (!run.mailbox.hasEvent(sequence)) {
      return;
    }
    StoredEvent event = run.mailbox.getEvent(sequence);
    if (event.getReplyNumber() == 0) {
      long number = run.openReplies().add(marker.getReply());
      run.mailbox.setEvent(sequence, event.toBuilder().setReplyNumber(number));
      run.record.setHistoryBytes(
          run.record.getHistoryBytes() + marker.getReply().getSerializedSize());
    }
  }

  /** Adds the address of its event to the {@code result} of a send, if it has an event. */
  public static CommandResult addAddress(CommandResult result, Run run, SendEvent send) {
    if (result.getSequence() == 0) {
      return result;
    }
    var address =
        ReplyAddress.newBuilder()
            .setRunId(run.runId)
            .setInstanceId(run.record.getInstanceId())
            .setSequence(result.getSequence())
            .setReferenceId(send.getReferenceId());
    return result.toBuilder().setReplyAddress(address).build();
  }

  public static ReplyState getState(Run run, StoredEvent event) {
    if (event.getReplyNumber() == 0) {
      return run.isClosed() ? REPLY_STATE_NONE : REPLY_STATE_PENDING;
    }
    return run.record.getHistoryPurged()
            || event.getReplyNumber() <= getCounts(run).getRemovedCount()
        ? REPLY_STATE_EXPIRED
        : REPLY_STATE_REPLIED;
  }

  /** Schedules the removal of the replies so far. */
  public static void recordContinueAsNew(Run run, long now) {
    if (run.record.hasReplies()) {
      run.record.getRepliesBuilder().setObsoleteCount(getCounts(run).getCount());
      scheduleRemoval(run.record.getRepliesBuilder(), now);
    }
  }

  /** Returns when replies of earlier generations are next due, or {@link Long#MAX_VALUE}. */
  public static long getRemovalTime(Run run) {
    StoredRepliesOrBuilder counts = getCounts(run);
    return counts.getRemovedCount() < counts.getExpiringCount() && !run.isClosed()
        ? counts.getExpiresAt()
        : Long.MAX_VALUE;
  }

  /** Returns whether replies remain of a run whose history has passed its retention. */
  public static boolean hasUnpurgedReplies(Run run) {
    return run.record.getHistoryPurged()
        && getCounts(run).getRemovedCount() < getCounts(run).getCount();
  }

  /** Removes at most {@code maxCount} of the replies that are due at the log time {@code now}. */
  public static void removeDueReplies(Run run, int maxCount, long now) {
    if (!run.record.hasReplies()) {
      return;
    }
    ReplyList replies = run.openReplies();
    for (int count = 0;
        count < maxCount && (hasUnpurgedReplies(run) || now >= getRemovalTime(run));
        count++) {
      replies.removeFirst();
    }
    scheduleRemoval(run.record.getRepliesBuilder(), now);
  }

  /** Begins the next grace period once the last has ended, so frequent generations delay none. */
  private static void scheduleRemoval(StoredReplies.Builder counts, long now) {
    long expiryTime = now + GRACE_MILLIS;
    if (counts.getRemovedCount() < counts.getExpiringCount()) {
      // A correction may have set log time back.
      counts.setExpiresAt(Math.min(counts.getExpiresAt(), expiryTime));
    } else if (counts.getRemovedCount() < counts.getObsoleteCount()) {
      counts.setExpiringCount(counts.getObsoleteCount()).setExpiresAt(expiryTime);
    }
  }

  private static StoredRepliesOrBuilder getCounts(Run run) {
    return run.record.getRepliesOrBuilder();
  }
}
