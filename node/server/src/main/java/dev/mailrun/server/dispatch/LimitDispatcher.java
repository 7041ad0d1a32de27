package dev.mailrun.server.dispatch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.limit.LimitIndex;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.LimitStatus;
import dev.mailrun.protocol.Permit;
import dev.mailrun.protocol.PermitRequest;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.StepLimit;
import dev.mailrun.protocol.StepLimits;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.server.limit.LimitScans;
import dev.mailrun.server.limit.PermitClient;
import dev.mailrun.server.limit.PermitTiming;
import dev.mailrun.server.limit.QueuedRun;
import dev.mailrun.server.limit.SparePermits;
import dev.mailrun.server.partition.CommandRouter;
import dev.mailrun.server.partition.Leadership;
import dev.mailrun.server.partition.PartitionContext;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives the runs of one leadership that have requested a permit their tasks.
 *
 * <p>A run with two limits first takes the permits of its concurrency limit, and keeps them while
 * it waits for its rate limit. Those of a rate limit cannot be kept, so no two runs deadlock.
 *
 * <p>Only the <i>active</i> queues read their runs from the index. If there are too many, a new one
 * replaces the least recently served, and a scan of the index activates the others in turn.
 */
final class LimitDispatcher {
  private static final int MAX_ACTIVE_QUEUES = 4_096;

  /** The entries that all queues together keep in memory, unless each has only the minimum. */
  private static final int MAX_BUFFERED_ENTRIES = 65_536;

  private static final int MIN_HEAD_CAPACITY = 16;
  static final long DISCOVERY_PERIOD_NANOS = SECONDS.toNanos(1);

  final SparePermits sparePermits;
  private final Leadership leadership;
  private final TaskRouter router;
  private final AssignmentTable assignments;
  private final Function<String, @Nullable WorkerPool> poolsByWorkflow;
  private final Supplier<CommandRouter> commandRouter;
  private final int queueCapacity;
  private final Map<String, LimitQueue> queuesByName = new LinkedHashMap<>();
  private final Map<String, PermitTiming> timingsByQueueName = new HashMap<>();
  private final Set<LimitQueue> queuesToPoll = new LinkedHashSet<>();

  /** From the one that was least recently activated or served. */
  private final SequencedSet<LimitQueue> activeQueues = new LinkedHashSet<>();

  /** The runs whose last permit has expired before their step. */
  private final SequencedSet<String> missedRunIds = new LinkedHashSet<>();

  /** Whether the index may have a queue that is not active. */
  private boolean hasUnknownQueues = true;

  private boolean awaitsReclaims;
  private boolean isDiscovering;
  private DueIndex.@Nullable Entry lastDiscoveredEntry;
  private long nextDiscoveryNanos;

  LimitDispatcher(
      TaskRouter router,
      AssignmentTable assignments,
      Function<String, @Nullable WorkerPool> poolsByWorkflow,
      Supplier<CommandRouter> commandRouter,
      SparePermits sparePermits) {
    this.sparePermits = sparePermits;
    this.leadership = router.leadership();
    this.router = router;
    this.assignments = assignments;
    this.poolsByWorkflow = poolsByWorkflow;
    this.commandRouter = commandRouter;
    queueCapacity = leadership.getContext().limits().queueCapacity();
    nextDiscoveryNanos = getNanoTime();
  }

  /** Adds an unassigned run that has an entry in LIMITED. */
  void addRun(RunHandle run) {
    String name = run.getIndexEntries().getQueueName();
    if (canActivateQueue(name)) {
      LimitQueue queue = activateQueue(name);
      queue.getHead().addRun(QueuedRun.of(run));
      PermitRequest request = getRequest(run);
      queue.recordValue(run, request, 0);
      if (request.getLimitsCount() > 1) {
        openRateQueue(run, request).announceRate(run, request);
      }
    } else {
      hasUnknownQueues = true;
    }
  }

