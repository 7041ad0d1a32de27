package dev.mailrun.kafka;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_PREDECESSOR_MISSING;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;

import dev.mailrun.kafka.ConnectorMetrics.Outcome;
import dev.mailrun.kafka.TargetRecords.Changes;
import dev.mailrun.kafka.TargetRecords.EvictedRange;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends pending records until each has a definite answer. It is confined to its loop.
 *
 * <p>The records of one Kafka partition for one target form a queue with one batch in flight. No
 * record is sent before all earlier ones of its queue are answered or ahead of it in the batch. So
 * the order also holds if two instances forward the same partition: each only extends the prefix
 * that the target has, and the rest are duplicates.
 *
 * <p>A target may later accept a record that it has refused. So the refusal is committed before the
 * dead letter is written and the queue goes on, and a {@link Lease} stops the former owners. Each
 * further send of a batch lists the event names before it, so that none is stored behind one whose
 * name is closed.
 */
final class Forwarder {
  /** The sends in flight, which the partitions of Mailrun share equally. */
  static final int MAX_IN_FLIGHT_COUNT = 8_192;

  private static final int MIN_WINDOW_COUNT = 64;

  /** A send counts once more in its window for each multiple of this size. */
  private static final int BYTES_PER_SEND = 4 << 10;

  /** A window is stalled unless a send that began this recently has a definite answer. */
  private static final long STALL_NANOS = MILLISECONDS.toNanos(500);

  private static final int MAX_READ_AHEAD_COUNT = 3 * MAX_IN_FLIGHT_COUNT;

  private static final long SATURATION_CHECK_NANOS = MILLISECONDS.toNanos(2);
  private static final long LEASE_CHECK_NANOS = MILLISECONDS.toNanos(10);
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(5);

  /** The operations of a Mailrun cluster that the forwarder needs. */
  interface Cluster {
    /** Accepts no send behind one whose result {@link #isRepeated}. It calls back later. */
    void submitSends(List<Command> sends, Consumer<List<CommandResult>> callback);

    /** Returns whether the state machine version has {@code preceding_names}. */
    boolean checksPredecessors();

    int getPartitionIndex(String runId);

    int getPartitionCount();

    /** Returns whether a send to {@code runId} would be refused without an attempt. */
    boolean isOverloaded(String runId);
  }

  /** Completes a record once it is durable in the dead-letter topic. */
  interface DeadLetterSink {
    void writeDeadLetter(PendingRecord pending, String reason, String message);
  }

  /**
   * @param startWorkflow the workflow to start for a missing run, or null
   * @param waitTimeout for how long a target may be missing or full before its records are refused
   */
  record Settings(@Nullable String startWorkflow, Duration waitTimeout) {}

  /**
   * At any time, it waits for exactly one of a window, an answer, a timer, a lease, a commit, a
   * reload or its target's queue of a deleted topic.
   */
  private static final class TargetQueue {
    final SourcePartition source;
    final String runId;
    final TargetRecords all = new TargetRecords();
    final ArrayDeque<PendingRecord> records = all.sendable;
    int failureCount;

    /** It is null unless the queue waits for a window or an answer. */
    @Nullable Window window;

    /** When the target was first found missing or full, since it last stored an event. */
    @Nullable Long waitStartNanos;

    /** Whether the last attempt had no answer from a leader. */
    boolean hasTimedOut;

    /** Whether the last attempt failed, and not by an overload, which delays all targets. */
    boolean isBlocked;

    int uncommittedRefusalCount;

    /** The last of the uncommitted refusals, in order. No completed record follows one. */
    final ArrayDeque<PendingRecord> trailingRefusals = new ArrayDeque<>(0);

    /** The last record that was refused, while it is uncommitted. */
    @Nullable PendingRecord lastRefusal;

    /** Whether it was evicted since the last reload because the commit had no room. */
    boolean isDeferred;

    /** The queues of re-created topics that wait for the end of this one. */
    final List<TargetQueue> successors = new ArrayList<>(0);

    TargetQueue(SourcePartition source, String runId) {
      this.source = source;
      this.runId = runId;
    }
  }

  private static final class SourcePartition {
    final Backlog backlog;
    final Map<String, TargetQueue> queuesByRunId = new HashMap<>();
    final List<TargetQueue> awaitingLease = new ArrayList<>();
    final List<TargetQueue> awaitingReload = new ArrayList<>();

    /** The backlogs of the same partition in deleted topics. */
    List<Backlog> predecessors = List.of();

