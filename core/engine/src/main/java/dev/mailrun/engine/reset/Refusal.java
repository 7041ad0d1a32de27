package dev.mailrun.engine.reset;

import static java.util.Objects.requireNonNull;

/** Ends the planning of a reset, which has changed nothing by then. */
final class Refusal extends Exception {
  private static final long serialVersionUID = 1;

  Refusal(String reason) {
    super(reason, null, false, false);
  }

  String getReason() {
    return requireNonNull(getMessage());
  }
}