  private int countFreeQueues() {
    return Math.min(MAX_ACTIVE_QUEUES, queueCapacity) - activeQueues.size();
  }

  private boolean canActivateQueue(String name) {
    return activeQueues.contains(queuesByName.get(name))
        || countFreeQueues() > 0
        || activeQueues.getFirst().isReplaceable();
  }

  private LimitQueue activateQueue(String name) {
    LimitQueue queue = openQueue(name);
    if (activeQueues.add(queue)) {
      queue.activate(hasUnknownQueues || isDiscovering);
      while (countFreeQueues() < 0 && activeQueues.getFirst().isReplaceable()) {
        activeQueues.removeFirst().deactivate();
        hasUnknownQueues = true;
      }
    }
    return queue;
  }

  /** Notes that {@code queue} has passed on a permit. */
  void recordPermit(LimitQueue queue) {
    if (activeQueues.contains(queue)) {
      activeQueues.addLast(queue);
    }
  }

  private LimitQueue openQueue(String name) {
    return queuesByName.computeIfAbsent(name, _ -> new LimitQueue(this, leadership, name));
  }

  /** Opens the queue of the second limit of {@code request}. */
  private LimitQueue openRateQueue(RunHandle run, PermitRequest request) {
    return openQueue(LimitIndex.formatQueueName(request.getLimits(1), run.getWorkflow()));
  }

  private static PermitRequest getRequest(RunHandle run) {
    return requireNonNull(run.getRun()).record.getPermitRequest();
  }

  /** Counts the step that the worker of a reclaimed task may be executing. */
  void onTaskReclaimed(Assignment assignment) {
    RunHandle run = assignment.getRun();
    if (run.getDueTime(Table.LIMITED) != Long.MAX_VALUE
        && getRequest(run).getLimits(0).hasCount()) {
      assignment.holdPermits(
          openQueue(run.getIndexEntries().getQueueName()).adoptPermits(run, getRequest(run)));
    }
  }

  void requestPoll(LimitQueue queue) {
    if (leadership.isActive()) {
      queuesToPoll.add(queue);
      leadership.getContext().turns().requestTurn();
    }
  }

  /**
   * While {@code awaitsReclaims}, any run may be in its step, and the queues only report permits.
   */
  void poll(boolean awaitsReclaims) {
    this.awaitsReclaims = awaitsReclaims;
    if (hasUnknownQueues && !isDiscovering) {
      discoverQueues();
    }
    if (queuesToPoll.isEmpty()) {
      return;
    }
    int headCapacity =
        Math.min(
            queueCapacity,
            Math.max(MIN_HEAD_CAPACITY, MAX_BUFFERED_ENTRIES / Math.max(32, queuesByName.size())));
    for (LimitQueue queue : List.copyOf(queuesToPoll)) {
      queuesToPoll.remove(queue);
      if (queue.poll(headCapacity)) {
        queuesToPoll.add(queue);
      } else if (queue.isIdle()) {
        queue.close();
        queuesByName.remove(queue.name, queue);
        activeQueues.remove(queue);
        queuesToPoll.remove(queue);
      }
    }
  }

  private void discoverQueues() {
    if (getNanoTime() - nextDiscoveryNanos < 0) {
      return;
    }
    isDiscovering = true;
    hasUnknownQueues = false;
    Set<String> names = new LinkedHashSet<>();
    leadership
        .getEngine()
        .forEachUnstoredEntry(
            (index, run) -> {
              if (index == Table.LIMITED) {
                names.add(run.getIndexEntries().getQueueName());
              }
            });
    SlotRange slots = leadership.getReplica().getSlots();
    Set<String> known = activeQueues.stream().map(queue -> queue.name).collect(Collectors.toSet());
    names.removeAll(known);
    long replaceableCount = activeQueues.stream().takeWhile(LimitQueue::isReplaceable).count();
    int maxCount = (int) Math.max(0, countFreeQueues() + replaceableCount);
    DueIndex.Entry previous = lastDiscoveredEntry;
    leadership
        .getContext()
        .scanStore(
            store -> LimitScans.findQueues(store, slots, previous, known, maxCount),
            found -> finishDiscovery(found, names, found.size() == maxCount));
  }

