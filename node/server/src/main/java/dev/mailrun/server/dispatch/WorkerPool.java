package dev.mailrun.server.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.server.partition.Scheduler.FlowGroup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The attached workers of one workflow. Tasks go to one worker for a time slice, because a packet
 * costs more than the tasks in it, and tasks, results and TCP acknowledgements for one worker share
 * packets. The slice ends early if the worker falls behind, so slow handlers spread over all
 * workers. Workers in other regions get only the tasks that the nearest ones cannot take.
 */
final class WorkerPool {
  private static final long SLICE_NANOS = MILLISECONDS.toNanos(250);
  private static final long MAX_ANSWER_DELAY_NANOS = MILLISECONDS.toNanos(10);
  private static final int MAX_UNANSWERED_TASKS = 128;

  /** Exceeds the differences between the round trips within a region. */
  private static final int NEAR_MARGIN_MILLIS = 10;

  final String workflow;
  final FlowGroup flowGroup = new FlowGroup();
  final RemoteBuilds remoteBuilds = new RemoteBuilds();

  /**
   * Whether another node has recently had a worker. Until the first round of gossip, it may have.
   */
  boolean hasRemoteWorker = true;

  /** The rounds of gossip since the last assignment. */
  long idleRoundCount = Integer.MAX_VALUE;

  private final TaskMemory memory;
  private final CommitLimit commitLimit;
  private final Consumer<WorkerPool> starvationListener;
  private final List<WorkerSession> sessions = new ArrayList<>();

  private int currentIndex;

  /** The shortest round trip that a worker has reported, or 0 without one. */
  private int minRoundTripMillis;

  /** The tasks of the current slice, from the oldest one that has not been answered. */
  private final ArrayDeque<SentTask> sentTasks = new ArrayDeque<>();

  private long turnStartNanos;
  private long sliceStartNanos;
  private boolean starved;
  private long assignmentBytes;
  private int assignmentCount;
  private int committingCount;
  private int recentTaskBytes;
  private int reportedRunCount;
  private long prefixVersion;

  private record SentTask(Assignment assignment, long sentNanos) {}

  /** {@code starvationListener} learns that a run has found no worker with a credit. */
  WorkerPool(
      String workflow,
      TaskMemory memory,
      CommitLimit commitLimit,
      Consumer<WorkerPool> starvationListener) {
    this.commitLimit = commitLimit;
    this.memory = memory;
    this.workflow = workflow;
    this.starvationListener = starvationListener;
  }

  void add(WorkerSession session) {
    if (!mayTakeRun(session.prefix)) {
      prefixVersion++;
    }
    sessions.add(session);
    if (reportedRunCount > 0) {
      session.link.sendWaitingRunCount(workflow, reportedRunCount);
    }
  }

  /** Returns whether the token of an attached worker allows {@code runId}. */
  boolean mayTakeRun(String runId) {
    return hasWorker(worker -> runId.startsWith(worker.prefix));
  }

  /** Returns a number that increases when a worker may take run IDs that no other may. */
  long getPrefixVersion() {
    return prefixVersion;
  }

  void remove(WorkerSession session) {
    int index = sessions.indexOf(session);
    sessions.remove(index);

    if (index < currentIndex) {
      currentIndex--;
    }
    updateMinRoundTrip();
  }

  void updateMinRoundTrip() {
    minRoundTripMillis =
        sessions.stream()
            .mapToInt(s -> s.roundTripMillis)
            .filter(millis -> millis > 0)
            .min()
            .orElse(0);
  }

  List<WorkerSession> getSessions() {
    return sessions;
  }

  /** Returns a worker that passes {@code filter} and can take a task. */
  @Nullable WorkerSession findWorker(Predicate<WorkerSession> filter) {
    if (!hasRoomForTask()) {
      return null;
    }
    WorkerSession near =
        minRoundTripMillis == 0 ? null : findNextWorker(s -> isNear(s) && filter.test(s));
    return near != null ? near : findNextWorker(filter);
  }

  /** Returns whether the node has the memory and the time for another task of this workflow. */
  boolean hasRoomForTask() {
    return memory.canDispatchTask(assignmentBytes) && commitLimit.canStartTask(assignmentCount);
  }

