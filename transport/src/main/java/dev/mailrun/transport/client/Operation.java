package dev.mailrun.transport.client;

import dev.mailrun.protocol.CommandResult;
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
  final Call call;
  final int slot;
  final long deadlineNanos;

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
  private @Nullable Set<Operation> waitQueue;
  private @Nullable NodeConnection connection;
  private long requestId;

  Operation(ClusterClient client, Call call, long deadlineNanos) {
    this.client = client;
    this.call = call;
    this.slot = call.computeSlot();
    this.deadlineNanos = deadlineNanos;
  }

  void sendAttempt(Route route, NodeConnection target, long nowNanos) {
    detach();
    attemptCount++;
    lastNodeId = route.targetNodeId;
    connection = target;
    requestId =
        target.send(
            call.createRequest(nowNanos, route.suspended)
                .setUnreachableNodeId(route.unreachableNodeId),
            this);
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
    return call.expiresAtDeadline() ? OptionalLong.of(deadlineNanos) : OptionalLong.empty();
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