    /** It is null until the first eviction. */
    RecordReloader.@Nullable Source reloadSource;

    SourcePartition(Backlog backlog) {
      this.backlog = backlog;
    }
  }

  /** Targets that have timed out have their own windows, so that they delay no others. */
  private record WindowId(int partitionIndex, boolean hasTimedOut) {}

  /** The room that one batch takes in its window. */
  private static final class Reservation {
    final long startNanos;
    int weight;

    Reservation(long startNanos, int weight) {
      this.startNanos = startNanos;
      this.weight = weight;
    }
  }

  /** The sends to one partition of Mailrun. One that is unavailable fills only its own window. */
  private static final class Window {
    final ArrayDeque<TargetQueue> readyQueues = new ArrayDeque<>();

    /**
     * Those of the sends to keys, oldest first. Such a send may be waiting for its holder in any
     * other partition, so it leaves the window once it has stalled.
     */
    final ArrayDeque<Reservation> keyReservations = new ArrayDeque<>();

    boolean isRefillScheduled;
    int inFlightCount;

    /** The records of the queues that are ready or have a batch in flight. */
    int recordCount;

    long stallNanos;

    Window(long nowNanos) {
      stallNanos = nowNanos;
    }

    void release(Reservation reservation) {
      inFlightCount -= reservation.weight;
      reservation.weight = 0;
    }
  }

  private final EventLoop loop;
  private final Cluster cluster;
  private final DeadLetterSink deadLetters;
  private final Settings settings;
  private final ConnectorMetrics metrics;
  private final Health health;
  private final Map<Backlog, SourcePartition> sources = new HashMap<>();
  private final Map<WindowId, Window> windows = new HashMap<>();
  private final Set<SourcePartition> sourcesToReload = new LinkedHashSet<>();
  private final SplittableRandom random = new SplittableRandom();
  private volatile boolean isSaturated;

  Forwarder(
      EventLoop loop,
      Cluster cluster,
      DeadLetterSink deadLetters,
      Settings settings,
      ConnectorMetrics metrics,
      Health health) {
    this.loop = loop;
    this.cluster = cluster;
    this.deadLetters = deadLetters;
    this.settings = settings;
    this.metrics = metrics;
    this.health = health;
  }

  /** Returns whether the same send may be accepted later. */
  static boolean isRepeated(CommandResult result) {
    return switch (result.getCode()) {
      case RESULT_CODE_RUN_NOT_FOUND,
          RESULT_CODE_PREDECESSOR_MISSING,
          RESULT_CODE_QUOTA_EXCEEDED,
          RESULT_CODE_UNAUTHENTICATED,
          RESULT_CODE_PERMISSION_DENIED ->
          true;
      default -> Results.isRetryable(result);
    };
  }

  /** Forwards {@code records}, which have sends and follow the earlier ones of {@code backlog}. */
  void addRecords(Backlog backlog, List<PendingRecord> records) {
    SourcePartition source = sources.computeIfAbsent(backlog, SourcePartition::new);
    List<TargetQueue> newQueues = new ArrayList<>(records.size());
    for (PendingRecord record : records) {
      String runId = requireNonNull(record.send).getRunId();
      TargetQueue queue = source.queuesByRunId.get(runId);
      if (queue == null) {
        queue = new TargetQueue(source, runId);
        source.queuesByRunId.put(runId, queue);
        newQueues.add(queue);
      }
      int previousCount = queue.records.size();
      queue.all.addRecord(record);
      updateWindowCount(queue, previousCount);
    }
    newQueues.forEach(this::resumeQueue);
    if (!isSaturated) {
      updateSaturation();
    }
  }

  /** Makes each target of {@code backlog} wait for its own records in {@code predecessors}. */
  void setPredecessors(Backlog backlog, List<Backlog> predecessors) {
    sources.computeIfAbsent(backlog, SourcePartition::new).predecessors = predecessors;
  }

  private static void updateWindowCount(TargetQueue queue, int previousCount) {
    if (queue.window != null) {
      queue.window.recordCount += queue.records.size() - previousCount;
    }
  }

