package dev.mailrun.sdk.internal.migration;

import static dev.mailrun.sdk.workflow.ReplayAssumption.UNKNOWN_SENDERS_WERE_0_3_0;
import static dev.mailrun.sdk.workflow.ReplayAssumption.UNKNOWN_SENDERS_WERE_CURRENT;

import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.internal.codec.CodecRules;
import dev.mailrun.sdk.internal.codec.ReleaseComparison;
import dev.mailrun.sdk.internal.codec.ThreadRules;
import dev.mailrun.sdk.workflow.ReplayAssumption;
import java.util.Set;
import java.util.function.Function;

/**
 * Decodes a payload with {@code codec_unknown}, which is in the form of either 0.3.0 or this
 * release. The outcome depends only on the payload, the type and the assumptions, so every replay
 * repeats it.
 *
 * @param currentRules the rules of this release for the run
 * @param decoder decodes a payload as {@code type} with the rules of the calling thread
 */
public record UnknownSenderDecoder<T>(
    PayloadCodec codec,
    TypeToken<T> type,
    CodecRules currentRules,
    Function<Payload, T> decoder,
    Set<ReplayAssumption> assumptions) {
  /**
   * Returns the only value that the sender can have meant.
   *
   * @throws AmbiguousHistoryException if the outcome depends on the sender's release
   * @throws PayloadDecodeException if the payload is no value of the type
   */
  public T decode(Payload payload) {
    if (assumptions.contains(UNKNOWN_SENDERS_WERE_CURRENT)) {
      return ThreadRules.callWithRules(currentRules, () -> decoder.apply(payload));
    }
    var comparison =
        new ReleaseComparison<>(codec, type, EarlierRules.SECOND_STRICT, currentRules, decoder);
    return comparison.decode(
        payload,
        ambiguous -> {
          checkAssumption();
          return comparison.decodeAsEarlier(ambiguous);
        });
  }

  private void checkAssumption() {
    if (!assumptions.contains(UNKNOWN_SENDERS_WERE_0_3_0)) {
      throw new AmbiguousHistoryException(
          "the SDK of 0.3.0 and this one map "
              + type
              + " to JSON differently, and the sender of an event or input of that type is unknown",
          UNKNOWN_SENDERS_WERE_0_3_0,
          UNKNOWN_SENDERS_WERE_CURRENT);
    }
  }
}
