package dev.mailrun.engine.context;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.SendEvent;
import java.util.Map;

/**
 * The points at which log entries of an earlier state machine version have another effect. The
 * default of each method is the present rule, and the migration module overrides it. Instances are
 * immutable.
 *
 * <p>Replicas of two releases apply one log and copy each other's rows, so the effect of a released
 * version never changes. A new rule for an existing command therefore needs a method here.
 */
public interface EarlierLogRules {
  EarlierLogRules NONE = new EarlierLogRules() {};

  /** Returns whether the record holds the events of the last event wait or closeMailbox. */
  default boolean tracksLastReads() {
    return true;
  }

  /** Returns whether runs store and pass on {@code Payload.codec_unknown}. */
  default boolean storesCodecMarks() {
    return true;
  }

  /** Returns whether the record holds the sequence of its first dead letter. */
  default boolean tracksFirstDeadLetter() {
    return true;
  }

  /** Returns whether a repeated start is compared with the first, of which a digest is kept. */
  default boolean detectsStartConflicts() {
    return true;
  }

  /** Returns whether a repeated request is told that too little remains to compare it. */
  default boolean reportsUnknownConflicts() {
    return true;
  }

  /** Returns whether continue-as-new discards the unread outcomes of children. */
  default boolean discardsObsoleteOutcomes() {
    return true;
  }

  /** Returns whether an outbox chooses the instance IDs of the runs that it starts. */
  default boolean derivesInstanceIds() {
    return true;
  }

  /** Returns whether a run is converted to the sealed format when it becomes long. */
  default boolean sealsLongRuns() {
    return true;
  }

  /** Returns whether the record holds the ID of the last commit of a continuing task. */
  default boolean recordsLastCommit() {
    return true;
  }

  /** Returns whether a parked run may be retried early without postponing its next task. */
  default boolean allowsEarlyRetries() {
    return true;
  }

  /** Returns whether a failed task leaves the time since which its run is runnable. */
  default boolean keepsRunnableSinceAtFailure() {
    return true;
  }

  /** Returns whether a handler cannot outlast its cancellation by waiting or continuing as new. */
  default boolean stopsIgnoredCancellations() {
    return true;
  }

  /** Returns whether the quota counts the earlier sends of the same request. */
  default boolean reservesPrecedingBytes() {
    return true;
  }

  /** Returns whether a refusal sets {@code CommandResult.exceeds_quota_alone}. */
  default boolean marksQuotaRefusals() {
    return true;
  }

  /** Returns whether the last forward makes a follow-up run runnable even if it is not accepted. */
  default boolean endsForwardingOnRefusal() {
    return true;
  }

  /** Returns whether a purge has one limit for events and another for name queues. */
  default boolean limitsQueueDeletionsSeparately() {
    return true;
  }

  /** Returns whether a run stores the key scheme of its next generation and descendants. */
  default boolean recordsKeySchemeDecisions() {
    return true;
  }

  /** Returns whether a run stores the builds that crashed on it or could not decode it. */
  default boolean recordsFailedBuilds() {
    return true;
  }

  /** Returns whether the quota spares partial commits and announcements of at-most-once steps. */
  default boolean defersParking() {
    return true;
  }

  /** Returns whether the quota spares a commit that has neither an entry nor an end. */
  default boolean parksOnlyAfterProgress() {
    return true;
  }

  /**
   * Returns whether a reset keeps the versions of what it discards and accepts a parked run, and a
   * resume allows a decoding error after a lost task.
   */
  default boolean constrainsVersions() {
    return true;
  }

  /** Returns whether a resume leaves the time since which its run is runnable. */
  default boolean keepsRunnableSinceAtResume() {
    return true;
  }

  /** Returns whether the partition stores when the cluster's last timeout hold ended. */
  default boolean recordsHoldReleases() {
    return true;
  }

  /** Returns whether a resume ends backoffs too, and reports if it had no effect. */
  default boolean endsBackoffsAtResume() {
    return true;
  }

  /** Returns whether a run records what a reset needs, and a failed one takes child outcomes. */
  default boolean preparesResets() {
    return true;
  }

  /** Returns whether a reset removes a status value that the discarded entries have published. */
  default boolean removesDiscardedStatusValues() {
    return true;
  }

  /** Returns whether the sweep starts again when stored due times may have become too late. */
  default boolean restartsSweeps() {
    return true;
  }

  /**
   * Returns whether a name that is due between two holds closes, whatever the times of the holds.
   */
  default boolean recordsClosings() {
    return true;
  }

  /** Returns whether an erasure makes all partitions scrub their disks. */
  default boolean scrubsAllPartitions() {
    return true;
  }

  /** Returns whether a commit ends before the closeEventAt that would exceed the run's limit. */
  default boolean truncatesExcessDeadlines() {
    return true;
  }

  /** Returns whether a run counts the resets that discard a random value. */
  default boolean countsDiscardedDraws() {
    return true;
  }

  /** Returns whether only a reset after a forward changes the ID of the next follow-up run. */
  default boolean numbersFollowUpRuns() {
    return true;
  }

