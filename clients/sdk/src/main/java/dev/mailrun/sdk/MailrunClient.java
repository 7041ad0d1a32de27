package dev.mailrun.sdk;

import static dev.mailrun.sdk.Commands.createCommand;
import static dev.mailrun.sdk.Commands.createKeySend;
import static dev.mailrun.sdk.Commands.createSend;
import static dev.mailrun.sdk.Commands.createStart;

import dev.mailrun.protocol.AcknowledgeDeadLetter;
import dev.mailrun.protocol.CancelRun;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.EraseRun;
import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.ResumeRun;
import dev.mailrun.protocol.SetTimeoutHold;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.sdk.internal.client.RequestSession;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts runs, sends them events and reads their state. It is thread-safe, and one instance per
 * process is enough: it batches concurrent requests and sends each to the leader of its run.
 *
 * <pre>{@code
 * try (var client = MailrunClient.builder(ConnectionOptions.of("10.0.0.1:7421")).build()) {
 *   client.start("order-17", "shipment", order);
 *   SendResult result = client.send("order-17", PAYMENT, payment, ReferenceId.of("evt_1"));
 * }
 * }</pre>
 *
 * <p>A request is retried across node failures until the request timeout. It then ends in one of
 * three ways: it took effect; it was refused and changed nothing ({@link SendResult.Refused} for a
 * send, otherwise {@link RequestRefusedException}); or it throws {@link OutcomeUnknownException}.
 * An interrupt ends the wait for a change as unknown, and keeps the thread's interrupt status.
 *
 * <p>IDs and names are 1 to 512 bytes of UTF-8; others cause an {@link IllegalArgumentException}.
 * Reads of one run are linearizable. A returned stream fetches its pages as it is consumed, and is
 * not a snapshot.
 */
public final class MailrunClient implements AutoCloseable {
  private final RequestSession session;
  private final RunReader reader;
  private final long timeoutNanos;
  private final Executor callbackExecutor;
  private final PayloadCodec codec;
  private final boolean failsOnUnknownConflict;
  private final Supplier<Map<String, String>> headerSource;

  private MailrunClient(Builder builder, RequestSession session) {
    this.session = session;
    timeoutNanos = builder.requestTimeout.toNanos();
    reader = new RunReader(session, timeoutNanos);
    callbackExecutor = builder.callbackExecutor;
    codec = builder.codec;
    failsOnUnknownConflict = builder.failsOnUnknownConflict;
    headerSource = builder.headerSource;
  }

  private MailrunClient(MailrunClient original, Supplier<Map<String, String>> headerSource) {
    session = original.session;
    reader = original.reader;
    timeoutNanos = original.timeoutNanos;
    callbackExecutor = original.callbackExecutor;
    codec = original.codec;
    failsOnUnknownConflict = original.failsOnUnknownConflict;
    this.headerSource = headerSource;
  }

  /** Starts to configure a client of the cluster that {@code connection} names. */
  public static Builder builder(ConnectionOptions connection) {
    return new Builder(connection);
  }

  /**
   * Returns a view of this client whose events and starts also carry {@code headers}: up to 16, of
   * 1 KiB in all. A view is cheap and need not be closed. Closing it closes this client.
   */
  public MailrunClient withHeaders(Map<String, String> headers) {
    Map<String, String> added = Commands.requireValidHeaders(new LinkedHashMap<>(headers));
    return new MailrunClient(
        this,
        () -> {
          Map<String, String> all = new LinkedHashMap<>(headerSource.get());
          all.putAll(added);
          return all;
        });
  }

  /** Starts a run of {@code workflow}, unless a run with this ID exists. */
  public StartResult start(String runId, String workflow, @Nullable Object input) {
    return start(runId, workflow, input, Map.of());
  }

  /** Starts a run with up to 16 {@code labels}. A run that exists keeps its own. */
  public StartResult start(
      String runId, String workflow, @Nullable Object input, Map<String, String> labels) {
    Command command =
        createCommand(runId).setStart(createStart(codec, workflow, input, labels)).build();
    return Commands.toStartResult(checkConflict(execute(command)));
  }

