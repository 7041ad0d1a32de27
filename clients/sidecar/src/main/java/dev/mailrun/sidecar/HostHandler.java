package dev.mailrun.sidecar;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.internal.foreign.ForeignAttempt;
import dev.mailrun.sdk.internal.foreign.ForeignContext;
import dev.mailrun.sdk.internal.foreign.ForeignFailure;
import dev.mailrun.sdk.workflow.ChildFailedException;
import dev.mailrun.sdk.workflow.ChildStartException;
import dev.mailrun.sdk.workflow.KeyInUseException;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.RunCancelledException;
import dev.mailrun.sdk.workflow.SendRefusedException;
import dev.mailrun.sdk.workflow.StepContext;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sidecar.HostConnection.Channel;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a handler in the host. It invokes the host's functions and answers their calls,
 * so the Java stack mirrors the host's. It also forwards the calls of a handler that unwinds, to
 * which the SDK then applies the same rules as to a Java handler.
 */
final class HostHandler implements ContextCalls.HostFunctions {
  /** An entry's round trip to the host takes about 70 µs, and its replay in Java 2 µs. */
  private static final int REPLAY_COST_FACTOR = 32;

  private final HostConnection connection;
  private final WorkflowContext context;
  private final boolean hasVersion2;
  private final ReceivedValues receivedValues = new ReceivedValues();
  private final ContextCalls calls;
  private final Thread handlerThread = Thread.currentThread();
  private final Channel handlerChannel;

  /** {@code hasVersion2} tells whether the host speaks at least that version of the protocol. */
  HostHandler(HostConnection connection, WorkflowContext context, boolean hasVersion2) {
    this.hasVersion2 = hasVersion2;
    this.connection = connection;
    this.context = context;
    this.calls = new ContextCalls(context, receivedValues, this);
    this.handlerChannel = connection.openChannel();
  }

  EncodedValue runHandler(String workflow, EncodedValue input) {
    if (hasVersion2) {
      ((ForeignContext) context).declareStrictHost();
    }
    ((ForeignContext) context).setReplayCostFactor(REPLAY_COST_FACTOR);
    ObjectNode invocation =
        Message.createNode("run")
            .put("workflow", workflow)
            .put("runId", context.runId())
            .put("startedAt", context.startedAt().toEpochMilli());
    invocation.set("headers", Message.formatMap(context.headers()));
    invocation.set("input", Message.formatValue(input));
    try (handlerChannel) {
      return invokeFunction(handlerChannel, invocation, null).state();
    }
  }

  @Override
  public Loop<EncodedValue> runBody(long functionId, @Nullable EncodedValue state) {
    ObjectNode invocation = Message.createNode("body").put("function", functionId);
    if (state != null) {
      invocation.set("state", Message.formatValue(state));
    }
    return ((ForeignContext) context)
        .callHolding(
            state == null ? 0 : state.getBytes().length,
            () -> invokeFunction(handlerChannel, invocation, null));
  }

  @Override
  public EncodedValue runStep(long functionId, StepContext step) {
    ObjectNode invocation =
        Message.createNode("step")
            .put("function", functionId)
            .put("idempotencyKey", step.idempotencyKey())
            .put("attempt", step.attempt());
    invocation.set("headers", Message.formatMap(step.headers()));
    var signals = new StepSignalSender(step);
    signals.addSignals(invocation);
    var attempt = (ForeignAttempt) step;
    attempt.getPermitExpiryNanos().ifPresent(nanos -> invocation.put("permitExpiryNanos", nanos));
    if (Thread.currentThread().equals(handlerThread)) {
      return invokeFunction(handlerChannel, invocation, signals).state();
    }
    try (Channel channel = connection.openChannel()) {
      if (hasVersion2 && attempt.suspendTimeout()) {
        invocation.put("reportStart", true);
        channel.setStartListener(() -> attempt.markStarted(System.nanoTime()));
      }
      return invokeFunction(channel, invocation, signals).state();
    }
  }

  /** Returns the function's value, and whether it ends a loop, or throws its exception. */
  private Loop<EncodedValue> invokeFunction(
      Channel channel, ObjectNode invocation, @Nullable StepSignalSender signals) {
    channel.send(invocation);
    Message message = receiveMessage(channel, signals);
    while (!message.getType().equals("return") && !message.getType().equals("throw")) {
      channel.send(answerCall(message));
      // The frame is charged only during its call, and the host may take long to go on.
      message.discardFields();
      message = receiveMessage(channel, signals);
    }
    Throwable failure;
    try {
      if (message.getType().equals("return")) {
        return new Loop<>(message.getValue("value"), message.getFlag("last"));
      }
      failure = HostFailures.parseFailure(message, context.runId());
    } catch (IllegalArgumentException e) {
      // An exception would be recorded as a failure of the step.
      failure = new AssertionError("the host sent an invalid " + message.getType(), e);
    }
    if (failure instanceof Error error) {
      throw error;
    }
    throw (RuntimeException) failure;
  }

  /** An interrupt does not end the wait: as in Java, the step decides when it returns. */
  private static Message receiveMessage(Channel channel, @Nullable StepSignalSender signals) {
    while (true) {
      boolean isInterrupted = false;
      try {
        Message message = channel.poll();
        if (message != null) {
          return message;
        }
      } catch (InterruptedException e) {
        isInterrupted = true;
      }
      if (signals != null) {
        signals.sendChanges(channel, isInterrupted);
      }
    }
  }

  private ObjectNode answerCall(Message call) {
    try {
      JsonNode result =
          ((ForeignContext) context).callHolding(call.frameBytes(), () -> calls.executeCall(call));
      return Message.createNode("result").set("result", result);
    } catch (Throwable cause) {
      return formatError(cause);
    }
  }

  private ObjectNode formatError(Throwable cause) {
    ObjectNode error = Message.createNode("error").put("message", cause.getMessage());
    return switch (cause) {
      case ForeignFailure failure when !failure.getDetails().parksRun() ->
          error.put("kind", "bodyFailed");
      case StepFailedException e ->
          error
              .put("kind", "stepFailed")
              .put("failureType", e.failureType())
              .put("failureMessage", e.failureMessage());
      case ChildFailedException e ->
          error.put("kind", "childFailed").put("cancelled", e.isCancelled());
      case ChildStartException e -> {
        error.set("children", receivedValues.addChildren(e.startedChildren()));
        yield error.put("kind", "childStart").set("codes", Message.formatMap(e.codesByRunId()));
      }
      case KeyInUseException e -> error.put("kind", "keyInUse").put("key", e.key());
      case SendRefusedException e -> error.put("kind", "sendRefused").put("code", e.code());
      case TerminalException _ -> error.put("kind", "terminal");
      case RunCancelledException _ -> error.put("kind", "cancelled");
      case PayloadDecodeException _ -> error.put("kind", "decode");
      case IllegalArgumentException _ -> error.put("kind", "invalidArgument");
      case IllegalStateException _ -> error.put("kind", "invalidState");
      default -> {
        // For the SDK's own suspension, this has no effect.
        ((ForeignContext) context).failTask(cause);
        yield error.put("kind", "suspended");
      }
    };
  }
}
