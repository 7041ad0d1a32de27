package dev.mailrun.server.dispatch;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.protocol.LimitStatus;
import dev.mailrun.protocol.Permit;
import dev.mailrun.protocol.PermitRequest;
import dev.mailrun.protocol.StepLimit;
import dev.mailrun.protocol.TaskNotice;
import dev.mailrun.server.limit.PermitClient;
import dev.mailrun.server.limit.QueueHead;
import dev.mailrun.server.limit.QueuedRun;
import dev.mailrun.server.partition.Leadership;
import dev.mailrun.transport.EventLoop;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The runs of one workflow in one partition that wait for one limit. It loads the oldest, requests
 * permits while a worker could take them, and passes each permit on when it falls due.
 *
 * <p>An inactive queue leaves its runs in the index. It only finishes its open request, renews the
 * permits of tasks, and serves the runs that the queues of concurrency limits have passed to it.
 */
final class LimitQueue {
  /** The loaded runs beyond those for which permits have arrived. */
  private static final int LOAD_AHEAD_COUNT = 4;

  private static final int MAX_LOADED_COUNT = 256;

  /** A loaded run, which stays pinned. */
  static final class Waiter {
    final RunHandle run;
    final QueuedRun entry;
    final PermitRequest request;

    /** The permits of its concurrency limit, while it waits for its rate limit. */
    @Nullable HeldPermits heldPermits;

    /** The last queue to which it was added. */
    private @Nullable LimitQueue queue;

    Waiter(RunHandle run) {
      this.run = run;
      entry = QueuedRun.of(run);
      request = requireNonNull(run.getRun()).record.getPermitRequest();
    }

    void release() {
      if (heldPermits != null) {
        heldPermits.release();
      }
      run.unpin();
    }
  }

  /** Permits of a concurrency limit that one run has taken. */
  final class HeldPermits {
    final Permit permit;
    private final int lapseCount = requireNonNull(client).getLapseCount();

    /** The run that has taken them. Null if they were adopted. */
    private final @Nullable Waiter waiter;

    /** Null until the run has its task. */
    @Nullable Assignment assignment;

    HeldPermits(Permit permit, @Nullable Waiter waiter) {
      this.permit = permit;
      this.waiter = waiter;
    }

    /** Returns whether a step may still start with them. */
    boolean isValid() {
      return requireNonNull(client).hasLease() && client.getLapseCount() == lapseCount;
    }

    void release() {
      requireNonNull(client).addUsedPermits(-permit.getStepCount());
      usedPermits.remove(this);
      requestPoll();
    }
  }

  final String name;
  private final LimitDispatcher dispatcher;
  private final Leadership leadership;
  private final TreeMap<QueuedRun, Waiter> waiters = new TreeMap<>();

  /** The permits of this concurrency limit that have not been released. */
  private final Set<HeldPermits> usedPermits = new LinkedHashSet<>();

  private long lastNoticeNanos;

  /** Null while the queue is inactive. */
  private @Nullable QueueHead head;

  private long activationNanos;
  private boolean hasAnswerSinceActivation;

  /** Null until a loaded run has revealed the limit. */
  private @Nullable PermitClient client;

  private String workflow = "";
  private int loadingCount;
  private boolean isStarved;
  private EventLoop.@Nullable ScheduledTask timer;

  LimitQueue(LimitDispatcher dispatcher, Leadership leadership, String name) {
    this.dispatcher = dispatcher;
    this.leadership = leadership;
    this.name = name;
    lastNoticeNanos = leadership.getContext().loop().getNanoTime();
  }

  /** Without {@code mayHaveRuns}, the index has only the runs that are added from now on. */
  void activate(boolean mayHaveRuns) {
    head = new QueueHead(leadership, name, mayHaveRuns, this::requestPoll);
    activationNanos = leadership.getContext().loop().getNanoTime();
    hasAnswerSinceActivation = false;
    requestPoll();
  }

  void deactivate() {
    head = null;
    requestPoll();
  }

  /** Returns whether this active queue has had the time to get a permit. */
  boolean isReplaceable() {
    return hasAnswerSinceActivation
        && leadership.getContext().loop().getNanoTime() - activationNanos
            >= LimitDispatcher.DISCOVERY_PERIOD_NANOS;
  }

  /** The queue must be active. */
  QueueHead getHead() {
    return requireNonNull(head);
  }

  private NavigableSet<QueuedRun> getUnloadedRuns() {
    return head == null ? Collections.emptyNavigableSet() : head.getOldest();
  }

