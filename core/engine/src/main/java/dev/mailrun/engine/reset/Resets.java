package dev.mailrun.engine.reset;

import static dev.mailrun.engine.format.Cancellation.CANCELLATION_NONE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RESET_REFUSED;
import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.Withdrawal;
import dev.mailrun.engine.format.Membership;
import dev.mailrun.engine.format.PendingReset;
import dev.mailrun.engine.format.ResetState;
import dev.mailrun.engine.format.ResetStateOrBuilder;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.key.Memberships;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.ResetRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stages of a reset. One without keys takes a single log entry. Otherwise the run stays closed
 * while its outbox reserves the keys, and a later entry plans the reset again and applies or
 * refuses it. That is the client's next attempt or a purge, whichever comes first. The reopened run
 * then takes the queued events of its keys, before its handler executes.
 *
 * <p>A dry run has the same first stage, in which the keys answer without a reservation.
 */
public final class Resets {
  private Resets() {}

  static Outcome applyReset(Run run, ResetRun request, String tokenName, LogContext context) {
    boolean hasFinishedPending = isPendingResetDecided(run);
    finishPendingReset(run, context);
    CommandResult recorded = findRecordedAnswer(run, request.getRequestToken());
    if (recorded != null) {
      return new Outcome(recorded, hasFinishedPending);
    }
    try {
      if (run.record.getResetOrBuilder().getPending().getRequest().getDryRun()) {
        return new Outcome(createInProgress(run), hasFinishedPending);
      }
      if (run.hasPendingReset()) {
        throw new Refusal("Another reset of the run is in progress");
      }
      if (ParkedResets.isApplicable(run, request, context)) {
        int position = ParkedResets.applyReset(run, request, tokenName, context);
        return new Outcome(createSuccess(run, position), !request.getDryRun());
      }
      ResetPlan plan = planReset(run, request, context);
      if (!request.getDryRun()) {
        run.record.getResetBuilder().setTokenName(tokenName);
      } else if (!context.rules().reservesKeysAtReset() || plan.listMemberships(run).isEmpty()) {
        return new Outcome(createSuccess(run, plan.getPosition()), hasFinishedPending);
      }
      beginReset(run, plan, request, context);
      return Outcome.changed(requireNonNull(findRecordedAnswer(run, request.getRequestToken())));
    } catch (Refusal refusal) {
      return new Outcome(
          RunResults.createRefusal(RESULT_CODE_RESET_REFUSED, refusal.getReason(), run),
          hasFinishedPending);
    }
  }

  /** Returns whether every key of a pending reset is claimed, or one is refused. */
  public static boolean isPendingResetDecided(Run run) {
    return run.hasPendingReset() && !Memberships.hasMessageWhileClosed(run);
  }

  /** Applies or refuses the pending reset, if it {@link #isPendingResetDecided}. */
  public static void finishPendingReset(Run run, LogContext context) {
    if (!isPendingResetDecided(run)) {
      return;
    }
    PendingReset pending = run.record.getReset().getPending();
    try {
      if (!pending.getRefusal().isEmpty()) {
        throw new Refusal(pending.getRefusal());
      }
      // An operator may have re-sent a dead letter meanwhile.
      ResetPlan plan = planReset(run, pending.getRequest(), context);
      if (pending.getRequest().getDryRun()) {
        run.record
            .getResetBuilder()
            .setDryRunToken(pending.getRequest().getRequestToken())
            .setDryRunPosition(plan.getPosition());
      } else {
        Memberships.confirmReserved(run);
        reopenRun(run, plan, pending.getRequest(), context);
      }
    } catch (Refusal refusal) {
      Memberships.releaseAll(run, context.now());
      run.record
          .getResetBuilder()
          .setRefusedToken(pending.getRequest().getRequestToken())
          .setRefusal(refusal.getReason());
    }
    if (pending.getRequest().getDryRun()) {
      // No key has granted them, so no subscription needs to be ended.
      run.record.getKeysBuilder().clearMemberships();
    }
    run.record.getResetBuilder().clearPending();
    run.record.getKeysBuilder().clearStep();
  }

