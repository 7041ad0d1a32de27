package dev.mailrun.sdk;

import java.util.UUID;

/**
 * Identifies one send within a run, across event names. A second send with the same reference ID
 * adds nothing. Use the ID that the source of the event assigned, such as a webhook's delivery ID.
 *
 * @param value 1 to 512 bytes of UTF-8, case-sensitive
 */
public record ReferenceId(String value) {
  public ReferenceId {
    Names.requireValid("referenceId", value);
  }

  public static ReferenceId of(String value) {
    return new ReferenceId(value);
  }

  /** Returns a new ID, for an event that has none of its own. */
  public static ReferenceId generate() {
    return new ReferenceId(UUID.randomUUID().toString());
  }

  @Override
  public String toString() {
    return value;
  }
}