  /** After a failure, a batch has only the first record. So no evicted one is in flight. */
  void evictRecords(Backlog backlog, RecordReloader.Source reloadSource) {
    SourcePartition source = sources.get(backlog);
    if (source == null) {
      return;
    }
    source.reloadSource = reloadSource;
    var changes = new Changes();
    List<TargetQueue> withdrawnQueues = new ArrayList<>();
    for (TargetQueue queue : source.queuesByRunId.values()) {
      if (queue.lastRefusal != null && backlog.isDeferred(queue.lastRefusal)) {
        evictRefusals(queue, changes);
        if (queue.uncommittedRefusalCount == 0) {
          withdrawnQueues.add(queue);
        }
      } else {
        int previousCount = queue.records.size();
        queue.all.evictRecords(queue.isBlocked ? 1 : Integer.MAX_VALUE, changes);
        updateWindowCount(queue, previousCount);
      }
    }
    backlog.applyChanges(changes);
    withdrawnQueues.forEach(this::resumeQueue);
  }

  /**
   * Evicts the refused records that have no room in the commit, with those behind them. They are
   * sent again after their reload, which keeps the order because no later one has been stored.
   */
  private static void evictRefusals(TargetQueue queue, Changes changes) {
    boolean isInDoubt = queue.records.stream().anyMatch(record -> record.isInDoubt);
    ArrayDeque<PendingRecord> refusals = queue.trailingRefusals;
    while (!isInDoubt
        && !refusals.isEmpty()
        && queue.source.backlog.withdrawRefusal(refusals.getLast())) {
      PendingRecord record = refusals.removeLast();
      // The refusal has answered its own attempt.
      record.isInDoubt = false;
      queue.records.addFirst(record);
      queue.uncommittedRefusalCount--;
      queue.lastRefusal = null;
      queue.isDeferred = true;
    }
    queue.all.evictRecords(0, changes);
  }

  /**
   * Returns null if no reload is due. One that the committed offset waits for is always due, since
   * only it makes room in the commit. No other is due while the backlogs have {@code maxBytes}, or
   * for a deferred queue.
   */
  RecordReloader.@Nullable Request takeReloadRequest(long maxBytes) {
    boolean isFull = sources.keySet().stream().mapToLong(Backlog::getSizeBytes).sum() >= maxBytes;
    for (SourcePartition source : List.copyOf(sourcesToReload)) {
      boolean isUrgent = isReloadUrgent(source);
      RecordReloader.Source reloadSource = requireNonNull(source.reloadSource);
      if (isFull) {
        if (!isUrgent) {
          continue;
        }
        evictRecords(source.backlog, reloadSource);
      }
      Map<String, EvictedRange> ranges = new HashMap<>();
      for (TargetQueue queue : source.awaitingReload) {
        if (isUrgent || !queue.isDeferred) {
          queue.isDeferred = false;
          ranges.put(queue.runId, requireNonNull(queue.all.findEvictedRange()));
        }
      }
      if (!ranges.isEmpty()) {
        source.awaitingReload.removeIf(queue -> !queue.isDeferred);
        sourcesToReload.remove(source);
        if (!source.awaitingReload.isEmpty()) {
          sourcesToReload.add(source);
        }
        return new RecordReloader.Request(source.backlog, reloadSource, ranges);
      }
    }
    return null;
  }

  private static boolean isReloadUrgent(SourcePartition source) {
    long completedOffset = requireNonNull(source.backlog.findCompletedPosition()).offset();
    return source.backlog.lease.isUnlimited()
        || source.awaitingReload.stream()
            .map(queue -> requireNonNull(queue.all.findEvictedRange()))
            .anyMatch(range -> range.startOffset() <= completedOffset);
  }

  void restoreRecords(RecordReloader.Request request, RecordReloader.Result result) {
    SourcePartition source = sources.get(request.backlog());
    if (source == null) {
      return;
    }
    Map<String, List<PendingRecord>> recordsByRunId =
        result.records().stream()
            .collect(groupingBy(record -> requireNonNull(record.send).getRunId()));
    var changes = new Changes();
    List<TargetQueue> queues = new ArrayList<>();
    request
        .rangesByRunId()
        .forEach(
            (runId, range) -> {
              queues.add(requireNonNull(source.queuesByRunId.get(runId)));
              // An eviction may have extended the range since the request.
              long nextOffset = Math.min(result.nextOffset(), range.endOffset());
              List<PendingRecord> records = recordsByRunId.getOrDefault(runId, List.of());
              queues.getLast().all.restoreRecords(records, nextOffset, changes);
            });
    source.backlog.applyChanges(changes);
    queues.forEach(this::resumeQueue);
  }

  /**
   * Returns whether enough records are queued for the windows that are not stalled. Further ones
   * would only age in the heap, where the collector copies them. Any thread may call it.
   */
  boolean isSaturated() {
    return isSaturated;
  }

