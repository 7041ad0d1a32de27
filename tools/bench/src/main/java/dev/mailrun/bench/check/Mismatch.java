package dev.mailrun.bench.check;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The state of a run differs from what its acknowledged sends imply. */
final class Mismatch extends Exception {
  private static final long serialVersionUID = 1;

  private enum Kind {
    WRONG_ANSWER,
    PENDING,
    EXPIRED
  }

  private final Kind kind;

  private Mismatch(String message, Kind kind) {
    super(message, null, false, false);
    this.kind = kind;
  }

  static Mismatch createWrongAnswer(String message) {
    return new Mismatch(message, Kind.WRONG_ANSWER);
  }

  /** A handler has not caught up yet. */
  static Mismatch createPending(String message) {
    return new Mismatch(message, Kind.PENDING);
  }

  /** The run is missing, and its retention may have ended. */
  static Mismatch createExpired(String message) {
    return new Mismatch(message, Kind.EXPIRED);
  }

  static void requireEqual(String name, @Nullable Object actual, @Nullable Object expected)
      throws Mismatch {
    if (!Objects.equals(actual, expected)) {
      throw createWrongAnswer(name + " is " + actual + ", expected " + expected);
    }
  }

  boolean isTemporary() {
    return kind == Kind.PENDING;
  }

  boolean isExpired() {
    return kind == Kind.EXPIRED;
  }
}
