package dev.mailrun.sdk.workflow;

/**
 * A fact about a run or a sender of an earlier release that its history does not record. A run
 * whose replay depends on one parks, and names it. See {@link WorkflowDefinition#withAssumption}.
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
   * The handler depends on no value that the application has decoded outside of its run or in a
   * step, and that two releases decode differently.
   */
  NO_SHARED_VALUES,

  /**
   * The run's events and input with an unknown sender were encoded by an SDK before 0.4.0, which
   * ignores the annotations of Jackson 3. A sender is known if it is of 0.4.0 or later, and reached
   * a cluster at state machine version 4.
   */
  UNKNOWN_SENDERS_WERE_0_3_0,

  /**
   * The run's events and input with an unknown sender are in the form that their classes declare,
   * as an HTTP caller or an SDK from 0.4.0 writes them.
   */
  UNKNOWN_SENDERS_WERE_CURRENT
}
