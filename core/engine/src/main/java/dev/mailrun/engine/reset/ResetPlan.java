package dev.mailrun.engine.reset;

import static dev.mailrun.engine.format.Cancellation.CANCELLATION_REQUESTED;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_CLAIM;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_CLOSE_EVENT_AT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_STARTED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_FAILED;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;
import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.child.ChildStops;
import dev.mailrun.engine.child.Children;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.context.RunUpgrader;
import dev.mailrun.engine.deadletter.UnreadEvents;
import dev.mailrun.engine.deadletter.Withdrawal;
import dev.mailrun.engine.format.FailureState;
import dev.mailrun.engine.format.Membership;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.outbox.Outbox;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.IndexTimeRange;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.PriorState;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.StartChildEntry;
import dev.mailrun.protocol.WaitEntry;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a reset discards, once nothing forbids it. Planning does not change the run. */
final class ResetPlan {
  private static final String TRANSFERRED_EVENTS =
      "Events of the run were re-sent or forwarded to another run";

  private final int position;
  private List<HistoryEntry> discarded;

  /** The parallel steps at the position, if some of them keep their results. */
  private final @Nullable StepGroup retainedGroup;

  private @Nullable Withdrawal withdrawal;
  private boolean mayHaveLostStep;
  private @Nullable IndexTimeRange unrecordedLossRange;

  private ResetPlan(HistoryTail tail, int position, @Nullable StepGroup group) throws Refusal {
    this.position = position;
    this.discarded = tail.listEntriesFrom(position);
    this.retainedGroup = group != null && group.isPartlyCompleted() ? group : null;
  }

  static ResetPlan planReset(Run run, ResetRun request, LogContext context) throws Refusal {
    checkState(run, request);
    if (ChildStops.mayEscapeClosePolicy(run, context)) {
      throw new Refusal(
          "The run is a child that failed before release 0.5.0, so its parent's close policy would"
              + " not stop it; start a new run");
    }
    var tail = new HistoryTail(run.history);
    ResetPlan plan = planRequest(tail, request, context);
    plan.mayHaveLostStep = run.record.getRunnableSince() != 0;
    plan.unrecordedLossRange = ResetVersions.findUnrecordedLossRange(run, tail, context);
    plan.withdrawal = Withdrawal.prepare(run, HistoryTail.MAX_ITEM_COUNT);
    if (plan.withdrawal == null) {
      throw new Refusal(
          "A reset examines at most %d dead letters, and the run has more that may be resolved"
              .formatted(HistoryTail.MAX_ITEM_COUNT));
    }
    String risk = request.getForce() ? null : plan.findRisk(run, tail);
    plan.completeAndCheck(run, request, risk, context);
    return plan;
  }

  /** Plans the reset of a parked run. */
  static ResetPlan planRewind(Run run, ResetRun request, LogContext context) throws Refusal {
    var tail = new HistoryTail(run.history);
    // A step that failed earlier in the history was handled, so it is no default position.
    ResetPlan plan =
        request.hasPosition()
            ? planAtPosition(tail, request.getPosition(), context)
            : run.record.getHasReplacedFailure() ? planRetry(run, context) : null;
    if (plan == null) {
      throw new Refusal(
          "The run has no marker of change \"%s\"; set position, or resume it with chosenVersion"
              .formatted(request.getChosenVersion().getName()));
    }
    plan.mayHaveLostStep = true;
    String risk = plan.findDiscardedEffect();
    if (risk == null && Withdrawal.mayHaveResentEvents(run, plan.discarded)) {
      risk = TRANSFERRED_EVENTS;
    }
    plan.completeAndCheck(run, request, risk, context);
    return plan;
  }

  private static ResetPlan planRequest(HistoryTail tail, ResetRun request, LogContext context)
      throws Refusal {
    ResetPlan plan =
        request.hasPosition()
            ? planAtPosition(tail, request.getPosition(), context)
            : planAtFailedStep(tail, context);
    if (plan == null) {
      throw new Refusal("No step of the run has failed, so position is required");
    }
    return plan;
  }

  /**
   * Adds the missing prior states, and refuses {@code risk} or a doubt about them without force.
   */
  private void completeAndCheck(
      Run run, ResetRun request, @Nullable String risk, LogContext context) throws Refusal {
    String reason = risk;
    if (context.rules().restoresWholeState()) {
      RunUpgrader.DiscardedStates states = context.upgrader().completePriorStates(run, discarded);
      discarded = states.entries();
      reason = risk == null ? states.risk() : risk;
    }
    if (reason != null && !request.getForce()) {
      throw new Refusal(reason + "; set force to reset anyway");
    }
  }

