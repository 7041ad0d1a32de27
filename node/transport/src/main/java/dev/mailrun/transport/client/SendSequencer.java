package dev.mailrun.transport.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedOutputStream;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.KeyRoute;
import dev.mailrun.protocol.KeyRoutes;
import dev.mailrun.protocol.KeyRouting;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.Slots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has one client's sends to one run accepted in the order of their calls.
 *
 * <p>A run has one request in flight, which carries the sends that were waiting when it began. A
 * leader appends them consecutively, so those that it applies are a prefix. The next request begins
 * only when no attempt of an earlier send can add an event: either the send's answer holds for all
 * its attempts, or its deadline has passed, after which a node refuses the attempt on arrival. An
 * attempt that arrived before then is ahead of every later request in the log, or is never
 * committed.
 *
 * <p>The sends to a key form one queue, whose requests follow {@link KeyRouting}. A request carries
 * only sends with one address, so the receiver redirects either all later ones that are new or
 * none.
 */
final class SendSequencer {
  private static final int MAX_GROUP_BYTES = 256 << 10;

  /** Keeps a lookup with its key and last reference ID within the size limit of a query. */
  private static final int MAX_LOOKUP_BYTES = 2 << 10;

  private static final CommandResult PREDECESSOR_MISSING =
      Results.create(ResultCode.RESULT_CODE_PREDECESSOR_MISSING, "A preceding event was refused");

  /** Starts the attempts of a call. It never completes the call in this frame. */
  interface CallStarter {
    void startCall(Call call, long deadlineNanos, OptionalLong doubtStartNanos);
  }

  private static final class Send {
    final Command command;
    final long deadlineNanos;
    final Predicate<CommandResult> isRepeated;
    final Consumer<CommandResult> callback;

    /** What the next request carries. It is null while the route to a key is unknown. */
    @Nullable Command attempt;

    boolean hasCachedRoute;

    /** The final answer, which waits for those of the earlier sends. */
    @Nullable CommandResult result;

    /** When the first attempt that is in doubt was sent, if there is one. */
    OptionalLong doubtStartNanos = OptionalLong.empty();

    Send(
        Command command,
        long deadlineNanos,
        Predicate<CommandResult> isRepeated,
        Consumer<CommandResult> callback) {
      this.isRepeated = isRepeated;
      this.command = command;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
      this.attempt = Idempotency.isClientKeySend(command) ? null : command;
    }

    boolean isSettledBy(CommandResult result) {
      // A key's former holder may have been purged, which only redirects the send.
      boolean isRedirected =
          Idempotency.isClientKeySend(command)
              && result.getCode() == ResultCode.RESULT_CODE_RUN_NOT_FOUND;
      return (isRedirected || !isRepeated.test(result))
          && (doubtStartNanos.isEmpty() || Idempotency.settlesEarlierAttempt(command, result));
    }

    /** Ends the send with its answer, or else with {@code failure}. */
    void complete(CommandResult failure) {
      callback.accept(
          result != null
              ? result
              : Idempotency.applyDoubt(command, failure, doubtStartNanos.isPresent()));
    }

    Command getAttempt() {
      return requireNonNull(attempt);
    }

    boolean hasReceiverOf(Send other) {
      Command first = other.getAttempt();
      return attempt != null
          && result == null
          && attempt.getRunId().equals(first.getRunId())
          && attempt.getSend().getKey().equals(first.getSend().getKey());
    }
  }

  private final CallStarter starter;
  private final Map<String, ArrayDeque<Send>> queuesByRunId = new HashMap<>();
  private final KeyRouteCache routes = new KeyRouteCache();

  SendSequencer(CallStarter starter) {
    this.starter = starter;
  }

  /** A restore, fork or recovery can repeat a claim, which makes an outdated route look valid. */
  void forgetRoutes() {
    routes.clear();
  }

  int countSends(String runId) {
    ArrayDeque<Send> queue = queuesByRunId.get(runId);
    return queue == null ? 0 : queue.size();
  }

