package dev.mailrun.examples;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Performs the operations of its input in order and returns their results, for black-box tests. */
public final class ScriptWorkflow implements Workflow<ScriptWorkflow.Input, ScriptWorkflow.Result> {
  public static final String NAME = "script";

  /** A missing list counts as empty. */
  public record Input(@Nullable List<ScriptOperation> operations) {}

  /** Has one JSON object for each operation. */
  public record Result(List<JsonNode> results) {}

  @Override
  public Result run(WorkflowContext context, @Nullable Input input) {
    List<JsonNode> results = new ArrayList<>();
    if (input != null && input.operations() != null) {
      for (ScriptOperation operation : input.operations()) {
        results.add(executeOperation(context, operation));
      }
    }
    return new Result(results);
  }

  private static JsonNode executeOperation(
      WorkflowContext context, @Nullable ScriptOperation operation) {
    if (operation == null) {
      throw new TerminalException("An element of operations is null");
    }
    try {
      return operation.execute(context);
    } catch (IllegalArgumentException e) {
      throw new TerminalException("Invalid operation: " + e.getMessage(), e);
    }
  }
}
