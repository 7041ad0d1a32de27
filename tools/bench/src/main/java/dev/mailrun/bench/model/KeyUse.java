package dev.mailrun.bench.model;

import java.util.Locale;

/** What the shipments of a benchmark do with keys. */
public enum KeyUse {
  NONE,
  /** Each claims a key, but gets its events by run ID. This separates the cost of the claims. */
  CLAIM,
  /** Each claims a key, and gets its events by that key. */
  SEND;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
