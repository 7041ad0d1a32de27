package dev.mailrun.protocol;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Adds up the numbers of runs by workflow and status. It keeps only the first names in ascending
 * order, so their counts are exact however the runs are divided into pages.
 */
public final class WorkflowCounts {
  public static final int MAX_WORKFLOWS = 1_000;

  private final TreeMap<String, Totals> totalsByWorkflow = new TreeMap<>();

  private static final class Totals {
    final Map<Integer, Long> countsByStatus = new TreeMap<>();
    boolean hasWorker;
  }

  public void addRun(String workflow, RunStatus status) {
    getTotals(workflow).countsByStatus.merge(status.getNumber(), 1L, Long::sum);
  }

  /** A workflow has no worker only if every node that has reported it agrees. */
  void addCounts(List<WorkflowCount> counts) {
    for (WorkflowCount count : counts) {
      Totals totals = getTotals(count.getWorkflow());
      totals.hasWorker |= !count.getNoWorker();
      count
          .getCountsByStatusMap()
          .forEach((status, runCount) -> totals.countsByStatus.merge(status, runCount, Long::sum));
    }
  }

  public List<WorkflowCount> listCounts() {
    return totalsByWorkflow.entrySet().stream()
        .map(
            entry ->
                WorkflowCount.newBuilder()
                    .setWorkflow(entry.getKey())
                    .putAllCountsByStatus(entry.getValue().countsByStatus)
                    .setNoWorker(!entry.getValue().hasWorker)
                    .build())
        .toList();
  }

  private Totals getTotals(String workflow) {
    Totals totals = totalsByWorkflow.computeIfAbsent(workflow, name -> new Totals());
    if (totalsByWorkflow.size() > MAX_WORKFLOWS) {
      totalsByWorkflow.pollLastEntry();
    }
    return totals;
  }
}
