package dev.mailrun.bench.check;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The state of a run differs from what its acknowledged sends imply. */
final class Mismatch extends Exception {
  private static final long serialVersionUID = 1;

  private final boolean temporary;

  private Mismatch(String message, boolean temporary) {
    super(message, null, false, false);
    this.temporary = temporary;
  }

  static Mismatch createWrongAnswer(String message) {
    return new Mismatch(message, false);
  }

  /** A handler has not caught up yet. */
  static Mismatch createPending(String message) {
    return new Mismatch(message, true);
  }

  static void requireEqual(String name, @Nullable Object actual, @Nullable Object expected)
      throws Mismatch {
    if (!Objects.equals(actual, expected)) {
      throw createWrongAnswer(name + " is " + actual + ", expected " + expected);
    }
  }

  boolean isTemporary() {
    return temporary;
  }
}
