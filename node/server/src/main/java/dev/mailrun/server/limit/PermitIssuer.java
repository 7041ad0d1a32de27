package dev.mailrun.server.limit;

import dev.mailrun.protocol.AcquirePermits;
import dev.mailrun.protocol.PermitBounds;
import dev.mailrun.protocol.PermitGrant;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.StepLimit;
import dev.mailrun.protocol.StepLimits;
import dev.mailrun.server.partition.Leadership;
import dev.mailrun.server.partition.NodeResults;
import dev.mailrun.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the requests for the limits whose names are in the slots of one leadership.
 *
 * <p>An answer leaves only after a majority has confirmed the leadership. So all permits were
 * decided before any successor's term began.
 */
public final class PermitIssuer {
  /** From this many limits, an idle one is dropped at once, and so loses its meters. */
  private static final int MAX_RETAINED_LIMITS = 1_024;

  private static final int MAX_LIMITS = 65_536;
  private static final int LONG_PERMIT_VERSION = 5;

  private final class Entry {
    final String id;
    final LimitLedger ledger;
    final Runnable removeMeters;
    EventLoop.@Nullable ScheduledTask timer;

    Entry(String id, StepLimit limit) {
      this.id = id;
      ledger = new LimitLedger(limit, startNanos, bounds);
      removeMeters = leadership.getContext().metrics().addLimit(ledger::getStatus);
    }

    void issuePermits() {
      long nowNanos = loop.getNanoTime();
      long nextNanos = ledger.issuePermits(nowNanos);
      cancelTimer();
      if (entriesById.size() > MAX_RETAINED_LIMITS
          ? ledger.isIdle(nowNanos)
          : ledger.isExpired(nowNanos)) {
        entriesById.remove(id);
        removeMeters.run();
      } else {
        timer = loop.schedule(nextNanos - nowNanos, this::issuePermits);
      }
    }

    void cancelTimer() {
      if (timer != null) {
        timer.cancel();
      }
    }
  }

  private final Leadership leadership;
  private final EventLoop loop;
  private final long startNanos;
  private final LoggedBounds bounds;
  private final Map<String, Entry> entriesById = new LinkedHashMap<>();

  public PermitIssuer(Leadership leadership) {
    this.leadership = leadership;
    loop = leadership.getContext().loop();
    startNanos = loop.getNanoTime();
    bounds =
        new LoggedBounds(
            leadership.getEngine()::getPermitBounds, this::tryProposeBounds, startNanos);
  }

  /** During an upgrade, the partition of a run can reach version 4 before that of its limit. */
  private boolean tryProposeBounds(PermitBounds proposed) {
    if (leadership.getEngine().getPolicy().getStateMachineVersion() < StepLimits.FIRST_VERSION) {
      return false;
    }
    leadership.proposePermitBounds(proposed);
    return true;
  }

  /** Answers a valid request. {@code callback} runs exactly once. */
  public void acquirePermits(AcquirePermits request, Consumer<QueryResult> callback) {
    String id = StepLimits.formatId(request.getLimit());
    if (entriesById.size() >= MAX_LIMITS && !entriesById.containsKey(id)) {
      callback.accept(Results.toQueryResult(NodeResults.OVERLOADED));
      return;
    }
    Entry entry = entriesById.computeIfAbsent(id, _ -> new Entry(id, request.getLimit()));
    long arrivalNanos = loop.getNanoTime();
    entry.ledger.addRequest(
        restrictValidity(request),
        arrivalNanos,
        grant ->
            sendGrant(
                grant.setStatus(entry.ledger.getStatus()).setSentNanos(request.getSentNanos()),
                arrivalNanos,
                callback));
    entry.issuePermits();
  }

  /** A successor of version 4 would lower the logged bounds while longer permits are valid. */
  private AcquirePermits restrictValidity(AcquirePermits request) {
    long maxNanos = PermitValidity.MAX_SINGLE_MISS_VALIDITY_NANOS;
    return request.getRequiredValidityNanos() > maxNanos
            && leadership.getEngine().getPolicy().getStateMachineVersion() < LONG_PERMIT_VERSION
        ? request.toBuilder().setRequiredValidityNanos(maxNanos).build()
        : request;
  }

  private void sendGrant(
      PermitGrant.Builder grant, long arrivalNanos, Consumer<QueryResult> callback) {
    grant.setWaitNanos(loop.getNanoTime() - arrivalNanos);
    leadership.confirmLeadership(
        confirmed ->
            callback.accept(
                confirmed
                    ? QueryResult.newBuilder()
                        .setCode(ResultCode.RESULT_CODE_OK)
                        .setPermitGrant(grant.setElapsedNanos(loop.getNanoTime() - arrivalNanos))
                        .build()
                    : Results.toQueryResult(NodeResults.NOT_LEADER)));
  }

  /** Refuses the open requests, after the leadership has ended. */
  public void close() {
    for (Entry entry : entriesById.values()) {
      entry.cancelTimer();
      entry.removeMeters.run();
      entry.ledger.answerAll();
    }
    entriesById.clear();
  }
}
