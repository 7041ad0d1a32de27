package dev.mailrun.engine.reset;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_VERSION;

import dev.mailrun.engine.build.RunConstraints;
import dev.mailrun.engine.build.TentativeVersions;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.VersionConstraints;
import dev.mailrun.protocol.VersionRules;
import java.util.List;

/**
 * Keeps a run on its branches across a reset. Even a failed attempt may have had its effect, which
 * only the same step with the same idempotency key does not repeat. So up to the last discarded
 * attempt or delivery, each change has the version of its discarded marker. {@link
 * TentativeVersions} decides the others.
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
    for (MarkerEntry marker : listMarkers(selectPassed(plan))) {
      if (marker.getValue() != 0
          && !marker.getRetired()
          && !marker.getName().equals(request.getChosenVersion().getName())) {
        throw new Refusal(
            "It would discard the version of change \"%s\", whose branch may have begun; set chosenVersion, or set force to reset anyway"
                .formatted(marker.getName()));
      }
    }
  }

  /** Adds what {@code plan} discards to the constraints of the run. */
  static void recordReset(Run run, ResetPlan plan, ResetRun request, LogContext context) {
    if (!context.rules().constrainsVersions()) {
      return;
    }
    VersionConstraints.Builder constraints = run.record.getVersionConstraints().toBuilder();
    RunConstraints.discardStepStart(constraints);
    // What the run had executed beyond its history follows all discarded entries.
    int outcomeCount = constraints.getDiscardedOutcomeCount();
    List<HistoryEntry> executed =
        outcomeCount > 0 ? plan.getDiscarded() : selectExecuted(plan.getDiscarded());
    if (!selectExecuted(plan.getDiscarded()).isEmpty()) {
      // Code without the call may have executed these entries in spite of an earlier choice.
      for (String changeId : List.copyOf(constraints.getChosenAtMap().keySet())) {
        RunConstraints.removeVersion(constraints, changeId);
      }
      constraints.clearUnreachedChangeId();
    }
    TentativeVersions.addOperations(constraints, executed);
    if (outcomeCount == 0 && !executed.isEmpty()) {
      // The last step of a parked run may have attempts and no outcome.
      outcomeCount = VersionRules.countOutcomes(executed.getLast()) == 0 ? 1 : 0;
    }
    StepGroup retained = plan.getRetainedGroup();
    outcomeCount += countOutcomes(executed);
    outcomeCount -= retained == null ? 0 : countOutcomes(retained.createFirstRound());
    constraints.setDiscardedOutcomeCount(outcomeCount);
    for (MarkerEntry marker :
        listMarkers(plan.mayHaveLostStep() ? plan.getDiscarded() : executed)) {
      if (constraints.getVersionsCount() < Limits.MAX_NAME_COUNT) {
        constraints.putVersions(marker.getName(), (int) marker.getValue());
      }
    }
    RunConstraints.storeConstraints(run.record, constraints.build());
    if (request.hasChosenVersion()) {
      RunConstraints.chooseVersion(run.record, request.getChosenVersion(), context.now());
    }
  }

  /** Returns the discarded entries after which a step or delivery may have begun. */
  private static List<HistoryEntry> selectPassed(ResetPlan plan) {
    return plan.mayHaveLostStep() ? plan.getDiscarded() : selectExecuted(plan.getDiscarded());
  }

  /** Returns the entries up to the last one that may have had an effect outside the run. */
  private static List<HistoryEntry> selectExecuted(List<HistoryEntry> discarded) {
    int count = discarded.size();
    while (count > 0 && !mayHaveEffect(discarded.get(count - 1))) {
      count--;
    }
    return discarded.subList(0, count);
  }

  private static boolean mayHaveEffect(HistoryEntry entry) {
    return entry.hasStep()
        || entry.hasStartChild()
        || entry.hasSendEvent()
        || StepGroup.isAnnouncement(entry);
  }

  private static int countOutcomes(List<HistoryEntry> entries) {
    return entries.stream().mapToInt(VersionRules::countOutcomes).sum();
  }

  private static List<MarkerEntry> listMarkers(List<HistoryEntry> entries) {
    return entries.stream()
        .map(HistoryEntry::getMarker)
        .filter(marker -> marker.getKind() == MARKER_KIND_VERSION)
        .toList();
  }
}