  /** Does the same as {@link #start(String, String, Object)} without blocking. */
  public CompletableFuture<StartResult> startAsync(
      String runId, String workflow, @Nullable Object input) {
    return startAsync(runId, workflow, input, Map.of());
  }

  /** Does the same as {@link #start(String, String, Object, Map)} without blocking. */
  public CompletableFuture<StartResult> startAsync(
      String runId, String workflow, @Nullable Object input, Map<String, String> labels) {
    Command command =
        createCommand(runId).setStart(createStart(codec, workflow, input, labels)).build();
    return executeAsync(command, result -> Commands.toStartResult(checkConflict(result)));
  }

  /**
   * Puts an event into the mailbox of a run, whether or not the run is waiting for it yet.
   *
   * @throws OutcomeUnknownException if the event may be stored; repeat the call with the same
   *     {@code referenceId}
   */
  public <T> SendResult send(
      String runId, EventKey<T> key, @Nullable T payload, ReferenceId referenceId) {
    return executeSend(
        createCommand(runId).setSend(createSend(codec, key, payload, referenceId)).build());
  }

  /**
   * Sends an event under a generated reference ID, which protects only against internal retries.
   */
  public <T> SendResult send(String runId, EventKey<T> key, @Nullable T payload) {
    return send(runId, key, payload, ReferenceId.generate());
  }

  /**
   * Sends an event without blocking. Sends to one run are accepted in the order of their calls, and
   * if one fails retryably or ends unknown, so do those behind it, and all new ones until the
   * caller repeats it. If too many are in flight, the result is a refusal with {@link
   * ErrorCode#OVERLOADED}.
   *
   * @see Builder#independentSends
   */
  public <T> CompletableFuture<SendResult> sendAsync(
      String runId, EventKey<T> key, @Nullable T payload, ReferenceId referenceId) {
    Command command =
        createCommand(runId).setSend(createSend(codec, key, payload, referenceId)).build();
    return executeAsync(command, result -> Commands.toSendResult(command, checkConflict(result)));
  }

  /** Starts the run if it does not exist and sends it an event, in one atomic step. */
  public <T> SendResult sendWithStart(
      String runId,
      EventKey<T> key,
      @Nullable T payload,
      ReferenceId referenceId,
      String workflow,
      @Nullable Object input) {
    return sendWithStart(runId, key, payload, referenceId, workflow, input, Map.of());
  }

  /** Also gives the run {@code labels}, if this call starts it. */
  public <T> SendResult sendWithStart(
      String runId,
      EventKey<T> key,
      @Nullable T payload,
      ReferenceId referenceId,
      String workflow,
      @Nullable Object input,
      Map<String, String> labels) {
    var send =
        createSend(codec, key, payload, referenceId)
            .setStart(createStart(codec, workflow, input, labels));
    return executeSend(createCommand(runId).setSend(send).build());
  }

  /**
   * Sends an event, and waits up to {@code timeout}, at most 5 minutes, for the handler's reply. A
   * repeated call with the same {@code referenceId} adds no event and gets the same reply. If the
   * wait fails or is interrupted, the reply is pending.
   *
   * @throws OutcomeUnknownException if the event may be stored; repeat the call
   * @throws PayloadDecodeException if the reply is not a value of {@code replyType}
   */
  public <T, R> RequestResult<R> request(
      String runId,
      EventKey<T> key,
      @Nullable T payload,
      ReferenceId referenceId,
      Class<R> replyType,
      Duration timeout) {
    return request(runId, key, payload, referenceId, TypeToken.of(replyType), timeout);
  }

  /**
   * Does the same as {@link #request(String, EventKey, Object, ReferenceId, Class, Duration)} for a
   * generic type.
   */
  public <T, R> RequestResult<R> request(
      String runId,
      EventKey<T> key,
      @Nullable T payload,
      ReferenceId referenceId,
      TypeToken<R> replyType,
      Duration timeout) {
    var send = createSend(codec, key, payload, referenceId).setAwaitsReply(true);
    return executeRequest(createCommand(runId).setSend(send).build(), replyType, timeout);
  }

