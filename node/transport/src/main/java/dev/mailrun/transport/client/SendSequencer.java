package dev.mailrun.transport.client;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.Slots;
import dev.mailrun.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Has one client's sends to one run accepted in the order of their calls.
 *
 * <p>A run has one request in flight, which carries the sends that were waiting when it began. A
 * leader appends them consecutively, so those that it applies are a prefix. The next request begins
 * only when no attempt of an earlier send can add an event: either the send's answer holds for all
 * its attempts, or its deadline has passed, after which a node refuses the attempt on arrival. An
 * attempt that arrived before then is ahead of every later request in the log, or is never
 * committed. See journal/ordered-sends.md.
 */
final class SendSequencer {
  private static final int MAX_GROUP_BYTES = 256 << 10;

  /** Starts the attempts of a call. It never completes the call in this frame. */
  interface CallStarter {
    void startCall(Call call, long deadlineNanos, OptionalLong doubtStartNanos);
  }

  private static final class Send {
    final Command command;
    final long deadlineNanos;
    final Consumer<CommandResult> callback;

    /** When the first attempt that is in doubt was sent, if there is one. */
    OptionalLong doubtStartNanos = OptionalLong.empty();

    Send(Command command, long deadlineNanos, Consumer<CommandResult> callback) {
      this.command = command;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
    }

    boolean isSettledBy(CommandResult result) {
      return !Results.isRetryable(result)
          && (doubtStartNanos.isEmpty()
              || Idempotency.settlesEarlierAttempt(command, result.getCode()));
    }

    void complete(CommandResult result) {
      callback.accept(Idempotency.applyDoubt(command, result, doubtStartNanos.isPresent()));
    }
  }

  private final EventLoop loop;
  private final CallStarter starter;
  private final Map<String, ArrayDeque<Send>> queuesByRunId = new HashMap<>();
  private final SendFailures failures;

  SendSequencer(EventLoop loop, SendFailures failures, CallStarter starter) {
    this.loop = loop;
    this.failures = failures;
    this.starter = starter;
  }

  int countSends(String runId) {
    ArrayDeque<Send> queue = queuesByRunId.get(runId);
    return queue == null ? 0 : queue.size();
  }

  void submit(Command command, long deadlineNanos, Consumer<CommandResult> callback) {

    ArrayDeque<Send> queue =
        queuesByRunId.computeIfAbsent(command.getRunId(), id -> new ArrayDeque<>(1));
    queue.add(new Send(command, deadlineNanos, callback));
    if (queue.size() == 1) {
      startGroup(queue);
    }
  }

  private void startGroup(ArrayDeque<Send> queue) {
    Send first = queue.getFirst();
    int sendCount = 0;
    int byteCount = 0;
    for (Send send : queue) {
      byteCount += send.command.getSerializedSize();
      boolean isFull = sendCount > Limits.MAX_FOLLOWING_SENDS || byteCount > MAX_GROUP_BYTES;
      // A start would let a send be accepted behind one that was refused for a missing run.
      boolean startsRun = send.command.getSend().hasStart();
      if (sendCount > 0
          && (isFull || startsRun || !send.doubtStartNanos.equals(first.doubtStartNanos))) {
        break;
      }
      sendCount++;
    }
    starter.startCall(
        new Group(queue, first, sendCount), first.deadlineNanos, first.doubtStartNanos);
  }

  /** The first {@code sendCount} sends of a queue, as one call with the deadline of the first. */
  private final class Group implements Call {
    private final ArrayDeque<Send> queue;
    private final Send first;
    private final int sendCount;

    Group(ArrayDeque<Send> queue, Send first, int sendCount) {
      this.queue = queue;
      this.first = first;
      this.sendCount = sendCount;
    }

    @Override
    public int computeSlot() {
      return Slots.computeSlot(first.command.getRunId());
    }

    @Override
    public Request.Builder createRequest(long nowNanos, boolean isProbe) {
      Iterator<Send> sends = queue.iterator();
      Request.Builder request = Request.newBuilder().setCommand(sends.next().command);
      for (int index = 1; index < sendCount; index++) {
        request.addFollowingSends(sends.next().command.getSend());
      }
      return request;
    }

    @Override
    public boolean expiresAtDeadline() {
      return true;
    }

    @Override
    public long getDeduplicationMillis(long runRetentionMillis) {
      return queue.stream()
              .limit(sendCount)
              .anyMatch(send -> Idempotency.isClientSend(send.command))
          ? runRetentionMillis
          : Long.MAX_VALUE;
    }

    @Override
    public boolean isFinal(Response response, boolean inDoubt) {
      return !inDoubt
          || Idempotency.settlesEarlierAttempt(first.command, response.getResult().getCode());
    }

    @Override
    public void complete(Response response, OptionalLong doubtStartNanos) {
      Iterator<Send> sends = queue.iterator();
      for (int index = 0; doubtStartNanos.isPresent() && index < sendCount; index++) {
        sends.next().doubtStartNanos = doubtStartNanos;
      }
      if (first.isSettledBy(response.getResult())) {
        completeSettledPrefix(response);
      } else {
        failQueue(response.getResult());
      }
    }

    /** A send leaves the queue after its callback, so a send from the callback starts no group. */
    private void completeSettledPrefix(Response response) {
      first.complete(response.getResult());
      queue.removeFirst();
      List<CommandResult> results = response.getFollowingResultsList();
      for (int index = 0; index < Math.min(results.size(), sendCount - 1); index++) {
        CommandResult result = results.get(index);
        // The quota refuses a following send if an earlier one would not fit.
        if (!queue.getFirst().isSettledBy(result)
            || result.getCode() == ResultCode.RESULT_CODE_QUOTA_EXCEEDED) {
          break;
        }
        queue.getFirst().complete(result);
        queue.removeFirst();
      }
      if (queue.isEmpty()) {
        queuesByRunId.remove(first.command.getRunId());
      } else {
        startGroup(queue);
      }
    }

    private void failQueue(CommandResult result) {
      queuesByRunId.remove(first.command.getRunId());
      failures.recordFailure(first.command, result, loop.getNanoTime());
      CommandResult refusal = SendFailures.createRefusalBehind(result);
      queue.removeFirst().complete(result);
      queue.forEach(send -> send.complete(refusal));
    }
  }
}
