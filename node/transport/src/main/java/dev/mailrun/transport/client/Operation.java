package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Call} across its attempts. At any time it is in flight, in a wait queue, holding a
 * deferred response, or backing off. Its timer is set to the end of the backoff in the last case,
 * and to the deadline otherwise.
 */
final class Operation extends TimerQueue.Timer implements NodeConnection.ResponseHandler {

  /** Half of a retention period is the margin for clock error and for queues in a node. */
  private static final int RETENTION_DIVISOR = 2;

  /** With a shorter validity, ordinary latency would make every attempt expire. */
  private static final long MIN_VALIDITY_MILLIS =
      Limits.MIN_RUN_RETENTION_MILLIS / RETENTION_DIVISOR;

  final Call call;
  final int slot;

  /** Whether some attempt may have been applied, or may still be, without a known result. */
  boolean inDoubt;

  /** Whether a leader has begun the command, and a later attempt is to fetch its result. */
  boolean resultPending;

  /** The response to report at the deadline, when the attempts that are in doubt have expired. */
  @Nullable Response deferredResponse;

  int attemptCount;
  int lastNodeId;
  String lastFailure = "";

  private final ClusterClient client;
  private final long deadlineNanos;

  /** When the last attempt expires, and with it all that are in doubt. */
  private long expiryNanos;

  /** The time to {@code expiryNanos} from the first attempt that has this expiry. */
  private long validityNanos;

  private @Nullable Set<Operation> waitQueue;
  private @Nullable NodeConnection connection;
  private long requestId;

  Operation(ClusterClient client, Call call, long deadlineNanos) {
    this.client = client;
    this.call = call;
    this.slot = call.computeSlot();
    this.deadlineNanos = deadlineNanos;
    this.expiryNanos = deadlineNanos;
  }

  /** Returns when the retries end. A later retry could repeat the effect of an attempt in doubt. */
  long getDeadlineNanos() {
    return inDoubt ? expiryNanos : deadlineNanos;
  }

  /**
   * Returns whether an attempt in doubt may arrive after the purge of the run of {@code result}.
   */
  boolean mayArriveAfterPurge(CommandResult result, long nowNanos) {
    long marginNanos = validityNanos / RETENTION_DIVISOR;
    return inDoubt
        && result.hasRemainingRetentionMs()
        && MILLISECONDS.toNanos(result.getRemainingRetentionMs()) - marginNanos
            < expiryNanos - nowNanos;
  }

  /** Continues another operation, whose attempts since {@code startNanos} are in doubt. */
  void inheritDoubt(long startNanos) {
    inDoubt = true;
    renewExpiry(startNanos);
  }

  OptionalLong getDoubtStartNanos() {
    return inDoubt || resultPending
        ? OptionalLong.of(expiryNanos - validityNanos)
        : OptionalLong.empty();
  }

  private void renewExpiry(long nowNanos) {
    long validityMillis =
        Math.max(
            call.getDeduplicationMillis(client.getRunRetentionMillis()) / RETENTION_DIVISOR,
            MIN_VALIDITY_MILLIS);
    validityNanos = Math.min(MILLISECONDS.toNanos(validityMillis), deadlineNanos - nowNanos);
    expiryNanos = nowNanos + validityNanos;
  }

  void sendAttempt(Route route, NodeConnection target, long nowNanos) {
    detach();
    if (!inDoubt) {
      renewExpiry(nowNanos);
    }
    attemptCount++;
    lastNodeId = route.targetNodeId;
    connection = target;
    Request.Builder request =
        call.createRequest(nowNanos, route.suspended)
            .setRequiredRunRetentionMs(getRequiredRunRetentionMillis())
            .setUnreachableNodeId(route.unreachableNodeId);
    if (inDoubt) {
      request.setDoubtMs(Math.max(1, NANOSECONDS.toMillis(expiryNanos - nowNanos)));
    }
    requestId = target.send(request, this);
  }

  /** Returns 0 if the validity would be the same with any run retention. */
  private long getRequiredRunRetentionMillis() {
    long validityMillis = NANOSECONDS.toMillis(validityNanos);
    return call.getDeduplicationMillis(0) == 0 && validityMillis > MIN_VALIDITY_MILLIS
        ? validityMillis * RETENTION_DIVISOR
        : 0;
  }

  /** Returns the connection on which attempt {@code attemptNumber} is unanswered, if it is. */
  @Nullable NodeConnection findConnectionOfAttempt(int attemptNumber) {
    return attemptCount == attemptNumber ? connection : null;
  }

  void waitIn(Set<Operation> queue) {
    detach();
    waitQueue = queue;
    queue.add(this);
  }

  /** Leaves the wait queue, or abandons the attempt in flight. */
  void detach() {
    if (waitQueue != null) {
      waitQueue.remove(this);
      waitQueue = null;
    }
    if (connection != null) {
      inDoubt |= !connection.cancel(requestId);
      connection = null;
    }
  }

  @Override
  public OptionalLong getExpiryNanos() {
    return call.expiresAtDeadline() ? OptionalLong.of(expiryNanos) : OptionalLong.empty();
  }

  @Override
  public void onResponse(Response response) {
    for (int index = 0; index < response.getFollowingResultsCount(); index++) {
      inDoubt |= response.getFollowingResults(index).getCode() == ResultCode.RESULT_CODE_UNKNOWN;
    }
    NodeConnection source = connection;
    connection = null;
    if (source != null) {
      client.handleResponse(this, source, response);
    }
  }

  @Override
  public void onConnectionLost(boolean sent, CommandResult reason) {
    connection = null;
    inDoubt |= sent;
    client.handleConnectionLoss(this, reason);
  }

  @Override
  void onTimer() {
    client.handleTimer(this);
  }
}