  void submit(Command command, long deadlineNanos, Consumer<CommandResult> callback) {

    ArrayDeque<Send> queue =
        queuesByRunId.computeIfAbsent(command.getRunId(), id -> new ArrayDeque<>(1));
    queue.add(new Send(command, deadlineNanos, Results::isRetryable, callback));
    if (queue.size() == 1) {
      startGroup(queue);
    }
  }

  /**
   * Orders {@code commands}, which have one run ID, only among themselves. Their callbacks run in
   * that order. A result that satisfies {@code isRepeated} also fails the later commands.
   */
  void submitQueue(
      List<Command> commands,
      long deadlineNanos,
      Predicate<CommandResult> isRepeated,
      List<Consumer<CommandResult>> callbacks) {
    var queue = new ArrayDeque<Send>(commands.size());
    for (int index = 0; index < commands.size(); index++) {
      queue.add(new Send(commands.get(index), deadlineNanos, isRepeated, callbacks.get(index)));
    }
    startGroup(queue);
  }

  private void startGroup(ArrayDeque<Send> queue) {
    Send first = queue.getFirst();
    if (first.attempt == null) {
      KeyRoute route = routes.findRoute(first.command.getRunId());
      if (route == null) {
        starter.startCall(new Lookup(queue), first.deadlineNanos, OptionalLong.empty());
        return;
      }
      bindSends(queue, KeyRoutes.newBuilder().addRoutes(route).setIsCommon(true).build(), true);
    }
    int sendCount = 0;
    int byteCount = 0;
    for (Send send : queue) {
      byteCount += send.command.getSerializedSize();
      boolean isFull = sendCount > Limits.MAX_FOLLOWING_SENDS || byteCount > MAX_GROUP_BYTES;
      // A start would let a send be accepted behind one that was refused for a missing run.
      boolean startsRun = send.command.getSend().hasStart();
      if (sendCount > 0
          && (isFull
              || startsRun
              || !send.hasReceiverOf(first)
              || !send.doubtStartNanos.equals(first.doubtStartNanos))) {
        break;
      }
      sendCount++;
    }
    starter.startCall(
        new Group(queue, first, sendCount), first.deadlineNanos, first.doubtStartNanos);
  }

  /** Gives the first sends of {@code queue}, which have no route, those of a lookup. */
  private static void bindSends(ArrayDeque<Send> queue, KeyRoutes found, boolean isCached) {
    int maxCount = found.getIsCommon() ? Limits.MAX_FOLLOWING_SENDS + 1 : found.getRoutesCount();
    Iterator<Send> sends = queue.iterator();
    for (int index = 0; index < maxCount && sends.hasNext(); index++) {
      Send send = sends.next();
      if (send.attempt == null) {
        send.hasCachedRoute = isCached;
        send.attempt =
            KeyRouting.bindSend(send.command, found.getRoutes(found.getIsCommon() ? 0 : index));
      }
    }
  }

  private void failQueue(ArrayDeque<Send> queue, CommandResult result) {
    Command first = queue.getFirst().command;
    routes.removeRoute(first.getRunId());
    queuesByRunId.remove(first.getRunId(), queue);
    CommandResult refusal = SendOrder.createRefusalBehind(result);
    queue.removeFirst().complete(result);
    queue.forEach(send -> send.complete(refusal));
  }

  /** Reads the routes of the first sends of a key's queue. */
  private final class Lookup implements Call {
    private final ArrayDeque<Send> queue;
    private final Query query;

    Lookup(ArrayDeque<Send> queue) {
      this.queue = queue;
      List<String> referenceIds = new ArrayList<>(1);
      int byteCount = 0;
      for (Iterator<Send> sends = queue.iterator();
          sends.hasNext() && byteCount < MAX_LOOKUP_BYTES; ) {
        referenceIds.add(sends.next().command.getSend().getReferenceId());
        byteCount += CodedOutputStream.computeStringSize(1, referenceIds.getLast());
      }
      this.query = KeyRouting.createLookup(queue.getFirst().command, referenceIds);
    }

