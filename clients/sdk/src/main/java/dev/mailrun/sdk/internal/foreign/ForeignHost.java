package dev.mailrun.sdk.internal.foreign;

/** The process that executes the code of a worker's {@link ForeignHandler}s. */
@FunctionalInterface
public interface ForeignHost {
  /**
   * Returns at once, and runs {@code onAnswer} on any thread when the process has executed code.
   * The worker sends no further ping until then.
   */
  void ping(Runnable onAnswer);
}