  private void finishDiscovery(
      List<DueIndex.Entry> found, Set<String> unstoredNames, boolean isPartial) {
    hasUnknownQueues |= isPartial;
    for (DueIndex.Entry entry : found) {
      activateQueue(entry.workflow());
      lastDiscoveredEntry = entry;
    }
    for (String name : unstoredNames) {
      if (canActivateQueue(name)) {
        activateQueue(name);
      } else {
        hasUnknownQueues = true;
      }
    }
    isDiscovering = false;
    if (hasUnknownQueues) {
      nextDiscoveryNanos = getNanoTime() + DISCOVERY_PERIOD_NANOS;
      PartitionContext context = leadership.getContext();
      context.loop().schedule(DISCOVERY_PERIOD_NANOS, context.turns()::requestTurn);
    }
  }

  PermitClient createClient(String queueName, StepLimit limit, Runnable onChange) {
    TaskToken token = assignments.createToken();
    String requesterId = token.getPartitionId() + "/" + token.getTerm() + "/" + token.getCounter();
    return new PermitClient(
        leadership.getContext().loop(),
        commandRouter.get(),
        requesterId,
        limit,
        getTiming(queueName),
        onChange);
  }

  PermitTiming getTiming(String queueName) {
    PermitTiming timing = timingsByQueueName.computeIfAbsent(queueName, _ -> new PermitTiming());
    if (timingsByQueueName.size() > 2 * MAX_ACTIVE_QUEUES) {
      timingsByQueueName.keySet().removeIf(name -> !queuesByName.containsKey(name));
    }
    return timing;
  }

  private PermitTiming getRateTiming(Permit permit, String workflow) {
    return getTiming(LimitIndex.formatQueueName(permit.getLimitsList().getLast(), workflow));
  }

  /** Lets later permits last longer, if that of {@code assignment} has expired before its step. */
  void onTaskEnded(Assignment assignment) {
    Permit permit = assignment.ratePermit;
    boolean hasMissedBefore = missedRunIds.remove(assignment.runId);
    if (permit != null && assignment.permitReturnNanos.isPresent()) {
      getRateTiming(permit, assignment.workflow)
          .recordMiss(permit, assignment.permitReturnNanos.getAsLong(), hasMissedBefore);
      missedRunIds.add(assignment.runId);
      if (missedRunIds.size() > MAX_BUFFERED_ENTRIES) {
        missedRunIds.removeFirst();
      }
    }
  }

  /** Returns whether {@code run} still has {@code entry}, and no task. */
  boolean isWaiting(RunHandle run, QueuedRun entry) {
    return leadership.isActive()
        && run.getDueTime(Table.LIMITED) == entry.queueTime()
        && !assignments.isAssigned(run.getRunId());
  }

  /** Returns whether the request and the permits of {@code waiter} still hold. */
  boolean isCurrent(LimitQueue.Waiter waiter) {
    return isWaiting(waiter.run, waiter.entry)
        && getRequest(waiter.run).equals(waiter.request)
        && (waiter.heldPermits == null || waiter.heldPermits.isValid());
  }

  /** See {@link ExcludedRuns#tryExcludeRun}. */
  boolean tryExcludeRun(RunHandle run) {
    WorkerPool pool = poolsByWorkflow.apply(run.getWorkflow());
    return pool != null && router.excludedRuns().tryExcludeRun(run.getRunId(), pool);
  }

  /** Yields the {@link ExcludedRuns} again. */
  void rescanRuns() {
    hasUnknownQueues = true;
    for (LimitQueue queue : activeQueues) {
      queue.getHead().rescanIndex();
      requestPoll(queue);
    }
  }

  boolean hasWorker(String workflow) {
    WorkerPool pool = poolsByWorkflow.apply(workflow);
    return pool != null && !pool.getSessions().isEmpty();
  }

