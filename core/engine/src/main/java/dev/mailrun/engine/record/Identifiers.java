package dev.mailrun.engine.record;

import dev.mailrun.protocol.OutboxReferenceIds;
import java.util.HexFormat;

/** Derives identifiers from replicated state, so that every replica computes the same ones. */
public final class Identifiers {
  private static final int START_COUNT_BITS = 20;
  private static final String FOLLOW_UP_INFIX = ":follow-up:";

  /** Leaves room for the infix and the instance ID at four bytes per code point. */
  private static final int MAX_FOLLOW_UP_PREFIX_CODE_POINTS = 120;

  /** Leaves room for the instance ID and the sequence at four bytes per code point. */
  private static final int MAX_RESEND_SUFFIX_CODE_POINTS = 110;

  private Identifiers() {}

  /**
   * Returns a non-zero instance ID. A partition's start count grows with each run and its log time
   * never decreases, so two runs with one run ID get different values.
   */
  public static long computeInstanceId(String runId, long logTime, long startedRunCount) {
    return mixToNonZero(hashRunId(runId) + (logTime << START_COUNT_BITS) + startedRunCount);
  }

  /**
   * Returns the non-zero instance ID of a run that the outbox of {@code sourceInstanceId} starts.
   *
   * @param number positive for a child, 0 for the follow-up run, and negative for a re-send
   */
  public static long deriveInstanceId(long sourceInstanceId, String runId, long number) {
    return mixToNonZero(mixToNonZero(mixToNonZero(sourceInstanceId) ^ hashRunId(runId)) + number);
  }

  public static long computeDeliveryToken(long instanceId, long deliveryId) {
    return mixToNonZero(instanceId + deliveryId);
  }

  public static String formatDeliveryReferenceId(long instanceId, long deliveryId) {
    return OutboxReferenceIds.formatPrefix(instanceId) + deliveryId;
  }

  public static String formatOutcomeReferenceId(long childInstanceId) {
    return OutboxReferenceIds.formatPrefix(childInstanceId) + "outcome";
  }

  public static String formatResendReferenceId(long instanceId, long sequence, String suffix) {
    return OutboxReferenceIds.formatPrefix(instanceId)
        + "resend:"
        + sequence
        + ":"
        + truncateText(suffix, MAX_RESEND_SUFFIX_CODE_POINTS);
  }

  public static boolean isResendReferenceId(String referenceId) {
    return OutboxReferenceIds.isReserved(referenceId)
        && referenceId.startsWith("resend:", OutboxReferenceIds.formatPrefix(0).length());
  }

  public static String formatFollowUpRunId(String runId, long instanceId) {
    return truncateText(runId, MAX_FOLLOW_UP_PREFIX_CODE_POINTS)
        + FOLLOW_UP_INFIX
        + HexFormat.of().toHexDigits(instanceId);
  }

  public static String truncateText(String text, int maxCodePointCount) {
    int codePointCount = Math.min(text.codePointCount(0, text.length()), maxCodePointCount);
    return text.substring(0, text.offsetByCodePoints(0, codePointCount));
  }

  private static long hashRunId(String runId) {
    long hash = 0xCBF29CE484222325L;
    for (int index = 0; index < runId.length(); index++) {
      hash = (hash ^ runId.charAt(index)) * 0x100000001B3L;
    }
    return mixToNonZero(hash);
  }

  /** The SplitMix64 finalizer, a bijection, with 0 replaced because it means "absent". */
  private static long mixToNonZero(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    mixed ^= mixed >>> 31;
    return mixed == 0 ? 1 : mixed;
  }
}