  /**
   * Discards the failed step of a run that has parked in place of failing. Returns why it has not,
   * or an empty text if it has or no step has failed.
   */
  public static String retryFailedStep(Run run, LogContext context) {
    try {
      ResetPlan plan = ResetPlan.planRetry(run, context);
      if (plan != null) {
        // The new attempts would decode the event, which the other run processes too.
        if (context.rules().restoresWholeState()
            && Withdrawal.hasResentUndecodableEvent(run, plan.getDiscarded())) {
          throw new Refusal(
              "An event that it could not decode was re-sent; reset it to position %d with force"
                  .formatted(plan.getPosition()));
        }
        Failure failure = run.payloads.loadFailure(run.record.getTaskFailure());
        Rewinds.rewindRun(run, plan, ResetRun.getDefaultInstance(), failure, context);
        run.record.clearHasReplacedFailure();
        keepFollowUpRunId(run, context);
      }
      return "";
    } catch (Refusal refusal) {
      return "The failed step gets no new attempts. " + refusal.getReason();
    }
  }

  private static ResetPlan planReset(Run run, ResetRun request, LogContext context) throws Refusal {
    ResetPlan plan =
        ResetPlan.planReset(run, ResetVersions.addMarkerPosition(run, request), context);
    ResetVersions.checkMarkers(plan, request, context);
    DelayedAttempts.checkExpired(run, context);
    return plan;
  }

  private static void beginReset(Run run, ResetPlan plan, ResetRun request, LogContext context) {
    // An archived run has not been adjusted to corrections of time.
    context.clock().adjustRecord(run.record);
    List<Membership> memberships = plan.listMemberships(run);
    if (memberships.isEmpty()) {
      reopenRun(run, plan, request, context);
      return;
    }
    for (Membership membership : memberships) {
      Memberships.beginOperation(run, Memberships.toClaim(membership), context);
    }
    run.record.getKeysBuilder().clearStep();
    run.record
        .getResetBuilder()
        .getPendingBuilder()
        .setRequest(request)
        .setReservesKeys(context.rules().reservesKeysAtReset());
  }

  private static void reopenRun(Run run, ResetPlan plan, ResetRun request, LogContext context) {
    RunRecord.Builder record = run.record;
    if (!record.hasForwarding()) {
      keepFollowUpRunId(run, context);
    }
    plan.getWithdrawal().withdrawClose();
    Failure failure = run.payloads.loadFailure(record.getFailure());
    run.payloads.release(record.getFailure());
    record
        .clearFailure()
        .clearFinalStatus()
        .clearClosedAt()
        .clearArchive()
        .clearPurgeAt()
        .clearPermitRequest()
        .setDispatchAt(context.now())
        .setTimeoutsHeld(
            request.getHoldTimeouts()
                || (record.getTimeoutsHeld() && !context.rules().restoresWholeState()));
    DelayedAttempts.fenceDeliveries(record);
    if (record.getCancellation() != CANCELLATION_NONE) {
      Failure cancellation = Failure.newBuilder().setType("Cancelled").build();
      record.setFailure(run.payloads.replaceFailure(record.getFailure(), cancellation));
    }
    record.getResetBuilder().clearFailure().setWasReopened(true);
    Rewinds.rewindRun(run, plan, request, failure, context);
  }

  static void keepFollowUpRunId(Run run, LogContext context) {
    if (context.rules().numbersFollowUpRuns()) {
      ResetState.Builder state = run.record.getResetBuilder();
      state.setCountWithoutFollowUp(state.getCountWithoutFollowUp() + 1);
    }
  }

  /** Returns the answer to an earlier attempt with {@code requestToken}, or null. */
  private static @Nullable CommandResult findRecordedAnswer(Run run, long requestToken) {
    ResetStateOrBuilder state = run.record.getResetOrBuilder();
    if (state.getPending().getRequest().getRequestToken() == requestToken) {
      return createInProgress(run);
    }
    if (state.getDryRunToken() == requestToken) {
      return createSuccess(run, state.getDryRunPosition());
    }
    if (run.record.getKeysOrBuilder().getAwaitsQueuedEvents()
        && state.getResetsList().getLast().getRequestToken() == requestToken) {
      return createInProgress(run);
    }
    if (state.getRefusedToken() == requestToken) {
      return RunResults.createBuilder(RESULT_CODE_RESET_REFUSED, run)
          .setMessage(state.getRefusal())
          .setPermanent(true)
          .build();
    }
    return state.getResetsList().stream()
        .filter(reset -> reset.getRequestToken() == requestToken)
        .map(reset -> createSuccess(run, reset.getDescription().getPosition()))
        .findFirst()
        .orElse(null);
  }

  private static CommandResult createInProgress(Run run) {
    return RunResults.createBuilder(RESULT_CODE_QUEUED, run)
        .setMessage("The reset is claiming the keys of the run")
        .build();
  }

  private static CommandResult createSuccess(Run run, int position) {
    return RunResults.createBuilder(RESULT_CODE_OK, run).setResetPosition(position).build();
  }
}
