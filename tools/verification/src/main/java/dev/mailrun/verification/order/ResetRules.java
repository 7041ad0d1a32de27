package dev.mailrun.verification.order;

import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.OrderEvent;
import dev.mailrun.verification.trace.OrderPlan.ResetTarget;
import dev.mailrun.verification.trace.OrderTrace;
import dev.mailrun.verification.trace.OrderView;
import dev.mailrun.verification.trace.OrderView.Stage;
import java.util.List;

/** Checks the mailbox, label and child of an order through its failures, resets and erasure. */
final class ResetRules extends OrderRules {
  ResetRules(OrderTrace trace, ClusterTimeline cluster, OrderChecker.Verdicts verdicts) {
    super(trace, cluster, verdicts);
  }

  @Override
  void checkOrder() {
    checkFailure(getView(Stage.STAGE_FAILED), "booked", "customs");
    findView(Stage.STAGE_FAILED_AGAIN).ifPresent(view -> checkFailure(view, "open", "deposit"));
    checkReopenedOrder(getView(Stage.STAGE_SHIPPED));
    checkChild();
    checkForce();
    OrderView completed = getView(Stage.STAGE_COMPLETED);
    expect(
        Promise.UNREAD_EVENTS,
        listStates(completed, "note").equals(List.of("DEAD_LETTER")),
        "the unread note is not a dead letter",
        completed);
    findView(Stage.STAGE_ERASED)
        .ifPresent(
            view ->
                expect(
                    Promise.ERASURE,
                    view.getLabel().isEmpty() && view.getResult().isEmpty(),
                    "the erased order has a label or a result",
                    view));
  }

  private void checkFailure(OrderView view, String expectedLabel, String lastReadId) {
    expect(
        Promise.UNREAD_EVENTS,
        listStates(view, lastReadId).equals(List.of("DEAD_LETTER")),
        "the last event that the failed order read, " + lastReadId + ", is not a dead letter",
        view);
    expect(
        Promise.RESETS,
        view.getLabel().equals(expectedLabel),
        "the label of the failed order is not " + expectedLabel,
        view);
  }

  private void checkReopenedOrder(OrderView view) {
    expect(
        Promise.RESETS,
        listStates(view, "deposit").equals(List.of("READ"))
            && listStates(view, "customs").equals(List.of("READ"))
            && view.getEventsList().stream()
                .noneMatch(event -> event.getState().equals("DEAD_LETTER")),
        "the reset has not withdrawn a dead letter, or its event was not read again",
        view);
    OrderView completed = getView(Stage.STAGE_COMPLETED);
    expect(
        Promise.RESETS,
        completed.getResult().equals(listStates(view, "payment").isEmpty() ? "unpaid" : "paid"),
        "the result contradicts the mailbox",
        completed);
  }

  private void checkForce() {
    boolean hasExpiredEvent =
        getView(Stage.STAGE_SHIPPED).getKeyDeadLettersList().stream()
            .anyMatch(letter -> letter.getRefusedByRunId().isEmpty());
    boolean needsForce =
        plan.getResetTarget() != ResetTarget.RESET_TARGET_SHIP_STEP
            || !plan.getClosePolicy().equals("ABANDON")
            || hasExpiredEvent;
    expect(
        Promise.RESETS,
        listResets().getFirst().getNeededForce() == needsForce,
        "the reset " + (needsForce ? "succeeded" : "was refused") + " without force",
        plan,
        "a buffered event has expired: " + hasExpiredEvent);
  }

  private void checkChild() {
    OrderView open = getView(Stage.STAGE_OPEN);
    expect(
        Promise.CHILD_POLICIES,
        open.getChildState().equals("RUNNING"),
        "the child of the open order is " + open.getChildState());
    String state = getView(Stage.STAGE_FAILED).getChildState();
    expect(
        Promise.CHILD_POLICIES,
        state.equals(plan.getClosePolicy().equals("ABANDON") ? "RUNNING" : "CANCELLED"),
        "the child of the failed order is " + state,
        plan);
  }

  private static List<String> listStates(OrderView view, String referenceId) {
    return selectEvents(view.getEventsList(), referenceId).stream()
        .map(OrderEvent::getState)
        .toList();
  }
}
