package dev.mailrun.verification.check;

import dev.mailrun.verification.order.ClusterTimeline;
import dev.mailrun.verification.order.OrderChecker;
import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.OrderTrace;
import dev.mailrun.verification.trace.TraceRecord.KindCase;
import java.util.List;

/** Checks the records of one order of the combined workload with {@link OrderChecker}. */
final class OrderCheck extends RunCheck {
  /** Bounds the width of cluster time. */
  private static final long MAX_UNCERTAINTY_MILLIS = 1_000;

  private final ClusterTimeline cluster;

  OrderCheck(RunTrace run, Findings findings, long toleranceMillis) {
    super(run, findings);
    cluster =
        new ClusterTimeline(
            /* holds= */ List.of(),
            /* bufferTimeoutLoweredMillis= */ 0,
            Conventions.MIN_KEY_BUFFER_TIMEOUT.toMillis(),
            Conventions.MIN_RETENTION.toMillis(),
            MAX_UNCERTAINTY_MILLIS + toleranceMillis,
            toleranceMillis,
            /* hasFeed= */ true);
  }

  @Override
  void checkRun() {
    OrderTrace.Builder order = OrderTrace.newBuilder();
    run.getRecords(KindCase.ORDER).forEach(record -> order.mergeFrom(record.getOrder()));
    if (expect(Promise.PROGRESS, order.hasPlan(), "its client has not finished")) {
      OrderChecker.checkOrder(
          order.build(),
          cluster,
          (promise, holds, violation) ->
              findings.expect(promise, holds, run.getRunId(), violation));
    }
  }
}
