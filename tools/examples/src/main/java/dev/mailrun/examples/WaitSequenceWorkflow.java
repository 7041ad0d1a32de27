package dev.mailrun.examples;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.TimedOut;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Performs the waits of its input in order and returns their outcomes, for black-box tests. */
public final class WaitSequenceWorkflow
    implements Workflow<WaitSequenceWorkflow.Input, WaitSequenceWorkflow.Result> {
  public static final String NAME = "wait-sequence";

  /** A missing list counts as empty. */
  public record Input(@Nullable List<Wait> waits) {}

  /** One wait, with {@code timeoutMs}, a {@code deadline} in epoch milliseconds, or neither. */
  public record Wait(
      String name,
      @Nullable Long timeoutMs,
      @Nullable Long deadline,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean closeOnTimeout) {}

  /** Has one outcome for each wait. */
  public record Result(List<Outcome> outcomes) {}

  /** The {@code type} is "event", with the other two fields, or "timeout". */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Outcome(String type, @Nullable Long sequence, @Nullable String referenceId) {}

  @Override
  public Result run(WorkflowContext context, @Nullable Input input) {
    List<Outcome> outcomes = new ArrayList<>();
    if (input != null && input.waits() != null) {
      for (Wait wait : input.waits()) {
        outcomes.add(performWait(context, wait));
      }
    }
    return new Result(outcomes);
  }

  private static Outcome performWait(WorkflowContext context, @Nullable Wait wait) {
    if (wait == null || wait.name() == null) {
      throw new TerminalException("each element of waits needs a name");
    }
    EventKey<byte[]> key;
    WaitOptions options;
    try {
      key = EventKey.of(wait.name(), byte[].class);
      options =
          new WaitOptions(
              wait.timeoutMs() == null ? null : Duration.ofMillis(wait.timeoutMs()),
              wait.deadline() == null ? null : Instant.ofEpochMilli(wait.deadline()),
              wait.closeOnTimeout());
    } catch (IllegalArgumentException e) {
      throw new TerminalException("invalid wait: " + e.getMessage(), e);
    }
    return switch (context.waitFor(key, options)) {
      case Received<byte[]> event ->
          new Outcome("event", event.sequence(), event.referenceId().value());
      case TimedOut<byte[]> timeout -> new Outcome("timeout", null, null);
    };
  }
}
