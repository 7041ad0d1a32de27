package dev.mailrun.sdk.workflow;

import java.util.Map;

/** Describes one attempt of a step. */
public interface StepContext {
  /** Returns the ID of the step's run. */
  String runId();

  /** Returns the workflow of the step's run. */
  String workflow();

  /** Returns the name that the handler has given the step. */
  String stepName();

  /**
   * Returns the headers of the last event that a wait has returned, or if it had none, those of the
   * run's start.
   */
  Map<String, String> headers();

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
