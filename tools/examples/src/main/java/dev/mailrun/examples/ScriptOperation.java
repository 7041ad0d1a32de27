package dev.mailrun.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.IfUnclaimed;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.workflow.ChildRequest;
import dev.mailrun.sdk.workflow.ParentClosePolicy;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.SendRefusedException;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One element of the input of {@link ScriptWorkflow}. The field {@code op} selects its type. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "op")
@JsonSubTypes({
  @JsonSubTypes.Type(name = "wait", value = ScriptOperation.Wait.class),
  @JsonSubTypes.Type(name = "setLabel", value = ScriptOperation.SetLabel.class),
  @JsonSubTypes.Type(name = "closeEventAt", value = ScriptOperation.CloseEventAt.class),
  @JsonSubTypes.Type(name = "claimKey", value = ScriptOperation.ClaimKey.class),
  @JsonSubTypes.Type(name = "subscribe", value = ScriptOperation.Subscribe.class),
  @JsonSubTypes.Type(name = "releaseKey", value = ScriptOperation.ReleaseKey.class),
  @JsonSubTypes.Type(name = "sendToKey", value = ScriptOperation.SendToKey.class),
  @JsonSubTypes.Type(name = "step", value = ScriptOperation.Step.class),
  @JsonSubTypes.Type(name = "startChild", value = ScriptOperation.StartChild.class),
})
public sealed interface ScriptOperation {
  /** Returns the operation's entry in the results. */
  ObjectNode execute(WorkflowContext context);

  private static ObjectNode createResult() {
    return JsonNodeFactory.instance.objectNode();
  }

  /**
   * Waits for one event, and answers it with {@code reply}. A payload that is not JSON appears in
   * the result as a string.
   */
  record Wait(
      String name,
      @Nullable Long timeoutMs,
      @Nullable Boolean closeOnTimeout,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable JsonNode reply)
      implements ScriptOperation {
    private static final ObjectReader JSON_READER =
        JacksonCodec.createMapperBuilder().build().readerFor(JsonNode.class);

    @Override
    public ObjectNode execute(WorkflowContext context) {
      var options =
          new WaitOptions(
              timeoutMs == null ? null : Duration.ofMillis(timeoutMs),
              null,
              Boolean.TRUE.equals(closeOnTimeout));
      if (!(context.waitFor(EventKey.of(name, byte[].class), options)
          instanceof Received<byte[]> event)) {
        return createResult().put("type", "timeout");
      }
      if (reply != null && !reply.isNull()) {
        event.reply(reply);
      }
      return createResult()
          .put("type", "event")
          .put("sequence", event.sequence())
          .set("payload", parsePayload(event.payload()));
    }

    /** {@link Received#payloadAs} would make a dead letter of a payload that is not JSON. */
    private static JsonNode parsePayload(byte[] payload) {
      try {
        return JSON_READER.readValue(payload);
      } catch (IOException e) {
        return TextNode.valueOf(new String(payload, UTF_8));
      }
    }
  }

  /** Gives the run a label. */
  record SetLabel(String name, String value) implements ScriptOperation {
    @Override
    public ObjectNode execute(WorkflowContext context) {
      context.setLabel(name, value);
      return createResult();
    }
  }

  /** Refuses an event name from {@code time} on, in milliseconds since the epoch. */
  record CloseEventAt(String name, long time) implements ScriptOperation {
    @Override
    public ObjectNode execute(WorkflowContext context) {
      context.closeEventAt(EventKey.of(name, byte[].class), Instant.ofEpochMilli(time));
      return createResult();
    }
  }

  /** Calls {@link WorkflowContext#claimKey}. */
  record ClaimKey(String key) implements ScriptOperation {
    @Override
    public ObjectNode execute(WorkflowContext context) {
      context.claimKey(key);
      return createResult();
    }
  }

  /** Calls {@link WorkflowContext#subscribe}. */
  record Subscribe(String key) implements ScriptOperation {
    @Override
    public ObjectNode execute(WorkflowContext context) {
      context.subscribe(key);
      return createResult();
    }
  }

  /** Calls {@link WorkflowContext#releaseKey}. */
  record ReleaseKey(String key) implements ScriptOperation {
    @Override
    public ObjectNode execute(WorkflowContext context) {
      context.releaseKey(key);
      return createResult();
    }
  }

  /** Sends {@code payload} to a key. The result has the code of a refusal. */
  record SendToKey(String key, String name, JsonNode payload, @Nullable Boolean buffer)
      implements ScriptOperation {
    @Override
    public ObjectNode execute(WorkflowContext context) {
      try {
        context.sendToKey(
            key,
            EventKey.of(name, JsonNode.class),
            payload,
            Boolean.TRUE.equals(buffer) ? IfUnclaimed.BUFFER : IfUnclaimed.REFUSE);
        return createResult();
      } catch (SendRefusedException e) {
        return createResult().put("refusal", e.code());
      }
    }
  }

  /** Executes a step, which fails for good before the wall time {@code failUntil}. */
  record Step(
      String name,
      @Nullable Long failUntil,
      StepOptions.@Nullable RateLimit rateLimit,
      StepOptions.@Nullable ConcurrencyLimit concurrencyLimit)
      implements ScriptOperation {
    record Result(String idempotencyKey, long startedAt) {}

    /** Creates a step without limits. */
    public Step(String name, @Nullable Long failUntil) {
      this(name, failUntil, null, null);
    }

    @Override
    public ObjectNode execute(WorkflowContext context) {
      StepOptions options = StepOptions.DEFAULT;
      if (rateLimit != null) {
        options = options.withRateLimit(rateLimit.name(), rateLimit.perSecond());
      }
      if (concurrencyLimit != null) {
        options = options.withConcurrencyLimit(concurrencyLimit.name(), concurrencyLimit.count());
      }
      Result result =
          context.step(
              name,
              Result.class,
              options,
              step -> {
                long startedAt = System.currentTimeMillis();
                if (failUntil != null && startedAt < failUntil) {
                  throw new TerminalException("The step started before failUntil " + failUntil);
                }
                return new Result(step.idempotencyKey(), startedAt);
              });
      return createResult()
          .put("idempotencyKey", result.idempotencyKey())
          .put("startedAt", result.startedAt());
    }
  }

  /**
   * Starts another script as a child, and does not wait for it. The policy's name may have any
   * case.
   */
  record StartChild(
      String runId, ScriptWorkflow.@Nullable Input input, @Nullable String parentClosePolicy)
      implements ScriptOperation {
    @Override
    public ObjectNode execute(WorkflowContext context) {
      var request = new ChildRequest(runId, ScriptWorkflow.NAME, input);
      if (parentClosePolicy != null) {
        request =
            request.withParentClosePolicy(
                ParentClosePolicy.valueOf(parentClosePolicy.toUpperCase(Locale.ROOT)));
      }
      context.startChild(request, ScriptWorkflow.Result.class);
      return createResult();
    }
  }
}