  private void updateSaturation() {
    long nowNanos = loop.getNanoTime();
    int recordCount = 0;
    for (Window window : windows.values()) {
      recordCount += window.stallNanos - nowNanos > 0 ? window.recordCount : 0;
    }
    isSaturated = recordCount > MAX_READ_AHEAD_COUNT;
    if (isSaturated) {
      loop.schedule(SATURATION_CHECK_NANOS, this::updateSaturation);
    }
  }

  /** Frees the records of a revoked {@code backlog}. */
  void removeBacklog(Backlog backlog) {
    sourcesToReload.remove(sources.remove(backlog));
    for (Window window : windows.values()) {
      for (TargetQueue queue : window.readyQueues) {
        window.recordCount -= queue.source.backlog == backlog ? queue.records.size() : 0;
      }
      window.readyQueues.removeIf(queue -> queue.source.backlog == backlog);
    }
  }

  private void resumeQueue(TargetQueue queue) {
    SourcePartition source = queue.source;
    if (source.backlog.isRevoked()
        || (queue.records.isEmpty() && queue.all.findEvictedRange() == null)) {
      source.queuesByRunId.remove(queue.runId);
      for (TargetQueue successor : queue.successors) {
        successor.isBlocked = false;
        resumeQueue(successor);
      }
      return;
    }
    for (Backlog backlog : source.predecessors) {
      SourcePartition deleted = sources.get(backlog);
      TargetQueue predecessor = deleted == null ? null : deleted.queuesByRunId.get(queue.runId);
      if (predecessor != null) {
        queue.isBlocked = true;
        predecessor.successors.add(queue);
        return;
      }
    }
    if (queue.records.isEmpty()) {
      source.awaitingReload.add(queue);
      sourcesToReload.add(source);
      return;
    }
    var windowId = new WindowId(cluster.getPartitionIndex(queue.runId), queue.hasTimedOut);
    Window window = windows.computeIfAbsent(windowId, _ -> new Window(loop.getNanoTime()));
    queue.window = window;
    window.recordCount += queue.records.size();
    window.readyQueues.add(queue);
    fillWindow(window);
  }

  private void fillWindow(Window window) {
    int maxCount = Math.max(MAX_IN_FLIGHT_COUNT / cluster.getPartitionCount(), MIN_WINDOW_COUNT);
    long nowNanos = loop.getNanoTime();
    ArrayDeque<Reservation> reservations = window.keyReservations;
    while (!reservations.isEmpty()
        && (reservations.element().weight == 0
            || nowNanos - reservations.element().startNanos >= STALL_NANOS)) {
      window.release(reservations.remove());
    }
    while (!window.readyQueues.isEmpty() && window.inFlightCount < maxCount) {
      if (window.inFlightCount > 0 && cluster.isOverloaded(window.readyQueues.element().runId)) {
        break;
      }
      TargetQueue queue = window.readyQueues.remove();
      if (queue.source.backlog.lease.isValid(loop.getNanoTime())) {
        submitBatch(window, queue);
      } else {
        leaveWindow(window, queue);
        waitForLease(queue);
      }
    }
    if (!window.readyQueues.isEmpty() && !reservations.isEmpty() && !window.isRefillScheduled) {
      window.isRefillScheduled = true;
      loop.schedule(
          reservations.element().startNanos + STALL_NANOS - nowNanos,
          () -> {
            window.isRefillScheduled = false;
            fillWindow(window);
          });
    }
  }

  private static void leaveWindow(Window window, TargetQueue queue) {
    window.recordCount -= queue.records.size();
    queue.window = null;
  }

  private void waitForLease(TargetQueue queue) {
    SourcePartition source = queue.source;
    if (source.awaitingLease.isEmpty()) {
      loop.schedule(LEASE_CHECK_NANOS, () -> checkLease(source));
    }
    source.awaitingLease.add(queue);
  }

  private void checkLease(SourcePartition source) {
    if (source.backlog.lease.isValid(loop.getNanoTime())) {
      List<TargetQueue> queues = List.copyOf(source.awaitingLease);
      source.awaitingLease.clear();
      queues.forEach(this::resumeQueue);
    } else if (!source.backlog.isRevoked()) {
      loop.schedule(LEASE_CHECK_NANOS, () -> checkLease(source));
    }
  }

