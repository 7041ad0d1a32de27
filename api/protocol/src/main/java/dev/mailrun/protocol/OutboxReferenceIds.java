package dev.mailrun.protocol;

import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * The reference IDs of the events that a run's outbox sends. They start with the sender's instance
 * ID. Clients cannot use this form, or their event could make a delivery a duplicate.
 */
public final class OutboxReferenceIds {
  private static final String SCHEME = "mailrun:";
  private static final Pattern PREFIX = Pattern.compile(SCHEME + "[0-9a-f]{16}:");

  private OutboxReferenceIds() {}

  /** Returns the prefix of the reference IDs that derive from {@code instanceId}. */
  public static String formatPrefix(long instanceId) {
    return SCHEME + HexFormat.of().toHexDigits(instanceId) + ":";
  }

  public static boolean isReserved(String referenceId) {
    return referenceId.startsWith(SCHEME) && PREFIX.matcher(referenceId).lookingAt();
  }
}
