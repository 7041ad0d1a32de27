package dev.mailrun.engine.retention;

import dev.mailrun.engine.archive.ArchiveLedger;
import dev.mailrun.engine.child.ChildStops;
import dev.mailrun.engine.child.Children;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.DeadLetters;
import dev.mailrun.engine.deadletter.LastReads;
import dev.mailrun.engine.deadletter.ReadSearches;
import dev.mailrun.engine.deadletter.ResendWatches;
import dev.mailrun.engine.deadletter.UnreadEvents;
import dev.mailrun.engine.erasure.Erasures;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.lifecycle.StartConflicts;
import dev.mailrun.engine.outbox.Outbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.reply.Replies;
import dev.mailrun.engine.reset.Resets;
import dev.mailrun.engine.seal.Sealer;
import dev.mailrun.engine.time.Millis;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.PurgeRun;
import java.util.function.BooleanSupplier;
import java.util.function.LongBinaryOperator;

/**
 * The paced background work of a run, done a bounded amount per {@link PurgeRun}: sealing, deleting
 * earlier generations, and archiving. A run that cannot be archived loses its history and payloads
 * after the history retention, and at last the rest.
 */
public final class Retention {
  private static final int MAX_ITEMS_PER_STAGE = 256;

  private Retention() {}

  /** Updates the time of the run's RETENTION entry after a change. */
  public static void updateSchedule(Run run, LogContext context) {
    RunRecord.Builder record = run.record;
    if (record.hasReadSearch()) {
      // A new time announces the entry to the leader, even if a backlog holds the earlier one.
      record.setPurgeAt(context.now());
      return;
    }
    long purgeAt =
        hasUnfinishedWork(run)
            ? Math.min(getPurgeTime(run), context.now())
            : Math.min(
                Math.min(computeExpiryTime(run, context), Replies.getRemovalTime(run)),
                Archiver.computeArchiveTime(run, context));
    setPurgeTime(run, Math.min(purgeAt, ResendWatches.computeCheckTime(run, context)));
  }

  static void setPurgeTime(Run run, long purgeTime) {
    if (purgeTime == Long.MAX_VALUE) {
      run.record.clearPurgeAt();
    } else {
      run.record.setPurgeAt(purgeTime);
    }
  }

  /** Returns whether the retention has become shorter since the last change of {@code run}. */
  static boolean isExpiryScheduledLate(Run run, LogContext context) {
    return Math.min(computeExpiryTime(run, context), ResendWatches.computeCheckTime(run, context))
        < getPurgeTime(run);
  }

  static long getPurgeTime(Run run) {
    return run.record.hasPurgeAt() ? run.record.getPurgeAt() : Long.MAX_VALUE;
  }

  /** Tells a client for how long {@code result} of a closed run holds for its lost attempts. */
  public static CommandResult addRemainingRetention(
      CommandResult result, Run run, LogContext context) {
    if (!run.isClosed() || !context.rules().reportsRemainingRetention()) {
      return result;
    }
    long now = context.now();
    RunRecord.Builder record = run.record;
    long acknowledgedAt = record.getDeadLetterCount() > 0 ? now : record.getAcknowledgedAt();
    // The sum ignores corrections of time, which only extend the retention, so it is a lower bound.
    long expiryTime =
        computeRunExpiryTime(
            run,
            Math.min(record.getClosedAt(), now),
            acknowledgedAt,
            context.policy(),
            Millis::addSaturated);
    return result.toBuilder().setRemainingRetentionMs(Math.max(expiryTime - now, 0)).build();
  }

  public static int estimateItemCount(Run run) {
    if (run.record.hasReadSearch()) {
      return ReadSearches.MAX_SEARCHED_ITEMS;
    }
    boolean touchesItems =
        run.isClosed()
            || Replies.getRemovalTime(run) != Long.MAX_VALUE
            || run.history.hasDiscarded()
            || LastReads.hasObsoleteDrainedEvents(run)
            || Children.hasObsoleteOutcomes(run);
    long itemCount = run.mailbox.getEventCount() + run.history.getSpilledCount();
    // One history entry, and one scan of the mailbox, can have that many events.
    return Sealer.estimateItemCount(run)
        + (touchesItems ? (int) Math.min(itemCount, Limits.MAX_OUTCOME_EVENTS) : 0);
  }

