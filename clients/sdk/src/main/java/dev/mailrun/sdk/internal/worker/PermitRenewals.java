package dev.mailrun.sdk.internal.worker;

import dev.mailrun.protocol.Permit;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.RenewPermits;
import dev.mailrun.protocol.StepLimit;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The permits of concurrency limits that a worker renews itself. The leader of a run normally does
 * that, but an attempt goes on while its run has none, or one that cannot reach the limit.
 */
final class PermitRenewals {
  private PermitRenewals() {}

  /** Returns one query for each limit whose permits {@code tasks} hold. */
  static List<Query> createQueries(Collection<ActiveTask> tasks, long sequence) {
    Map<String, RenewPermits.Builder> renewalsByName = new LinkedHashMap<>();
    for (ActiveTask task : tasks) {
      if (task.holdsConcurrencyPermit()) {
        Permit permit = task.getTask().getPermit();
        StepLimit limit = permit.getLimits(0);
        RenewPermits.Builder renewal =
            renewalsByName.computeIfAbsent(
                limit.getName(),
                unused -> RenewPermits.newBuilder().setLimit(limit).setSequence(sequence));
        renewal.setHeldCount(renewal.getHeldCount() + permit.getStepCount());
      }
    }
    return renewalsByName.values().stream()
        .map(
            renewal ->
                Query.newBuilder()
                    .setRunId(renewal.getLimit().getName())
                    .setRenewPermits(renewal)
                    .build())
        .toList();
  }
}