  /** Waits up to {@code timeout}, at most 5 minutes, while the reply to an event is pending. */
  public <R> Reply<R> awaitReply(
      String runId, long sequence, Class<R> replyType, Duration timeout) {
    return awaitReply(runId, sequence, TypeToken.of(replyType), timeout);
  }

  /** Does the same as {@link #awaitReply(String, long, Class, Duration)} for a generic type. */
  public <R> Reply<R> awaitReply(
      String runId, long sequence, TypeToken<R> replyType, Duration timeout) {
    return Reply.fromProto(
        reader.awaitReply(runId, sequence, RunReader.toWaitMillis(timeout)), replyType, codec);
  }

  /**
   * Sends an event to the run that holds {@code key}, or queues it for the key's subscribers. The
   * reference ID is unique within the key, also after the key has passed to another run.
   *
   * @throws OutcomeUnknownException if the event may be stored; repeat the call with the same
   *     {@code referenceId}
   */
  public <T> KeySendResult sendToKey(
      String key,
      EventKey<T> event,
      @Nullable T payload,
      ReferenceId referenceId,
      IfUnclaimed ifUnclaimed) {
    Command command =
        createKeySend(key, createSend(codec, event, payload, referenceId), ifUnclaimed);
    return Commands.toKeySendResult(command, checkConflict(execute(command)));
  }

  /** Sends an event to a key with {@link IfUnclaimed#REFUSE}. */
  public <T> KeySendResult sendToKey(
      String key, EventKey<T> event, @Nullable T payload, ReferenceId referenceId) {
    return sendToKey(key, event, payload, referenceId, IfUnclaimed.REFUSE);
  }

  /**
   * Sends to a key without blocking. Sends to one key keep their order, as in {@link #sendAsync}.
   */
  public <T> CompletableFuture<KeySendResult> sendToKeyAsync(
      String key,
      EventKey<T> event,
      @Nullable T payload,
      ReferenceId referenceId,
      IfUnclaimed ifUnclaimed) {
    Command command =
        createKeySend(key, createSend(codec, event, payload, referenceId), ifUnclaimed);
    return executeAsync(
        command, result -> Commands.toKeySendResult(command, checkConflict(result)));
  }

  /**
   * Does the same as {@link #request(String, EventKey, Object, ReferenceId, Class, Duration)} for
   * the holder of a key. The reply to an event that is queued for subscribers stays pending.
   */
  public <T, R> KeyRequestResult<R> requestToKey(
      String key,
      EventKey<T> event,
      @Nullable T payload,
      ReferenceId referenceId,
      Class<R> replyType,
      Duration timeout) {
    return requestToKey(key, event, payload, referenceId, TypeToken.of(replyType), timeout);
  }

  /**
   * Does the same as {@link #requestToKey(String, EventKey, Object, ReferenceId, Class, Duration)}
   * for a generic type.
   */
  public <T, R> KeyRequestResult<R> requestToKey(
      String key,
      EventKey<T> event,
      @Nullable T payload,
      ReferenceId referenceId,
      TypeToken<R> replyType,
      Duration timeout) {
    int waitMillis = RunReader.toWaitMillis(timeout);
    var request = createSend(codec, event, payload, referenceId).setAwaitsReply(true);
    Command command = createKeySend(key, request, IfUnclaimed.REFUSE);
    CommandResult result = checkConflict(execute(command));
    KeySendResult send = Commands.toKeySendResult(command, result);
    return new KeyRequestResult<>(
        send,
        send instanceof KeySendResult.Refused
            ? new Reply<>(Reply.State.NONE, null)
            : Reply.fromProto(reader.awaitReply(result, waitMillis), replyType, codec));
  }

  /** Returns the state of a key, or nothing if it has no holder, subscriber or queued event. */
  public Optional<KeyInfo> describeKey(String key) {
    return reader.describeKey(key);
  }

  /** Closes the mailbox and asks the handler to stop. The handler may run compensation steps. */
  public void cancel(String runId, String reason) {
    executeAndRequireOk(createCommand(runId).setCancel(CancelRun.newBuilder().setReason(reason)));
  }

  /** Closes the run at once, without running its handler. */
  public void terminate(String runId, String reason) {
    executeAndRequireOk(
        createCommand(runId).setTerminate(TerminateRun.newBuilder().setReason(reason)));
  }

