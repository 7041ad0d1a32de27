package dev.mailrun.sdk.interceptor;

/** Why a handler has stopped executing. */
public enum HandlerOutcome {
  /** It waits for an event, a time or a commit, or has given up its task. */
  SUSPENDED,
  COMPLETED,
  FAILED,
  CANCELLED,
  CONTINUED_AS_NEW,
  /** It has crashed or departed from its history. The task is retried, or the run parks. */
  TASK_FAILED
}
