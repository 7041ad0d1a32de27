package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.workflow.Received;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A view of a recorded event. */
record ReceivedEvent<T>(
    EventDecoder decoder,
    MailboxEvent event,
    TypeToken<? extends T> type,
    EventDecoder.Source source)
    implements Received<T> {
  ReceivedEvent(EventDecoder decoder, MailboxEvent event, TypeToken<? extends T> type) {
    this(decoder, event, type, decoder.createSource(event, type));
  }

  @Override
  public String name() {
    return event.getName();
  }

  @Override
  public long sequence() {
    return event.getSequence();
  }

  @Override
  public ReferenceId referenceId() {
    return ReferenceId.of(event.getReferenceId());
  }

  @Override
  public Optional<String> key() {
    return Optional.of(event.getKey()).filter(key -> !key.isEmpty());
  }

  @Override
  public Map<String, String> headers() {
    return HeaderMaps.getHeaders(event.getPayload());
  }

  @Override
  public Instant acceptedAt() {
    return Instant.ofEpochMilli(event.getAcceptedAt());
  }

  @Override
  public T payload() {
    return payloadAs(type);
  }

  @Override
  public <U> U payloadAs(TypeToken<U> payloadType) {
    return decoder.decodeEvent(source, payloadType, payloadType.equals(type));
  }

  @Override
  public void reply(@Nullable Object value) {
    ValueConverter values = decoder.getValues();
    new MarkerRecorder(values.cursor()).recordReply(event, () -> values.encodeReply(value));
  }

  @Override
  public String toString() {
    return "Received[name=" + name() + ", sequence=" + sequence() + "]";
  }
}