  private void onAnswer() {
    hasAnswerSinceActivation = true;
    requestPoll();
  }

  void requestPoll() {
    dispatcher.requestPoll(this);
  }

  /** Notes the value that a worker has stated for this queue's limit in the request of a run. */
  void recordValue(RunHandle run, PermitRequest request, int limitIndex) {
    StepLimit limit = request.getLimits(limitIndex);
    if (client == null) {
      workflow = run.getWorkflow();
      client = dispatcher.createClient(name, limit, this::onAnswer);
      client.adoptPermits(dispatcher.sparePermits, name);
    }
    // After a correction of cluster time, the request may seem to be from the future.
    client.recordValue(limit, Math.min(request.getRequestedAt(), leadership.getClusterTime()));
    requestPoll();
  }

  /** Tells the limit's leader the rate of a run that still waits for its concurrency limit. */
  void announceRate(RunHandle run, PermitRequest request) {
    recordValue(run, request, 1);
    requireNonNull(client).requestValueReport();
  }

  @Nullable LimitStatus findStatus() {
    return client == null ? null : client.getStatus();
  }

  void addWaiter(Waiter waiter) {
    waiter.queue = this;
    Waiter previous = waiters.put(waiter.entry, waiter);
    if (previous != null) {
      previous.release();
    }
    recordValue(waiter.run, waiter.request, waiter.heldPermits == null ? 0 : 1);
  }

  /** Counts the step of a reclaimed task, whose permits an earlier leader has held. */
  HeldPermits adoptPermits(RunHandle run, PermitRequest request) {
    recordValue(run, request, 0);
    int count = Math.min(request.getStepCount(), request.getLimits(0).getCount());
    requireNonNull(client).addUsedPermits(count);
    var adopted = new HeldPermits(Permit.newBuilder().setStepCount(count).build(), null);
    usedPermits.add(adopted);
    return adopted;
  }

  /** Returns the number of loaded runs that lack a worker's credit. */
  int countStarvedRuns(String starvedWorkflow) {
    return isStarved && workflow.equals(starvedWorkflow) ? waiters.size() : 0;
  }

  /** Returns whether the queue must be polled in the next turn too, for lack of a credit. */
  boolean poll(int headCapacity) {
    loadRuns();
    PermitClient permits = client;
    if (permits != null) {
      Waiter next = findNextWaiter();
      for (; next != null && permits.hasDuePermit(getLeadNanos(next)); next = findNextWaiter()) {
        waiters.remove(next.entry);
        int maxCount =
            next.heldPermits == null
                ? next.request.getStepCount()
                : next.heldPermits.permit.getStepCount();
        passPermit(next, permits.takePermits(maxCount, getLeadNanos(next)));
        loadRuns();
      }
      isStarved = next == null && !waiters.isEmpty();
      if (!permits.hasDuePermit(0) || isStarved || loadingCount == 0) {
        permits.releaseSparePermits();
      }
      if (head == null && !permits.awaitsGrant() && permits.countSparePermits() == 0) {
        dropWaiters();
      }
      if (permits.canRequestPermits()) {
        int loadedCount = waiters.size() + loadingCount;
        permits.requestPermits(
            next == null ? List.of() : listQueueTimes(permits),
            head == null ? loadedCount : head.estimateCount(loadedCount));
      }
      if (!permits.hasLease()) {
        requestRenewalsFromWorkers();
      }
      scheduleTimer(permits.getTimerDelayNanos(getLeadNanos(next)));
    }
    if (head != null) {
      head.refill(headCapacity);
    }
    return isStarved;
  }

  /** The workers may still reach the limit's leader. A new queue first awaits its own answer. */
  private void requestRenewalsFromWorkers() {
    long nowNanos = leadership.getContext().loop().getNanoTime();
    if (nowNanos - lastNoticeNanos >= PermitClient.REPORT_PERIOD_NANOS) {
      lastNoticeNanos = nowNanos;
      for (HeldPermits held : usedPermits) {
        if (held.assignment != null) {
          AssignmentTable.sendNotice(held.assignment, TaskNotice.Kind.KIND_PERMITS_UNRENEWED);
        }
      }
    }
  }

  /** Returns how long before the start time of a permit {@code waiter} may get its task. */
  private long getLeadNanos(@Nullable Waiter waiter) {
    return waiter != null
            && waiter.request.getAnnouncesSteps()
            && LimitDispatcher.awaitsStartTime(dispatcher.findWorker(waiter.run))
        ? dispatcher.getTiming(name).getLeadNanos()
        : 0;
  }

