package dev.mailrun.transport.client;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_PAYLOAD_TOO_LARGE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_PERMISSION_DENIED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAUTHENTICATED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNSPECIFIED;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.Slots;
import dev.mailrun.transport.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Delivers commands and queries to partition leaders, and retries them until their timeout. It is
 * confined to its loop. Each callback runs exactly once, on the loop, and never in the frame of the
 * call that submitted it.
 *
 * <p>A refusal, OVERLOADED, DISK_FULL or UNAVAILABLE (the timeout) means that no attempt of the
 * command was applied or ever will be. Where that is not certain, the result is UNKNOWN. NOT_LEADER
 * and SLOT_MOVED never reach a callback. Concurrent commands may be applied in any order, except
 * for the sends that a {@link SendSequencer} orders.
 */
public final class ClusterClient {
  /**
   * The settings of a client.
   *
   * @param seedAddresses client addresses to learn the map from; empty if the owner supplies it
   * @param accessToken empty if the cluster requires none
   * @param maxPendingCount above this many unanswered calls, new calls get OVERLOADED
   * @param maxPendingBytes the same limit for their total size
   * @param ordersSends whether sends to one run are accepted in the order of their calls
   */
  public record Settings(
      List<String> seedAddresses,
      String accessToken,
      int maxPendingCount,
      long maxPendingBytes,
      boolean ordersSends) {
    /** Creates the settings of a node, which forwards the calls of independent senders. */
    public Settings(
        List<String> seedAddresses, String accessToken, int maxPendingCount, long maxPendingBytes) {
      this(seedAddresses, accessToken, maxPendingCount, maxPendingBytes, false);
    }

    /** Creates the settings of an SDK client. */
    public Settings(List<String> seedAddresses, String accessToken) {
      this(seedAddresses, accessToken, 200_000, 128L << 20, true);
    }

    @Override
    public String toString() {
      return "Settings" + seedAddresses;
    }
  }

  private static final CommandResult CLOSED =
      Results.create(RESULT_CODE_UNAVAILABLE, "The client is closed");
  private static final CommandResult CANCELLED =
      Results.create(RESULT_CODE_UNAVAILABLE, "The caller cancelled the query");
  private static final CommandResult LEADER_OVERLOADED =
      Results.create(RESULT_CODE_OVERLOADED, "The leader of the run's partition is overloaded");
  private static final long MAX_TIMEOUT_NANOS = DAYS.toNanos(365);
  private static final int ATTEMPTS_WITHOUT_BACKOFF = 3;
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(10);
  private static final int MAX_BACKOFF_DOUBLINGS = 4;

  /** One partition without a leader may hold this fraction of the pending calls. */
  private static final int PARTITION_SHARE_DIVISOR = 4;

  private final EventLoop loop;
  private final RandomGenerator random;
  private final Settings settings;
  private final Router router;
  private final TimerQueue timers;
  private final Set<Operation> pendingOperations = new LinkedHashSet<>();
  private final SendOrder sendOrder = new SendOrder();
  private final SendSequencer sequencer;
  private final CommandWindow windowWithoutMap = new CommandWindow();
  private @Nullable Runnable onIdle;
  private int pendingCount;
  private long pendingBytes;
  private boolean closed;

  /** {@code random} generates reference IDs, so its sequence must be unique to this client. */
  public ClusterClient(NodeConnection.Context context, RandomGenerator random, Settings settings) {
    this.loop = context.loop();
    this.random = random;
    this.settings = settings;
    this.router = new Router(context, random, settings, this);
    this.timers = new TimerQueue(loop);
    this.sequencer = new SendSequencer(this::startCall);
  }

  /** Returns the order of this client's sends. Unlike the client, any thread may use it. */
  public SendOrder getSendOrder() {
    return sendOrder;
  }