  /**
   * Does the work that is due at the log time {@code now}, and returns whether only the record
   * remains to be deleted.
   */
  static boolean purgeRun(Run run, long now, LogContext context) {
    ResendWatches.beginDueCheck(run, now, context);
    if (context.rules().deletesSmallRunsAtOnce()
        && run.hasOnlyRecordKey()
        && now >= computeExpiryTime(run, true, context)) {
      return true;
    }
    return purgeItems(run, now, context, () -> now >= computeExpiryTime(run, context));
  }

  /** Does all purges that end the history retention of a run that only awaits its expiry. */
  static void purgeWholeHistory(Run run, LogContext context) {
    while (!run.record.getHistoryPurged() || hasUnfinishedWork(run)) {
      purgeItems(run, context.now(), context, () -> !run.record.getHistoryPurged());
    }
  }

  /** Does all purges that follow those of {@link #purgeWholeHistory}. */
  static void deleteAllItems(Run run, LogContext context) {
    while (!purgeItems(run, context.now(), context, () -> true)) {}
  }

  /** Returns whether a closed run has no work left but a purge that is not yet due. */
  static boolean isOnlyAwaitingExpiry(Run run, LogContext context) {
    return computeExpiryTime(run, true, context) != Long.MAX_VALUE
        && context.now() < computeExpiryTime(run, context)
        && !hasUnfinishedWork(run);
  }

  /** {@code isExpired} concerns the history or, once that is purged, the run. */
  private static boolean purgeItems(
      Run run, long now, LogContext context, BooleanSupplier isExpired) {
    Resets.finishPendingReset(run, context);
    RunRecord.Builder record = run.record;
    ReadSearches.continueSearch(run, context);
    UnreadEvents.findNextForward(run);
    Children.discardObsoleteOutcomes(run);
    ChildStops.refillBatch(run);
    LastReads.purgeObsoleteDrainedEvents(run, MAX_ITEMS_PER_STAGE);
    if (!record.getHistoryPurged() && isExpired.getAsBoolean()) {
      run.history.discardAll();
      StartConflicts.retainInputDigest(run, context);
      run.payloads.release(record.getInput());
      record.clearInput().clearArchive().setHistoryPurged(true);
      if (record.hasReset()) {
        record.getResetBuilder().clearFailure();
      }
    }
    if (run.history.hasDiscarded()) {
      run.history.deleteDiscarded(MAX_ITEMS_PER_STAGE);
    } else {
      Sealer.sealStoredItems(run);
    }
    Replies.removeDueReplies(run, MAX_ITEMS_PER_STAGE, now);
    if (!record.getHistoryPurged()
        || run.history.hasDiscarded()
        || Replies.hasUnpurgedReplies(run)) {
      return false;
    }
    if (Erasures.isPending(run)) {
      Erasures.eraseEvents(run, MAX_ITEMS_PER_STAGE);
      return false;
    }
    if (!record.getDeleting() && !isExpired.getAsBoolean()) {
      purgePayloads(run);
      return false;
    }
    return deleteItems(run, context);
  }

  static boolean hasUnfinishedWork(Run run) {
    return Erasures.hasUnerasedEvents(run)
        || Resets.isPendingResetDecided(run)
        || run.history.hasDiscarded()
        || Sealer.hasDueItems(run)
        || run.record.getDeleting()
        || hasUnpurgedPayloads(run)
        || Replies.hasUnpurgedReplies(run)
        || LastReads.hasObsoleteDrainedEvents(run)
        || Children.hasObsoleteOutcomes(run)
        || ChildStops.isRefillDue(run)
        || UnreadEvents.isSearchingForForward(run);
  }

