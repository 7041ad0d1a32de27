package dev.mailrun.server.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.AcquirePermits;
import dev.mailrun.protocol.LimitStatus;
import dev.mailrun.protocol.Permit;
import dev.mailrun.protocol.PermitGrant;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.StepLimit;
import dev.mailrun.protocol.StepLimits;
import dev.mailrun.server.partition.CommandRouter;
import dev.mailrun.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeSet;

/**
 * Obtains the permits of one limit for one queue, with long polls of the limit's leader.
 *
 * <p>It compares no clocks. A start time counts from the answer's arrival, and its expiry from the
 * request's departure, so every delay on the way only shortens the time in which a permit is valid.
 * {@link PermitValidity} makes up for that.
 */
public final class PermitClient {
  /** A permit with less validity left is not worth a task. */
  private static final long MIN_VALIDITY_NANOS = MILLISECONDS.toNanos(10);

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  public static final long REPORT_PERIOD_NANOS = SECONDS.toNanos(1);

  /** One permit of a rate limit. */
  record Window(long startNanos, long expiryNanos, long validityNanos, StepLimit limit) {
    Permit.Builder createPermit() {
      return Permit.newBuilder()
          .addLimits(limit)
          .setExpiresAtNanos(expiryNanos)
          .setValidityNanos(validityNanos);
    }
  }

  private final EventLoop loop;
  private final CommandRouter router;
  private final String requesterId;
  private final PermitTiming timing;
  private final Runnable onChange;
  private final ArrayDeque<Window> windows = new ArrayDeque<>();
  private final TreeSet<Long> unansweredSequences = new TreeSet<>();
  private StepLimit limit;
  private long statedAt;
  private boolean isValueReportDue;
  private LimitStatus status;
  private AcquirePermits lastRequest = AcquirePermits.getDefaultInstance();
  private int spareCount;
  private int usedCount;

  /** The number of held permits that the limit's leader assumes. */
  private int reportedCount;

  private long renewalNanos;
  private int lapseCount;
  private long retryNanos;
  private long lastSendNanos;

  /** Halves when permits expire unused, so that slow workers leave the rate to other queues. */
  private int maxRequestedCount = StepLimits.MAX_REQUESTED_PERMITS;

  /** {@code onChange} runs after each answer. */
  public PermitClient(
      EventLoop loop,
      CommandRouter router,
      String requesterId,
      StepLimit limit,
      PermitTiming timing,
      Runnable onChange) {
    this.loop = loop;
    this.router = router;
    this.requesterId = requesterId;
    this.limit = limit;
    this.timing = timing;
    this.onChange = onChange;
    status = LimitStatus.newBuilder().setLimit(limit).build();
    retryNanos = loop.getNanoTime();
    renewalNanos = retryNanos - LimitLedger.REQUESTER_LEASE_NANOS;
  }

  /** Notes that a worker has stated the value of {@code statedLimit} at {@code time}. */
  public void recordValue(StepLimit statedLimit, long time) {
    if (time >= statedAt) {
      limit = statedLimit;
      statedAt = time;
    }
  }

  /** Makes the recorded value reach the limit's leader, even if no run asks for a permit. */
  public void requestValueReport() {
    isValueReportDue = !isPolling() || isOutdated();
  }

  public LimitStatus getStatus() {
    return status;
  }

  /** Returns the number of permits that no run has taken, including future ones. */
  public int countSparePermits() {
    return spareCount + windows.size();
  }

  /** Drops the expired permits, and returns whether one starts within {@code leadNanos}. */
  public boolean hasDuePermit(long leadNanos) {
    long nowNanos = loop.getNanoTime();
    while (!windows.isEmpty() && windows.getFirst().expiryNanos() - nowNanos < MIN_VALIDITY_NANOS) {
      windows.removeFirst();
      maxRequestedCount = Math.max(1, maxRequestedCount / 2);
    }
    return limit.hasCount()
        ? spareCount > 0 && hasLease()
        : !windows.isEmpty() && windows.getFirst().startNanos() - nowNanos <= leadNanos;
  }

