package dev.mailrun.engine.reset;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.Cancellation;
import dev.mailrun.engine.outbox.Outbox;
import dev.mailrun.engine.parking.Parking;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.ResetRun;

/**
 * Discards the end of the history of a parked run, for which no code exists or should exist. The
 * run has never closed, so it still has its keys, its children and its events.
 */
final class ParkedResets {
  private ParkedResets() {}

  /** Without a position or a chosen version, a reset is for a failed run. */
  static boolean isApplicable(Run run, ResetRun request, LogContext context) {
    return context.rules().constrainsVersions()
        && !run.isClosed()
        && run.record.getParked()
        && (request.hasPosition() || request.hasChosenVersion())
        && request.getClosedAt() == 0
        && run.matchesInstanceId(request.getInstanceId());
  }

  /** Returns the first discarded position. A dry run changes nothing. */
  static int applyReset(Run run, ResetRun request, String tokenName, LogContext context)
      throws Refusal {
    if (!run.hasHandlerWork() || Outbox.hasMessage(run) || run.record.hasReadSearch()) {
      throw new Refusal("The run has an open wait or pending deliveries; try again after them");
    }
    if (run.record.getCancellation() != Cancellation.CANCELLATION_NONE) {
      throw new Refusal("The run is being cancelled; terminate it instead");
    }
    ResetPlan plan =
        ResetPlan.planRewind(run, ResetVersions.addMarkerPosition(run, request), context);
    ResetVersions.checkMarkers(plan, request, context);
    if (plan.getDiscarded().stream().anyMatch(HistoryEntry::hasKey)) {
      throw new Refusal(
          "A parked run cannot discard an operation on a key; choose a later position");
    }
    DelayedAttempts.checkExpired(run, context);
    if (!request.getDryRun()) {
      DelayedAttempts.fenceDeliveries(run.record);
      Resets.keepFollowUpRunId(run, context);
      run.parkedResetTokenName = tokenName;
      Failure failure = run.payloads.loadFailure(run.record.getTaskFailure());
      Parking.resumeRun(run, context);
      Rewinds.rewindRun(run, plan, request, failure, context);
      run.record
          .clearHasReplacedFailure()
          .setTimeoutsHeld(run.record.getTimeoutsHeld() || request.getHoldTimeouts());
    }
    return plan.getPosition();
  }
}
