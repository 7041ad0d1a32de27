package dev.mailrun.sdk.internal.replay;

/** The task on whose behalf a handler executes. Both methods are called on the handler's thread. */
public interface TaskOwner {
  /** Returns false once the worker is known to have lost the task. No step starts after that. */
  boolean isOwned();

  /** Called exactly once for each start or resumption of a handler. */
  void onDecision(Decision decision);
}
