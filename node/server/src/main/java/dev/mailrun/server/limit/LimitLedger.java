package dev.mailrun.server.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.AcquirePermits;
import dev.mailrun.protocol.LimitStatus;
import dev.mailrun.protocol.PermitGrant;
import dev.mailrun.protocol.StepLimit;
import dev.mailrun.protocol.StepLimits;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The permits of one limit, in the memory of the leader of its name's slot. Each permit goes to the
 * open request whose run has waited longest.
 *
 * <p>The permits of a rate limit are start times that are at least one interval apart, so idle time
 * accumulates nothing. Those of a concurrency limit are counts that requesters renew. A new leader
 * knows neither, and so issues nothing until those of its predecessors have passed or are renewed.
 */
final class LimitLedger {
  /**
   * How far ahead start times are issued, so that requesters need few round trips. A change of the
   * leader loses up to this much of the rate.
   */
  static final long MIN_HORIZON_NANOS = MILLISECONDS.toNanos(150);

  /** The horizon for the most distant requesters. */
  static final long MAX_HORIZON_NANOS = MILLISECONDS.toNanos(500);

  private static final long HORIZON_MARGIN_NANOS = MILLISECONDS.toNanos(50);

  /** A requester that is silent for this long loses its permits. It outlasts a failover. */
  static final long REQUESTER_LEASE_NANOS = SECONDS.toNanos(5);

  static final long MAX_POLL_NANOS = MILLISECONDS.toNanos(500);

  /** Keeps the meters of an idle limit for at least one scrape. */
  private static final long IDLE_RETENTION_NANOS = SECONDS.toNanos(60);

  /** Receives the outcome of one request, exactly once. */
  interface Responder {
    /** {@code grant} lacks only the status and the durations. */
    void respond(PermitGrant.Builder grant);
  }

  private static final class Requester {
    AcquirePermits request = AcquirePermits.getDefaultInstance();
    long arrivalNanos;
    @Nullable Responder responder;
    PermitGrant.Builder grant = PermitGrant.newBuilder();
    int grantedCount;

    /** The permits that the requester's last count may lack, by the sequence of their request. */
    final Map<Long, Integer> unreportedCounts = new HashMap<>();

    boolean needsPermit() {
      return responder != null && grantedCount < request.getQueueTimesCount();
    }

    long countHeldPermits() {
      return request.getHeldCount()
          + unreportedCounts.values().stream().mapToLong(Integer::longValue).sum();
    }

    void answer() {
      Responder open = responder;
      if (open != null) {
        responder = null;
        open.respond(grant);
      }
    }
  }

  private final Map<String, Requester> requestersById = new LinkedHashMap<>();
  private final long leadershipStartNanos;
  private final LoggedBounds bounds;
  private final StartSchedule schedule;
  private final PermitValidity validity = new PermitValidity();
  private StepLimit limit;
  private long statedAt;

  /** The longest that a requester has stated, up to half of the longest horizon. */
  private long roundTripNanos;

  private long lastRequestNanos;
  private long issuedCount;
  private long secondStartNanos;
  private long issuedCountAtSecondStart;
  private long issuedInLastSecond;

  LimitLedger(StepLimit limit, long leadershipStartNanos, LoggedBounds bounds) {
    this.bounds = bounds;
    this.limit = limit;
    this.leadershipStartNanos = leadershipStartNanos;
    this.secondStartNanos = leadershipStartNanos;
    this.schedule =
        new StartSchedule(
            leadershipStartNanos + bounds.inheritedHorizonNanos, bounds.inheritedValidityNanos);
  }

  /** Opens {@code request}, which a later {@link #issuePermits} answers. */
  void addRequest(AcquirePermits request, long nowNanos, Responder responder) {
    Requester requester =
        requestersById.computeIfAbsent(request.getRequesterId(), _ -> new Requester());
    if (request.getSequence() < requester.request.getSequence()) {
      responder.respond(PermitGrant.newBuilder());
      return;
    }
    requester.answer();
    requester
        .unreportedCounts
        .keySet()
        .retainAll(List.of(request.getSequence(), request.getUnansweredSequence()));
    requester.request = request;
    requester.arrivalNanos = nowNanos;
    requester.responder = responder;
    requester.grant = PermitGrant.newBuilder();
    requester.grantedCount = 0;
    lastRequestNanos = nowNanos;
    if (request.getRequiredValidityNanos() > 0) {
      validity.recordMiss(request.getRequiredValidityNanos(), nowNanos);
    }
    if (request.getStatedAt() >= statedAt) {
      statedAt = request.getStatedAt();
      limit = request.getLimit();
    }
  }

