package dev.mailrun.sdk;

import dev.mailrun.protocol.QueryResult;
import dev.mailrun.sdk.internal.codec.Payloads;
import org.jspecify.annotations.Nullable;

/**
 * What a handler has answered to one event.
 *
 * @param value null unless {@code state} is {@link State#REPLIED}
 */
public record Reply<R>(State state, @Nullable R value) {
  /** Whether the event has a reply. */
  public enum State {
    /** The reply is durable. */
    REPLIED,
    /** No reply is known yet. */
    PENDING,
    /**
     * The run has closed without a reply or has refused the event, or no holder of its key gets it.
     */
    NONE,
    /** The reply has been removed with the history, or the whole run has. */
    EXPIRED
  }

  /** A query that has failed leaves the reply pending. */
  static <R> Reply<R> fromProto(QueryResult result, TypeToken<R> type, PayloadCodec codec) {
    return switch (result.getReplyState()) {
      case REPLY_STATE_REPLIED ->
          new Reply<>(
              State.REPLIED, Payloads.toEncodedValue(result.getReply()).decode(type, codec));
      case REPLY_STATE_NONE -> new Reply<>(State.NONE, null);
      case REPLY_STATE_EXPIRED -> new Reply<>(State.EXPIRED, null);
      case REPLY_STATE_PENDING, REPLY_STATE_UNSPECIFIED, UNRECOGNIZED ->
          new Reply<>(State.PENDING, null);
    };
  }
}
