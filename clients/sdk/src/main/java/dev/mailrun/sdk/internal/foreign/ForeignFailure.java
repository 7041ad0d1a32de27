package dev.mailrun.sdk.internal.foreign;

/** A throwable that stands for an exception of another language, and is recorded as that one. */
public interface ForeignFailure {
  /**
   * The exception as its language describes it.
   *
   * @param parksRun whether it reports a value that its type cannot hold, which no retry changes
   */
  record Details(String type, String message, String stackTrace, boolean parksRun) {}

  Details getDetails();
}