  boolean hasCredit(String workflow) {
    WorkerPool pool = poolsByWorkflow.apply(workflow);
    return !awaitsReclaims && pool != null && pool.findWorker(_ -> true) != null;
  }

  void markStarved(String workflow) {
    WorkerPool pool = poolsByWorkflow.apply(workflow);
    if (pool != null) {
      pool.markStarved();
    }
  }

  @Nullable WorkerSession findWorker(RunHandle run) {
    WorkerPool pool = poolsByWorkflow.apply(run.getWorkflow());
    if (pool == null) {
      return null;
    }
    Predicate<WorkerSession> untried = router.createUntriedFilter(run, pool);
    return router.findWorker(
        run, pool, untried == null ? router.createCompatibilityFilter(run) : untried);
  }

  /** Passes on a run that has taken the permits of its concurrency limit. */
  void continueWithPermits(LimitQueue.Waiter waiter) {
    if (waiter.request.getLimitsCount() == 1) {
      startTask(waiter, requireNonNull(waiter.heldPermits).permit);
    } else {
      openRateQueue(waiter.run, waiter.request).addWaiter(waiter);
    }
  }

  /** Starts the task of a run that has the permit of its last limit. */
  void startTask(LimitQueue.Waiter waiter, Permit lastPermit) {
    Permit permit =
        waiter.request.getLimitsCount() == 1
            ? lastPermit
            : lastPermit.toBuilder()
                .addLimits(0, requireNonNull(waiter.heldPermits).permit.getLimits(0))
                .build();
    leadership.loadItems(
        router.createTaskPrefetch(waiter.run, requireNonNull(findWorker(waiter.run))),
        () -> {
          WorkerSession worker = isCurrent(waiter) ? findWorker(waiter.run) : null;
          if (worker == null || (permit.getStartDelayNanos() > 0 && !awaitsStartTime(worker))) {
            returnWaiter(waiter);
          } else {
            Assignment assignment = assignments.assign(waiter.run, worker, permit);
            if (waiter.heldPermits != null) {
              assignment.holdPermits(waiter.heldPermits);
            }
            assignment.ratePermit = permit.hasExpiresAtNanos() ? permit : null;
            if (permit.hasExpiresAtNanos() && waiter.request.getAnnouncesSteps()) {
              long dispatchNanos = getNanoTime();
              PermitTiming timing = getRateTiming(permit, assignment.workflow);
              assignment.announcementListener =
                  () -> timing.recordAnnouncement(getNanoTime() - dispatchNanos);
            }
          }
        });
  }

  static boolean awaitsStartTime(@Nullable WorkerSession worker) {
    return worker != null && worker.hello.getProtocolVersion() >= StepLimits.START_DELAY_VERSION;
  }

  /** Frees what {@code waiter} holds, and queues its run again if that still needs a permit. */
  void returnWaiter(LimitQueue.Waiter waiter) {
    RunHandle run = waiter.run;
    if (run.getDueTime(Table.LIMITED) != Long.MAX_VALUE && isWaiting(run, QueuedRun.of(run))) {
      addRun(run);
    }
    waiter.release();
  }

  int countWaitingRuns(String workflow) {
    return queuesToPoll.stream().mapToInt(queue -> queue.countStarvedRuns(workflow)).sum();
  }

  /** Returns what the queues of this partition have last learned about the limits of a run. */
  List<LimitStatus> listStatuses(RunDescription run) {
    return run.getPermitRequest().getLimitsList().stream()
        .map(limit -> queuesByName.get(LimitIndex.formatQueueName(limit, run.getWorkflow())))
        .map(queue -> queue == null ? null : queue.findStatus())
        .filter(Objects::nonNull)
        .toList();
  }

  void close() {
    queuesByName.values().forEach(LimitQueue::close);
  }

  private long getNanoTime() {
    return leadership.getContext().loop().getNanoTime();
  }
}
