package dev.mailrun.sdk.workflow;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.IfUnclaimed;
import dev.mailrun.sdk.TypeToken;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * The recorded operations of a run. On replay, each call returns the outcome that was recorded for
 * it. The context belongs to the handler's thread and cannot be used inside a step.
 *
 * <p>A call may suspend the run by throwing an {@link Error} through the handler. Do not catch
 * {@code Throwable}, and expect {@code finally} blocks to run more than once. Once a handler is
 * suspending, further calls throw the same error and record nothing.
 *
 * <p>A cancellation is delivered once, as a {@link RunCancelledException} from a wait, a sleep,
 * {@link ChildRun#awaitResult}, {@link #continueAsNew} or a {@linkplain StepOptions#cancellable
 * cancellable} step. After that, only a wait that finds no unread event throws it again.
 */
public interface WorkflowContext {
  /** Returns the ID of this run. */
  String runId();

  /** Returns the headers of the run's start. They outlive {@link #continueAsNew}. */
  Map<String, String> headers();

  /** Returns the cluster time at which the run started. */
  Instant startedAt();

  /**
   * Reads the oldest unread event of {@code key}, waiting without a timeout.
   *
   * @throws TerminalException if the run has closed the event name and none is unread
   */
  <T> Received<T> waitFor(EventKey<T> key);

  /** Reads the oldest unread event of {@code key}, or times out. */
  default <T> WaitOutcome<T> waitFor(EventKey<T> key, WaitOptions options) {
    return waitForAny(List.of(key), options);
  }

  /** Reads the oldest unread event among {@code keys}, or times out. Other events stay unread. */
  <T> WaitOutcome<T> waitForAny(List<? extends EventKey<? extends T>> keys, WaitOptions options);

  /**
   * Reads up to {@code maxEvents} unread events among {@code keys} as one recorded outcome, waiting
   * until there is at least one. A batch ends at 1,000 events or about 1 MiB.
   *
   * @return the events in mailbox order; empty if the wait timed out
   */
  <T> List<Received<T>> waitForBatch(
      List<? extends EventKey<? extends T>> keys, int maxEvents, WaitOptions options);

  /** Suspends the run for at least {@code duration}. */
  void sleep(Duration duration);

  /** Suspends the run until cluster time reaches {@code deadline}. */
  void sleepUntil(Instant deadline);

  /**
   * Executes a side effect with {@link StepOptions#DEFAULT} and records its result.
   *
   * @throws StepFailedException if {@code function} throws {@link TerminalException}
   */
  default <T> T step(String name, Class<T> resultType, StepFunction<T> function) {
    return step(name, resultType, StepOptions.DEFAULT, function);
  }

  /**
   * Executes a side effect at least once and records exactly one result. Everything that the
   * handler did before is durable when {@code function} starts.
   *
   * @return the result as decoded from its recorded bytes. If that would differ from what {@code
   *     function} returned, the run parks
   * @throws StepFailedException if the last permitted attempt failed
   */
  default <T> T step(
      String name, Class<T> resultType, StepOptions options, StepFunction<T> function) {
    return step(name, TypeToken.of(resultType), options, function);
  }

  /** Does the same as {@link #step(String, Class, StepFunction)} for a generic result type. */
  default <T> T step(String name, TypeToken<T> resultType, StepFunction<T> function) {
    return step(name, resultType, StepOptions.DEFAULT, function);
  }

  /**
   * Does the same as {@link #step(String, Class, StepOptions, StepFunction)} for a generic type.
   */
  default <T> T step(
      String name, TypeToken<T> resultType, StepOptions options, StepFunction<T> function) {
    return parallel(List.of(new Step<T>(name, resultType, options, function))).getFirst();
  }

  /** Executes a side effect that has no result, with {@link StepOptions#DEFAULT}. */
  default void step(String name, StepAction action) {
    step(name, StepOptions.DEFAULT, action);
  }

  /** Executes a side effect that has no result. */
  default void step(String name, StepOptions options, StepAction action) {
    step(
        name,
        Boolean.class,
        options,
        step -> {
          action.execute(step);
          return true;
        });
  }

  /**
   * Executes steps concurrently, and returns when every one has a result or has failed for good.
   *
   * @return the results in the order of {@code steps}
   * @throws StepFailedException for the first element of {@code steps} that failed
   */
  <T> List<T> parallel(List<? extends Step<? extends T>> steps);

