package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.Task;

/** Identifies one history: a generation of one instance of a run ID. */
public record RunIdentity(
    String runId,
    long instanceId,
    int taskGeneration,
    String workflow,
    long startedAt,
    int resetCount,
    int keyResetNumber) {
  /** Returns the history that {@code task} extends. */
  public static RunIdentity of(Task task) {
    return new RunIdentity(
        task.getRunId(),
        task.getInstanceId(),
        task.getGeneration(),
        task.getWorkflow(),
        task.getStartedAt(),
        task.getResetCount(),
        task.getKeyResetNumber());
  }
}
