package dev.mailrun.sdk.workflow;

import dev.mailrun.sdk.Names;
import dev.mailrun.sdk.TypeToken;

/**
 * One element of {@link WorkflowContext#parallel}.
 *
 * @param <T> the result type
 */
public record Step<T>(
    String name, TypeToken<T> resultType, StepOptions options, StepFunction<T> function) {
  /** Validates {@code name}. */
  public Step {
    Names.requireValid("step name", name);
  }

  /** Creates a step whose result type is a class. */
  public Step(String name, Class<T> resultType, StepOptions options, StepFunction<T> function) {
    this(name, TypeToken.of(resultType), options, function);
  }

  /** Creates a step with a generic result type and {@link StepOptions#DEFAULT}. */
  public static <T> Step<T> of(String name, TypeToken<T> resultType, StepFunction<T> function) {
    return new Step<>(name, resultType, StepOptions.DEFAULT, function);
  }

  /** Creates a step with {@link StepOptions#DEFAULT}. */
  public static <T> Step<T> of(String name, Class<T> resultType, StepFunction<T> function) {
    return new Step<>(name, resultType, StepOptions.DEFAULT, function);
  }
}