  /** Answers the requests that get permits or have waited enough. Returns when to call it again. */
  long issuePermits(long nowNanos) {
    requestersById
        .values()
        .removeIf(
            requester ->
                requester.responder == null
                    && nowNanos - requester.arrivalNanos >= REQUESTER_LEASE_NANOS);
    roundTripNanos = 0;
    for (Requester requester : requestersById.values()) {
      roundTripNanos =
          Math.clamp(requester.request.getRoundTripNanos(), roundTripNanos, MAX_HORIZON_NANOS / 2);
    }
    if (!limit.hasCount() && requestersById.values().stream().anyMatch(Requester::needsPermit)) {
      bounds.requestBounds(getRequiredHorizonNanos(), validity.getValidityNanos(), nowNanos);
    }
    if (nowNanos - secondStartNanos >= SECONDS.toNanos(1)) {
      issuedInLastSecond =
          Math.round(
              (issuedCount - issuedCountAtSecondStart) * 1e9 / (nowNanos - secondStartNanos));
      issuedCountAtSecondStart = issuedCount;
      secondStartNanos = nowNanos;
    }
    if (getIssueNanos(nowNanos) - nowNanos <= 0) {
      issueInOrder(nowNanos);
    }
    long delayNanos = requestersById.isEmpty() ? REQUESTER_LEASE_NANOS : MAX_POLL_NANOS;
    for (Requester requester : requestersById.values()) {
      long remainingNanos = requester.arrivalNanos + MAX_POLL_NANOS - nowNanos;
      boolean isFinal = !requester.needsPermit() && requester.request.getHeldCount() == 0;
      if (requester.grantedCount > 0 || remainingNanos <= 0 || isFinal) {
        requester.answer();
      } else if (requester.responder != null) {
        long issueDelayNanos = getIssueNanos(nowNanos) - nowNanos;
        delayNanos = Math.min(delayNanos, remainingNanos);
        delayNanos = issueDelayNanos > 0 ? Math.min(delayNanos, issueDelayNanos) : delayNanos;
      }
    }
    return nowNanos + delayNanos;
  }

  /**
   * Waiting for a part of the horizon lets all requesters return before the next permits go out.
   */
  private long getIssueNanos(long nowNanos) {
    return limit.hasCount()
        ? leadershipStartNanos + REQUESTER_LEASE_NANOS
        : getNextStartNanos(nowNanos) - getHorizonNanos() + MIN_HORIZON_NANOS / 2;
  }

  private long getHorizonNanos() {
    return Math.min(getRequiredHorizonNanos(), bounds.getHorizonNanos());
  }

  /** Covers the round trip of one answer and of the next. */
  private long getRequiredHorizonNanos() {
    return Math.clamp(
        2 * roundTripNanos + HORIZON_MARGIN_NANOS, MIN_HORIZON_NANOS, MAX_HORIZON_NANOS);
  }

  /** A start time leaves the answer the time to arrive. */
  private long getNextStartNanos(long nowNanos) {
    long earliestNanos = schedule.getNextStartNanos(StepLimits.computeIntervalNanos(limit));
    return nowNanos + Math.max(earliestNanos - nowNanos, roundTripNanos);
  }

  private void issueInOrder(long nowNanos) {
    var open =
        new PriorityQueue<Requester>(
            Comparator.comparingLong(
                requester -> requester.request.getQueueTimes(requester.grantedCount)));
    requestersById.values().stream().filter(Requester::needsPermit).forEach(open::add);
    long freeCount = limit.getCount() - countHeldPermits();
    while (!open.isEmpty()
        && (limit.hasCount()
            ? freeCount-- > 0
            : getNextStartNanos(nowNanos) - nowNanos <= getHorizonNanos())) {
      Requester requester = open.remove();
      requester.grantedCount++;
      issuedCount++;
      if (limit.hasCount()) {
        requester.grant.setPermitCount(requester.grantedCount);
        requester.unreportedCounts.merge(requester.request.getSequence(), 1, Integer::sum);
      } else {
        long startNanos = getNextStartNanos(nowNanos);
        long validityNanos =
            Math.min(
                bounds.getValidityNanos(),
                validity.chooseValidityNanos(
                    startNanos, StepLimits.computeIntervalNanos(limit), nowNanos));
        schedule.addStart(startNanos, validityNanos);
        requester.grant.addValiditiesNanos(validityNanos);
        requester.grant.addStartOffsetsNanos(startNanos - requester.arrivalNanos);
      }
      if (requester.needsPermit()) {
        open.add(requester);
      }
    }
  }

  private long countHeldPermits() {
    return requestersById.values().stream().mapToLong(Requester::countHeldPermits).sum();
  }

  LimitStatus getStatus() {
    return LimitStatus.newBuilder()
        .setLimit(limit)
        .setUsedCount(limit.hasCount() ? countHeldPermits() : issuedInLastSecond)
        .setWaitingCount(
            requestersById.values().stream()
                .mapToLong(requester -> requester.request.getWaitingCount())
                .sum())
        .build();
  }

  /** Returns whether a new ledger would issue no permit earlier than this one. */
  boolean isIdle(long nowNanos) {
    return requestersById.isEmpty()
        && (limit.hasCount()
            || (getNextStartNanos(nowNanos) == nowNanos && !schedule.hasOpenSpan(nowNanos)));
  }

  boolean isExpired(long nowNanos) {
    return isIdle(nowNanos) && nowNanos - lastRequestNanos >= IDLE_RETENTION_NANOS;
  }

  void answerAll() {
    requestersById.values().forEach(Requester::answer);
  }
}
