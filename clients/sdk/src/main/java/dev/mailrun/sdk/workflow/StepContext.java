package dev.mailrun.sdk.workflow;

/** Describes one attempt of a step. */
public interface StepContext {
  /**
   * Returns a UUID string that is the same for all attempts of this step on all workers, and
   * differs for every other step, including those of a later run with the same ID.
   */
  String idempotencyKey();

  /** Returns 1 plus the number of recorded failures. An attempt lost in a crash is not counted. */
  int attempt();

  /** Returns whether the run's cancellation was requested. The step's result is still recorded. */
  boolean isCancellationRequested();

  /**
   * Returns whether the result of this attempt will be dropped: the run was terminated, the worker
   * lost the task, or the attempt timed out. The step's thread is also interrupted.
   */
  boolean isAborted();
}