    @Override
    public int computeSlot() {
      return Queries.computeSlot(query);
    }

    @Override
    public Request.Builder createRequest(long nowNanos, boolean isProbe) {
      return Request.newBuilder().setQuery(query);
    }

    @Override
    public void complete(Response response, OptionalLong doubtStartNanos) {
      QueryResult result = response.getQueryResult();
      if (result.hasKeyRoutes()) {
        routes.addRoutes(query.getRunId(), result.getKeyRoutes());
        bindSends(queue, result.getKeyRoutes(), false);
        startGroup(queue);
      } else {
        failQueue(
            queue,
            response.hasQueryResult()
                ? Results.create(result.getCode(), result.getMessage())
                : response.getResult());
      }
    }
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
      return Slots.computeSlot(first.getAttempt().getRunId());
    }

    @Override
    public Request.Builder createRequest(long nowNanos, boolean isProbe) {
      Iterator<Send> sends = queue.iterator();
      Request.Builder request = Request.newBuilder().setCommand(sends.next().getAttempt());
      for (int index = 1; index < sendCount; index++) {
        request.addFollowingSends(sends.next().getAttempt().getSend());
      }
      return request;
    }

    @Override
    public int getCommandBytes() {
      return first.command.getSerializedSize();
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
      return !inDoubt || Idempotency.settlesEarlierAttempt(first.command, response.getResult());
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
        failQueue(queue, response.getResult());
      }
    }

    /** A send leaves the queue after its callback, so a send from the callback starts no group. */
    private void completeSettledPrefix(Response response) {
      Iterator<Send> sends = queue.iterator();
      recordAnswer(sends.next(), response.getResult());
      List<CommandResult> results = response.getFollowingResultsList();
      for (int index = 0; index < Math.min(results.size(), sendCount - 1); index++) {
        CommandResult result = results.get(index);
        Send send = sends.next();
        // The quota also refuses a following send that does not fit only beside the earlier ones.
        if (!send.isSettledBy(result)
            || (result.getCode() == ResultCode.RESULT_CODE_QUOTA_EXCEEDED
                && !result.getExceedsQuotaAlone())) {
          break;
        }
        recordAnswer(send, result);
      }
      boolean isBehindClosed = false;
      while (!queue.isEmpty() && queue.getFirst().result != null) {
        ResultCode code = queue.getFirst().result.getCode();
        isBehindClosed |=
            code == ResultCode.RESULT_CODE_EVENT_CLOSED
                || code == ResultCode.RESULT_CODE_RUN_CLOSED;
        queue.getFirst().callback.accept(queue.getFirst().result);
        queue.removeFirst();
      }
      if (queue.isEmpty()) {
        queuesByRunId.remove(first.command.getRunId(), queue);
      } else if (isBehindClosed && queue.getLast().command.getSend().getPrecedingNamesCount() > 0) {
        // A reset could reopen the name before the next request.
        failQueue(queue, PREDECESSOR_MISSING);
      } else {
        startGroup(queue);
      }
    }

    private void recordAnswer(Send send, CommandResult answer) {
      if (send.hasCachedRoute && answer.getCode() == ResultCode.RESULT_CODE_PERMISSION_DENIED) {
        // A former holder outside the caller's prefix cannot redirect the send.
        routes.removeRoute(send.command.getRunId());
        send.attempt = null;
        return;
      }
      Command next =
          Idempotency.isClientKeySend(send.command)
              ? KeyRouting.findNextAttempt(send.getAttempt(), answer)
              : null;
      if (next == null) {
        send.result = KeyRouting.addRunId(send.getAttempt(), answer);
      } else {
        routes.removeRoute(send.command.getRunId());
        send.attempt = next;
        send.hasCachedRoute = false;
        send.doubtStartNanos = OptionalLong.empty();
      }
    }
  }
}
