package dev.mailrun.migration.log;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.context.EarlierLogRules;
import dev.mailrun.engine.deadletter.UnreadEvents;
import dev.mailrun.engine.format.ChildStopStackOrBuilder;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.record.Run;
import dev.mailrun.migration.record.RunOrigin;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.SendEvent;
import java.util.Map;

/** The rules of the commands of state machine versions 1 to 4. */
record EarlierRules(int version, RunOrigin origin) implements EarlierLogRules {
  @Override
  public boolean storesCodecMarks() {
    return version >= 4;
  }

  @Override
  public boolean tracksLastReads() {
    return version >= 2;
  }

  @Override
  public boolean tracksFirstDeadLetter() {
    return version >= 2;
  }

  @Override
  public boolean detectsStartConflicts() {
    return version >= 2;
  }

  @Override
  public boolean reportsUnknownConflicts() {
    return version >= 4;
  }

  @Override
  public boolean discardsObsoleteOutcomes() {
    return version >= 2;
  }

  @Override
  public boolean derivesInstanceIds() {
    return version >= 2;
  }

  @Override
  public boolean sealsLongRuns() {
    return version >= 2;
  }

  @Override
  public boolean recordsLastCommit() {
    return version >= 2;
  }

  @Override
  public boolean allowsEarlyRetries() {
    return version >= 2;
  }

  @Override
  public boolean keepsRunnableSinceAtFailure() {
    return version >= 2;
  }

  @Override
  public boolean stopsIgnoredCancellations() {
    return version >= 2;
  }

  @Override
  public boolean marksQuotaRefusals() {
    return version >= 5;
  }

  @Override
  public boolean reservesPrecedingBytes() {
    return version >= 2;
  }

  @Override
  public boolean endsForwardingOnRefusal() {
    return version >= 2;
  }

  @Override
  public boolean limitsQueueDeletionsSeparately() {
    return version >= 2;
  }

  @Override
  public boolean recordsKeySchemeDecisions() {
    return version >= 3;
  }

  @Override
  public boolean recordsFailedBuilds() {
    return version >= 3;
  }

  @Override
  public boolean defersParking() {
    return version >= 3;
  }

  @Override
  public boolean parksOnlyAfterProgress() {
    return version >= 5;
  }

  @Override
  public boolean recordsHoldReleases() {
    return version >= 4;
  }

  @Override
  public boolean endsBackoffsAtResume() {
    return version >= 4;
  }

  @Override
  public boolean preparesResets() {
    return version >= 4;
  }

  @Override
  public boolean removesDiscardedStatusValues() {
    return version >= 5;
  }

  @Override
  public boolean restartsSweeps() {
    return version >= 5;
  }

  @Override
  public boolean recordsClosings() {
    return version >= 5;
  }

  @Override
  public boolean truncatesExcessDeadlines() {
    return version >= 5;
  }

  @Override
  public boolean scrubsAllPartitions() {
    return version >= 5;
  }

  @Override
  public boolean countsDiscardedDraws() {
    return version >= 5;
  }

  @Override
  public boolean numbersFollowUpRuns() {
    return version >= 5;
  }

  @Override
  public boolean expiresEachQueuedEvent() {
    return version >= 5;
  }

  @Override
  public boolean reportsOnlyChanges() {
    return version >= 5;
  }

  @Override
  public boolean reservesKeysAtReset() {
    return version >= 5;
  }

  @Override
  public boolean stopsResettableChildren() {
    return version >= 5;
  }

  @Override
  public boolean assumesStoppedChildren(Run parent) {
    ChildStopStackOrBuilder stops = parent.record.getChildStopsOrBuilder().getAtCloseOrBuilder();
    return version < 5 && (stops.getTopCount() > 0 || stops.getExternalId() != 0);
  }

  @Override
  public boolean restoresWholeState() {
    return version >= 5;
  }

  @Override
  public boolean reportsRequestsWithoutReply() {
    return version >= 5;
  }

  @Override
  public boolean watchesResentEvents() {
    return version >= 5;
  }

  @Override
  public boolean keepsReferencesWithHolders() {
    return version >= 5;
  }

  @Override
  public boolean extendsCrashBackoff() {
    return version >= 4;
  }

  @Override
  public boolean constrainsVersions() {
    return version >= 5;
  }

  @Override
  public boolean keepsRunnableSinceAtResume() {
    return version >= 3;
  }

  @Override
  public boolean keepsCancellationAtTermination() {
    return version >= 3;
  }

  @Override
  public boolean reportsRemainingRetention() {
    return version >= 3;
  }

  @Override
  public boolean deletesSmallRunsAtOnce() {
    return version >= 3;
  }

  @Override
  public boolean keepsHoldTokenTimes() {
    return version >= 3;
  }

  @Override
  public boolean batchesBacklogs() {
    return version >= 4;
  }

  @Override
  public boolean usesJoinedFormat() {
    return version >= 3;
  }

  @Override
  public boolean usesSha256() {
    return version >= 3;
  }

  @Override
  public boolean countsRetainedEvents() {
    return version >= 3;
  }

  @Override
  public boolean purgesDrainedPayloads() {
    return version >= 3;
  }

  @Override
  public boolean recordsStepsSequence() {
    return version >= 3;
  }

  @Override
  public boolean tracksAcknowledgements() {
    return version >= 3;
  }

  @Override
  public boolean retriesDuringResend() {
    return version >= 3;
  }

  @Override
  public boolean compressesRecords() {
    return version >= 3;
  }

  @Override
  public boolean archivesRuns() {
    return version >= 4;
  }

  @Override
  public boolean recordsChanges() {
    return version >= 4;
  }

  @Override
  public boolean tracksSweep() {
    return version >= 3;
  }

  @Override
  public boolean isSweepCurrent(PurgeRun purge) {
    return version < 4 || EarlierLogRules.super.isSweepCurrent(purge);
  }

  /** Version 1 has no groups, and version 2 groups by a hash of the workflow. */
  @Override
  public boolean overrideTimerGroup(RunRecord.Builder record) {
    if (version == 2) {
      record.setTimerHasWorkflowHash(true);
    } else if (version == 1) {
      record.clearTimerGroup().clearTimerHasWorkflowHash();
    }
    return version < 3;
  }

  /** Version 1 stores the state of the event, which later versions derive. */
  @Override
  public boolean overrideRefusedForward(Run run, long sequence) {
    if (version == 1) {
      UnreadEvents.addDeadLetter(run, sequence, run.mailbox.getEvent(sequence));
    }
    return version == 1;
  }

  @Override
  public boolean defaultsToPositionKeys() {
    return version < 4 && origin.skippedVersion2();
  }

  @Override
  public boolean refusesAmbiguousResends() {
    return version >= 4;
  }

  @Override
  public boolean isTakenForResend(Run run, SendEvent send, long sequence) {
    long acceptedAt = run.mailbox.getEvent(sequence).getAcceptedAt();
    return version < 4
        && acceptedAt > send.getSourceClosedAt()
        && acceptedAt <= Math.max(origin.version1EndTime(), run.record.getVersion1EndTime());
  }

  @Override
  public void onRunChanged(Run run, Map<ByteString, ByteString> previousDeadLetterRows) {
    if ((version == 3 && previousDeadLetterRows.containsValue(ByteString.EMPTY))
        || (version < 4 && origin.hasLettersFromBeforeVersion2(run.record))) {
      run.record.setHasVersion1DeadLetters(true);
    }
  }
}
