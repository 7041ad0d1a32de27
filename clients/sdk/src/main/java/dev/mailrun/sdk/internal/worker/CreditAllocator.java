package dev.mailrun.sdk.internal.worker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * Divides a worker's free handlers among its nodes, so that their credits add up to at most that
 * number.
 *
 * <p>Most are spread in advance, so that a task usually needs no round trip. The rest goes to the
 * nodes that report waiting runs: half of it evenly, so that a backlog on one node does not hold up
 * another, and half by the number of runs, so that all runs wait about equally long. Credits that
 * cannot be divided go to the node that is furthest behind that share, by start-time fair queuing.
 *
 * <p>A task that crosses a revocation, or returns from a commit, can still find no handler. {@link
 * HandlerScheduler} releases it.
 */
final class CreditAllocator {
  /** The rest also absorbs tasks that return from commits, without a revocation. */
  private static final double SPREAD_FRACTION = 0.875;

  private final HandlerScheduler scheduler;
  private final Map<String, HostedWorkflow> workflowsByName;
  private double virtualTime;

  /** The credits that the nodes have not used. */
  private int grantedCount;

  private boolean hasWaitingNode;

  CreditAllocator(HandlerScheduler scheduler, Map<String, HostedWorkflow> workflowsByName) {
    this.scheduler = scheduler;
    this.workflowsByName = workflowsByName;
  }

  void onTaskDelivered(NodeSession session) {
    grantedCount--;
    virtualTime = session.demand.chargeTask(virtualTime);
  }

  /** Returns whether tasks have taken handlers for which nodes hold credits. */
  boolean hasExcessCredits() {
    return grantedCount > scheduler.countCredits();
  }

  /** Returns whether another task of {@code workflow} would take a waiting node's last handler. */
  boolean isLastHandlerAwaited(HostedWorkflow workflow) {
    return hasWaitingNode && scheduler.countAcceptableTasks(workflow) <= 1;
  }

  /** A node that leaves its credits unused, for whatever reason, goes behind all others. */
  void onTick(Iterable<NodeSession> sessions) {
    double lastTime = virtualTime;
    for (NodeSession session : sessions) {
      lastTime = Math.max(lastTime, session.demand.getVirtualTime());
    }
    for (NodeSession session : sessions) {
      if (session.pollUnusedCredits()) {
        session.demand.setVirtualTime(++lastTime);
      }
    }
  }

  void prepareFrames(List<NodeSession> allSessions, boolean takesTasks) {
    List<NodeSession> sessions = new ArrayList<>(allSessions);
    sessions.removeIf(session -> !takesTasks || !session.isResponsive() || session.isRetiring());
    sessions.sort(Comparator.comparingDouble(session -> session.demand.getVirtualTime()));
    int[] waitingCounts = countEach(sessions, this::countAcceptableRuns);
    double[] shares = computeWaitingShares(waitingCounts);
    int creditCount = scheduler.countCredits();
    int[] targets = divideCredits(sessions, creditCount, waitingCounts);
    long keptCount = 0;
    hasWaitingNode = false;
    for (int index = 0; index < targets.length; index++) {
      keptCount += Math.max(targets[index], sessions.get(index).getCreditCount());
      hasWaitingNode |= sessions.get(index).demand.hasWaitingRuns();
    }
    grantedCount = 0;
    for (int index = 0; index < targets.length; index++) {
      NodeSession session = sessions.get(index);
      session.demand.setShare(shares[index]);
      session.grantCredits(targets[index], keptCount > creditCount, scheduler.countFreeBytes());
      grantedCount += Math.max(0, session.getCreditCount());
    }
    limitWorkflows(sessions);
    for (NodeSession session : allSessions) {
      session.finishFrame(takesTasks);
    }
  }

  /** Divides the handlers of each workflow that may not use all credits in the same way. */
  private void limitWorkflows(List<NodeSession> sessions) {
    Map<String, int[]> limitsByWorkflow = new LinkedHashMap<>();
    scheduler
        .computeWorkflowLimits(grantedCount)
        .forEach(
            (workflow, limit) -> {
              int[] waitingCounts = countEach(sessions, node -> node.demand.countRuns(workflow));
              limitsByWorkflow.put(workflow, divideCredits(sessions, limit, waitingCounts));
            });
    for (int index = 0; index < sessions.size(); index++) {
      Map<String, Integer> limits = new LinkedHashMap<>();
      for (Map.Entry<String, int[]> entry : limitsByWorkflow.entrySet()) {
        limits.put(entry.getKey(), entry.getValue()[index]);
      }
      sessions.get(index).reportLimits(limits);
    }
  }

  private int countAcceptableRuns(NodeSession session) {
    return session.demand.countRuns(this::canAcceptTask);
  }

  private boolean canAcceptTask(String workflow) {
    HostedWorkflow hosted = workflowsByName.get(workflow);
    return hosted != null && scheduler.countAcceptableTasks(hosted) > 0;
  }

  private static int[] countEach(List<NodeSession> sessions, ToIntFunction<NodeSession> counter) {
    var counts = new int[sessions.size()];
    Arrays.setAll(counts, index -> counter.applyAsInt(sessions.get(index)));
    return counts;
  }

  /** Returns 0 for a node without waiting runs. */
  private static double[] computeWaitingShares(int[] waitingCounts) {
    double runCount = 0;
    double nodeCount = 0;
    for (int count : waitingCounts) {
      runCount += count;
      nodeCount += Math.min(count, 1);
    }
    var shares = new double[waitingCounts.length];
    for (int index = 0; index < shares.length; index++) {
      int count = waitingCounts[index];
      shares[index] = count == 0 ? 0 : (1 / nodeCount + count / runCount) / 2;
    }
    return shares;
  }

  /** Returns the credits of each session. Earlier sessions get what cannot be divided. */
  private static int[] divideCredits(List<NodeSession> sessions, int total, int[] waitingCounts) {
    var counts = new int[sessions.size()];
    int remaining = total;
    for (int index = 0; index < counts.length; index++) {
      counts[index] =
          Math.min(
              remaining, (int) (sessions.get(index).getCapacityShare() * total * SPREAD_FRACTION));
      remaining -= counts[index];
    }
    double[] shares = computeWaitingShares(waitingCounts);
    int unspreadCount = remaining;
    for (int index = 0; index < counts.length; index++) {
      int fairCount = (int) Math.ceil(shares[index] * unspreadCount);
      int addedCount = Math.min(remaining, Math.min(fairCount, waitingCounts[index]));
      counts[index] += addedCount;
      remaining -= addedCount;
    }
    // A spare credit stays where it is, since moving it costs two frames.
    for (boolean needsCredit : new boolean[] {false, true}) {
      for (int index = 0; index < counts.length && remaining > 0; index++) {
        if (counts[index] == 0 && (needsCredit || sessions.get(index).getCreditCount() > 0)) {
          counts[index]++;
          remaining--;
        }
      }
    }
    return counts;
  }
}
