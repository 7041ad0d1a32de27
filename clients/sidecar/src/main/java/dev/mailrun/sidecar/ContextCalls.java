package dev.mailrun.sidecar;

import static dev.mailrun.sidecar.Message.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.mailrun.protocol.Limits;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.IfUnclaimed;
import dev.mailrun.sdk.internal.foreign.ForeignContext;
import dev.mailrun.sdk.internal.foreign.ForeignStep;
import dev.mailrun.sdk.workflow.ChildRequest;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.ParentClosePolicy;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepContext;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sidecar.ReceivedValueCodec.ReceivedValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps each call of the protocol to the {@link WorkflowContext}.
 *
 * @param unreadResults the results of the last steps that no page has held yet
 * @param unreadEvents the same for the events of a closed mailbox
 */
record ContextCalls(
    WorkflowContext context,
    ReceivedValues received,
    HostFunctions functions,
    Queue<EncodedValue> unreadResults,
    Queue<Received<?>> unreadEvents) {
  ContextCalls(WorkflowContext context, ReceivedValues received, HostFunctions functions) {
    this(context, received, functions, new ArrayDeque<>(), new ArrayDeque<>());
  }

  /** Invokes the functions that the host has numbered in a call. */
  interface HostFunctions {
    EncodedValue runStep(long functionId, StepContext step);

    Loop<EncodedValue> runBody(long functionId, @Nullable EncodedValue state);
  }

  JsonNode executeCall(Message call) {
    received.releaseValues(call);
    return switch (call.getType()) {
      case "wait" -> received.addEvents(awaitEvents(call));
      case "closeMailbox" -> {
        unreadEvents.addAll(context.closeMailbox());
        yield readEventPage(call.getFlag("paged") ? Limits.MAX_OUTCOME_EVENTS : Integer.MAX_VALUE);
      }
      case "readMailboxEvents" -> readEventPage(Limits.MAX_OUTCOME_EVENTS);
      case "readPayload" -> received.readPayload(call);
      case "runSteps" -> {
        List<EncodedValue> results =
            context.parallel(call.getObjects("steps").stream().map(this::parseStep).toList());
        if (!call.getFlag("paged")) {
          yield formatValues(results.stream());
        }
        unreadResults.addAll(results);
        yield readResultPage();
      }
      case "readStepResults" -> readResultPage();
      case "loop" -> {
        long functionId = call.getLong("function");
        yield Message.formatValue(
            context.loop(
                call.getText("name"),
                EncodedValue.class,
                call.getValue("state"),
                state -> functions.runBody(functionId, state)));
      }
      case "scope" -> {
        long functionId = call.getLong("function");
        yield Message.formatValue(
            context.scope(
                call.getText("name"),
                EncodedValue.class,
                () -> functions.runBody(functionId, null).state()));
      }
      case "startChildren" ->
          received.addChildren(context.startChildren(parseChildren(call), ReceivedValue.class));
      case "awaitResults" ->
          formatValues(awaitChildren(call).stream().map(child -> child.awaitResult().value()));
      case "send" ->
          JSON.numberNode(
              context.send(call.getText("runId"), parseSentKey(call), call.getValue("payload")));
      case "getVersion" ->
          JSON.numberNode(context.getVersion(call.getText("changeId"), call.getInt("version")));
      case "isCancellationRequested" -> JSON.booleanNode(context.isCancellationRequested());
      case "currentTime" -> JSON.numberNode(context.currentTime().toEpochMilli());
      case "randomUuid" -> JSON.textNode(context.randomUuid().toString());
      case "isLogMuted" -> JSON.booleanNode(((ForeignContext) context).isLogMuted());
      case "allowsLenientRules" ->
          JSON.booleanNode(((ForeignContext) context).allowsLenientRules());
      default -> {
        executeAction(call);
        yield JSON.nullNode();
      }
    };
  }

  private void executeAction(Message call) {
    switch (call.getType()) {
      case "sleep" -> context.sleep(call.getDuration("durationMs"));
      case "sleepUntil" -> context.sleepUntil(call.getInstant("deadline"));
      case "reply" -> received.getEvent(call).reply(call.getValue("value"));
      case "closeEventAt" -> context.closeEventAt(parseSentKey(call), call.getInstant("time"));
      case "sendToKey" ->
          context.sendToKey(
              call.getText("key"),
              parseSentKey(call),
              call.getValue("payload"),
              call.getFlag("buffer") ? IfUnclaimed.BUFFER : IfUnclaimed.REFUSE);
      case "claimKey" -> context.claimKey(call.getText("key"));
      case "subscribe" -> context.subscribe(call.getText("key"));
      case "releaseKey" -> context.releaseKey(call.getText("key"));
      case "checkChildren" -> ((ForeignContext) context).checkChildren(parseChildren(call));
      case "awaitChildren" -> {
        var _ = awaitChildren(call);
      }
      case "cancelChild" -> received.getChild(call).cancel();
      case "continueAsNew" -> context.continueAsNew(call.getValue("input"));
      case "retireVersion" ->
          context.retireVersion(call.getText("changeId"), call.getInt("version"));
      case "shield" -> {
        long functionId = call.getLong("function");
        var _ = context.shield(() -> functions.runBody(functionId, null));
      }
      case "setStatusValue" -> context.setStatusValue(call.getValue("value"));
      case "setLabel" -> context.setLabel(call.getText("name"), call.getText("value"));
      case "removeLabel" -> context.removeLabel(call.getText("name"));
      case "park" -> ((ForeignContext) context).failTask(HostFailures.parseParking(call));
      // A handler that caught an exception here would take another branch on a newer sidecar.
      default -> throw new AssertionError("the call \"" + call.getType() + "\" is unknown");
    }
  }

  private List<ChildRun<ReceivedValue>> awaitChildren(Message call) {
    List<ChildRun<ReceivedValue>> children =
        call.getObjects("children").stream().map(received::getChild).toList();
    ((ForeignContext) context).awaitCompletions(children);
    return children;
  }

  private ArrayNode readEventPage(int maxCount) {
    List<Received<?>> page = new ArrayList<>();
    while (page.size() < maxCount && !unreadEvents.isEmpty()) {
      page.add(unreadEvents.remove());
    }
    return received.addEvents(page);
  }

  private ArrayNode readResultPage() {
    ArrayNode page = JSON.arrayNode();
    for (long sizeBytes = 0; sizeBytes < Limits.PAGE_BYTES && !unreadResults.isEmpty(); ) {
      EncodedValue result = unreadResults.remove();
      sizeBytes += result.getBytes().length;
      page.add(Message.formatValue(result));
    }
    return page;
  }

  private List<Received<ReceivedValue>> awaitEvents(Message call) {
    List<EventKey<ReceivedValue>> keys =
        call.getObjects("keys").stream().map(this::parseAwaitedKey).toList();
    var options =
        new WaitOptions(
            call.has("timeoutMs") ? call.getDuration("timeoutMs") : null,
            call.has("deadline") ? call.getInstant("deadline") : null,
            call.getFlag("closeOnTimeout"));
    if (call.has("maxEvents")) {
      return context.waitForBatch(keys, call.getInt("maxEvents"), options);
    }
    if (call.getFlag("required")) {
      if (keys.size() != 1 || !options.equals(WaitOptions.NO_TIMEOUT)) {
        throw new IllegalArgumentException("a required wait must have one key and no timeout");
      }
      return List.of(context.waitFor(keys.getFirst()));
    }
    return context.waitForAny(keys, options) instanceof Received<ReceivedValue> event
        ? List.of(event)
        : List.of();
  }

  private EventKey<ReceivedValue> parseAwaitedKey(Message key) {
    return key.has("child")
        ? received.getChild(key).outcomeKey()
        : ReceivedValueCodec.createKey(key.getText("name"));
  }

  private static EventKey<EncodedValue> parseSentKey(Message call) {
    return EventKey.of(call.getText("name"), EncodedValue.class);
  }

  private Step<EncodedValue> parseStep(Message step) {
    long functionId = step.getLong("function");
    return new Step<>(
        step.getText("name"),
        EncodedValue.class,
        parseStepOptions(step),
        new ForeignStep(
            attempt -> functions.runStep(functionId, attempt), step.getFlag("scalarResult")));
  }

  private static StepOptions parseStepOptions(Message step) {
    StepOptions options = StepOptions.DEFAULT;
    if (step.getFlag("atMostOnce")) {
      options = options.atMostOnce();
    }
    if (step.getFlag("cancellable")) {
      options = options.cancellable();
    }
    if (step.has("maxAttempts")) {
      options = options.withMaxAttempts(step.getInt("maxAttempts"));
    }
    if (step.has("attemptTimeoutMs")) {
      options = options.withAttemptTimeout(step.getDuration("attemptTimeoutMs"));
    }
    if (step.has("rateLimit")) {
      Message limit = step.getObject("rateLimit");
      options = options.withRateLimit(limit.getText("name"), limit.getDouble("perSecond"));
    }
    if (step.has("concurrencyLimit")) {
      Message limit = step.getObject("concurrencyLimit");
      options = options.withConcurrencyLimit(limit.getText("name"), limit.getInt("count"));
    }
    return options.withBackoff(
        step.has("initialBackoffMs")
            ? step.getDuration("initialBackoffMs")
            : options.initialBackoff(),
        step.has("maxBackoffMs") ? step.getDuration("maxBackoffMs") : options.maxBackoff());
  }

  private static List<ChildRequest> parseChildren(Message call) {
    return call.getObjects("children").stream().map(ContextCalls::parseChild).toList();
  }

  private static ChildRequest parseChild(Message child) {
    return new ChildRequest(
        child.getText("runId"),
        child.getText("workflow"),
        child.getValue("input"),
        child.getTextMap("labels"),
        child.has("parentClosePolicy")
            ? ParentClosePolicy.valueOf(child.getText("parentClosePolicy").toUpperCase(Locale.ROOT))
            : ParentClosePolicy.ABANDON);
  }

  private static ArrayNode formatValues(Stream<EncodedValue> values) {
    return JSON.arrayNode().addAll(values.map(Message::formatValue).toList());
  }
}