  /**
   * Reopens a failed run, and discards its history from the failed step or a given position on.
   * Events that were read there become unread, and the run's dead letters are withdrawn.
   *
   * @return the first discarded history position
   * @throws RequestRefusedException with {@link ErrorCode#RESET_REFUSED} and the reason
   */
  public int reset(String runId, ResetOptions options) {
    var reset = options.createRequest().setRequestToken(ThreadLocalRandom.current().nextLong() | 1);
    CommandResult result = execute(createCommand(runId).setReset(reset).build());
    Commands.requireOk(result.getCode(), result.getMessage());
    return result.getResetPosition();
  }

  /**
   * Removes the input, payloads, history, result, messages and labels of a closed run. Its status
   * and reference IDs stay. The bytes leave the disks within the cluster's erasure timeout.
   *
   * @throws RequestRefusedException with {@link ErrorCode#ERASE_REFUSED} while the run is open, or
   *     has dead letters or pending deliveries
   */
  public void erase(String runId) {
    executeAndRequireOk(createCommand(runId).setErase(EraseRun.getDefaultInstance()));
  }

  /**
   * Does the same as {@link #erase(String)}, but is refused unless the run closed at {@code
   * closedAt}.
   */
  public void erase(String runId, Instant closedAt) {
    executeAndRequireOk(
        createCommand(runId).setErase(EraseRun.newBuilder().setClosedAt(closedAt.toEpochMilli())));
  }

  /** Returns the entries that a reset has discarded. {@link RunInfo#resets} has its number. */
  public Stream<HistoryItem> readDiscardedHistory(String runId, int resetNumber) {
    if (resetNumber < 1) {
      throw new IllegalArgumentException("resetNumber must be at least 1, but is " + resetNumber);
    }
    return reader.readHistory(runId, resetNumber);
  }

  /**
   * Makes a parked run try its handler again, and ends the backoff of a failed step. If the run has
   * parked in place of failing, its failed step gets new attempts.
   */
  public void resume(String runId) {
    executeAndRequireOk(createCommand(runId).setResume(ResumeRun.getDefaultInstance()));
  }

  /**
   * Keeps the run's waits for events and children open after their deadlines, so that a late event
   * still wins, until {@link #releaseTimeouts}. Sleeps are not held.
   */
  public void holdTimeouts(String runId) {
    setTimeoutHold(runId, true);
  }

  /** Ends {@link #holdTimeouts}. An overdue wait times out, unless the whole cluster is held. */
  public void releaseTimeouts(String runId) {
    setTimeoutHold(runId, false);
  }

  /** Marks a dead letter as handled, so that it is no longer listed or kept. */
  public void acknowledgeDeadLetter(String runId, long sequence) {
    executeAndRequireOk(
        createCommand(runId)
            .setAcknowledgeDeadLetter(AcknowledgeDeadLetter.newBuilder().setSequence(sequence)));
  }

  /**
   * Moves a dead letter to a run, and returns that run's answer. The event reaches at most one run,
   * under a reference ID that derives from its source. If it is refused, it stays a dead letter.
   *
   * @throws OutcomeUnknownException if the re-send may still be pending; repeat the call
   */
  public SendResult resendDeadLetter(String runId, long sequence, ResendOptions options) {
    return executeSend(createCommand(runId).setResendDeadLetter(options.toProto(sequence)).build());
  }

  /** Returns the state of a run, or nothing if there is no such run. */
  public Optional<RunInfo> describe(String runId) {
    return reader.describe(runId);
  }

  /**
   * Waits until a run closes, and returns its result.
   *
   * @throws RunFailedException if the run failed, or was cancelled or terminated
   * @throws IllegalStateException if the run has completed and was erased
   * @throws TimeoutException if the run is still open after {@code timeout}
   */
  public <T> @Nullable T awaitResult(String runId, Class<T> type, Duration timeout)
      throws InterruptedException, TimeoutException {
    return awaitResult(runId, TypeToken.of(type), timeout);
  }