  /** Returns when the history expires or, if it is already purged, when the run does. */
  private static long computeExpiryTime(Run run, LogContext context) {
    return computeExpiryTime(run, run.record.getHistoryPurged(), context);
  }

  private static long computeExpiryTime(Run run, boolean ofWholeRun, LogContext context) {

    RunRecord.Builder record = run.record;
    if (!run.isClosed() || hasPendingDeliveries(run) || Erasures.isPending(run)) {
      return Long.MAX_VALUE;
    }
    if (!ofWholeRun) {
      return context.computeExpiryTime(
          record.getClosedAt(), ArchiveLedger.getHistoryRetentionMillis(context.policy()));
    }
    return record.getDeadLetterCount() > 0 || ResendWatches.hasWatch(run)
        ? Long.MAX_VALUE
        : computeRunExpiryTime(
            run,
            record.getClosedAt(),
            record.getAcknowledgedAt(),
            context.policy(),
            context::computeExpiryTime);
  }

  /** Returns whether a closed run has messages for others, or may yet find some. */
  static boolean hasPendingDeliveries(Run run) {
    return run.hasPendingReset()
        || run.record.hasReadSearch()
        || Outbox.hasMessage(run)
        || ChildStops.isRefillDue(run)
        || UnreadEvents.isSearchingForForward(run);
  }

  /** Ends the pending erasure of {@code run} if nothing remains to be erased. */
  public static void finishErasureIfComplete(Run run) {
    if (!hasUnfinishedWork(run) && !Erasures.hasLabelsInFeed(run)) {
      run.record.getErasureBuilder().clearIsPending().clearErasedSequence();
    }
  }

  private static long computeRunExpiryTime(
      Run run,
      long closedAt,
      long acknowledgedAt,
      PartitionPolicy policy,
      LongBinaryOperator computeEnd) {
    long retentionMillis = policy.getRunRetentionMs();
    return Math.max(
        computeEnd.applyAsLong(Math.max(closedAt, run.record.getResentAt()), retentionMillis),
        computeEnd.applyAsLong(
            acknowledgedAt,
            Math.min(retentionMillis, getAcknowledgementRetentionMillis(run, policy))));
  }

  /**
   * Only the record leads an erasure to the labels in the change feed. So it must outlive the
   * change of an acknowledgement, which can come after the run retention.
   */
  static long getAcknowledgementRetentionMillis(Run run, PartitionPolicy policy) {
    return Math.max(
        Limits.ACKNOWLEDGEMENT_RETENTION_MILLIS,
        run.record.getFeedLinksCount() == 0 ? 0 : ArchiveLedger.getHistoryRetentionMillis(policy));
  }

  private static boolean hasUnpurgedPayloads(Run run) {
    return run.record.getHistoryPurged()
        && run.record.getPurgedSequence() < run.mailbox.getEventCount();
  }

  private static void purgePayloads(Run run) {
    for (int count = 0; count < MAX_ITEMS_PER_STAGE && hasUnpurgedPayloads(run); count++) {
      run.record.setPurgedSequence(
          run.events.skipEventsWithoutPayload(run.record.getPurgedSequence()));
      if (!hasUnpurgedPayloads(run)) {
        return;
      }
      long sequence = run.record.getPurgedSequence() + 1;
      StoredEvent event = run.mailbox.getEvent(sequence);
      if (!DeadLetters.isUnacknowledged(run, sequence, event)) {
        run.mailbox.purgePayload(sequence, event);
      }
      run.record.setPurgedSequence(sequence);
    }
  }

  private static boolean deleteItems(Run run, LogContext context) {
    run.record.setDeleting(true);
    if (!run.mailbox.deleteAll(
        MAX_ITEMS_PER_STAGE, context.rules().limitsQueueDeletionsSeparately())) {
      return false;
    }
    run.payloads.release(run.record.getResult());
    run.payloads.release(run.record.getFailure());
    run.payloads.release(run.record.getStatusValue());
    return true;
  }
}
