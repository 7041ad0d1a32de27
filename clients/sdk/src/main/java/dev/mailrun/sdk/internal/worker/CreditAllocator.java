package dev.mailrun.sdk.internal.worker;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Offers a worker's free capacity to its nodes.
 *
 * <p>Every node gets a credit for the last free handler, and the fastest would always take it. So
 * the nodes whose tasks were released for lack of a handler get the next ones, in order. Such a
 * reservation lasts until the task arrives, or until the next tick. A node needs a credit to become
 * a waiter, so each waiter gets only one reservation between two offers to all nodes.
 */
final class CreditAllocator {
  private record Waiter(NodeSession session, HostedWorkflow workflow) {}

  private final HandlerScheduler scheduler;
  private final Set<Waiter> waiters = new LinkedHashSet<>();

  /** The waiters that have had a reservation since the last tick. */
  private final Set<Waiter> notifiedWaiters = new LinkedHashSet<>();

  /** The waiters that have had a reservation since all nodes could last send their workflow. */
  private final Set<Waiter> servedWaiters = new LinkedHashSet<>();

  CreditAllocator(HandlerScheduler scheduler) {
    this.scheduler = scheduler;
  }

  void onTaskOverdue(ActiveTask task) {
    TaskAssignment assignment = task.getAssignment();
    if (assignment != null && !scheduler.canAcceptTask(task.workflow)) {
      var waiter = new Waiter(assignment.session(), task.workflow);
      if (!servedWaiters.contains(waiter)) {
        waiters.add(waiter);
      }
    }
  }

  void onTaskAdded(NodeSession session, HostedWorkflow workflow) {
    waiters.remove(new Waiter(session, workflow));
  }

  void onSessionClosed(NodeSession session) {
    waiters.removeIf(waiter -> waiter.session() == session);
    servedWaiters.removeIf(waiter -> waiter.session() == session);
  }

  /**
   * Drops the waiters that have left a handler unused, since other workers may have their tasks.
   */
  void onTick() {
    waiters.removeIf(
        waiter -> notifiedWaiters.contains(waiter) || scheduler.canAcceptTask(waiter.workflow()));
    notifiedWaiters.clear();
  }

  /** Returns whether more than their credits restricts the nodes. */
  boolean hasLimits() {
    return !notifiedWaiters.isEmpty() || !scheduler.computeWorkflowLimits().isEmpty();
  }

  void prepareFrames(List<NodeSession> sessions, boolean takesTasks) {
    int creditCount = scheduler.countCredits();
    long freeBytes = scheduler.countFreeBytes();
    Map<String, Integer> limits = scheduler.computeWorkflowLimits();
    Waiter waiter = reserveHandler();
    for (NodeSession session : sessions) {
      if (waiter == null || waiter.session() == session) {
        session.prepareFrame(takesTasks, creditCount, freeBytes, limits);
      } else {
        Map<String, Integer> otherLimits = new LinkedHashMap<>(limits);
        otherLimits.put(waiter.workflow().definition.name(), 0);
        int otherCount = Math.min(creditCount, scheduler.countFreeTasks() - 1);
        session.prepareFrame(takesTasks, otherCount, freeBytes, otherLimits);
      }
    }
  }

  private @Nullable Waiter reserveHandler() {
    for (Waiter waiter : waiters) {
      if (scheduler.canAcceptTask(waiter.workflow())) {
        notifiedWaiters.add(waiter);
        servedWaiters.add(waiter);
        return waiter;
      }
    }
    servedWaiters.removeIf(waiter -> scheduler.canAcceptTask(waiter.workflow()));
    return null;
  }
}