  /** Returns whether a queued event becomes a dead letter even behind one that stays buffered. */
  default boolean expiresEachQueuedEvent() {
    return true;
  }

  /** Returns whether the feed omits repeated closes, and holds and releases without an effect. */
  default boolean reportsOnlyChanges() {
    return true;
  }

  /**
   * Returns whether a reset takes the queued events of its keys only once it has reopened its run,
   * needs force after one has expired, and checks the keys in a dry run too.
   */
  default boolean reservesKeysAtReset() {
    return true;
  }

  /** Returns whether a stop reaches a child that has failed, and counts only if it took effect. */
  default boolean stopsResettableChildren() {
    return true;
  }

  /** Returns whether a failure counts as a stop of children before they have answered. */
  default boolean assumesStoppedChildren(Run parent) {
    return false;
  }

  /**
   * Returns whether a reset also restores the last read, the names that were closed only with the
   * mailbox and the state before version 4, withdraws the decoding errors of its step, and holds
   * timeouts only if it is asked to.
   */
  default boolean restoresWholeState() {
    return true;
  }

  /** Returns whether a key tells the sender of a request that no reply can follow. */
  default boolean reportsRequestsWithoutReply() {
    return true;
  }

  /** Returns whether a re-sent event of a key keeps its sender while it may be a dead letter. */
  default boolean watchesResentEvents() {
    return true;
  }

  /** Returns whether a key keeps the reference IDs of a holder until that run is purged. */
  default boolean keepsReferencesWithHolders() {
    return true;
  }

  /** Returns whether the retry delay of a run that has lost workers grows beyond that of others. */
  default boolean extendsCrashBackoff() {
    return true;
  }

  /** Returns whether a termination leaves the state of the cancellation unchanged. */
  default boolean keepsCancellationAtTermination() {
    return true;
  }

  /** Returns whether answers of a closed run state how long it is kept. */
  default boolean reportsRemainingRetention() {
    return true;
  }

  /** Returns whether one purge deletes an expired run that has only a record. */
  default boolean deletesSmallRunsAtOnce() {
    return true;
  }

  /** Returns whether the tokens of timeout holds are kept by age. */
  default boolean keepsHoldTokenTimes() {
    return true;
  }

  /** Returns whether unread events leave the record in batches. */
  default boolean batchesBacklogs() {
    return true;
  }

  /** Returns whether sealed records have format 3, and a large entry converts a short run. */
  default boolean usesJoinedFormat() {
    return true;
  }

  /** Returns whether the digests of payloads are from SHA-256. */
  default boolean usesSha256() {
    return true;
  }

  /** Returns whether the unread event policy covers the pages of an unfinished closeMailbox. */
  default boolean countsRetainedEvents() {
    return true;
  }

  /**
   * Returns whether the payloads that closeMailbox returned to an earlier generation are deleted.
   */
  default boolean purgesDrainedPayloads() {
    return true;
  }

  /** Returns whether an undecodable event may refer to the completed steps of another. */
  default boolean recordsStepsSequence() {
    return true;
  }

  /** Returns whether an acknowledgement stores its time and deletes an expired payload. */
  default boolean tracksAcknowledgements() {
    return true;
  }

  /** Returns whether a request for a dead letter with a pending re-send is refused retryably. */
  default boolean retriesDuringResend() {
    return true;
  }

  /** Returns whether a checkpoint may compress run records. */
  default boolean compressesRecords() {
    return true;
  }

  /** Returns whether closed runs move to the archive. */
  default boolean archivesRuns() {
    return true;
  }

  /** Returns whether the partition has a change feed. */
  default boolean recordsChanges() {
    return true;
  }

  /** Returns whether a partition without runs counts as swept. */
  default boolean tracksSweep() {
    return true;
  }

  /** Returns whether the scan whose progress {@code purge} reports made the present conversions. */
  default boolean isSweepCurrent(PurgeRun purge) {
    return purge.getScannedForUpgrades();
  }

  /** Returns true if it has set the group of the run's TIMERS entry in place of the engine. */
  default boolean overrideTimerGroup(RunRecord.Builder record) {
    return false;
  }

  /** Returns true if it has made a dead letter of a refused forward in place of the engine. */
  default boolean overrideRefusedForward(Run run, long sequence) {
    return false;
  }

  /** Returns whether a run that stores no decision passes position keys to its descendants. */
  default boolean defaultsToPositionKeys() {
    return false;
  }

  /** Returns whether a re-send is refused if 0.1.0 may have delivered its event already. */
  default boolean refusesAmbiguousResends() {
    return true;
  }

  /**
   * Without that refusal, returns whether the time of an equal event makes it the re-send of 0.1.0.
   */
  default boolean isTakenForResend(Run run, SendEvent send, long sequence) {
    return false;
  }

  /**
   * Is called after each change of {@code run}, before its schedules are updated.
   *
   * @param previousDeadLetterRows its rows in DEAD_LETTERS before the change
   */
  default void onRunChanged(Run run, Map<ByteString, ByteString> previousDeadLetterRows) {}
}