  private boolean isNear(WorkerSession session) {
    return session.roundTripMillis - minRoundTripMillis <= NEAR_MARGIN_MILLIS;
  }

  private @Nullable WorkerSession findNextWorker(Predicate<WorkerSession> filter) {
    for (int attempt = 0; attempt < sessions.size(); attempt++) {
      WorkerSession session = getCurrentWorker();
      if (session.canTakeTask(workflow) && filter.test(session)) {
        return session;
      }
      advance();
    }
    return null;
  }

  boolean hasWorker(Predicate<WorkerSession> filter) {
    return sessions.stream().anyMatch(filter);
  }

  /** Counts a task of {@code sizeBytes} that one of the pool's workers now holds. */
  void addAssignment(Assignment assignment, int sizeBytes) {
    starved = false;
    idleRoundCount = 0;
    assignmentCount++;
    commitLimit.recordTask();
    addAssignmentBytes(TaskMemory.computeAssignmentBytes(assignment.runId));
    recentTaskBytes = Math.max(sizeBytes, recentTaskBytes - Math.ceilDiv(recentTaskBytes, 8));
    if (assignment.worker == getCurrentWorker()) {
      sentTasks.add(new SentTask(assignment, turnStartNanos));
      if (sentTasks.size() == MAX_UNANSWERED_TASKS) {
        advance();
      }
    }
  }

  void recordFirstCommit() {
    commitLimit.recordFirstCommit();
  }

  void removeAssignment(Assignment assignment) {
    assignmentCount--;
    addAssignmentBytes(-TaskMemory.computeAssignmentBytes(assignment.runId));
  }

  void addAssignmentBytes(long deltaBytes) {
    assignmentBytes += deltaBytes;
    memory.addAssignmentBytes(deltaBytes);
  }

  void addCommittingTasks(int countDelta) {
    committingCount += countDelta;
  }

  /** Returns the fraction of the assigned tasks that wait for this node, not for their worker. */
  double getCommittingFraction() {
    return (double) committingCount / Math.max(assignmentCount, 1);
  }

  /** Returns a decaying maximum of the sizes of tasks. */
  int getRecentTaskBytes() {
    return recentTaskBytes;
  }

  boolean hasAssignments() {
    return assignmentBytes > 0;
  }

  /** Returns whether turns change nothing until the next assignment. */
  boolean isIdle() {
    return assignmentBytes == 0 && sentTasks.isEmpty();
  }

  /** Moves to the next worker if the slice of the current one has ended. */
  void startTurn(long nowNanos) {
    turnStartNanos = nowNanos;
    while (!sentTasks.isEmpty() && sentTasks.getFirst().assignment().hasSubmittedCommand()) {
      sentTasks.removeFirst();
    }
    boolean isBehind =
        !sentTasks.isEmpty()
            && nowNanos - sentTasks.getFirst().sentNanos() > MAX_ANSWER_DELAY_NANOS;
    if (isBehind || nowNanos - sliceStartNanos > SLICE_NANOS) {
      advance();
    }
  }

  /** Notes that a run is due and no worker can take it. */
  void markStarved() {
    starved = true;
    starvationListener.accept(this);
  }

  /** Tells the workers how many runs wait for a credit, if that has more than doubled or halved. */
  void reportWaitingRuns(int runCount) {
    if (runCount > 2 * reportedRunCount || 2 * runCount < reportedRunCount) {
      reportedRunCount = runCount;
      sessions.forEach(session -> session.link.sendWaitingRunCount(workflow, runCount));
    }
  }

  /** Returns whether a run has waited for a worker since the previous call. */
  boolean pollStarved() {
    boolean result = starved;
    starved = false;
    return result;
  }

  private WorkerSession getCurrentWorker() {
    return sessions.get(currentIndex % sessions.size());
  }

  private void advance() {
    currentIndex = sessions.isEmpty() ? 0 : (currentIndex + 1) % sessions.size();
    sentTasks.clear();
    sliceStartNanos = turnStartNanos;
  }
}
