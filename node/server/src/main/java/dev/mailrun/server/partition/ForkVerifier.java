package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Slots;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks each partition in a leader's {@link DeliveryDependencies} where a fork has resumed it, and
 * logs the verification if none is behind. Otherwise the partition stays unavailable.
 */
final class ForkVerifier {
  private static final Logger logger = LoggerFactory.getLogger(ForkVerifier.class);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);

  private final Leadership leadership;
  private final DeliveryDependencies dependencies;
  private final CommandRouter router;
  private int nextSlot;

  ForkVerifier(Leadership leadership, CommandRouter router) {
    this.leadership = leadership;
    this.dependencies = leadership.getDependencies();
    this.router = router;
  }

  /** Does nothing unless the partition is unverified. */
  void verifyRemainingDependencies() {
    if (!leadership.isActive() || !leadership.isForkUnverified()) {
      return;
    }
    Map.Entry<Integer, Long> dependency = dependencies.findDependency(nextSlot);
    if (!dependencies.hasAppliedFork(leadership.getContext().policy().get())) {
      scheduleRetry();
    } else if (!dependencies.isVerifiable()) {
      logRefusal("it was forked again before it had been verified");
    } else if (dependency == null) {
      leadership.getProposer().enqueueForkVerification();
    } else {
      Query query =
          Query.newBuilder()
              .setRunId(Slots.findRunId(dependency.getKey()))
              .setDescribe(DescribeRun.newBuilder().setForkPositionOnly(true))
              .build();
      router.query(
          query, result -> checkDependency(dependency.getKey(), dependency.getValue(), result));
    }
  }

  private void checkDependency(int slot, long requiredPosition, QueryResult result) {
    if (!result.hasForkPosition()) {
      scheduleRetry();
    } else if (result.getForkPosition() < requiredPosition) {
      logRefusal("the copy of slot " + slot + " is older than a delivery between the two");
    } else {
      nextSlot = slot + 1;
      leadership.getContext().loop().execute(this::verifyRemainingDependencies);
    }
  }

  private void scheduleRetry() {
    leadership.getContext().loop().schedule(RETRY_DELAY_NANOS, this::verifyRemainingDependencies);
  }

  private void logRefusal(String reason) {
    logger.error(
        "Partition {} stays unavailable, because {}. Fork copies that were taken while all nodes"
            + " were stopped, or fork these directories again with --accept-data-loss",
        leadership.getReplica().getGroupId(),
        reason);
  }
}
