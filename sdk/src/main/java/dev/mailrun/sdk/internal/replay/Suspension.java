package dev.mailrun.sdk.internal.replay;

/** Unwinds a handler. It has no stack trace and no mutable state, so one instance serves all. */
final class Suspension extends Error {
  private static final long serialVersionUID = 1;

  @SuppressWarnings("StaticAssignmentOfThrowable")
  static final Suspension INSTANCE = new Suspension();

  private Suspension() {
    super("the workflow handler is suspending; do not catch this error", null, false, false);
  }
}
