package dev.mailrun.sdk;

import dev.mailrun.protocol.ResetDescription;
import java.time.Instant;

/**
 * A reset of a run, or a resume that gave its failed step new attempts.
 *
 * @param number counts from 1, for {@link MailrunClient#readDiscardedHistory}
 * @param position the first discarded history position
 * @param failure the failure that was withdrawn, without its stack trace
 */
public record ResetInfo(
    int number,
    Instant resetAt,
    int position,
    int discardedCount,
    boolean forced,
    boolean newIdempotencyKeys,
    FailureInfo failure) {
  static ResetInfo fromProto(ResetDescription reset) {
    return new ResetInfo(
        reset.getNumber(),
        Instant.ofEpochMilli(reset.getResetAt()),
        reset.getPosition(),
        reset.getDiscardedCount(),
        reset.getForced(),
        reset.getNewIdempotencyKeys(),
        FailureInfo.fromProto(true, reset.getFailure()).orElseThrow());
  }
}
