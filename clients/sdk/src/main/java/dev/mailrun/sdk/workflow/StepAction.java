package dev.mailrun.sdk.workflow;

/** The body of a step that has no result. */
@FunctionalInterface
public interface StepAction {
  /** Performs one attempt. Exceptions have the same effect as in {@link StepFunction#execute}. */
  void execute(StepContext step) throws Exception;
}
