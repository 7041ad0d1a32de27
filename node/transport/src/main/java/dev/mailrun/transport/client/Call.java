package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.AcquirePermits;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.Slots;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** What an {@link Operation} asks a leader, together with its callback. */
interface Call {
  int computeSlot();

  /**
   * Creates the request of one attempt.
   *
   * @param isProbe whether other calls wait for the answer, to learn who leads the partition
   */
  Request.Builder createRequest(long nowNanos, boolean isProbe);

  /** Returns the size of the call's first command, or 0 if it has none. */
  default int getCommandBytes() {
    return 0;
  }

  /** Returns whether a node must refuse an attempt that arrives after the call's deadline. */
  default boolean expiresAtDeadline() {
    return false;
  }

  /**
   * Returns for how long after one attempt was applied a further one has no effect, or {@link
   * Long#MAX_VALUE} if the attempts need no limit other than the deadline.
   */
  default long getDeduplicationMillis(long runRetentionMillis) {
    return Long.MAX_VALUE;
  }

  /** Returns whether a lost attempt that is applied after the answer could take effect again. */
  default boolean mayApplyTwice() {
    return false;
  }

  /** Returns false if a leader's {@code response} calls for another attempt. */
  default boolean isFinal(Response response, boolean inDoubt) {
    return true;
  }

  /**
   * Passes the final response to the callback, as UNKNOWN if it leaves a doubt open.
   *
   * @param doubtStartNanos when the validity of the attempts in doubt began, or empty if none is
   */
  void complete(Response response, OptionalLong doubtStartNanos);

  /** A state change. */
  record OfCommand(Command command, Consumer<CommandResult> callback) implements Call {
    @Override
    public int computeSlot() {
      return Slots.computeSlot(command.getRunId());
    }

    @Override
    public Request.Builder createRequest(long nowNanos, boolean isProbe) {
      return Request.newBuilder().setCommand(command);
    }

    @Override
    public int getCommandBytes() {
      return command.getSerializedSize();
    }

    /** A delayed attempt could otherwise reach a later run with the same ID. */
    @Override
    public boolean expiresAtDeadline() {
      return true;
    }

    @Override
    public long getDeduplicationMillis(long runRetentionMillis) {
      return Idempotency.getDeduplicationMillis(command, runRetentionMillis);
    }

    /** A resume has no request token, and could end a later parking of the run. */
    @Override
    public boolean mayApplyTwice() {
      return command.hasResume();
    }

    /** A later attempt gets the answer to a re-send, a reset or an erasure that is in progress. */
    @Override
    public boolean isFinal(Response response, boolean inDoubt) {
      ResultCode code = response.getResult().getCode();
      return !(command.hasResendDeadLetter() && code == ResultCode.RESULT_CODE_OK)
          && !((command.hasReset() || command.hasErase()) && code == ResultCode.RESULT_CODE_QUEUED);
    }

    @Override
    public void complete(Response response, OptionalLong doubtStartNanos) {
      callback.accept(
          Idempotency.applyDoubt(command, response.getResult(), doubtStartNanos.isPresent()));
    }
  }

  /**
   * A read. It changes nothing, so doubt does not affect its result. All attempts of a long poll
   * share its wait, and one that is a probe does not wait.
   */
  final class OfQuery implements Call {
    private final Query query;
    private final Consumer<QueryResult> callback;
    private final long waitEndNanos;
    private boolean waitSkipped;

    OfQuery(Query query, long nowNanos, Consumer<QueryResult> callback) {
      this.query = query;
      this.callback = callback;
      this.waitEndNanos = nowNanos + MILLISECONDS.toNanos(Queries.getWaitMillis(query));
    }

    boolean retriesOverload() {
      return query.getSearchRuns().getRetriesOverload() || query.hasReadChanges();
    }

    @Override
    public int computeSlot() {
      return Queries.computeSlot(query);
    }

    @Override
    public Request.Builder createRequest(long nowNanos, boolean isProbe) {
      Request.Builder request = Request.newBuilder().setQuery(query);
      if (Queries.getWaitMillis(query) > 0) {
        long waitMillis =
            Math.ceilDiv(Math.max(waitEndNanos - nowNanos, 0), MILLISECONDS.toNanos(1));
        waitSkipped = isProbe && waitMillis > 0;
        request.setQuery(Queries.withWaitMillis(query, isProbe ? 0 : (int) waitMillis));
      }
      if (query.hasAcquirePermits()) {
        AcquirePermits.Builder permits = request.getQueryBuilder().getAcquirePermitsBuilder();
        permits.setSentNanos(nowNanos);
        if (isProbe) {
          // It then waits for no permit, and its requester asks again.
          permits.clearQueueTimes();
        }
      }
      return request;
    }

    @Override
    public boolean isFinal(Response response, boolean inDoubt) {
      return !waitSkipped || !Queries.isPending(response.getQueryResult());
    }

    @Override
    public void complete(Response response, OptionalLong doubtStartNanos) {
      callback.accept(
          response.hasQueryResult()
              ? response.getQueryResult()
              : Results.toQueryResult(response.getResult()));
    }
  }
}
