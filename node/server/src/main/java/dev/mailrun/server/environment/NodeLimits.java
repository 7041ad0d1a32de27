package dev.mailrun.server.environment;

import dev.mailrun.engine.item.InlineLimits;

/**
 * The sizes of a node's queues and budgets. They are not settings: only tests and the simulator
 * lower them, so that a few runs reach every limit.
 *
 * @param inline must be equal on all nodes of a cluster
 * @param queueCapacity the runs that one queue of a leader keeps in memory; at least 2
 * @param maxCommandCount the most commands of clients that are admitted in the order of arrival. As
 *     many again are reserved for connections that got less than an equal share
 * @param maxQueryCount the queries that are admitted at once, without long polls
 * @param maxLongPollCount the queries that may wait for a run to close
 * @param readBudgetBytes the heap for values that were read from the store and are still in use.
 *     The records that assigned tasks keep for their commits may take as much again
 * @param assignmentBytes the heap for the assignments of tasks to workers
 */
public record NodeLimits(
    InlineLimits inline,
    int queueCapacity,
    int maxCommandCount,
    int maxQueryCount,
    int maxLongPollCount,
    long readBudgetBytes,
    long assignmentBytes) {
  public static final NodeLimits DEFAULT = createForHeap(Runtime.getRuntime().maxMemory());

  public static NodeLimits createForHeap(long heapBytes) {
    return new NodeLimits(
        InlineLimits.DEFAULT,
        4_096,
        16_384,
        4_096,
        65_536,
        Math.min(128 << 20, heapBytes / 10),
        heapBytes / 6);
  }
}