  /** Takes at least one due permit, and at most {@code maxCount}. */
  public Permit takePermits(int maxCount, long leadNanos) {
    Permit.Builder permit = Permit.newBuilder().addLimits(status.getLimit());
    int count = 0;
    if (limit.hasCount()) {
      count = Math.min(maxCount, spareCount);
      spareCount -= count;
      usedCount += count;
    } else {
      permit = windows.getFirst().createPermit();
      do {
        // A later permit can be the shorter one.
        Window window = windows.removeFirst();
        if (window.expiryNanos() - permit.getExpiresAtNanos() < 0) {
          permit.setExpiresAtNanos(window.expiryNanos()).setValidityNanos(window.validityNanos());
        }
        permit.setStartDelayNanos(
            Math.max(permit.getStartDelayNanos(), window.startNanos() - loop.getNanoTime()));
      } while (++count < maxCount && hasDuePermit(leadNanos));
    }
    maxRequestedCount = Math.min(maxRequestedCount + count, StepLimits.MAX_REQUESTED_PERMITS);
    return permit.setStepCount(count).build();
  }

  /** Changes the number of permits of a concurrency limit that runs use. */
  public void addUsedPermits(int countDelta) {
    usedCount += countDelta;
  }

  /** Gives back the permits of a concurrency limit that no run has taken. */
  public void releaseSparePermits() {
    spareCount = 0;
  }

  /** Returns whether the limit's leader will count the held permits for long enough to use them. */
  public boolean hasLease() {
    return loop.getNanoTime() - renewalNanos < LimitLedger.REQUESTER_LEASE_NANOS / 2;
  }

  /** Changes whenever the limit's leader may have given the held permits to others. */
  public int getLapseCount() {
    return lapseCount;
  }

  /** Returns how many permits a request may ask for. */
  public int getMaxRequestedCount() {
    return maxRequestedCount;
  }

  /** Returns whether a request that is sent now could ask for permits that no other one does. */
  public boolean canRequestPermits() {
    return unansweredSequences.size() < 2
        && loop.getNanoTime() - retryNanos >= 0
        && !(awaitsGrant() && !isOutdated());
  }

  /** Returns whether the last request asks for permits, and is unanswered. */
  public boolean awaitsGrant() {
    return isPolling() && lastRequest.getQueueTimesCount() > 0;
  }

  private boolean isPolling() {
    return unansweredSequences.contains(lastRequest.getSequence());
  }

  private boolean isOutdated() {
    return spareCount + usedCount != reportedCount || !limit.equals(lastRequest.getLimit());
  }

  /** Sends a request if it has a purpose. {@link #canRequestPermits} must be true. */
  public void requestPermits(List<Long> queueTimes, long waitingCount) {
    int heldCount = spareCount + usedCount;
    boolean mustReport =
        isPolling()
            ? isOutdated()
            : heldCount > 0 || reportedCount > 0 || isReportDue(waitingCount);
    if (!queueTimes.isEmpty() || mustReport || isValueReportDue) {
      sendRequest(queueTimes, waitingCount);
    }
  }

  /** Takes over the permits that an earlier queue of this node has left. */
  public void adoptPermits(SparePermits spares, String queueName) {
    windows.addAll(spares.takeWindows(queueName, loop.getNanoTime()));
  }

  /**
   * Leaves the unused permits of a rate limit in {@code spares}, and withdraws an open request,
   * which would take more.
   */
  public void close(SparePermits spares, String queueName) {
    spares.putWindows(queueName, windows, loop.getNanoTime());
    windows.clear();
    if (!limit.hasCount() && isPolling()) {
      sendRequest(List.of(), 0);
    }
  }