  /**
   * Repeats {@code body} until it returns {@link Loop#exit}, and records the state that each
   * iteration passes on. A replay starts at the latest recorded state, so its cost does not grow
   * with the number of iterations. A state above about 2 KiB is recorded less often.
   *
   * <p>{@code body} may use this context. It must not change an object that it captures, because a
   * replay does not repeat that change. An exception ends the loop, and every replay throws it.
   *
   * @return the state of {@link Loop#exit}. The run parks if a state exceeds 1 MiB, or would differ
   *     after decoding
   */
  default <S> S loop(String name, Class<S> stateType, S initialState, Function<S, Loop<S>> body) {
    return loop(name, TypeToken.of(stateType), initialState, body);
  }

  /** Does the same as {@link #loop(String, Class, Object, Function)} for a generic state type. */
  <S> S loop(String name, TypeToken<S> stateType, S initialState, Function<S, Loop<S>> body);

  /**
   * Runs {@code body} and records its result, which later replays return without running it. The
   * rules for the body of a {@linkplain #loop(String, Class, Object, Function) loop} apply.
   */
  default <T> T scope(String name, Class<T> resultType, Supplier<T> body) {
    return scope(name, TypeToken.of(resultType), body);
  }

  /** Does the same as {@link #scope(String, Class, Supplier)} for a generic result type. */
  <T> T scope(String name, TypeToken<T> resultType, Supplier<T> body);

  /** Does the same as {@link #scope(String, Class, Supplier)} for a body without a result. */
  default void scope(String name, Runnable body) {
    scope(
        name,
        Boolean.class,
        () -> {
          body.run();
          return true;
        });
  }

  /**
   * Starts a run as a child of this one, exactly once.
   *
   * @throws ChildStartException if a run with {@code runId} already exists
   */
  default <R> ChildRun<R> startChild(
      String runId, String workflow, @Nullable Object input, Class<R> resultType) {
    return startChild(runId, workflow, input, TypeToken.of(resultType));
  }

  /** Does the same as {@link #startChild(String, String, Object, Class)} for a generic type. */
  default <R> ChildRun<R> startChild(
      String runId, String workflow, @Nullable Object input, TypeToken<R> resultType) {
    return startChildren(List.of(new ChildRequest(runId, workflow, input)), resultType).getFirst();
  }

  /**
   * Does the same as {@link #startChild(String, String, Object, Class)} for a request with options.
   */
  default <R> ChildRun<R> startChild(ChildRequest request, Class<R> resultType) {
    return startChildren(List.of(request), resultType).getFirst();
  }

  /**
   * Starts each of {@code requests} as a child exactly once, up to 256 of them concurrently.
   *
   * @return the children in the order of {@code requests}
   * @throws ChildStartException if a run with one of the IDs already exists. All others are
   *     started, and the exception has their handles
   */
  default <R> List<ChildRun<R>> startChildren(List<ChildRequest> requests, Class<R> resultType) {
    return startChildren(requests, TypeToken.of(resultType));
  }

  /** Does the same as {@link #startChildren(List, Class)} for a generic result type. */
  <R> List<ChildRun<R>> startChildren(List<ChildRequest> requests, TypeToken<R> resultType);

  /**
   * Waits until all {@code children} have closed, and reads their outcomes in batches.
   *
   * @return the results in the order of {@code children}
   * @throws ChildFailedException for the first child without a result. {@link ChildRun#awaitResult}
   *     then returns the results of the others without waiting
   */
  <R> List<R> awaitResults(List<? extends ChildRun<? extends R>> children);

  /**
   * Sends an event to another run, exactly once. It takes effect between this call and its return.
   *
   * @return the sequence number in the receiver's mailbox
   * @throws SendRefusedException if the receiver refused the event
   */
  <T> long send(String runId, EventKey<T> key, T payload);

  /**
   * Refuses the events of {@code key} from the cluster time {@code time} on, whatever the handler
   * is doing then, unless an operator holds the run's timeouts. Earlier events stay readable. A
   * wait without a timeout ends once all its names are closed.
   *
   * <p>The call takes effect with the next wait, or before the next step. Of several times for one
   * name the earliest applies, also after {@link #continueAsNew}.
   */
  void closeEventAt(EventKey<?> key, Instant time);

