package dev.mailrun.engine;

import java.util.HexFormat;

/** Derives identifiers from replicated state, so that every replica computes the same ones. */
final class Identifiers {
  private static final int START_COUNT_BITS = 20;
  private static final String FOLLOW_UP_INFIX = ":follow-up:";

  /** Leaves room for the infix and the instance ID at four bytes per code point. */
  private static final int MAX_FOLLOW_UP_PREFIX_CODE_POINTS = 120;

  private Identifiers() {}

  /**
   * Returns a non-zero instance ID. A partition's start count grows with each run and its log time
   * never decreases, so two runs with one run ID get different values.
   */
  static long computeInstanceId(String runId, long logTime, long startedRunCount) {
    long hash = 0xCBF29CE484222325L;
    for (int index = 0; index < runId.length(); index++) {
      hash = (hash ^ runId.charAt(index)) * 0x100000001B3L;
    }
    return mixToNonZero(mixToNonZero(hash) + (logTime << START_COUNT_BITS) + startedRunCount);
  }

  static long computeDeliveryToken(long instanceId, long deliveryId) {
    return mixToNonZero(instanceId + deliveryId);
  }

  static String formatDeliveryReferenceId(long instanceId, long deliveryId) {
    return "mailrun:" + HexFormat.of().toHexDigits(instanceId) + ":" + deliveryId;
  }

  static String formatFollowUpRunId(String runId, long instanceId) {
    int codePointCount =
        Math.min(runId.codePointCount(0, runId.length()), MAX_FOLLOW_UP_PREFIX_CODE_POINTS);
    return runId.substring(0, runId.offsetByCodePoints(0, codePointCount))
        + FOLLOW_UP_INFIX
        + HexFormat.of().toHexDigits(instanceId);
  }

  /** The SplitMix64 finalizer, a bijection, with 0 replaced because it means "absent". */
  private static long mixToNonZero(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    mixed ^= mixed >>> 31;
    return mixed == 0 ? 1 : mixed;
  }
}
