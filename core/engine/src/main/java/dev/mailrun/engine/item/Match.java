package dev.mailrun.engine.item;

/** The result of comparing a repeated request with what is stored of the first. */
public enum Match {
  EQUAL,
  DIFFERENT,
  /** What an earlier release kept of the first request is equal, but does not identify it. */
  UNKNOWN;

  public static Match fromEquality(boolean isEqual) {
    return isEqual ? EQUAL : DIFFERENT;
  }
}
