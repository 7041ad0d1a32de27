package dev.mailrun.verification.order;

import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.OrderChange;
import dev.mailrun.verification.trace.OrderOperation;
import dev.mailrun.verification.trace.OrderTrace;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Compares the change feed with the operations that clients sent, and the closes that they saw. */
final class FeedRules extends OrderRules {
  private static final Set<String> CHECKED_KINDS =
      Set.of("started", "closed", "reset", "hold_timeouts", "release_timeouts", "erase");

  FeedRules(OrderTrace trace, ClusterTimeline cluster, OrderChecker.Verdicts verdicts) {
    super(trace, cluster, verdicts);
  }

  @Override
  void checkOrder() {
    if (!cluster.hasFeed()) {
      return;
    }
    checkKinds(/* isOfChild= */ false, listExpectedKinds());
    checkKinds(
        /* isOfChild= */ true,
        plan.getChildFails()
            ? List.of("started", "closed", "reset", "closed")
            : List.of("started", "closed"));
    if (!plan.getErases()) {
      List<String> labels =
          trace.getChangesList().stream()
              .filter(change -> !change.getIsOfChild() && change.getKind().equals("closed"))
              .map(OrderChange::getLabel)
              .toList();
      expect(
          Promise.FEED,
          labels.equals(
              plan.getFailsAgain()
                  ? List.of("booked", "open", "shipped")
                  : List.of("booked", "shipped")),
          "the closes of the order have the labels " + labels,
          plan);
    }
  }

  private List<String> listExpectedKinds() {
    List<String> kinds = new ArrayList<>(List.of("started"));
    boolean isHeld = false;
    for (OrderOperation operation : trace.getOperationsList()) {
      if (operation.getAction().equals("reset")) {
        kinds.addAll(List.of("closed", "reset"));
      } else if (operation.getHolds() != isHeld) {
        kinds.add(operation.getAction());
      }
      isHeld = operation.getHolds();
    }
    kinds.addAll(plan.getErases() ? List.of("closed", "erase") : List.of("closed"));
    return kinds;
  }

  private void checkKinds(boolean isOfChild, List<String> expected) {
    List<String> kinds =
        trace.getChangesList().stream()
            .filter(change -> change.getIsOfChild() == isOfChild)
            .map(OrderChange::getKind)
            .filter(CHECKED_KINDS::contains)
            .toList();
    expect(
        Promise.FEED,
        kinds.equals(expected),
        "the feed has %s of the %s, not %s"
            .formatted(kinds, isOfChild ? "child" : "order", expected));
  }
}
