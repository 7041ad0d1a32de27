package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.UnreadEventPolicy;
import dev.mailrun.sdk.internal.codec.CodecRules;
import dev.mailrun.sdk.internal.codec.ThreadRules;
import dev.mailrun.sdk.internal.migration.AmbiguousHistoryException;
import dev.mailrun.sdk.internal.migration.CodecRecords;
import dev.mailrun.sdk.internal.migration.EarlierDecoder;
import dev.mailrun.sdk.internal.migration.FirstWorkers;
import dev.mailrun.sdk.workflow.ReplayAssumption;
import dev.mailrun.sdk.workflow.RunCancelledException;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One call of a workflow handler from the top. It replays the history, executes new steps, and
 * reports a {@link Decision} to its {@link TaskOwner} when it needs the node.
 */
public final class HandlerExecution implements Runnable {
  private static final Failure ENDLESS_UNWIND =
      Failures.create(
          "SuspensionCaught",
          "the handler catches Throwable or Error in a loop around a WorkflowContext call, so it"
              + " cannot suspend; catch Exception instead");

  private final WorkflowDefinition<?> definition;
  private final Payload input;
  private final HandlerGate gate;
  private final StepSignals signals;
  private final HistoryCursor cursor;
  private final ValueConverter values;
  private final EventDecoder decoder;
  private final ReplayContext context;
  private final @Nullable AmbiguousHistoryException ambiguity;

  /** Prepares an execution; {@code history} starts at position 0. */
  public HandlerExecution(
      WorkflowDefinition<?> definition,
      HandlerEnvironment environment,
      Task deliveredTask,
      HistorySlice history,
      TaskOwner owner) {
    Set<ReplayAssumption> assumptions = selectAssumptions(definition, deliveredTask.getRunId());
    Task task = FirstWorkers.applyAssumptions(deliveredTask, assumptions);
    this.ambiguity = FirstWorkers.findAmbiguity(task, assumptions);
    this.definition = definition;
    this.input = task.getInput();
    this.signals = new StepSignals(task.getCancelRequested());
    this.gate = new HandlerGate(owner, environment, assumptions, this::reportEndlessUnwind);
    boolean hasPositionKeys = StepKeys.selectScheme(task) == KeyScheme.KEY_SCHEME_POSITION;
    CodecRecord codecRecord = CodecRecords.selectRecord(task, hasPositionKeys, assumptions);
    var earlierDecoder =
        new EarlierDecoder(definition.codec(), task, codecRecord, hasPositionKeys, assumptions);
    var buffer = new CommitBuffer(task, createPolicy(definition), codecRecord);
    this.cursor = new HistoryCursor(task.getRunId(), buffer, gate, history, earlierDecoder);
    this.values = new ValueConverter(definition.codec(), codecRecord, cursor, earlierDecoder);
    this.decoder = new EventDecoder(values, gate);
    this.context =
        new ReplayContext(
            task,
            signals,
            environment,
            cursor,
            gate,
            values,
            decoder,
            new StepKeys(task, assumptions),
            definition.inputType());
  }

  @Override
  public void run() {
    try (var unused = MdcScope.open(context.runId(), definition.name(), null)) {
      gate.enterHandler();
      ThreadRules.runHandler(
          () -> gate.isHandlerActive() ? values.selectRulesForHandler() : CodecRules.CURRENT,
          this::runUntilUnwound);
      gate.exitHandler();
    }
  }

  private void runUntilUnwound() {
    try {
      runToEnd();
    } catch (Throwable cause) {
      if (!gate.isUnwinding()) {
        var unused = cursor.crash(cause, decoder.describeUncaught(cause));
      }
    }
  }

  /** Continues a blocked handler; {@code history} starts at {@link Decision#resumePosition}. */
  public void resume(TaskOwner owner, HistorySlice history) {
    if (owner.getTask().getCancelRequested()) {
      signals.requestCancellation();
    }
    gate.resume(owner, history);
  }

  /** Returns the size of the host's values that a blocked handler holds. */
  public long getHeldBytes() {
    return cursor.getHeldBytes();
  }

  /** Unwinds a blocked handler, which then reports no further decision. */
  public void abandon() {
    gate.abandon();
  }

  /** Interrupts the running steps that are cancellable. Any thread may call it. */
  public void requestCancellation() {
    signals.requestCancellation();
  }

  /**
   * Interrupts all running steps, because their results cannot be recorded. The handler then
   * reports a decision without commands. Any thread may call it.
   */
  public void abort() {
    signals.abort();
  }

  /**
   * Ends a round of parallel steps of which some have finished, so that the handler records their
   * results. Returns false if there is none. Any thread may call it.
   */
  public boolean interruptRound() {
    return signals.interruptRound();
  }

  /** Returns whether {@code entry} precedes a step that only the task that commits it can start. */
  public static boolean announcesStep(HistoryEntry entry) {
    return StepRunner.announcesStep(entry);
  }

  private void runToEnd() throws Exception {
    if (ambiguity != null) {
      throw cursor.crash(ambiguity);
    }
    try {
      Payload result = encodeResult(invokeHandler(definition));
      throw cursor.finish("completion", commit -> commit.setComplete(result));
    } catch (TerminalException e) {
      String description = "failure with " + Failures.describeThrowable(e);
      Failure failure = Failures.captureWithStackTrace(e);
      throw definition.parksOnFailure() && !signals.isCancellationRequested()
          ? cursor.parkInsteadOfFailing(description, failure)
          : cursor.finish(description, commit -> commit.setFail(failure));
    } catch (RunCancelledException e) {
      throw cursor.finish("cancellation", commit -> commit.setCancelled(true));
    }
  }

  private <I> @Nullable Object invokeHandler(WorkflowDefinition<I> workflow) throws Exception {
    return workflow.handler().run(context, values.decodeInput(input, workflow.inputType()));
  }

  private Payload encodeResult(@Nullable Object result) {
    try {
      Payload payload =
          values.encode("the workflow result", result, result == null ? Void.class : Object.class);
      values.checkTransfer("the workflow result", result);
      return payload;
    } catch (ValueConverter.TooLargeException e) {
      throw new TerminalException(String.valueOf(e.getMessage()));
    }
  }

  private Decision reportEndlessUnwind() {
    return cursor.createFailure(ENDLESS_UNWIND, true);
  }

  private static Set<ReplayAssumption> selectAssumptions(
      WorkflowDefinition<?> definition, String runId) {
    return definition.assumptions().isEmpty()
        ? Set.of()
        : definition.assumptions().entrySet().stream()
            .filter(entry -> entry.getValue().test(runId))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
  }

  private static UnreadEventPolicy createPolicy(WorkflowDefinition<?> definition) {
    if (definition.followUpWorkflow() == null && definition.discardedEventNames().isEmpty()) {
      return UnreadEventPolicy.getDefaultInstance();
    }
    return UnreadEventPolicy.newBuilder()
        .setFollowUpWorkflow(Objects.requireNonNullElse(definition.followUpWorkflow(), ""))
        .addAllDiscardedNames(definition.discardedEventNames())
        .build();
  }
}
