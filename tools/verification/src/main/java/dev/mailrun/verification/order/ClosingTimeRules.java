package dev.mailrun.verification.order;

import dev.mailrun.verification.order.ClusterTimeline.Hold;
import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.OrderEvent;
import dev.mailrun.verification.trace.OrderOperation;
import dev.mailrun.verification.trace.OrderSend;
import dev.mailrun.verification.trace.OrderTrace;
import dev.mailrun.verification.trace.OrderView.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Checks the address changes of an order against its {@code closeEventAt} time and the holds. */
final class ClosingTimeRules extends OrderRules {
  private final List<Hold> holds;

  ClosingTimeRules(OrderTrace trace, ClusterTimeline cluster, OrderChecker.Verdicts verdicts) {
    super(trace, cluster, verdicts);
    holds = new ArrayList<>(cluster.holds());
    List<OrderOperation> operations = trace.getOperationsList();
    for (int index = 0; index < operations.size(); index++) {
      if (operations.get(index).getHolds()) {
        holds.add(createRunHold(operations.subList(index, operations.size())));
      }
    }
  }

  /** A hold ends at its release, or at a failure, which precedes the next reset. */
  private static Hold createRunHold(List<OrderOperation> operations) {
    OrderOperation start = operations.getFirst();
    OrderOperation end =
        operations.stream().filter(next -> !next.getHolds()).findFirst().orElseThrow();
    boolean hasFailed = end.getAction().equals("reset");
    return new Hold(
        start.getInvokedMillis(),
        start.getAnsweredMillis(),
        hasFailed ? start.getAnsweredMillis() : end.getInvokedMillis(),
        hasFailed ? end.getInvokedMillis() : end.getAnsweredMillis());
  }

  @Override
  void checkOrder() {
    List<OrderEvent> events = getView(Stage.STAGE_COMPLETED).getEventsList();
    List<OrderEvent> letters = getView(Stage.STAGE_SHIPPED).getKeyDeadLettersList();
    boolean isClosed = false;
    for (OrderSend send : trace.getSendsList()) {
      if (!send.getName().equals("address") || send.getIsRepeat()) {
        continue;
      }
      for (OrderEvent event : selectEvents(events, send.getReferenceId())) {
        expect(Promise.CLOSING_TIMES, !isClosed, "a closed name has reopened", send, plan);
        checkAcceptance(event);
      }
      if (send.getOutcome() == OrderSend.Outcome.OUTCOME_EVENT_CLOSED) {
        isClosed = true;
        checkRefusal(send, send.getAnsweredMillis());
      } else if (selectEvents(letters, send.getReferenceId()).stream()
          .anyMatch(letter -> !letter.getRefusedByRunId().isEmpty())) {
        isClosed = true;
        checkRefusal(send, getView(Stage.STAGE_SHIPPED).getAnsweredMillis());
      }
    }
  }

  private void checkRefusal(OrderSend send, long refusedByMillis) {
    long cutoffMillis = plan.getCutoffMillis() - cluster.maxLeadMillis();
    expect(
        Promise.CLOSING_TIMES,
        refusedByMillis >= cutoffMillis
            && holds.stream()
                .noneMatch(hold -> hold.certainlyCovers(cutoffMillis, refusedByMillis)),
        "an event was refused before the closing time, or during a hold",
        send,
        plan,
        holds);
  }

  private void checkAcceptance(OrderEvent event) {
    long stampMillis = event.getAcceptedMillis();
    long earliestMillis = stampMillis - cluster.maxLeadMillis();
    long latestMillis = stampMillis + cluster.maxLagMillis();
    expect(
        Promise.CLOSING_TIMES,
        stampMillis < plan.getCutoffMillis()
            || (holds.stream().anyMatch(hold -> hold.mayOverlap(earliestMillis, latestMillis))
                && earliestMillis <= computeLatestClosingMillis()),
        "an event was accepted after the closing time, and no hold has lasted since then",
        event,
        plan,
        holds);
  }

  /** Returns the first time at which the name was due, and the order was open and not held. */
  private long computeLatestClosingMillis() {
    List<Hold> periods = new ArrayList<>(holds);
    long failedMillis = getSend("customs").getInvokedMillis();
    long reopenedMillis = listResets().getLast().getAnsweredMillis();
    periods.add(new Hold(failedMillis, failedMillis, reopenedMillis, reopenedMillis));
    periods.sort(Comparator.comparingLong(Hold::invokedMillis));
    // The handler has called closeEventAt before it replies to the deposit.
    long closingMillis =
        Math.max(
            plan.getCutoffMillis() + cluster.maxLagMillis(),
            getSend("deposit").getAnsweredMillis());
    for (Hold period : periods) {
      if (period.mayOverlap(closingMillis, closingMillis)) {
        closingMillis = period.releaseAnsweredMillis();
      }
    }
    return closingMillis;
  }
}