  /** Does the same as {@link #awaitResult(String, Class, Duration)} for a generic type. */
  public <T> @Nullable T awaitResult(String runId, TypeToken<T> type, Duration timeout)
      throws InterruptedException, TimeoutException {
    RunInfo run = reader.awaitClose(runId, timeout);
    if (run.state() != RunState.COMPLETED) {
      throw new RunFailedException(run);
    }
    if (run.erasedAt().isPresent()) {
      throw new IllegalStateException("The result of run \"" + runId + "\" has been erased");
    }
    return run.result().isPresent() ? run.result().get().decode(type, codec) : null;
  }

  /** Lists the events of a run in sequence order, without their payloads. */
  public Stream<EventInfo> listEvents(String runId) {
    return reader.listEvents(runId);
  }

  /** Returns one event with its payload. */
  public EventInfo getEvent(String runId, long sequence) {
    return reader.getEvent(runId, sequence);
  }

  /**
   * Returns the recorded operations of a run in order, with their payloads. The stream throws a
   * retryable {@link RequestRefusedException} if the run continues as new or is purged between two
   * pages.
   */
  public Stream<HistoryItem> readHistory(String runId) {
    return reader.readHistory(runId, 0);
  }

  /** Lists the matching runs of the whole cluster, in no particular order. */
  public Stream<RunInfo> listRuns(RunFilter filter) {
    return reader.listRuns(filter);
  }

  /** Counts the runs that {@link #listRuns} would return. */
  public long countRuns(RunFilter filter) {
    return reader.countRuns(filter);
  }

  /** Lists the unacknowledged dead letters of the whole cluster. */
  public Stream<DeadLetterInfo> listDeadLetters() {
    return reader.listDeadLetters();
  }

  /**
   * Reads the next page of the change feed. A reader that passes each page's cursor to the next
   * call gets every change once, and each run's changes in order.
   *
   * @param cursor that of an earlier page of the same shard, or null to start at the oldest change
   * @throws RequestRefusedException with {@link ErrorCode#CURSOR_EXPIRED} if changes may be missing
   */
  public ChangePage readChanges(@Nullable String cursor, ChangeOptions options)
      throws InterruptedException {
    return new ChangeReader(session, timeoutNanos).readPage(cursor, options);
  }

  /** Ends open reads, waits for the answers to all other requests, and closes the connections. */
  @Override
  public void close() {
    session.close();
  }

  private SendResult executeSend(Command command) {
    return Commands.toSendResult(command, checkConflict(execute(command)));
  }

  private <R> RequestResult<R> executeRequest(
      Command command, TypeToken<R> replyType, Duration timeout) {
    int waitMillis = RunReader.toWaitMillis(timeout);
    CommandResult result = checkConflict(execute(command));
    SendResult send = Commands.toSendResult(command, result);
    return new RequestResult<>(
        send,
        send instanceof SendResult.Refused
            ? new Reply<>(Reply.State.NONE, null)
            : Reply.fromProto(reader.awaitReply(result, waitMillis), replyType, codec));
  }

  private CommandResult checkConflict(CommandResult result) {
    if (failsOnUnknownConflict && result.getConflictUnknown()) {
      throw new ConflictUnknownException(result.getSequence());
    }
    return result;
  }

  private void setTimeoutHold(String runId, boolean held) {
    long requestToken = ThreadLocalRandom.current().nextLong() | 1;
    executeAndRequireOk(
        createCommand(runId)
            .setSetTimeoutHold(
                SetTimeoutHold.newBuilder().setHeld(held).setRequestToken(requestToken)));
  }

  private void executeAndRequireOk(Command.Builder command) {
    CommandResult result = execute(command.build());
    Commands.requireOk(result.getCode(), result.getMessage());
  }

  private Command addHeaders(Command command) {
    return command.hasSend() || command.hasStart()
        ? HeaderMaps.addToCommand(command, Commands.requireValidHeaders(headerSource.get()))
        : command;
  }

  private CommandResult execute(Command command) {
    try {
      return session.await(callback -> session.submit(addHeaders(command), timeoutNanos, callback));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Results.create(ResultCode.RESULT_CODE_UNKNOWN, "The thread was interrupted");
    }
  }

