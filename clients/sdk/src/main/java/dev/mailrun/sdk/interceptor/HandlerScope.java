package dev.mailrun.sdk.interceptor;

/** One uninterrupted execution of a handler. It includes steps, but no wait and no commit. */
@FunctionalInterface
public interface HandlerScope {
  /**
   * Runs exactly once, on the thread that entered the scope. {@code outcome} is not yet durable, so
   * another execution may repeat it.
   */
  void exit(HandlerOutcome outcome);
}
