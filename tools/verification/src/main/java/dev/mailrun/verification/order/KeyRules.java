package dev.mailrun.verification.order;

import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.OrderEvent;
import dev.mailrun.verification.trace.OrderPlan.ResetTarget;
import dev.mailrun.verification.trace.OrderSend;
import dev.mailrun.verification.trace.OrderSend.Outcome;
import dev.mailrun.verification.trace.OrderTrace;
import dev.mailrun.verification.trace.OrderView;
import dev.mailrun.verification.trace.OrderView.Stage;
import java.util.List;

/** Checks where the sends of an order end, and the answers to their repetitions. */
final class KeyRules extends OrderRules {
  private final List<OrderEvent> keyDeadLetters;
  private final OrderView last;

  KeyRules(OrderTrace trace, ClusterTimeline cluster, OrderChecker.Verdicts verdicts) {
    super(trace, cluster, verdicts);
    keyDeadLetters = getView(Stage.STAGE_SHIPPED).getKeyDeadLettersList();
    last = getView(Stage.STAGE_SUCCEEDED);
  }

  @Override
  void checkOrder() {
    for (OrderSend send : trace.getSendsList()) {
      if (send.getIsRepeat()) {
        checkRepeat(send);
      } else {
        checkStorage(send);
      }
      if (!send.getReplyState().isEmpty()) {
        checkReply(send);
      }
    }
    for (OrderEvent letter : keyDeadLetters) {
      if (letter.getRefusedByRunId().isEmpty()) {
        checkExpiry(getSend(letter.getReferenceId()));
      }
    }
    if (plan.getSendsPayment()) {
      checkPayment();
    }
    expect(
        Promise.P1,
        !last.getState().isEmpty() || mayHavePassedRetention(),
        "the order was purged before its retention",
        last);
  }

  private void checkStorage(OrderSend send) {
    String referenceId = send.getReferenceId();
    int count =
        selectEvents(getView(Stage.STAGE_COMPLETED).getEventsList(), referenceId).size()
            + selectEvents(keyDeadLetters, referenceId).size();
    if (send.getOutcome() == Outcome.OUTCOME_EVENT_CLOSED && !send.getIsToKey()) {
      expect(Promise.ANSWERS, count == 0, "a refused event is stored", send);
    } else {
      expect(
          send.getIsToKey() ? Promise.KEY_LOSS : Promise.P1,
          count == 1 && send.getOutcome() != Outcome.OUTCOME_OTHER_REFUSAL,
          "the mailbox and the dead letters of the key have " + count + " events of a send",
          send);
    }
  }

  private void checkRepeat(OrderSend send) {
    boolean isRemembered =
        !last.getState().isEmpty()
            || !selectEvents(keyDeadLetters, send.getReferenceId()).isEmpty();
    if (isRemembered) {
      expect(
          Promise.KEY_DUPLICATES,
          send.getOutcome() == Outcome.OUTCOME_DUPLICATE
              && selectEvents(last.getEventsList(), send.getReferenceId()).isEmpty(),
          "a repeated send is no duplicate, although its holder or its dead letter exists",
          send,
          plan);
    }
  }

  private void checkReply(OrderSend send) {
    boolean isReplied =
        send.getReplyState().equals("REPLIED")
            && !send.getReply().isEmpty()
            && send.getReply().equals(getSend(send.getReferenceId()).getReply());
    boolean isExpired = send.getReplyState().equals("EXPIRED");
    if (!send.getIsRepeat()) {
      expect(Promise.REPLIES, isReplied, "a request has no reply", send);
    } else if (!last.getState().isEmpty()) {
      expect(
          Promise.REPLIES,
          plan.getErases() ? isExpired : isReplied || (isExpired && mayHavePassedRetention()),
          "a repeated request has the wrong reply",
          send,
          plan);
    }
  }

  private boolean mayHavePassedRetention() {
    long closedMillis = getSend("finish").getInvokedMillis() - cluster.maxLagMillis();
    return last.getAnsweredMillis() - closedMillis >= cluster.minRetentionMillis();
  }

  private void checkExpiry(OrderSend send) {
    long startMillis = send.getInvokedMillis();
    long endMillis = listResets().getFirst().getAnsweredMillis();
    expect(
        Promise.KEY_EXPIRY,
        send.getAnsweredMillis() >= cluster.bufferTimeoutLoweredMillis()
            && endMillis - startMillis + cluster.maxLagMillis() >= cluster.minBufferTimeoutMillis()
            && cluster.holds().stream()
                .noneMatch(hold -> hold.certainlyCovers(startMillis, endMillis)),
        "a buffered event has expired before its timeout, or during a hold",
        send,
        cluster);
  }

  /** The first wait for the payment times out and closes the name, before the payment is sent. */
  private void checkPayment() {
    boolean isNameOpen = plan.getResetTarget() != ResetTarget.RESET_TARGET_SHIP_STEP;
    List<OrderEvent> letters = selectEvents(keyDeadLetters, "payment");
    boolean isExpired = letters.stream().anyMatch(letter -> letter.getRefusedByRunId().isEmpty());
    expect(
        Promise.RESETS,
        isExpired || letters.isEmpty() == isNameOpen,
        isNameOpen
            ? "the reset has refused the buffered payment, although it reopens its name"
            : "the reset has stored the buffered payment, although its name stays closed",
        plan);
  }
}