  private <T> CompletableFuture<T> executeAsync(
      Command command, Function<CommandResult, T> interpreter) {
    var future = new CompletableFuture<T>();
    ClassLoader callerLoader = Thread.currentThread().getContextClassLoader();
    session.submit(
        addHeaders(command),
        timeoutNanos,
        action -> runCallback(callerLoader, action),
        result -> completeFuture(future, interpreter, result));
    return future;
  }

  private void runCallback(@Nullable ClassLoader contextLoader, Runnable action) {
    Runnable callback =
        () -> {
          Thread thread = Thread.currentThread();
          ClassLoader ownLoader = thread.getContextClassLoader();
          thread.setContextClassLoader(contextLoader);
          try {
            action.run();
          } finally {
            thread.setContextClassLoader(ownLoader);
          }
        };
    try {
      callbackExecutor.execute(callback);
    } catch (RejectedExecutionException e) {
      // The caller must still learn the result.
      Thread.startVirtualThread(callback);
    }
  }

  private static <T> void completeFuture(
      CompletableFuture<T> future, Function<CommandResult, T> interpreter, CommandResult result) {
    try {
      future.complete(interpreter.apply(result));
    } catch (RuntimeException e) {
      future.completeExceptionally(e);
    }
  }

  /** The configuration of a {@link MailrunClient}. */
  public static final class Builder {
    private static final Duration MAX_REQUEST_TIMEOUT = Duration.ofDays(365);

    private final ConnectionOptions connection;
    private Duration requestTimeout = Duration.ofSeconds(15);
    private Executor callbackExecutor = Thread::startVirtualThread;
    private PayloadCodec codec = JacksonCodec.DEFAULT;
    private boolean failsOnUnknownConflict;
    private boolean hasIndependentSends;
    private Supplier<Map<String, String>> headerSource = Map::of;

    private Builder(ConnectionOptions connection) {
      this.connection = connection;
    }

    /** Sets how long one request is retried. The default of 15 s covers several failovers. */
    public Builder requestTimeout(Duration requestTimeout) {
      if (!requestTimeout.isPositive() || requestTimeout.compareTo(MAX_REQUEST_TIMEOUT) > 0) {
        throw new IllegalArgumentException(
            "requestTimeout must be positive and at most 365 days, but is " + requestTimeout);
      }
      this.requestTimeout = requestTimeout;
      return this;
    }

    /**
     * Sets where the futures of the asynchronous methods complete. The default is a new virtual
     * thread each, so dependent actions may block. {@code Runnable::run} completes them on the I/O
     * thread, which is cheaper; an action that blocks there stalls every request of the client. A
     * future completes with the context class loader of the thread that requested it.
     */
    public Builder callbackExecutor(Executor callbackExecutor) {
      this.callbackExecutor = callbackExecutor;
      return this;
    }

    /**
     * Lets a later send overtake an asynchronous one that has failed retryably. Set this if the
     * application drops such sends, which would otherwise block their runs for this client.
     */
    public Builder independentSends() {
      hasIndependentSends = true;
      return this;
    }

    /** Sets the codec for inputs, events and awaited results. */
    public Builder codec(PayloadCodec codec) {
      this.codec = codec;
      return this;
    }

    /**
     * Makes a repeated send or start throw {@link ConflictUnknownException} if it cannot be
     * compared with the first. By default it is reported like one that does not differ, because
     * nearly all such requests are plain retries. Set this if acting on a conflict is essential and
     * the cluster holds runs of 0.1.0 or 0.2.0.
     */
    public Builder failOnUnknownConflict() {
      failsOnUnknownConflict = true;
      return this;
    }

    /**
     * Sets the source of the headers of every event and start. It is called on the sender's thread.
     */
    public Builder headers(Supplier<Map<String, String>> headerSource) {
      this.headerSource = headerSource;
      return this;
    }

    /** Creates the client. It connects at its first request. */
    public MailrunClient build() {
      return buildWithSession(new ClusterSession(connection, !hasIndependentSends));
    }

    /** Creates a client without a connection. It is public for the test kit. */
    public MailrunClient buildWithSession(RequestSession session) {
      return new MailrunClient(this, session);
    }
  }
}
