package dev.mailrun.sdk.workflow;

import dev.mailrun.sdk.Names;

/**
 * One element of {@link WorkflowContext#parallel}.
 *
 * @param <T> the result type
 */
public record Step<T>(
    String name, Class<T> resultType, StepOptions options, StepFunction<T> function) {
  /** Validates {@code name}. */
  public Step {
    Names.requireValid("step name", name);
  }

  /** Creates a step with {@link StepOptions#DEFAULT}. */
  public static <T> Step<T> of(String name, Class<T> resultType, StepFunction<T> function) {
    return new Step<>(name, resultType, StepOptions.DEFAULT, function);
  }
}
