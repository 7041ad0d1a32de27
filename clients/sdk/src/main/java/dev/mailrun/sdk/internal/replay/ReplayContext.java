package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.CloseMailboxEntry;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyOperation;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.WaitEntry;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.IfUnclaimed;
import dev.mailrun.sdk.Names;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.internal.foreign.ForeignContext;
import dev.mailrun.sdk.workflow.ChildRequest;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.TimedOut;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WaitOutcome;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Validates the calls of a handler and maps them to history entries. */
final class ReplayContext implements WorkflowContext, ForeignContext {
  private static final HistoryEntry CLOSE_MAILBOX =
      HistoryEntry.newBuilder().setCloseMailbox(CloseMailboxEntry.getDefaultInstance()).build();

  private final RunIdentity run;
  private final HandlerEnvironment environment;
  private final HistoryCursor cursor;
  private final HandlerGate gate;
  private final WaitRunner waits;
  private final RunMessenger messenger;
  private final StepKeys stepKeys;
  private final StepSignals signals;
  private final MarkerRecorder markers;
  private final ValueConverter values;
  private final EventDecoder decoder;
  private final TypeToken<?> inputType;
  private final RandomValues randomValues;
  private final RandomGenerators generators;
  private @Nullable ScopeRunner scopes;
  private @Nullable Logger logger;

  ReplayContext(
      Task task,
      StepSignals signals,
      HandlerEnvironment environment,
      HistoryCursor cursor,
      HandlerGate gate,
      ValueConverter values,
      EventDecoder decoder,
      StepKeys stepKeys,
      TypeToken<?> inputType) {
    this.run = RunIdentity.of(task);
    this.stepKeys = stepKeys;
    this.signals = signals;
    this.environment = environment;
    this.cursor = cursor;
    this.gate = gate;
    this.values = values;
    this.decoder = decoder;
    this.inputType = inputType;
    this.waits = new WaitRunner(run.runId(), cursor);
    this.messenger = new RunMessenger(cursor, waits, values, decoder);
    this.markers = new MarkerRecorder(cursor);
    this.randomValues = new RandomValues(cursor, markers, environment.random());
    this.generators = new RandomGenerators(cursor);
  }

  @Override
  public String runId() {
    return run.runId();
  }

  @Override
  public Map<String, String> headers() {
    return cursor.getHeaders().getStartHeaders();
  }

  @Override
  public Instant startedAt() {
    return Instant.ofEpochMilli(run.startedAt());
  }

  @Override
  public <T> Received<T> waitFor(EventKey<T> key) {
    checkNotReserved(key);
    RunMessenger.Child<?> child = messenger.findChild(key);
    return toReceived(child == null ? waits.awaitEvent(key.name()) : child.awaitOutcome(), key);
  }

  @Override
  public <T> WaitOutcome<T> waitForAny(
      List<? extends EventKey<? extends T>> keys, WaitOptions options) {
    List<String> names = getNames(keys);
    WaitEntry wait = new OutcomeWaits(cursor, waits, messenger).await(keys, names, 1, options);
    return wait.getEventsCount() == 0
        ? new TimedOut<>(
            Instant.ofEpochMilli(wait.hasDeadline() ? wait.getDeadline() : wait.getOpenedAt()))
        : toReceived(wait.getEvents(0), keys, names);
  }

  @Override
  public <T> List<Received<T>> waitForBatch(
      List<? extends EventKey<? extends T>> keys, int maxEvents, WaitOptions options) {
    if (maxEvents < 1) {
      throw new IllegalArgumentException("maxEvents must be at least 1, but is " + maxEvents);
    }
    List<String> names = getNames(keys);
    WaitEntry wait =
        new OutcomeWaits(cursor, waits, messenger).await(keys, names, maxEvents, options);
    List<Received<T>> events = new ArrayList<>(wait.getEventsCount());
    for (MailboxEvent event : wait.getEventsList()) {
      events.add(toReceived(event, keys, names));
    }
    return events;
  }

  @Override
  public void sleep(Duration duration) {
    waits.await(List.of(), 1, WaitOptions.timeout(duration));
  }

  @Override
  public void sleepUntil(Instant deadline) {
    waits.await(List.of(), 1, WaitOptions.deadline(deadline));
  }

  @Override
  public <T> List<T> parallel(List<? extends Step<? extends T>> steps) {
    gate.checkActive();
    List<StepBranch> branches = new ArrayList<>(steps.size());
    for (int index = 0; index < steps.size(); index++) {
      long keyIndex = stepKeys.allocateIndex(steps.get(index).name(), index, cursor);
      branches.add(
          new StepBranch(
              run, values, steps.get(index), index, keyIndex, stepKeys.createContext(), 1));
    }
    var runner =
        new StepRunner(
            cursor, gate, waits, signals, decoder, stepKeys, new AttemptExecutor(environment));
    StepEntry[] outcomes = runner.runSteps(branches);
    for (StepEntry outcome : outcomes) {
      stepKeys.applyStepContext(outcome.hasKeyContext() ? outcome.getKeyContext() : null);
    }
    List<T> results = new ArrayList<>(steps.size());
    for (int index = 0; index < steps.size(); index++) {
      results.add(StepBranch.decodeResult(values, steps.get(index), outcomes[index]));
    }
    return results;
  }