  /** Plans new attempts for the failed step of an open run, or returns null if it has none. */
  static @Nullable ResetPlan planRetry(Run run, LogContext context) throws Refusal {
    var tail = new HistoryTail(run.history);
    StepGroup group = StepGroup.findLastFailed(tail);
    if (group == null) {
      return null;
    }
    var plan = planAtGroup(tail, group, context);
    String effect = plan.findDiscardedEffect();
    if (effect != null) {
      throw new Refusal(effect);
    }
    for (int position = group.endPosition(); position < tail.getLength(); position++) {
      HistoryEntry entry = tail.getEntry(position);
      // A closed name has refused sends for good.
      if (!entry.hasMarker() || entry.getMarker().getKind() == MARKER_KIND_CLOSE_EVENT_AT) {
        throw new Refusal("The handler has gone on at position " + position);
      }
    }
    return plan;
  }

  private static void checkState(Run run, ResetRun request) throws Refusal {
    RunRecord.Builder record = run.record;
    if (!run.matchesInstanceId(request.getInstanceId())) {
      throw new Refusal("The run has another instanceId");
    }
    if (run.getStatus() != RUN_STATUS_FAILED) {
      throw new Refusal(
          "The run is %s, not failed"
              .formatted(
                  run.getStatus().name().replace("RUN_STATUS_", "").toLowerCase(Locale.ROOT)));
    }
    if (request.getClosedAt() != 0 && request.getClosedAt() != record.getClosedAt()) {
      throw new Refusal("The run has another closedAt");
    }
    if (record.getHistoryPurged()) {
      throw new Refusal("The history of the run is purged");
    }
    if (record.getResetOrBuilder().getIsStoppedByParent()) {
      throw new Refusal(
          "The parent run has since cancelled the run, or has closed with a policy that stops it");
    }
    if (Outbox.hasMessage(run)
        || ChildStops.isRefillDue(run)
        || UnreadEvents.isSearchingForForward(run)
        || record.hasReadSearch()) {
      throw new Refusal("The run has pending deliveries; try again once they are done");
    }
  }

  private static @Nullable ResetPlan planAtFailedStep(HistoryTail tail, LogContext context)
      throws Refusal {
    StepGroup group = StepGroup.findLastFailed(tail);
    return group == null ? null : planAtGroup(tail, group, context);
  }

  private static ResetPlan planAtPosition(HistoryTail tail, int position, LogContext context)
      throws Refusal {
    if (position > tail.getLength()) {
      throw new Refusal(
          "position %d exceeds the history length %d".formatted(position, tail.getLength()));
    }
    if (tail.getEntry(position - 1).getCloseMailbox().getHasMore()) {
      throw new Refusal("position %d is inside one closeMailbox".formatted(position));
    }
    // A step's attempts, and the steps of a parallel group, are discarded together.
    StepGroup group = StepGroup.findEnclosing(tail, position);
    return group == null ? new ResetPlan(tail, position, null) : planAtGroup(tail, group, context);
  }

  private static ResetPlan planAtGroup(HistoryTail tail, StepGroup group, LogContext context)
      throws Refusal {
    int position = group.firstPosition();
    // In a partly completed group, a step that keeps its result may have had the decoding error.
    while (context.rules().restoresWholeState()
        && !group.isPartlyCompleted()
        && StepGroup.isErrorInNextStep(tail.getEntry(position - 1))) {
      position--;
    }
    return new ResetPlan(tail, position, group);
  }

  /** Returns why the reset needs force, or null. */
  private @Nullable String findRisk(Run run, HistoryTail tail) throws Refusal {
    String effect = findDiscardedEffect();
    FailureState failure = run.record.getResetOrBuilder().getFailure();
    if (effect != null) {
      return effect;
    } else if (run.record.getCancellation() == CANCELLATION_REQUESTED) {
      return "The run was cancelled, and would execute the steps before its next wait regardless";
    } else if (getWithdrawal().hasTransferredEvents()) {
      return TRANSFERRED_EVENTS;
    } else if (!run.record.getParentRunId().isEmpty()) {
      return "The parent run was notified of the failure, and is not notified again";
    } else if (failure.getStoppedChildren()) {
      return "A parent close policy has stopped children of the run";
    } else if (Stream.concat(failure.getMembershipsList().stream(), listMemberships(run).stream())
        .anyMatch(Membership::getIsSubscription)) {
      return "The run had subscriptions, and has missed their events";
    }
    return run.record.getResetOrBuilder().hasFailure()
            || run.record.getCompletedDeliveryCount() == 0
        ? null
        : findLostOutcome(run, tail);
  }