  /** Submits a command. A send without a reference ID gets a random one. */
  public void submit(Command request, long timeoutNanos, Consumer<CommandResult> callback) {
    Command command = Idempotency.addRetryIdentity(request, random);
    if (settings.ordersSends() && command.hasSend()) {
      SendOrder.Ticket ticket = sendOrder.registerSend(command, false, loop.getNanoTime());
      submitInOrder(command, ticket, timeoutNanos, callback);
      return;
    }
    int slot = Slots.computeSlot(command.getRunId());
    CommandResult refusal = admitCommand(command, slot, 0);
    if (refusal != null) {
      loop.execute(() -> callback.accept(refusal));
      return;
    }
    Consumer<CommandResult> onResult = trackCommand(command, slot, callback);
    if (Idempotency.isClientKeySend(command)) {
      sequencer.submitQueue(
          List.of(command), computeDeadline(timeoutNanos), Results::isRetryable, List.of(onResult));
    } else {
      startCall(
          new Call.OfCommand(command, onResult),
          computeDeadline(timeoutNanos),
          OptionalLong.empty());
    }
  }

  /** Submits a send with a reference ID. Sends must be submitted in the order of their tickets. */
  public void submitInOrder(
      Command send, SendOrder.Ticket ticket, long timeoutNanos, Consumer<CommandResult> callback) {
    int slot = Slots.computeSlot(send.getRunId());
    CommandResult refusal = admitOrderedSend(send, ticket, slot);
    if (refusal != null) {
      loop.execute(() -> callback.accept(refusal));
      return;
    }
    Consumer<CommandResult> onResult =
        result -> {
          sendOrder.recordResult(ticket, result);
          callback.accept(result);
        };
    sequencer.submit(send, computeDeadline(timeoutNanos), trackCommand(send, slot, onResult));
  }

  /**
   * Submits sends, and passes their results to {@code callback} in the same order. Those for one
   * run or key are accepted in that order, and are not ordered relative to any other call.
   */
  public void submitBatch(
      List<Command> sends, long timeoutNanos, Consumer<List<CommandResult>> callback) {
    submitBatch(sends, timeoutNanos, Results::isRetryable, callback);
  }

  /**
   * Submits a batch for a caller that repeats more than the retryable failures. No send is accepted
   * behind one to the same run or key whose result satisfies {@code isRepeated}, which must include
   * every retryable result.
   */
  public void submitBatch(
      List<Command> sends,
      long timeoutNanos,
      Predicate<CommandResult> isRepeated,
      Consumer<List<CommandResult>> callback) {
    if (sends.isEmpty()) {
      loop.execute(() -> callback.accept(List.of()));
      return;
    }
    var batch = new SendBatch(sends, callback);
    long deadlineNanos = computeDeadline(timeoutNanos);
    for (List<Integer> indexes : batch.groupIndexesByRunId()) {
      submitBatchQueue(batch, indexes, deadlineNanos, isRepeated);
    }
  }

  private void submitBatchQueue(
      SendBatch batch,
      List<Integer> indexes,
      long deadlineNanos,
      Predicate<CommandResult> isRepeated) {
    int slot = Slots.computeSlot(batch.getSend(indexes.getFirst()).getRunId());
    List<Command> admitted = new ArrayList<>(indexes.size());
    List<Consumer<CommandResult>> callbacks = new ArrayList<>(indexes.size());
    CommandResult refusalBehind = null;
    for (int index : indexes) {
      Command send = Idempotency.addRetryIdentity(batch.getSend(index), random);
      CommandResult refusal =
          refusalBehind != null ? refusalBehind : admitCommand(send, slot, admitted.size());
      if (refusal == null) {
        admitted.add(send);
        callbacks.add(trackCommand(send, slot, result -> batch.setResult(index, result)));
      } else {
        loop.execute(() -> batch.setResult(index, refusal));
        if (refusalBehind == null && isRepeated.test(refusal)) {
          refusalBehind = SendOrder.createRefusalBehind(refusal);
        }
      }
    }
    if (!admitted.isEmpty()) {
      sequencer.submitQueue(admitted, deadlineNanos, isRepeated, callbacks);
    }
  }

  /**
   * Counts an admitted command in its partition's window, and returns the callback that ends it.
   */
  private Consumer<CommandResult> trackCommand(
      Command command, int slot, Consumer<CommandResult> callback) {
    CommandWindow window = getWindow(slot);
    window.addCommand();
    return releaseOnResult(
        command.getSerializedSize(),
        result -> {
          window.removeCommand();
          callback.accept(result);
        });
  }