  private void submitBatch(Window window, TargetQueue queue) {
    int maxCount = queue.failureCount > 0 ? 1 : Limits.MAX_FOLLOWING_SENDS + 1;
    int queuedCount = queue.records.size();
    List<Command> sends = new ArrayList<>(Math.min(queuedCount, maxCount));
    List<String> precedingNames = new ArrayList<>(1);
    int weight = 0;
    for (PendingRecord record : queue.records) {
      Command send = requireNonNull(record.send);
      String name = send.getSend().getName();
      if (sends.isEmpty()) {
        // A send with a start begins a new request, and the later ones find the run anyway.
        sends.add(addStart(send));
      } else if (cluster.checksPredecessors()) {
        sends.add(addPrecedingNames(send, precedingNames));
      } else if (name.equals(sends.getLast().getSend().getName())) {
        // A closed name refuses all sends of such a request.
        sends.add(send);
      } else {
        break;
      }
      weight += 1 + (int) (record.sizeBytes / BYTES_PER_SEND);
      // A longer name is never accepted, and would make the later sends invalid too.
      if (!precedingNames.contains(name) && name.getBytes(UTF_8).length <= Limits.MAX_NAME_BYTES) {
        precedingNames.add(name);
      }
      if (weight >= maxCount || precedingNames.size() > Limits.MAX_PRECEDING_NAMES) {
        break;
      }
    }
    long startNanos = loop.getNanoTime();
    var reservation = new Reservation(startNanos, weight);
    window.inFlightCount += weight;
    if (sends.getFirst().getSend().hasKey()) {
      window.keyReservations.add(reservation);
    }
    cluster.submitSends(
        sends,
        results -> {
          window.release(reservation);
          leaveWindow(window, queue);
          if (!isRepeated(results.getFirst()) && !queue.hasTimedOut) {
            window.stallNanos = startNanos + STALL_NANOS;
          }
          handleResults(queue, results, queuedCount, startNanos);
          fillWindow(window);
        });
  }

  private static Command addPrecedingNames(Command send, List<String> names) {
    return send.toBuilder().setSend(send.getSend().toBuilder().addAllPrecedingNames(names)).build();
  }

  private Command addStart(Command send) {
    String workflow = settings.startWorkflow();
    if (workflow == null) {
      return send;
    }
    StartRun.Builder start = StartRun.newBuilder().setWorkflow(workflow);
    return HeaderMaps.addToCommand(
        send.toBuilder().setSend(send.getSend().toBuilder().setStart(start)).build(),
        HeaderMaps.getHeaders(send.getSend().getPayload()));
  }

  /** {@code queuedCount} records were in {@code queue} at the attempt's {@code startNanos}. */
  private void handleResults(
      TargetQueue queue, List<CommandResult> results, int queuedCount, long startNanos) {
    var records = queue.records.iterator();
    int lastStoredIndex = -1;
    for (int index = 0; index < results.size(); index++) {
      records.next().isInDoubt |= results.get(index).getCode() == RESULT_CODE_UNKNOWN;
      // The original of a duplicate may precede the whole batch.
      Outcome outcome = getOutcome(results.get(index));
      lastStoredIndex =
          outcome == Outcome.ACCEPTED || outcome == Outcome.QUEUED ? index : lastStoredIndex;
    }
    // Until then, a former owner could still deliver a record that this attempt finds refused.
    boolean isExclusive = queue.source.backlog.lease.isExclusive(startNanos);
    queue.hasTimedOut = false;
    queue.isBlocked = false;
    long delayNanos = 0;
    for (int index = 0; index < results.size(); index++) {
      CommandResult result = results.get(index);
      if (result.getCode() == RESULT_CODE_PREDECESSOR_MISSING) {
        // The record begins the next batch, and so has no predecessor.
        break;
      }
      boolean isClosed =
          result.getCode() == RESULT_CODE_RUN_CLOSED
              || result.getCode() == RESULT_CODE_EVENT_CLOSED;
      // A record that precedes a stored one is never repeated, since it would be out of order.
      if (isRepeated(result) || (isClosed && !isExclusive && index > lastStoredIndex)) {
        delayNanos = handleFailure(queue, result, queuedCount - index, isExclusive);
        break;
      }
      queue.failureCount = 0;
      queue.waitStartNanos = null;
      if (isClosed) {
        refuseFirstRecord(queue, result);
      } else {
        queue.trailingRefusals.clear();
        completeRecord(queue.records.remove(), result);
      }
    }
    if (queue.uncommittedRefusalCount > 0) {
      return;
    }
    if (delayNanos > 0) {
      loop.schedule(delayNanos, () -> resumeQueue(queue));
    } else {
      resumeQueue(queue);
    }
  }

