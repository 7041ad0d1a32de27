package dev.mailrun.sdk.workflow;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.TypeToken;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An event that the run has read. The payload is decoded on demand, so a replay does not pay for
 * payloads that only steps use.
 *
 * @param <T> the payload type
 */
public non-sealed interface Received<T> extends WaitOutcome<T> {
  /** Returns the event name. */
  String name();

  /** Returns the index in the run's mailbox, from 1. */
  long sequence();

  /** Returns the reference ID of the send. */
  ReferenceId referenceId();

  /** Returns the key to which the event was sent, or nothing if it was sent by run ID. */
  default Optional<String> key() {
    return Optional.empty();
  }

  /** Returns the headers of the send that was accepted. */
  default Map<String, String> headers() {
    return Map.of();
  }

  /** Returns the cluster time at which the send was accepted. */
  Instant acceptedAt();

  /**
   * Decodes the payload as the type of its {@link EventKey}. Each call decodes a new value. If a
   * replay cannot decode what an earlier execution decoded, the run parks.
   *
   * @throws PayloadDecodeException if the payload is empty, null or not a value of the type. A
   *     caught error is recorded, is thrown on every replay, and makes the event a dead letter
   */
  T payload();

  /**
   * Decodes the payload as {@code type}; {@code byte[].class} gives the bytes that were sent.
   *
   * @throws PayloadDecodeException if the bytes are not a value of {@code type}
   */
  default <U> U payloadAs(Class<U> type) {
    return payloadAs(TypeToken.of(type));
  }

  /** Does the same as {@link #payloadAs(Class)} for a generic type. */
  <U> U payloadAs(TypeToken<U> type);

  /**
   * Answers the sender, who gets {@code value} once the handler's next wait, step or result has
   * made it durable. Only the first reply to an event counts. Like a call of the context, this
   * cannot be used inside a step. A value above 1 MiB parks the run.
   */
  void reply(@Nullable Object value);

  /** Returns whether the event has the name of {@code key}. */
  default boolean matches(EventKey<?> key) {
    return name().equals(key.name());
  }
}