  /** A run that failed before state machine version 4 has refused the outcomes of its children. */
  private @Nullable String findLostOutcome(Run run, HistoryTail tail) throws Refusal {
    for (HistoryEntry entry : tail.listEntriesFrom(0).subList(0, position)) {
      StartChildEntry child = entry.getStartChild();
      if (child.getResult() == RESULT_CODE_STARTED
          && !Children.hasOutcome(run, child.getInstanceId())) {
        return "The run failed before release 0.4.0, and may never get the outcome of child \"%s\""
            .formatted(child.getRunId());
      }
    }
    return null;
  }

  private @Nullable String findDiscardedEffect() {
    for (int index = 0; index < discarded.size(); index++) {
      HistoryEntry entry = discarded.get(index);
      boolean isRetained =
          retainedGroup != null
              && position + index < retainedGroup.endPosition()
              && (entry.hasStep() || retainedGroup.isCompleted(entry.getMarker().getValue()));
      String effect = isRetained ? null : describeEffect(entry);
      if (effect != null) {
        return "It would discard %s at position %d".formatted(effect, position + index);
      }
    }
    return null;
  }

  /** Returns what may have happened outside the run because of {@code entry}, or null. */
  private static @Nullable String describeEffect(HistoryEntry entry) {
    MarkerEntry marker = entry.getMarker();
    WaitEntry wait = entry.getWait();
    return switch (entry.getKindCase()) {
      case STEP ->
          entry.getStep().hasFailure()
              ? null
              : "the completed step \"%s\"".formatted(entry.getStep().getName());
      case WAIT ->
          wait.getNamesCount() > 0 && wait.getResolution() == WAIT_RESOLUTION_TIMEOUT
              ? "a timeout"
              : null;
      case START_CHILD -> "the start of a child";
      case SEND_EVENT -> "a send";
      case MARKER ->
          switch (marker.getKind()) {
            case MARKER_KIND_STEP_START ->
                "the at-most-once step \"%s\"".formatted(marker.getName());
            case MARKER_KIND_REPLY -> "a reply";
            case MARKER_KIND_CANCEL_CHILD -> "the cancellation of a child";
            default -> null;
          };
      // The reset does not ask such a key whether it has brought events to another run since.
      case KEY ->
          entry.getKey().getOperation() == KEY_OPERATION_CLAIM
                  && entry.getKey().getResult() == RESULT_CODE_OK
                  && !entry.getPriorState().getWasInEffect()
              ? "the claim of key \"%s\"".formatted(entry.getKey().getKey())
              : null;
      case CLOSE_MAILBOX, BLOCK, KIND_NOT_SET -> null;
    };
  }

  /** Returns the memberships at the position. Their order keeps two resets from a deadlock. */
  List<Membership> listMemberships(Run run) {
    var membershipsByKey = new TreeMap<String, Membership>();
    run.record
        .getResetOrBuilder()
        .getFailure()
        .getMembershipsList()
        .forEach(membership -> membershipsByKey.put(membership.getKey(), membership));
    for (HistoryEntry entry : discarded.reversed()) {
      String key = entry.getKey().getKey();
      PriorState prior = entry.getPriorState();
      if (entry.hasKey() && prior.getWasInEffect()) {
        membershipsByKey.put(
            key,
            Membership.newBuilder()
                .setKey(key)
                .setIsSubscription(prior.getWasSubscription())
                .build());
      } else if (entry.hasKey()) {
        membershipsByKey.remove(key);
      }
    }
    return List.copyOf(membershipsByKey.values());
  }

  /** Returns whether a lost task may have started a step after the last entry. */
  boolean mayHaveLostStep() {
    return mayHaveLostStep;
  }

  /** Returns the result of {@link ResetVersions#findUnrecordedLossRange}. */
  @Nullable IndexTimeRange getUnrecordedLossRange() {
    return unrecordedLossRange;
  }

  int getPosition() {
    return position;
  }

  List<HistoryEntry> getDiscarded() {
    return discarded;
  }

  @Nullable StepGroup getRetainedGroup() {
    return retainedGroup;
  }

  /** Is only for the plan of a failed run. */
  Withdrawal getWithdrawal() {
    return requireNonNull(withdrawal);
  }
}
