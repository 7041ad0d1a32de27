package dev.mailrun.engine.key;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.KeyRecord;
import dev.mailrun.engine.record.Run;

/**
 * Derives the due times of a key from the starts of its retention periods, the present policy and
 * the corrections of time. The due times only schedule work: each decision follows a new
 * derivation.
 */
public final class KeySchedule {
  private KeySchedule() {}

  /** Precedes the adjustment of {@code key} to rewinds. It does nothing for a run. */
  public static void prepareRewind(Run key, LogContext context) {
    if (key.isKey() && context.rules().expiresEachQueuedEvent()) {
      QueueScan.recordRewind(key, context);
    }
  }

  /** Updates the due times of {@code key}. It reads no item, and does nothing for a run. */
  public static void updateSchedule(Run key, LogContext context) {
    if (!key.isKey() || !context.rules().keepsReferencesWithHolders()) {
      return;
    }
    KeyRecord.Builder state = key.record.getKeyRecordBuilder();
    if (state.getHolderDueAt() != KeyRecords.IMMEDIATELY) {
      // Version 4 has set it for a holder that may still exist.
      state.clearHasHolderLeft();
    }
    if (state.getHolderRetentionStart() != 0 && !state.getHasHolderLeft()) {
      state.setHolderDueAt(computeHolderDueTime(state, context));
    }
    if (state.getReferencesRetentionStart() != 0) {
      state.setReferencesDueAt(context.computeExpiryTime(state.getReferencesRetentionStart()));
    }
    long resolvedAt = Math.max(key.record.getAcknowledgedAt(), key.record.getResentAt());
    if (resolvedAt != 0) {
      state.setKeptUntil(context.computeExpiryTime(resolvedAt));
    }
  }

  /**
   * Returns whether {@link #updateSchedule} makes {@code copy} due earlier. It changes the copy.
   */
  public static boolean isLate(Run copy, LogContext context) {
    var index = new KeyIndex();
    long storedTime = index.deriveDueTime(copy);
    prepareRewind(copy, context);
    updateSchedule(copy, context);
    return index.deriveDueTime(copy) < storedTime;
  }

  /**
   * Dead letters or pending deliveries can keep a holder beyond its retention. It is then asked at
   * doubling intervals of up to one retention.
   */
  private static long computeHolderDueTime(KeyRecord.Builder state, LogContext context) {
    long expiryTime = context.computeExpiryTime(state.getHolderRetentionStart());
    long answeredAt = state.getHolderAnsweredAt();
    return answeredAt < expiryTime
        ? expiryTime
        : context.computeExpiryTime(
            answeredAt,
            Math.min(answeredAt - expiryTime + 1, context.policy().getRunRetentionMs()));
  }

  /** Records that the holder exists now. {@code closedAt} is 0 if it is open. */
  static void recordHolderExists(KeyRecord.Builder state, long closedAt, LogContext context) {
    if (context.rules().keepsReferencesWithHolders()) {
      state
          .setHolderRetentionStart(closedAt == 0 ? context.now() : closedAt)
          .setHolderAnsweredAt(context.now());
    }
  }
}
