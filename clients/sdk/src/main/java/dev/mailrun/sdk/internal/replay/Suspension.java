package dev.mailrun.sdk.internal.replay;

/** Unwinds a handler. Each throw needs its own, because no throwable may suppress itself. */
final class Suspension extends Error {
  private static final long serialVersionUID = 1;

  Suspension() {
    super("the workflow handler is suspending; do not catch this error", null, false, false);
  }
}
