package dev.mailrun.server.dispatch;

import dev.mailrun.server.environment.NodeLimits;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap that the tasks of all workers take on a node, whatever credits those grant.
 *
 * <ul>
 *   <li>Assignments: no task is dispatched beyond their budget.
 *   <li>Records: an assignment pins its run, so that the commit finds it in memory. Beyond their
 *       budget, the tasks that have been executing longest give up their pins.
 *   <li>Commands without an answer: beyond their budget, workers have to repeat further ones.
 * </ul>
 */
final class TaskMemory {
  /** The heap of an assignment besides its run ID: the object, its token and two map entries. */
  private static final int ASSIGNMENT_OVERHEAD_BYTES = 360;

  /** The heap of a parsed command and its callbacks, besides its serialized size. */
  private static final int COMMAND_OVERHEAD_BYTES = 1024;

  private static final long MAX_COMMAND_BYTES = 128 << 20;
  private static final int LARGE_COMMAND_BYTES = 16 << 10;

  /** The pinned runs. The job of a partition changes it when it encodes one of them. */
  final AtomicLong recordBytes = new AtomicLong();

  private final long maxAssignmentBytes;
  private final long maxRecordBytes;
  private final long maxCommandBytes;

  /** The assignments whose pins may be released, from the one that has been executing longest. */
  private final SequencedSet<Assignment> evictableAssignments = new LinkedHashSet<>();

  private long assignmentBytes;
  private long commandBytes;

  TaskMemory(NodeLimits limits) {
    maxAssignmentBytes = limits.assignmentBytes();
    maxRecordBytes = limits.readBudgetBytes();
    maxCommandBytes = Math.min(MAX_COMMAND_BYTES, maxAssignmentBytes / 2);
  }

  static int computeAssignmentBytes(String runId) {
    return ASSIGNMENT_OVERHEAD_BYTES + 2 * runId.length();
  }

  static int computeCommandBytes(int serializedBytes) {
    return COMMAND_OVERHEAD_BYTES + serializedBytes;
  }

  long getUsedBytes() {
    return assignmentBytes + recordBytes.get() + commandBytes;
  }

  void addAssignmentBytes(long deltaBytes) {
    assignmentBytes += deltaBytes;
  }

  /**
   * Returns whether a workflow whose assignments take {@code workflowBytes} may have another. As
   * with credits, a workflow that is stuck in long steps leaves a share to the others.
   */
  boolean canDispatchTask(long workflowBytes) {
    return workflowBytes
        < WorkerSession.MAX_USED_PER_UNUSED_CREDIT * (maxAssignmentBytes - assignmentBytes);
  }

  /**
   * A reclaim may exceed the budget by half, which holds the tasks of one failed node of three.
   * Nothing is dispatched meanwhile, so the run of a refused reclaim gets no other worker.
   */
  boolean canReclaimTask() {
    return assignmentBytes < maxAssignmentBytes + maxAssignmentBytes / 2;
  }

  /** Large commands get half of the budget, so that others pass. */
  boolean tryAddCommand(int sizeBytes) {
    boolean fits = commandBytes < maxCommandBytes / (sizeBytes > LARGE_COMMAND_BYTES ? 2 : 1);
    commandBytes += fits ? sizeBytes : 0;
    return fits;
  }

  void removeCommand(int sizeBytes) {
    commandBytes -= sizeBytes;
  }

  void setEvictable(Assignment assignment, boolean isEvictable) {
    if (isEvictable) {
      evictableAssignments.add(assignment);
    } else {
      evictableAssignments.remove(assignment);
    }
  }

  void evictExcessRecords() {
    while (recordBytes.get() > maxRecordBytes && !evictableAssignments.isEmpty()) {
      evictableAssignments.removeFirst().unpinRun();
    }
  }
}
