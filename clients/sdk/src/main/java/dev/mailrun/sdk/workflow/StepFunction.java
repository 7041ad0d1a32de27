package dev.mailrun.sdk.workflow;

/**
 * The body of a step that has a result.
 *
 * @param <T> the result type
 */
@FunctionalInterface
public interface StepFunction<T> {
  /**
   * Performs one attempt.
   *
   * @throws TerminalException to fail the step without another attempt
   * @throws Exception to retry as the step's {@link StepOptions} permit
   */
  T execute(StepContext step) throws Exception;
}