  /**
   * Sends an event to the holder or the subscribers of {@code key}, exactly once. It is in the
   * holder's mailbox, or queued at the key, when this call returns.
   *
   * @throws SendRefusedException if the holder or the key refused the event
   */
  <T> void sendToKey(String key, EventKey<T> event, T payload, IfUnclaimed ifUnclaimed);

  /** Sends an event to a key with {@link IfUnclaimed#REFUSE}. */
  default <T> void sendToKey(String key, EventKey<T> event, T payload) {
    sendToKey(key, event, payload, IfUnclaimed.REFUSE);
  }

  /**
   * Makes this run the only holder of {@code key}, until {@link #releaseKey} or the end of the run.
   * When it returns, the events that were buffered for the key are in the mailbox, and every later
   * send to the key reaches this run. A run can have 1,000 keys, and keeps them across {@link
   * #continueAsNew}.
   *
   * @throws KeyInUseException if another run holds the key, or any run subscribes to it
   */
  void claimKey(String key);

  /**
   * Makes this run one of up to 10,000 subscribers of {@code key}, each of which gets every later
   * event of the key once, in order. Otherwise it is like {@link #claimKey}; the first subscriber
   * gets the buffered events.
   *
   * @throws KeyInUseException if a run holds the key
   */
  void subscribe(String key);

  /**
   * Ends this run's claim of {@code key} or its subscription, if it has one. A subscriber first
   * gets the events that were queued for it.
   */
  void releaseKey(String key);

  /**
   * Closes the mailbox, so that later sends are refused, and reads every unread event.
   *
   * @return the events in mailbox order; decode them with {@link Received#payloadAs}
   */
  List<Received<byte[]>> closeMailbox();

  /**
   * Restarts the handler with {@code input} and an empty history. Unread events and reference IDs
   * are kept, and the run never looks closed to a sender.
   *
   * @return never; the type permits {@code return context.continueAsNew(input)}
   * @throws RunCancelledException if a cancellation is pending. After its delivery, this call
   *     closes the run as cancelled
   */
  @SuppressWarnings("TypeParameterUnusedInFormals") // No value of the type is ever returned.
  <R> R continueAsNew(@Nullable Object input);

  /**
   * Selects a branch of changed code. A run that code without this call has taken past this point,
   * or may have before its worker was lost, gets 0. Any other run records {@code latestVersion},
   * gets that value on every replay, and continues only on workers whose code has that version.
   *
   * @param latestVersion at least 1; increase it with each further change at this point
   */
  int getVersion(String changeId, int latestVersion);

  /**
   * Replaces {@link #getVersion} once no open run has a version below {@code version}. The call can
   * itself be removed once no open run has passed this point under {@code getVersion}. {@code
   * RunFilter.withLackedVersion} and {@code withNeededVersionCall} list those runs.
   */
  void retireVersion(String changeId, int version);

  /** Records whether the run's cancellation was requested. This does not deliver it. */
  boolean isCancellationRequested();

  /**
   * Runs {@code block}, in which a cancellation ends no sleep, child wait or step. It is delivered
   * after the block instead, or to a wait for events, because it has closed the mailbox.
   */
  <T extends @Nullable Object> T shield(Supplier<T> block);

  /** Does the same as {@link #shield(Supplier)} for a block without a result. */
  default void shield(Runnable block) {
    shield(
        () -> {
          block.run();
          return true;
        });
  }

  /** Records cluster time, in milliseconds. */
  Instant currentTime();

  /** Records a seed and returns a generator for it. Not for cryptographic use. */
  RandomGenerator newRandom();

  /** Records a random version 4 UUID. */
  UUID randomUuid();

  /** Publishes {@code value} to readers of the run, with the next wait, step or result. */
  void setStatusValue(Object value);

  /**
   * Gives the run a label, by which a search finds it, with the next wait, step or result. Labels
   * outlive {@link #continueAsNew}, and a 17th parks the run. The call has no history entry, so a
   * deploy may add or remove it without a version; a run that has passed it is not changed.
   *
   * @param name 1 to 512 bytes without a colon
   * @param value up to 512 bytes
   */
  void setLabel(String name, String value);

  /** Removes the label {@code name} if the run has it, in the same way as {@link #setLabel}. */
  void removeLabel(String name);

  /** Returns a logger that is silent while the handler replays or suspends. */
  Logger logger();
}
