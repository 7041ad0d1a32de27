package dev.mailrun.engine.build;

import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.parking.RunnableTime;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.IndexTimeRange;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.protocol.UnrepeatedEntries;
import dev.mailrun.protocol.VersionConstraints;
import java.util.Collections;

/** Keeps the {@link VersionConstraints} of a run relative to the end of its history. */
public final class RunConstraints {
  private RunConstraints() {}

  /** Sets the next version of a change. At the limit, it replaces the choice for another one. */
  public static void chooseVersion(RunRecord.Builder record, NamedNumber choice, long logTime) {
    VersionConstraints.Builder constraints = record.getVersionConstraintsBuilder();
    if (constraints.getVersionsCount() >= Limits.MAX_NAME_COUNT
        && !constraints.containsVersions(choice.getName())) {
      UnrepeatedEntries.removeVersion(
          constraints, Collections.min(constraints.getVersionsMap().keySet()));
    }
    // So step_started follows every choice.
    if (constraints.getStepStarted()) {
      discardLostTasks(constraints, record, logTime);
    }
    UnrepeatedEntries.removeVersion(constraints, choice.getName());
    constraints
        .putVersions(choice.getName(), choice.getNumber())
        .putChosenAt(choice.getName(), PartitionClock.toIndexTime(record, logTime));
  }

  /**
   * Answers a run that has parked at a call. If that precedes a discarded marker, version 0 lasts
   * only for that call's iteration, so that each iteration of a loop can repeat its own branch.
   */
  public static void resolveVersion(RunRecord.Builder record, NamedNumber choice, long logTime) {
    if (choice.getNumber() != 0
        || !UnrepeatedEntries.allowUnmarkedCalls(
            record.getVersionConstraintsBuilder(), choice.getName())) {
      chooseVersion(record, choice, logTime);
    }
  }

  /** Notes that no later call is at the position of the tasks that the run may have lost. */
  public static void discardLostTasks(
      VersionConstraints.Builder constraints, RunRecord.Builder record, long logTime) {
    if (constraints.getStepStarted()) {
      UnrepeatedEntries.addUnidentifiedOperation(constraints.clearStepStarted());
      return;
    }
    long startTime = RunnableTime.getRunnableSince(record);
    IndexTimeRange.Builder range = constraints.getLostTaskRangeBuilder();
    range
        .setStartTime(
            range.getEndTime() == 0 ? startTime : Math.min(range.getStartTime(), startTime))
        .setEndTime(Math.max(range.getEndTime(), PartitionClock.toIndexTime(record, logTime)));
  }
}