  private static Outcome getOutcome(CommandResult result) {
    return switch (result.getCode()) {
      case RESULT_CODE_ACCEPTED -> Outcome.ACCEPTED;
      case RESULT_CODE_QUEUED -> Outcome.QUEUED;
      case RESULT_CODE_DUPLICATE -> Outcome.DUPLICATE;
      default -> Outcome.DEAD_LETTER;
    };
  }

  private void completeRecord(PendingRecord record, CommandResult result) {
    Outcome outcome = getOutcome(result);
    if (outcome == Outcome.DEAD_LETTER) {
      deadLetters.writeDeadLetter(record, formatReason(result.getCode()), result.getMessage());
    } else if (outcome == Outcome.DUPLICATE && result.getConflict()) {
      deadLetters.writeDeadLetter(
          record, "conflict", "An event with this reference ID has another name or payload");
    } else {
      metrics.countRecord(outcome);
      record.backlog.completeRecord(record);
    }
  }

  /** Returns the delay before the next attempt, unless it refuses records. */
  private long handleFailure(
      TargetQueue queue, CommandResult result, int queuedCount, boolean isExclusive) {
    ResultCode code = result.getCode();
    queue.hasTimedOut = code == RESULT_CODE_UNAVAILABLE || code == RESULT_CODE_UNKNOWN;
    queue.isBlocked = code != RESULT_CODE_OVERLOADED;
    long backoffNanos =
        Math.min(MIN_BACKOFF_NANOS << Math.min(queue.failureCount++, 16), MAX_BACKOFF_NANOS);
    long delayNanos = random.nextLong(backoffNanos / 2, backoffNanos);
    if (code == RESULT_CODE_QUOTA_EXCEEDED
        || (code == RESULT_CODE_RUN_NOT_FOUND && settings.startWorkflow() == null)) {
      long nowNanos = loop.getNanoTime();
      if (queue.waitStartNanos == null) {
        queue.waitStartNanos = nowNanos;
      }
      long remainingNanos = settings.waitTimeout().toNanos() - (nowNanos - queue.waitStartNanos);
      if (remainingNanos > 0) {
        delayNanos = Math.min(delayNanos, remainingNanos);
      } else if (isExclusive) {
        refuseRecords(queue, result, queuedCount);
        return 0;
      }
    } else if (isRepeated(result)
        && code != RESULT_CODE_OVERLOADED
        && code != RESULT_CODE_RUN_NOT_FOUND) {
      health.recordFailure(
          Health.Activity.SENDING,
          formatReason(code) + " for " + queue.runId + ". " + result.getMessage());
    }
    metrics.countRetry(formatReason(code));
    return delayNanos;
  }

  /**
   * Refuses the records that were read before the refused attempt began. One that is in doubt may
   * be in the mailbox, so only an answer to its own attempt refuses it.
   */
  private void refuseRecords(TargetQueue queue, CommandResult result, int recordCount) {
    refuseFirstRecord(queue, result);
    int refusedCount = Math.min(recordCount - 1, queue.records.size());
    for (int index = 0; index < refusedCount && !queue.records.element().isInDoubt; index++) {
      refuseFirstRecord(queue, result);
    }
  }

  /**
   * Writes the dead letter once the refusal is committed. The last such commit resumes the queue.
   */
  private void refuseFirstRecord(TargetQueue queue, CommandResult result) {
    PendingRecord record = queue.records.remove();
    queue.uncommittedRefusalCount++;
    queue.trailingRefusals.add(record);
    queue.lastRefusal = record;
    queue.isBlocked = false;
    Runnable handleCommit =
        () -> {
          deadLetters.writeDeadLetter(record, formatReason(result.getCode()), result.getMessage());
          if (record.equals(queue.trailingRefusals.peekFirst())) {
            queue.trailingRefusals.removeFirst();
          }
          if (--queue.uncommittedRefusalCount == 0) {
            queue.lastRefusal = null;
            resumeQueue(queue);
          }
        };
    record.backlog.addRefusal(
        new RefusedOffsets.Refusal(record, result.getCode(), () -> loop.execute(handleCommit)));
  }

  static String formatReason(ResultCode code) {
    return code.name().replace("RESULT_CODE_", "").toLowerCase(Locale.ROOT);
  }
}