  /** Returns whether a command of {@code sizeBytes} would now get OVERLOADED without an attempt. */
  public boolean isOverloaded(String runId, int sizeBytes) {
    return getWindow(Slots.computeSlot(runId)).isFull(sizeBytes, loop.getNanoTime());
  }

  private CommandWindow getWindow(int slot) {
    Route route = router.findRoute(slot);
    return route == null ? windowWithoutMap : route.window;
  }

  /**
   * Submits a query. {@code timeoutNanos} must exceed the wait of a long poll.
   *
   * @return an action that ends the query as UNAVAILABLE, here and on the leader, if it is pending
   */
  public Runnable query(Query query, long timeoutNanos, Consumer<QueryResult> callback) {
    int byteCount = query.getSerializedSize();
    var call = new Call.OfQuery(query, loop.getNanoTime(), releaseOnResult(byteCount, callback));
    CommandResult refusal = admitCall(call.computeSlot(), byteCount, 0);
    if (refusal != null) {
      loop.execute(() -> callback.accept(Results.toQueryResult(refusal)));
      return () -> {};
    }
    Operation operation = startCall(call, computeDeadline(timeoutNanos), OptionalLong.empty());
    return () -> fail(operation, CANCELLED);
  }

  /** Sets {@code ClientHello.node_hello}. A node calls this before it supplies the first map. */
  public void setNodeHello(ByteString nodeHello) {
    router.setNodeHello(nodeHello);
  }

  /** Adopts {@code map} if it is complete and newer than the current one. */
  public void updateMap(ClusterMap map) {
    router.updateMap(map);
  }

  /** Returns null until the first map has arrived. */
  public @Nullable RoutingTable getRoutingTable() {
    return router.getTable();
  }

  /** Calls {@code listener} for every later map, and keeps asking the seeds for the first one. */
  public void addMapListener(Consumer<RoutingTable> listener) {
    router.addMapListener(listener);
    router.refreshMap();
  }

  /** Asks some node for a newer map, unless that was done very recently. */
  public void refreshMap() {
    router.refreshMap();
  }

  /** Fails every pending call in this frame, and closes the connections. */
  public void close() {
    closed = true;
    List.copyOf(pendingOperations).forEach(operation -> fail(operation, CLOSED));
    router.close();
  }

  /**
   * Refuses new calls and fails the pending queries. Once every pending command has its result,
   * closes the connections and runs {@code onClosed}.
   */
  public void closeAfterCommands(Runnable onClosed) {
    closed = true;
    onIdle = onClosed;
    for (Operation operation : List.copyOf(pendingOperations)) {
      if (operation.call instanceof Call.OfQuery) {
        fail(operation, CLOSED);
      }
    }
    closeIfIdle();
  }

  private void closeIfIdle() {
    Runnable action = onIdle;
    if (action != null && pendingCount == 0) {
      onIdle = null;
      close();
      action.run();
    }
  }

  /** Returns {@link Long#MAX_VALUE} while the map has no settings. */
  long getRunRetentionMillis() {
    RoutingTable table = router.getTable();
    long retentionMillis = table == null ? 0 : table.getMap().getSettings().getRunRetentionMs();
    return retentionMillis == 0 ? Long.MAX_VALUE : retentionMillis;
  }

  void onMapChange() {
    sequencer.forgetRoutes();
  }

  private long computeDeadline(long timeoutNanos) {
    return loop.getNanoTime() + Math.clamp(timeoutNanos, 0, MAX_TIMEOUT_NANOS);
  }

  private Operation startCall(Call call, long deadlineNanos, OptionalLong doubtStartNanos) {
    var operation = new Operation(this, call, deadlineNanos);
    doubtStartNanos.ifPresent(operation::inheritDoubt);
    pendingOperations.add(operation);
    timers.setTimer(operation, operation.getDeadlineNanos());
    router.dispatch(operation);
    return operation;
  }

  private @Nullable CommandResult admitOrderedSend(
      Command send, SendOrder.Ticket ticket, int slot) {
    CommandResult refusal = sendOrder.checkStart(ticket);
    if (refusal == null) {
      refusal = admitCommand(send, slot, sequencer.countSends(send.getRunId()));
      if (refusal != null) {
        sendOrder.recordResult(ticket, refusal);
      }
    }
    return refusal;
  }

