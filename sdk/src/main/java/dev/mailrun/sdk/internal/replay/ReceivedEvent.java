package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.workflow.Received;
import java.time.Instant;

/** A view of a recorded event. */
record ReceivedEvent<T>(MailboxEvent event, Class<? extends T> type) implements Received<T> {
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
  public Instant acceptedAt() {
    return Instant.ofEpochMilli(event.getAcceptedAt());
  }

  @Override
  public T payload() {
    return payloadAs(type);
  }

  @Override
  public <U> U payloadAs(Class<U> payloadType) {
    return Payloads.decode(event.getPayload(), payloadType);
  }

  @Override
  public String toString() {
    return "Received[name=" + name() + ", sequence=" + sequence() + "]";
  }
}
