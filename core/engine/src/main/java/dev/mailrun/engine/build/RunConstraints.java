package dev.mailrun.engine.build;

import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.parking.RunnableTime;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.IndexTimeRange;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.protocol.PrecedingEntries;
import dev.mailrun.protocol.VersionConstraints;
import dev.mailrun.protocol.VersionRules;
import java.util.Collections;

/** Keeps the {@link VersionConstraints} of a run relative to the end of its history. */
public final class RunConstraints {
  private RunConstraints() {}

  /** Removes what {@code entry}, which is appended to the history, has made obsolete. */
  public static void passEntry(RunRecord.Builder record, HistoryEntry entry) {
    if (record.hasVersionConstraints()) {
      storeConstraints(record, VersionRules.passEntry(record.getVersionConstraints(), entry));
    }
  }

  /** Sets the next version of a change. At the limit, it replaces the choice for another one. */
  public static void chooseVersion(RunRecord.Builder record, NamedNumber choice, long logTime) {
    VersionConstraints.Builder constraints = record.getVersionConstraintsBuilder();
    if (constraints.getVersionsCount() >= Limits.MAX_NAME_COUNT
        && !constraints.containsVersions(choice.getName())) {
      removeVersion(constraints, Collections.min(constraints.getVersionsMap().keySet()));
    }
    // So step_started follows every choice.
    if (constraints.getStepStarted()) {
      discardLostTasks(constraints, record, logTime);
    }
    constraints
        .putVersions(choice.getName(), choice.getNumber())
        .putChosenAt(choice.getName(), PartitionClock.toIndexTime(record, logTime));
    PrecedingEntries.removeChange(constraints, choice.getName());
  }

  /** Notes that no later call is at the position of the tasks that the run may have lost. */
  public static void discardLostTasks(
      VersionConstraints.Builder constraints, RunRecord.Builder record, long logTime) {
    if (constraints.getStepStarted()) {
      addUnidentifiedOperation(constraints.clearStepStarted());
      return;
    }
    long startTime = RunnableTime.getRunnableSince(record);
    IndexTimeRange.Builder range = constraints.getLostTaskRangeBuilder();
    range
        .setStartTime(
            range.getEndTime() == 0 ? startTime : Math.min(range.getStartTime(), startTime))
        .setEndTime(Math.max(range.getEndTime(), PartitionClock.toIndexTime(record, logTime)));
  }

  /** Notes that the run may have started a step whose name is not recorded. */
  static void addUnidentifiedOperation(VersionConstraints.Builder constraints) {
    if (!constraints
        .getDiscardedOperationHashesList()
        .contains(VersionRules.UNIDENTIFIED_OPERATION_HASH)) {
      constraints.addDiscardedOperationHashes(VersionRules.UNIDENTIFIED_OPERATION_HASH);
    }
  }

  public static void removeVersion(VersionConstraints.Builder constraints, String changeId) {
    constraints.removeVersions(changeId).removeChosenAt(changeId);
    PrecedingEntries.removeChange(constraints, changeId);
  }

  public static void storeConstraints(RunRecord.Builder record, VersionConstraints constraints) {
    if (constraints.getSerializedSize() == 0) {
      record.clearVersionConstraints();
    } else {
      record.setVersionConstraints(constraints);
    }
  }
}