  private void sendRequest(List<Long> queueTimes, long waitingCount) {
    int heldCount = spareCount + usedCount;
    long sequence = lastRequest.getSequence() + 1;
    lastRequest =
        AcquirePermits.newBuilder()
            .setLimit(limit)
            .setStatedAt(statedAt)
            .setRequesterId(requesterId)
            .setSequence(sequence)
            .setUnansweredSequence(unansweredSequences.isEmpty() ? 0 : unansweredSequences.first())
            .addAllQueueTimes(queueTimes)
            .setHeldCount(heldCount)
            .setWaitingCount(waitingCount)
            .setRequiredValidityNanos(timing.takeRequiredValidityNanos())
            .setRoundTripNanos(timing.roundTripNanos + timing.announcementNanos)
            .build();
    reportedCount = heldCount;
    isValueReportDue = false;
    unansweredSequences.add(sequence);
    lastSendNanos = loop.getNanoTime();
    router.query(
        Query.newBuilder().setRunId(limit.getName()).setAcquirePermits(lastRequest).build(),
        result -> {
          unansweredSequences.remove(sequence);
          if (result.hasPermitGrant()) {
            addGrant(result.getPermitGrant());
          } else {
            retryNanos = loop.getNanoTime() + RETRY_DELAY_NANOS;
          }
          onChange.run();
        });
  }

  /** A queue whose workers are absent needs no permit, but an operator needs its length. */
  private boolean isReportDue(long waitingCount) {
    return (waitingCount == 0 || lastRequest.getWaitingCount() == 0)
        ? waitingCount != lastRequest.getWaitingCount()
        : loop.getNanoTime() - lastSendNanos >= REPORT_PERIOD_NANOS;
  }

  private void addGrant(PermitGrant grant) {
    long sendNanos = grant.getSentNanos();
    if (!hasLease()) {
      lapseCount++;
      spareCount = 0;
    }
    renewalNanos = sendNanos - renewalNanos > 0 ? sendNanos : renewalNanos;
    status = grant.getStatus();
    spareCount += grant.getPermitCount();
    reportedCount += grant.getPermitCount();
    long nowNanos = loop.getNanoTime();
    long latestArrivalNanos = nowNanos - grant.getElapsedNanos();
    for (int index = 0; index < grant.getStartOffsetsNanosCount(); index++) {
      long offsetNanos = grant.getStartOffsetsNanos(index);
      long validityNanos = grant.getValiditiesNanos(index);
      windows.add(
          new Window(
              latestArrivalNanos + offsetNanos,
              sendNanos + offsetNanos + validityNanos,
              validityNanos,
              status.getLimit()));
    }
    timing.roundTripNanos = nowNanos - sendNanos - grant.getWaitNanos();
    if (grant.getStartOffsetsNanosCount() > 0) {
      Window last = windows.getLast();
      long useNanos = nowNanos + Math.max(0, last.startNanos() - nowNanos);
      boolean isLate = last.expiryNanos() - useNanos < MIN_VALIDITY_NANOS;
      if (isLate) {
        timing.recordMiss(last.createPermit().build(), useNanos, timing.wasGrantLate);
      }
      timing.wasGrantLate = isLate;
    }
  }

  /** Returns the time until a permit falls due or expires, or a retry or a report does. */
  public long getTimerDelayNanos(long leadNanos) {
    long nowNanos = loop.getNanoTime();
    if (windows.isEmpty()) {
      return retryNanos - nowNanos > 0 ? retryNanos - nowNanos : REPORT_PERIOD_NANOS;
    }
    long startDelayNanos = windows.getFirst().startNanos() - leadNanos - nowNanos;
    return Math.max(
        1, startDelayNanos > 0 ? startDelayNanos : windows.getFirst().expiryNanos() - nowNanos);
  }

  /** Returns whether the limit's leader has nothing more to learn from this requester. */
  public boolean isIdle() {
    return unansweredSequences.isEmpty()
        && !isValueReportDue
        && spareCount + usedCount + reportedCount == 0
        && lastRequest.getWaitingCount() == 0;
  }
}