  /** Unloads the runs of this queue's index entries, also those that wait for their rate limit. */
  private void dropWaiters() {
    Stream.concat(
            waiters.values().stream().filter(waiter -> waiter.heldPermits == null),
            usedPermits.stream().map(held -> held.waiter).filter(Objects::nonNull))
        .toList()
        .forEach(waiter -> requireNonNull(waiter.queue).dropWaiter(waiter));
  }

  private void dropWaiter(Waiter waiter) {
    if (waiters.remove(waiter.entry, waiter)) {
      waiter.release();
      requestPoll();
    }
  }

  private void loadRuns() {
    int targetCount =
        Math.min(
            MAX_LOADED_COUNT, LOAD_AHEAD_COUNT + (client == null ? 0 : client.countSparePermits()));
    // A run that returns after a missed permit is older than the loaded ones.
    for (var oldest = getUnloadedRuns();
        !oldest.isEmpty()
            && (waiters.size() + loadingCount < targetCount
                || (loadingCount == 0
                    && !waiters.isEmpty()
                    && waiters.size() < MAX_LOADED_COUNT
                    && oldest.first().compareTo(waiters.firstKey()) < 0)); ) {
      QueuedRun entry = oldest.removeFirst();
      loadingCount++;
      leadership.loadRun(entry.runId(), run -> finishLoad(entry, run));
    }
  }

  private void finishLoad(QueuedRun entry, RunHandle run) {
    loadingCount--;
    if (dispatcher.isWaiting(run, entry) && run.getIndexEntries().getQueueName().equals(name)) {
      addWaiter(new Waiter(run));
    } else {
      run.unpin();
      requestPoll();
    }
  }

  /** Returns the oldest loaded run that a worker can take now, and drops those that have left. */
  private @Nullable Waiter findNextWaiter() {
    boolean hasCredit = dispatcher.hasCredit(workflow);
    for (Iterator<Waiter> iterator = waiters.values().iterator(); iterator.hasNext(); ) {
      Waiter waiter = iterator.next();
      // Without workers, a run must not keep the permits of a limit that other workflows share.
      if (!dispatcher.isCurrent(waiter)
          || (waiter.heldPermits != null && !dispatcher.hasWorker(workflow))) {
        iterator.remove();
        dispatcher.returnWaiter(waiter);
        requestPoll();
      } else if (!hasCredit) {
        break;
      } else if (dispatcher.findWorker(waiter.run) != null) {
        return waiter;
      } else if (dispatcher.tryExcludeRun(waiter.run)) {
        iterator.remove();
        waiter.release();
        requestPoll();
      }
    }
    if (!waiters.isEmpty()) {
      dispatcher.markStarved(workflow);
    }
    return null;
  }

  private void passPermit(Waiter waiter, Permit permit) {
    dispatcher.recordPermit(this);
    if (permit.hasExpiresAtNanos()) {
      dispatcher.startTask(waiter, permit);
    } else {
      waiter.heldPermits = new HeldPermits(permit, waiter);
      usedPermits.add(waiter.heldPermits);
      dispatcher.continueWithPermits(waiter);
    }
  }

  /** Lists the runs that follow those for which permits have arrived. */
  private List<Long> listQueueTimes(PermitClient permits) {
    return Stream.concat(
            waiters.values().stream()
                .filter(waiter -> head != null || waiter.heldPermits != null)
                .flatMap(
                    waiter ->
                        Collections.nCopies(waiter.request.getStepCount(), waiter.entry).stream()),
            getUnloadedRuns().stream())
        .skip(permits.countSparePermits())
        .limit(permits.getMaxRequestedCount())
        .map(QueuedRun::queueTime)
        .sorted()
        .toList();
  }

  private void scheduleTimer(long delayNanos) {
    cancelTimer();
    timer = leadership.getContext().loop().schedule(delayNanos, this::requestPoll);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }

  boolean isIdle() {
    return (head == null || head.isEmpty())
        && waiters.isEmpty()
        && loadingCount == 0
        && (client == null || client.isIdle());
  }

  /** Unpins the loaded runs. The limit's leader counts held permits until their lease ends. */
  void close() {
    cancelTimer();
    waiters.values().forEach(waiter -> waiter.run.unpin());
    waiters.clear();
    if (client != null) {
      client.close(dispatcher.sparePermits, name);
    }
  }
}
