package dev.mailrun.verification.check;

import dev.mailrun.verification.order.ClusterTimeline.Hold;
import dev.mailrun.verification.trace.OrderEvent;
import dev.mailrun.verification.trace.OrderOperation;
import dev.mailrun.verification.trace.OrderPlan;
import dev.mailrun.verification.trace.OrderSend;
import dev.mailrun.verification.trace.OrderSend.Outcome;
import dev.mailrun.verification.trace.OrderTrace;
import dev.mailrun.verification.trace.OrderView;
import dev.mailrun.verification.trace.OrderView.Stage;
import java.util.ArrayList;
import java.util.List;

/**
 * The trace of a correct order, which tests damage. It fails at 3 s, and is reset at 8 s to its
 * wait for the payment, which the key has buffered. A buffered address change has expired by then.
 * Address changes close at 10 s, and the order completes at 21 s and is erased.
 */
final class SampleOrderTrace {
  final OrderTrace.Builder order = OrderTrace.newBuilder();
  final List<Hold> clusterHolds = new ArrayList<>();
  final OrderPlan.Builder plan =
      order
          .getPlanBuilder()
          .setOrderId("order")
          .setCutoffMillis(10_000)
          .setClosePolicy("CANCEL")
          .setResetTarget(OrderPlan.ResetTarget.RESET_TARGET_PAYMENT_WAIT)
          .setSendsPayment(true)
          .setErases(true);

  final OrderSend.Builder deposit = addKeySend("deposit", 1_000, Outcome.OUTCOME_ACCEPTED);
  final OrderSend.Builder earlyAddress = addAddress("early", 2_000, Outcome.OUTCOME_ACCEPTED);
  final OrderSend.Builder customs = addKeySend("customs", 3_000, Outcome.OUTCOME_ACCEPTED);
  final OrderSend.Builder payment = addKeySend("payment", 4_000, Outcome.OUTCOME_QUEUED);
  final OrderSend.Builder bufferedAddress = addKeySend("address", 5_000, Outcome.OUTCOME_QUEUED);
  final OrderSend.Builder lateAddress = addAddress("late", 15_000, Outcome.OUTCOME_EVENT_CLOSED);
  final OrderSend.Builder note = addKeySend("note", 20_000, Outcome.OUTCOME_ACCEPTED);
  final OrderSend.Builder repeatedNote = addKeySend("note", 30_000, Outcome.OUTCOME_DUPLICATE);
  final OrderSend.Builder repeatedDeposit =
      addKeySend("deposit", 30_100, Outcome.OUTCOME_DUPLICATE);
  final OrderOperation.Builder reset = addOperation("reset", 8_000).setNeededForce(true);

  final OrderView.Builder open = addView(Stage.STAGE_OPEN, 2_500).setChildState("RUNNING");
  final OrderView.Builder failed = addView(Stage.STAGE_FAILED, 3_500).setChildState("CANCELLED");
  final OrderView.Builder shipped = addView(Stage.STAGE_SHIPPED, 9_000);
  final OrderView.Builder completed = addView(Stage.STAGE_COMPLETED, 22_000).setResult("paid");
  final OrderView.Builder erased = addView(Stage.STAGE_ERASED, 23_000);
  final OrderView.Builder last = addView(Stage.STAGE_SUCCEEDED, 31_000).setState("COMPLETED");

  SampleOrderTrace() {
    deposit.setReplyState("REPLIED").setReply("receipt");
    repeatedNote.setIsRepeat(true);
    repeatedDeposit.setIsRepeat(true).setReplyState("EXPIRED");
    addKeySend("finish", 21_000, Outcome.OUTCOME_ACCEPTED).setIsToKey(false);
    addOperation("release_timeouts", 16_000);
    addOperation("erase", 22_500);
    failed.setLabel("booked").addEvents(createEvent("customs", "DEAD_LETTER"));
    for (String referenceId : List.of("deposit", "customs", "payment")) {
      shipped.addEvents(createEvent(referenceId, "READ"));
    }
    shipped.addKeyDeadLetters(createEvent("address", "DEAD_LETTER"));
    completed
        .addEvents(createEvent("early", "DISCARDED").setAcceptedMillis(2_001))
        .addAllEvents(shipped.getEventsList())
        .addEvents(createEvent("finish", "READ"))
        .addEvents(createEvent("note", "DEAD_LETTER"));
    for (String kind : List.of("started", "closed", "dead_letter", "reset", "closed", "erase")) {
      order.addChangesBuilder().setKind(kind);
    }
    order.addChangesBuilder().setKind("started").setIsOfChild(true);
    order.addChangesBuilder().setKind("closed").setIsOfChild(true);
  }

  static OrderEvent.Builder createEvent(String referenceId, String state) {
    return OrderEvent.newBuilder().setReferenceId(referenceId).setState(state);
  }

  /** Makes the order accept the address change that is sent at 15 s. */
  void acceptLateAddress() {
    lateAddress.setOutcome(Outcome.OUTCOME_ACCEPTED);
    completed.addEvents(createEvent("late", "DISCARDED").setAcceptedMillis(15_001));
  }

  void addClusterHold(long startMillis, long endMillis) {
    clusterHolds.add(new Hold(startMillis, startMillis + 10, endMillis, endMillis + 10));
  }

  OrderSend.Builder addAddress(String referenceId, long millis, Outcome outcome) {
    return addKeySend("address", millis, outcome).setReferenceId(referenceId).setIsToKey(false);
  }

  private OrderSend.Builder addKeySend(String name, long millis, Outcome outcome) {
    return order
        .addSendsBuilder()
        .setName(name)
        .setReferenceId(name)
        .setIsToKey(true)
        .setInvokedMillis(millis)
        .setAnsweredMillis(millis + 5)
        .setOutcome(outcome);
  }

  private OrderOperation.Builder addOperation(String action, long millis) {
    return order
        .addOperationsBuilder()
        .setAction(action)
        .setInvokedMillis(millis)
        .setAnsweredMillis(millis + 5);
  }

  private OrderView.Builder addView(Stage stage, long millis) {
    return order.addViewsBuilder().setStage(stage).setAnsweredMillis(millis);
  }
}