  private @Nullable CommandResult admitCommand(Command command, int slot, int precedingSendCount) {
    return !closed && getWindow(slot).isFull(command.getSerializedSize(), loop.getNanoTime())
        ? LEADER_OVERLOADED
        : admitCall(slot, command.getSerializedSize(), precedingSendCount);
  }

  /** Returns the refusal, or null after counting the call as pending. */
  private @Nullable CommandResult admitCall(int slot, int byteCount, int precedingSendCount) {
    if (closed) {
      return CLOSED;
    }
    if (slot < 0 || slot >= Slots.COUNT) {
      return Results.create(RESULT_CODE_INVALID_ARGUMENT, "Invalid cursor slot " + slot);
    }
    if (byteCount > Limits.MAX_COMMIT_BYTES) {
      return Results.create(
          RESULT_CODE_PAYLOAD_TOO_LARGE,
          "The request has %d bytes, and the payload limit is %d bytes"
              .formatted(byteCount, Limits.MAX_PAYLOAD_BYTES));
    }
    int maxPartitionCount = settings.maxPendingCount() / PARTITION_SHARE_DIVISOR;
    if (pendingCount >= settings.maxPendingCount()
        || pendingBytes + byteCount > settings.maxPendingBytes()
        || precedingSendCount > maxPartitionCount) {
      return Results.create(RESULT_CODE_OVERLOADED, "Too many requests are pending");
    }
    if (router.countWaitingOperations(slot) > maxPartitionCount) {
      return Results.create(RESULT_CODE_UNAVAILABLE, "The partition of the run has no leader");
    }
    pendingCount++;
    pendingBytes += byteCount;
    return null;
  }

  private <T> Consumer<T> releaseOnResult(int byteCount, Consumer<T> callback) {
    return result -> {
      pendingCount--;
      pendingBytes -= byteCount;
      callback.accept(result);
      closeIfIdle();
    };
  }

  void handleResponse(Operation operation, NodeConnection source, Response response) {
    ResultCode code =
        response.hasQueryResult()
            ? response.getQueryResult().getCode()
            : response.getResult().getCode();
    switch (code) {
      case RESULT_CODE_UNAVAILABLE -> {
        // Only a leader gives this answer, which concerns one request and not the route.
        router.confirmLeader(operation);
        retryLater(operation, getMessage(response));
      }
      case RESULT_CODE_NOT_LEADER -> {
        router.requestMapIfNewer(source, response.getMapVersion());
        // A leader's own explanation says more than the redirections of its followers.
        boolean keepFailure =
            code == ResultCode.RESULT_CODE_NOT_LEADER
                && response.getLeaderNodeId() != 0
                && !operation.lastFailure.isEmpty();
        retryElsewhere(
            operation,
            response.getLeaderNodeId(),
            keepFailure ? operation.lastFailure : getMessage(response));
      }
      case RESULT_CODE_UNKNOWN, RESULT_CODE_UNSPECIFIED, UNRECOGNIZED -> {
        if (response.getResult().getPermanent()) {
          router.confirmLeader(operation);
          complete(operation, response);
        } else {
          operation.inDoubt = true;
          retryElsewhere(operation, response.getLeaderNodeId(), response.getResult().getMessage());
        }
      }
      case RESULT_CODE_SLOT_MOVED -> {
        router.requestMapIfNewer(source, response.getMapVersion());
        router.refreshMap();
        router.rejectNodeWithoutSlot(operation, response.getMapVersion());
        backOff(operation);
      }
      case RESULT_CODE_OVERLOADED -> handleOverload(operation, response);
      case RESULT_CODE_INVALID_ARGUMENT,
          RESULT_CODE_PAYLOAD_TOO_LARGE,
          RESULT_CODE_PERMISSION_DENIED,
          RESULT_CODE_UNAUTHENTICATED ->
          complete(operation, response);
      default -> {
        router.recordAnswer(operation);
        router.confirmLeader(operation);
        if (code == ResultCode.RESULT_CODE_OK
            && operation.inDoubt
            && operation.call.mayApplyTwice()) {
          operation.deferredResponse = response;
        } else if (operation.mayArriveAfterPurge(response.getResult(), loop.getNanoTime())) {
          operation.lastFailure = "A run with this ID is about to expire";
          backOff(operation);
        } else if (operation.call.isFinal(response, operation.inDoubt)) {
          operation.resultPending &= Results.isRetryable(response.getResult());
          complete(operation, response);
        } else {
          operation.resultPending |=
              code == ResultCode.RESULT_CODE_OK || code == ResultCode.RESULT_CODE_QUEUED;
          operation.lastFailure = response.getResult().getMessage();
          backOff(operation);
        }
      }
    }
  }