  @Override
  @SuppressWarnings("NullAway") // The only iteration ignores its state.
  public <T> T scope(String name, TypeToken<T> resultType, Supplier<T> body) {
    return runLoop(
        MarkerKind.MARKER_KIND_SCOPE, name, resultType, null, unused -> Loop.exit(body.get()));
  }

  @Override
  public <S> S loop(
      String name, TypeToken<S> stateType, S initialState, Function<S, Loop<S>> body) {
    return runLoop(MarkerKind.MARKER_KIND_LOOP, name, stateType, initialState, body);
  }

  @Override
  public <R> List<ChildRun<R>> startChildren(List<ChildRequest> requests, TypeToken<R> resultType) {
    Set<String> runIds = new HashSet<>();
    for (ChildRequest request : requests) {
      if (!runIds.add(request.runId())) {
        throw new IllegalArgumentException(
            "requests contains run ID \"" + request.runId() + "\" twice");
      }
    }
    return messenger.startChildren(requests, resultType);
  }

  @Override
  public <R> List<R> awaitResults(List<? extends ChildRun<? extends R>> children) {
    return messenger.awaitResults(children);
  }

  @Override
  public void checkChildren(List<ChildRequest> requests) {
    messenger.checkChildren(requests);
  }

  @Override
  public void awaitCompletions(List<? extends ChildRun<?>> children) {
    messenger.awaitCompletions(children);
  }

  @Override
  public <T> long send(String runId, EventKey<T> key, T payload) {
    Names.requireValid("runId", runId);
    return messenger.send(runId, key, payload);
  }

  @Override
  public void closeEventAt(EventKey<?> key, Instant time) {
    if (key.name().startsWith(Limits.CHILD_EVENT_PREFIX)) {
      throw new IllegalArgumentException(
          "event name \"" + key.name() + "\" is reserved, and cannot be closed");
    }
    markers.recordAction(
        MarkerRecorder.createEntry(
            MarkerKind.MARKER_KIND_CLOSE_EVENT_AT, key.name(), Millis.roundUp(time)));
  }

  @Override
  public <T> void sendToKey(String key, EventKey<T> event, T payload, IfUnclaimed ifUnclaimed) {
    messenger.sendToKey(
        Names.requireValid("key", key), event, payload, ifUnclaimed == IfUnclaimed.BUFFER);
  }

  @Override
  public void claimKey(String key) {
    KeyCalls.changeKey(cursor, KeyOperation.KEY_OPERATION_CLAIM, key);
  }

  @Override
  public void subscribe(String key) {
    KeyCalls.changeKey(cursor, KeyOperation.KEY_OPERATION_SUBSCRIBE, key);
  }

  @Override
  public void releaseKey(String key) {
    KeyCalls.changeKey(cursor, KeyOperation.KEY_OPERATION_RELEASE, key);
  }

