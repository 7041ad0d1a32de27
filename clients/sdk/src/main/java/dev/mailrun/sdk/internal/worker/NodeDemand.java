package dev.mailrun.sdk.internal.worker;

import dev.mailrun.protocol.NodeFrame;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The runs that wait for a credit on one node, and that node's position in the worker's fair queue.
 * A node of 0.3.0 reports no runs, so it counts as having one of each workflow.
 */
final class NodeDemand {
  private final Map<String, Integer> runCountsByWorkflow = new HashMap<>();
  private boolean isReported;
  private double virtualTime;
  private double share;

  void readFrame(NodeFrame frame) {
    isReported |= frame.getReportsWaitingRuns();
    if (frame.getWaitingRunCountsCount() > 0) {
      runCountsByWorkflow.putAll(frame.getWaitingRunCountsMap());
      runCountsByWorkflow.values().removeIf(count -> count <= 0);
    }
  }

  boolean hasWaitingRuns() {
    return !isReported || !runCountsByWorkflow.isEmpty();
  }

  int countRuns(String workflow) {
    return isReported ? runCountsByWorkflow.getOrDefault(workflow, 0) : 1;
  }

  int countRuns(Predicate<String> workflowFilter) {
    long count = isReported ? 0 : 1;
    for (Map.Entry<String, Integer> entry : runCountsByWorkflow.entrySet()) {
      count += workflowFilter.test(entry.getKey()) ? entry.getValue() : 0;
    }
    return Math.clamp(count, 0, Integer.MAX_VALUE);
  }

  double getVirtualTime() {
    return virtualTime;
  }

  void setVirtualTime(double virtualTime) {
    this.virtualTime = virtualTime;
  }

  /** Sets the node's share among the waiting ones, or 0 if it does not wait. */
  void setShare(double share) {
    this.share = share;
  }

  /** Charges a task that starts no earlier than {@code clockTime}, and returns its start time. */
  double chargeTask(double clockTime) {
    double startTime = Math.max(virtualTime, clockTime);
    virtualTime = startTime + (share == 0 ? 1 : 1 / share);
    return startTime;
  }
}