  private static String getMessage(Response response) {
    return response.hasQueryResult()
        ? response.getQueryResult().getMessage()
        : response.getResult().getMessage();
  }

  private void handleOverload(Operation operation, Response response) {
    // Only a leader gives this answer, so the operations that wait for one need not wait longer.
    router.confirmLeader(operation);
    if (router.takeRetry(operation)) {
      operation.lastFailure = getMessage(response);
      backOff(operation);
      return;
    }
    if (!(operation.call instanceof Call.OfQuery)) {
      getWindow(operation.slot).recordRefusal(operation.call.getCommandBytes(), loop.getNanoTime());
    }
    if (operation.inDoubt
        || operation.resultPending
        || (operation.call instanceof Call.OfQuery read && read.retriesOverload())) {
      // The caller could only repeat the command or a whole count, so giving up would not reduce
      // the load.
      backOff(operation);
    } else {
      complete(operation, response);
    }
  }

  void handleConnectionLoss(Operation operation, CommandResult reason) {
    if (isAccessDenied(reason.getCode())) {
      fail(operation, reason);
    } else {
      retryElsewhere(operation, 0, reason.getMessage());
    }
  }

  void handleTimer(Operation operation) {
    if (operation.deferredResponse != null) {
      complete(operation, operation.deferredResponse);
      return;
    }
    if (loop.getNanoTime() - operation.getDeadlineNanos() < 0) {
      timers.setTimer(operation, operation.getDeadlineNanos());
      router.dispatch(operation);
      return;
    }
    String cause =
        operation.attemptCount == 0 && operation.lastFailure.isEmpty()
            ? router.getLastConnectionFailure()
            : operation.lastFailure;
    String message =
        router.getTable() == null
            ? "No node of a formed cluster answered before the timeout. "
                + NodeConnection.SETTINGS_HINT
                + " "
            : "No leader answered before the timeout. ";
    fail(operation, Results.create(RESULT_CODE_UNAVAILABLE, (message + cause).strip()));
  }

  private void retryElsewhere(Operation operation, int hintedNodeId, String failure) {
    operation.lastFailure = failure;
    boolean hinted = router.rejectLeader(operation, hintedNodeId);
    if (operation.attemptCount > ATTEMPTS_WITHOUT_BACKOFF) {
      backOff(operation);
    } else if (hinted) {
      router.redirect(operation);
    } else {
      router.dispatch(operation);
    }
  }

  void retryLater(Operation operation, String failure) {
    operation.lastFailure = failure;
    backOff(operation);
  }

  private void backOff(Operation operation) {
    long limitNanos = MIN_BACKOFF_NANOS << Math.min(operation.attemptCount, MAX_BACKOFF_DOUBLINGS);
    long nowNanos = loop.getNanoTime();
    long delayNanos =
        Math.min(random.nextLong(limitNanos), operation.getDeadlineNanos() - nowNanos);
    timers.setTimer(operation, nowNanos + delayNanos);
  }

  void fail(Operation operation, CommandResult reason) {
    complete(operation, Response.newBuilder().setResult(reason).build());
  }

  private void complete(Operation operation, Response response) {
    if (pendingOperations.remove(operation)) {

      operation.cancelTimer();
      operation.detach();
      operation.call.complete(response, operation.getDoubtStartNanos());
    }
  }

  static boolean isAccessDenied(ResultCode code) {
    return code == RESULT_CODE_UNAUTHENTICATED || code == RESULT_CODE_PERMISSION_DENIED;
  }
}
