package dev.mailrun.engine.reset;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_VERSION;

import dev.mailrun.engine.build.RunConstraints;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.IndexTimeRange;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.UnrepeatedEntries;
import dev.mailrun.protocol.VersionConstraints;
import dev.mailrun.protocol.VersionRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a run on its branches across a reset. Even a failed attempt may have had its effect, which
 * only the same step with the same idempotency key does not repeat, and a lost task may have begun
 * one without an entry. So each change has the version of its discarded marker, from the marker's
 * position on. The run also keeps the discarded operations until it has repeated them, because each
 * may be in the old branch of a change without a marker. {@link VersionRules#findRequiredVersion}
 * decides those changes.
 */
final class ResetVersions {
  private ResetVersions() {}

  /** Returns {@code request} with the position of its chosen change, if it has no other. */
  static ResetRun addMarkerPosition(Run run, ResetRun request) throws Refusal {
    if (request.hasPosition()
        || !request.hasChosenVersion()
        || run.record.getHistoryPurged()
        || !(run.hasHandlerWork() || run.getStatus() == RunStatus.RUN_STATUS_FAILED)) {
      return request;
    }
    var tail = new HistoryTail(run.history);
    for (int position = tail.getLength() - 1; position >= 0; position--) {
      MarkerEntry marker = tail.getEntry(position).getMarker();
      if (marker.getKind() == MARKER_KIND_VERSION
          && marker.getName().equals(request.getChosenVersion().getName())) {
        return request.toBuilder().setPosition(position).build();
      }
    }
    return request;
  }

  /**
   * Refuses to discard a marker without force, since only that keeps code without its call away.
   */
  static void checkMarkers(ResetPlan plan, ResetRun request, LogContext context) throws Refusal {
    if (request.getForce() || !context.rules().constrainsVersions()) {
      return;
    }
    for (MarkerEntry marker : listMarkers(plan.getDiscarded())) {
      if (marker.getValue() != 0
          && !marker.getRetired()
          && !marker.getName().equals(request.getChosenVersion().getName())) {
        throw new Refusal(
            ("It would discard the version of change \"%s\", whose branch may have begun; set"
                    + " chosenVersion (--choose-version %s:0 for code without the call), or set force"
                    + " to reset anyway")
                .formatted(marker.getName(), marker.getName()));
      }
    }
  }

  /**
   * Returns when a run that failed before version 5 may have lost a task after its last entry other
   * than a marker. Returns null for a later failure, and if the failing commit had such an entry.
   */
  static @Nullable IndexTimeRange findUnrecordedLossRange(
      Run run, HistoryTail tail, LogContext context) throws Refusal {
    if (!context.rules().constrainsVersions() || run.record.getRecordsLostTask()) {
      return null;
    }
    int position = tail.getLength() - 1;
    while (tail.getEntry(position).hasMarker()) {
      position--;
    }
    long startTime =
        position < 0 ? run.record.getStartedAt() : tail.getEntry(position).getRecordedAt();
    return startTime == run.record.getClosedAt()
        ? null
        : IndexTimeRange.newBuilder()
            .setStartTime(PartitionClock.toIndexTime(run.record, startTime))
            .setEndTime(PartitionClock.toIndexTime(run.record, run.record.getClosedAt()))
            .build();
  }

  /** Adds what {@code plan} discards to the constraints of the run. */
  static void recordReset(Run run, ResetPlan plan, ResetRun request, LogContext context) {
    if (!context.rules().constrainsVersions()) {
      return;
    }
    VersionConstraints.Builder constraints = run.record.getVersionConstraints().toBuilder();
    List<HistoryEntry> discarded = plan.getDiscarded();
    if (constraints.getStepStarted()
        ? !discarded.isEmpty()
        : plan.mayHaveLostStep() && !discarded.stream().allMatch(HistoryEntry::hasMarker)) {
      RunConstraints.discardLostTasks(constraints, run.record, context.now());
    }
    IndexTimeRange lossRange = plan.getUnrecordedLossRange();
    if (lossRange != null) {
      // The first constraints of the run are from this reset.
      constraints.setLostTaskRange(lossRange);
    }
    if (discarded.stream().anyMatch(UnrepeatedEntries::isOperation)) {
      // Code without the call may have executed these entries in spite of an earlier choice.
      for (String changeId : List.copyOf(constraints.getChosenAtMap().keySet())) {
        UnrepeatedEntries.removeVersion(constraints, changeId);
      }
    }
    UnrepeatedEntries.addDiscarded(constraints, discarded);
    run.history.setConstraints(constraints.build());
    if (request.hasChosenVersion()) {
      RunConstraints.chooseVersion(run.record, request.getChosenVersion(), context.now());
    }
  }

  private static List<MarkerEntry> listMarkers(List<HistoryEntry> entries) {
    return entries.stream()
        .map(HistoryEntry::getMarker)
        .filter(marker -> marker.getKind() == MARKER_KIND_VERSION)
        .toList();
  }
}
