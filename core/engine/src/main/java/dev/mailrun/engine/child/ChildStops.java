package dev.mailrun.engine.child;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_FAILED;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.ChildStop;
import dev.mailrun.engine.format.ChildStopStack;
import dev.mailrun.engine.format.ChildStopStackOrBuilder;
import dev.mailrun.engine.format.StoredChildStops;
import dev.mailrun.engine.format.StoredChildStopsOrBuilder;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Identifiers;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.ChildAnswer;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.ParentClosePolicy;
import dev.mailrun.protocol.ParentRequest;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartChildEntryOrBuilder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The children that a run cancels or terminates, at its handler's request or when it closes.
 *
 * <p>The record holds one batch for the outbox, and the tops of two stacks. Their older pages are
 * external values, which paced purges read back. So no command's work grows with the number of
 * children.
 */
public final class ChildStops {
  private static final int PAGE_SIZE = 32;
  private static final int MAX_PAGES_PER_REFILL = Limits.MAX_CHILD_BATCH / PAGE_SIZE;

  private ChildStops() {}

  /** Applies the parent close policy of {@code child}, which has started, now or at the close. */
  public static void recordStart(Run parent, StartChildEntryOrBuilder child) {
    if (child.getParentClosePolicyValue() == 0
        || Children.hasFinalOutcome(parent, child.getInstanceId())) {
      return;
    }
    ChildStop stop =
        ChildStop.newBuilder()
            .setRunId(child.getRunId())
            .setInstanceId(child.getInstanceId())
            .setPolicy(child.getParentClosePolicy())
            .build();
    if (parent.isClosed()) {
      addDueStop(parent, stop);
    } else {
      pushStop(parent, parent.record.getChildStopsBuilder().getAtCloseBuilder(), stop);
    }
  }

  public static void cancelChild(Run parent, MarkerEntry marker) {
    addDueStop(
        parent,
        ChildStop.newBuilder()
            .setRunId(marker.getName())
            .setInstanceId(marker.getChildInstanceId())
            .build());
  }

  /**
   * Forgets the child whose final outcome {@code send} is. One in an older page is skipped when
   * that is read.
   */
  public static void recordOutcome(Run parent, SendEvent send) {
    if (!parent.record.hasChildStops() || !Mailbox.isChildOutcomeName(send.getName())) {
      return;
    }
    List<ChildStop> stops = getState(parent).getAtCloseOrBuilder().getTopList();
    for (int index = 0; index < stops.size(); index++) {
      if (send.getReferenceId()
          .equals(Identifiers.formatOutcomeReferenceId(stops.get(index).getInstanceId()))) {
        parent.record.getChildStopsBuilder().getAtCloseBuilder().removeTop(index);
        return;
      }
    }
  }

  /** Makes the stops in the record due, so that a parent of few children needs no purge. */
  public static void recordClose(Run parent) {
    if (parent.record.hasChildStops()) {
      ChildStopStack.Builder stack = parent.record.getChildStopsBuilder().getAtCloseBuilder();
      stack.getTopList().forEach(stop -> addDueStop(parent, stop));
      stack.clearTop();
    }
  }

  public static boolean hasBatch(Run parent) {
    return getState(parent).getSendingCount() > 0;
  }

  /** Returns whether the outbox has no batch, and {@link #refillBatch} must create the next. */
  public static boolean isRefillDue(Run parent) {
    StoredChildStopsOrBuilder state = getState(parent);
    return !hasBatch(parent)
        && (!isEmpty(state.getQueuedOrBuilder())
            || (parent.isClosed() && !isEmpty(state.getAtCloseOrBuilder())));
  }

  /**
   * Moves a bounded number of due stops to the batch, except those of children that have closed for
   * good.
   */
  public static void refillBatch(Run parent) {
    if (!isRefillDue(parent)) {
      return;
    }
    StoredChildStops.Builder state = parent.record.getChildStopsBuilder();
    ChildStopStack.Builder stack =
        isEmpty(state.getQueuedOrBuilder()) ? state.getAtCloseBuilder() : state.getQueuedBuilder();
    for (int count = 0; count < MAX_PAGES_PER_REFILL && !isEmpty(stack); count++) {
      if (stack.getTopCount() == 0) {
        long externalId = stack.getExternalId();
        stack
            .clear()
            .mergeFrom(
                StoredMessages.parse(
                    ChildStopStack.parser(), parent.payloads.loadExternal(externalId)));
        parent.payloads.deleteExternal(externalId);
      }
      stack.getTopList().stream()
          .filter(stop -> !Children.hasFinalOutcome(parent, stop.getInstanceId()))
          .forEach(state::addSending);
      stack.clearTop();
    }
  }

  /** Returns an ID that no other message of the outbox has, and that changes with each answer. */
  public static long getDeliveryId(Run parent) {
    return Long.MIN_VALUE + getState(parent).getCompletedDeliveryCount();
  }

  /** Returns the first stop of each run ID in the batch, since answers name only that ID. */
  public static List<Command> buildCommands(Run parent) {
    Map<String, ChildStop> stopsByRunId = new LinkedHashMap<>();
    getState(parent)
        .getSendingList()
        .forEach(stop -> stopsByRunId.putIfAbsent(stop.getRunId(), stop));
    return stopsByRunId.values().stream().map(stop -> buildCommand(parent, stop)).toList();
  }

