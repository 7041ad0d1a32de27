package dev.mailrun.verification.order;

import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.OrderTrace;
import java.util.List;
import java.util.function.Supplier;

/** Judges what the clients of an order sent and saw against the promises of the manual. */
public final class OrderChecker {
  /** Receives the result of each check. */
  public interface Verdicts {
    void record(Promise promise, boolean holds, Supplier<String> violation);
  }

  private OrderChecker() {}

  /** Checks the trace of an order whose driver has run every phase. */
  public static void checkOrder(OrderTrace trace, ClusterTimeline cluster, Verdicts verdicts) {
    verdicts.record(Promise.PROGRESS, trace.getError().isEmpty(), trace::getError);
    if (trace.getError().isEmpty()) {
      List.of(
              new ResetRules(trace, cluster, verdicts),
              new KeyRules(trace, cluster, verdicts),
              new ClosingTimeRules(trace, cluster, verdicts),
              new FeedRules(trace, cluster, verdicts))
          .forEach(OrderRules::checkOrder);
    }
  }
}
