package dev.mailrun.sdk.workflow;

/**
 * A fact about a run of an earlier release that its history does not record. A run whose replay
 * depends on one parks, and names it. See {@link WorkflowDefinition#withAssumption}.
 */
public enum ReplayAssumption {
  /**
   * The run's last worker before the upgrade had the SDK of 0.1.0. For a restored run, that is its
   * last worker in the backup's cluster.
   */
  LAST_WORKER_WAS_0_1_0,

  /** The run's last worker before the upgrade had the SDK of 0.2.0. */
  LAST_WORKER_WAS_0_2_0,

  /**
   * A value that does not fit its type did not fit under 0.1.0 either, and the handler caught that.
   */
  TYPES_UNCHANGED_SINCE_0_1_0,

  /**
   * The run's last worker already had each {@code loop} and {@code scope} that the handler is in.
   */
  LOOPS_UNCHANGED,

  /** The run's last worker had no {@code loop} or {@code scope} around the step that it was in. */
  LOOPS_ADDED,

  /**
   * The handler depends on no value that the application has decoded outside of its run, and that
   * the run's earlier release decoded differently.
   */
  NO_SHARED_VALUES
}