  /** Every final answer means that the child is cancelling, closed or purged. */
  public static void recordAnswers(Run parent, List<ChildAnswer> answers, LogContext context) {
    if (parent.record.getResetOrBuilder().hasFailure()
        && context.rules().stopsResettableChildren()
        && isStoppedByPolicy(parent, answers)) {
      parent.record.getResetBuilder().getFailureBuilder().setStoppedChildren(true);
    }
    Set<String> runIds = new HashSet<>();
    answers.forEach(answer -> runIds.add(answer.getRunId()));
    StoredChildStops.Builder state = parent.record.getChildStopsBuilder();
    List<ChildStop> remaining = new ArrayList<>(state.getSendingList());
    remaining.removeIf(stop -> runIds.remove(stop.getRunId()));
    state
        .clearSending()
        .addAllSending(remaining)
        .setCompletedDeliveryCount(state.getCompletedDeliveryCount() + 1);
  }

  /** An earlier attempt of the stop may be what has closed a cancelled child. */
  private static boolean isStoppedByPolicy(Run parent, List<ChildAnswer> answers) {
    Set<String> stoppedRunIds = new HashSet<>();
    for (ChildAnswer answer : answers) {
      if (answer.getResult().getCode() == RESULT_CODE_OK
          || answer.getResult().getRunStatus() == RUN_STATUS_CANCELLED) {
        stoppedRunIds.add(answer.getRunId());
      }
    }
    // The answer of a run ID is that to its first stop in the batch.
    for (ChildStop stop : getState(parent).getSendingList()) {
      if (stoppedRunIds.remove(stop.getRunId())
          && stop.getPolicy() != ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON) {
        return true;
      }
    }
    return false;
  }

  /**
   * Records that a stop by its parent has found {@code child} closed, if a reset could otherwise
   * reopen it. Returns whether the record has changed.
   */
  public static boolean recordStopOfClosedChild(Run child, LogContext context) {
    if (child.getStatus() != RUN_STATUS_FAILED
        || child.record.getHistoryPurged()
        || !context.rules().stopsResettableChildren()) {
      return false;
    }
    child.record.getResetBuilder().setIsStoppedByParent(true);
    return true;
  }

  /** Precedes the close of {@code run} with a failure. Only its first close notifies its parent. */
  public static void recordFailure(Run run, LogContext context) {
    if (!run.record.getParentRunId().isEmpty()
        && !run.record.getResetOrBuilder().getWasReopened()
        && context.rules().stopsResettableChildren()) {
      run.record.getResetBuilder().setKeepsClosePolicy(true);
    }
  }

  /**
   * Returns whether the parent of the failed {@code run} may have dropped its close policy. Version
   * 4 did so at the outcome, and a child does not know its policy.
   */
  public static boolean mayEscapeClosePolicy(Run run, LogContext context) {
    return !run.record.getParentRunId().isEmpty()
        && !run.record.getResetOrBuilder().getKeepsClosePolicy()
        && context.rules().stopsResettableChildren();
  }

  /** Returns whether {@code run} is the child that {@code request} names. */
  public static boolean isAddressee(Run run, ParentRequest request) {
    return request.getParentInstanceId() == run.record.getParentInstanceId()
        && (request.getChildInstanceId() == 0
            || request.getChildInstanceId() == run.record.getInstanceId());
  }

  private static Command buildCommand(Run parent, ChildStop stop) {
    var request =
        ParentRequest.newBuilder()
            .setParentInstanceId(parent.record.getInstanceId())
            .setChildInstanceId(stop.getInstanceId());
    String reason =
        stop.getPolicy() == ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON
            ? "The parent run has cancelled it"
            : "The parent run has closed";
    Command.Builder command = Command.newBuilder().setRunId(stop.getRunId());
    if (stop.getPolicy() == ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE) {
      command.getTerminateBuilder().setReason(reason).setParent(request);
    } else {
      command.getCancelBuilder().setReason(reason).setParent(request);
    }
    return command.build();
  }

  private static void addDueStop(Run parent, ChildStop stop) {
    StoredChildStops.Builder state = parent.record.getChildStopsBuilder();
    if (state.getSendingCount() < Limits.MAX_CHILD_BATCH) {
      state.addSending(stop);
    } else {
      pushStop(parent, state.getQueuedBuilder(), stop);
    }
  }

  private static void pushStop(Run parent, ChildStopStack.Builder stack, ChildStop stop) {
    if (stack.getTopCount() == PAGE_SIZE) {
      long externalId = parent.payloads.storeExternal(stack.build().toByteArray());
      stack.clear().setExternalId(externalId);
    }
    stack.addTop(stop);
  }

  private static boolean isEmpty(ChildStopStackOrBuilder stack) {
    return stack.getTopCount() == 0 && stack.getExternalId() == 0;
  }

  private static StoredChildStopsOrBuilder getState(Run parent) {
    return parent.record.getChildStopsOrBuilder();
  }
}