  @Override
  public List<Received<byte[]>> closeMailbox() {
    List<Received<byte[]>> events = new ArrayList<>();
    HistoryEntry recorded;
    do {
      recorded = cursor.peek();
      if (recorded == null) {
        recorded = cursor.resolve(CLOSE_MAILBOX);
      }
      if (!recorded.hasCloseMailbox()) {
        throw cursor.diverge(recorded, Failures.describeCall(CLOSE_MAILBOX));
      }
      cursor.advance();
      for (MailboxEvent event : recorded.getCloseMailbox().getEventsList()) {
        events.add(new ReceivedEvent<>(decoder, event, TypeToken.of(byte[].class)));
      }
    } while (recorded.getCloseMailbox().getHasMore());
    return events;
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals")
  public <R> R continueAsNew(@Nullable Object input) {
    Payload payload = values.encodeNextInput(input, inputType);
    waits.replayCancelledContinuation();
    throw cursor.finish("continueAsNew", commit -> commit.setContinueAsNew(payload));
  }

  @Override
  public int getVersion(String changeId, int latestVersion) {
    return selectVersion(changeId, "latestVersion", latestVersion, false);
  }

  @Override
  public void retireVersion(String changeId, int version) {
    var unused = selectVersion(changeId, "version", version, true);
  }

  @Override
  public boolean isCancellationRequested() {
    LongSupplier source =
        () -> signals.isCancellationRequested() || waits.isCancellationDelivered() ? 1 : 0;
    return markers.recordValue(MarkerKind.MARKER_KIND_CANCELLATION_CHECK, source) != 0;
  }

  @Override
  public <T extends @Nullable Object> T shield(Supplier<T> block) {
    gate.checkActive();
    return waits.runShielded(block);
  }

  @Override
  public Instant currentTime() {
    return Instant.ofEpochMilli(
        markers.recordValue(
            MarkerKind.MARKER_KIND_TIME, () -> gate.getClusterTime(environment.wallClockMillis())));
  }

  @Override
  public RandomGenerator newRandom() {
    return generators.createGenerator(randomValues.recordLong());
  }

  @Override
  public UUID randomUuid() {
    long versionedBits = (randomValues.recordLong() & ~0xF000L) | 0x4000L;
    long variantBits = (randomValues.recordLong() >>> 2) | Long.MIN_VALUE;
    return new UUID(versionedBits, variantBits);
  }

  @Override
  public void setStatusValue(Object value) {
    gate.checkActive();
    if (!cursor.isReplaying()) {
      try {
        cursor.setStatusValue(values.encode("the status value", value, Object.class));
      } catch (RuntimeException e) {
        // A replay skips the encoding, so the handler must not be able to catch its failure.
        throw cursor.crash(e);
      }
    }
  }

  @Override
  public void setLabel(String name, String value) {
    changeLabel(name, Names.encodeLabel(name, value));
  }

  @Override
  public void removeLabel(String name) {
    changeLabel(Names.requireLabelName(name), null);
  }

  private void changeLabel(String name, @Nullable String label) {
    gate.checkActive();
    if (!cursor.isReplaying()) {
      cursor.changeLabel(name, label);
    }
  }

  @Override
  public Logger logger() {
    if (logger == null) {
      logger = new ReplayLogger(run, this::isLogMuted);
    }
    return logger;
  }

  @Override
  public boolean isLogMuted() {
    return gate.isUnwinding() || cursor.isReplaying();
  }

  @Override
  public void declareStrictHost() {
    cursor.markStrictHost();
  }

  @Override
  public boolean allowsLenientRules() {
    return gate.isUnwinding() || cursor.requestLenientRules();
  }

  @Override
  public void setReplayCostFactor(int factor) {
    cursor.setReplayCostFactor(factor);
  }

  @Override
  public void failTask(Throwable cause) {
    if (gate.isHandlerActive()) {
      var unused = cursor.crash(cause);
    }
  }

  @Override
  public <T> T callHolding(long sizeBytes, Supplier<T> call) {
    if (sizeBytes == 0 || !gate.isHandlerActive()) {
      return call.get();
    }
    cursor.addHeldBytes(sizeBytes);
    try {
      cursor.requireMemory();
      return call.get();
    } finally {
      cursor.addHeldBytes(-sizeBytes);
    }
  }

  private <S> S runLoop(
      MarkerKind kind, String name, TypeToken<S> type, S initialState, Function<S, Loop<S>> body) {
    Names.requireValid("name", name);
    gate.checkActive();
    if (scopes == null) {
      List<ScopedState> states =
          List.of(cursor, stepKeys, waits, messenger, decoder, generators, randomValues);
      scopes = new ScopeRunner(cursor, values, stepKeys, states);
    }
    return scopes.runLoop(kind, name, type, initialState, body);
  }

  private int selectVersion(String changeId, String parameter, int version, boolean retired) {
    Names.requireValid("changeId", changeId);
    if (version < 1) {
      throw new IllegalArgumentException(parameter + " must be at least 1, but is " + version);
    }
    return markers.selectVersion(changeId, version, retired);
  }

  private <T> Received<T> toReceived(
      MailboxEvent event, List<? extends EventKey<? extends T>> keys, List<String> names) {
    return toReceived(event, keys.get(names.indexOf(event.getName())));
  }

  private <T> Received<T> toReceived(MailboxEvent event, EventKey<? extends T> key) {
    var received = new ReceivedEvent<T>(decoder, event, key.type());
    RunMessenger.Child<?> child = messenger.findChild(key);
    return child == null
        ? received
        : new OutcomeWaits.ReceivedOutcome<>(child, received, key.type());
  }

  /**
   * A wait on a reserved name would consume a child's outcome, and {@link ChildRun#awaitResult}
   * would never return. The handler cannot catch the error, because a recorded wait on such a name
   * still replays.
   */
  private void checkNotReserved(EventKey<?> key) {
    String name = key.name();
    if (name.startsWith(Limits.CHILD_EVENT_PREFIX)
        && messenger.findChild(key) == null
        && cursor.peek() == null) {
      var cause =
          new IllegalArgumentException(
              "event name \"%s\" is reserved for the outcome of a child; use ChildRun.awaitResult or outcomeKey"
                  .formatted(name));
      throw gate.unwind(cursor.createFailure(Failures.captureWithStackTrace(cause), true));
    }
  }

  private List<String> getNames(List<? extends EventKey<?>> keys) {
    if (keys.isEmpty()) {
      throw new IllegalArgumentException("keys must not be empty");
    }
    List<String> names = new ArrayList<>(keys.size());
    for (EventKey<?> key : keys) {
      if (names.contains(key.name())) {
        throw new IllegalArgumentException("keys contains \"" + key.name() + "\" twice");
      }
      checkNotReserved(key);
      names.add(key.name());
    }
    return names;
  }
}
