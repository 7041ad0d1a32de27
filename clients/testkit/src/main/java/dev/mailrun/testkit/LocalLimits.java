package dev.mailrun.testkit;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Permit;
import dev.mailrun.protocol.PermitRequest;
import dev.mailrun.protocol.StepLimit;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Issues the permits of rate limits on the manual clock, in the order of the requests. A
 * concurrency limit delays nothing, because one attempt executes at a time.
 */
final class LocalLimits {
  private static final class RateQueue {
    final SequencedSet<String> runIds = new LinkedHashSet<>();
    StepLimit limit = StepLimit.getDefaultInstance();

    /** In milliseconds, with the fraction that rates above 1,000 a second need. */
    double lastStartTime = Double.NEGATIVE_INFINITY;

    double getNextStartTime() {
      return lastStartTime + 1000 / limit.getPerSecond();
    }
  }

  private final LocalPartition partition;
  private final Map<String, RateQueue> queuesByName = new HashMap<>();
  private final Map<String, RateQueue> queuesByRunId = new HashMap<>();

  LocalLimits(LocalPartition partition) {
    this.partition = partition;
  }

  /** Returns the permit of a run that has requested one, or null if it is scheduled again later. */
  @Nullable Permit acquirePermit(String runId) {
    PermitRequest request = requireNonNull(partition.findPermitRequest(runId));
    Permit permit =
        Permit.newBuilder().addAllLimits(request.getLimitsList()).setStepCount(1).build();
    StepLimit limit = request.getLimitsList().getLast();
    if (limit.hasCount()) {
      return permit;
    }
    RateQueue queue = queuesByName.computeIfAbsent(limit.getName(), name -> new RateQueue());
    if (queue.runIds.add(runId)) {
      queue.limit = limit;
      queuesByRunId.put(runId, queue);
    }
    if (!queue.runIds.getFirst().equals(runId)) {
      return null;
    }
    long now = partition.getTime();
    if (queue.getNextStartTime() >= (double) now + 1) {
      scheduleFirst(queue);
      return null;
    }
    queue.lastStartTime = Math.max((double) now, queue.getNextStartTime());
    removeRun(runId);
    return permit;
  }

  /** Removes a run that no longer waits, or that no handler can take now, from its queue. */
  void removeRun(String runId) {
    RateQueue queue = queuesByRunId.remove(runId);
    if (queue != null) {
      queue.runIds.remove(runId);
      scheduleFirst(queue);
    }
  }

  private void scheduleFirst(RateQueue queue) {
    if (!queue.runIds.isEmpty()) {
      long dueTime = Math.max(partition.getTime(), (long) queue.getNextStartTime());
      partition.schedule(Table.LIMITED, queue.runIds.getFirst(), dueTime);
    }
  }
}
