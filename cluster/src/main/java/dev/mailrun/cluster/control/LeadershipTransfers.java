package dev.mailrun.cluster.control;

import dev.mailrun.replication.ReplicaStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Starts planned leadership transfers. A leader accepts no command while a transfer is pending, so
 * one that fails, as it does to an overloaded follower, is not repeated for a while.
 */
final class LeadershipTransfers {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(15);

  private record Attempt(long term, long nanoTime) {}

  private final ControlContext context;
  private final Map<Integer, Attempt> attemptsByGroupId = new HashMap<>();

  LeadershipTransfers(ControlContext context) {
    this.context = context;
  }

  void startTransfer(ReplicaStatus leader, int successorId) {
    long now = context.environment().loop().getNanoTime();
    attemptsByGroupId.values().removeIf(attempt -> now - attempt.nanoTime() > RETRY_DELAY_NANOS);
    Attempt last = attemptsByGroupId.get(leader.groupId());
    boolean lastFailed = last != null && last.term() == leader.term();
    if (!lastFailed && context.replicas().transferLeadership(leader.groupId(), successorId)) {
      attemptsByGroupId.put(leader.groupId(), new Attempt(leader.term(), now));
    }
  }
}
