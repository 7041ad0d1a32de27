package dev.mailrun.sdk.internal.worker;

/** Is equal for a task that was released and the task with which its run comes back unchanged. */
record RunPosition(String runId, int historyLength) {
  RunPosition(ActiveTask task) {
    this(task.getTask().getRunId(), task.handler.getHistoryLength());
  }
}
