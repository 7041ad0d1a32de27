package dev.mailrun.sdk;

import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.MailboxEvent;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An event in the mailbox of a run.
 *
 * @param payload empty in listings, and once the history retention has removed it
 * @param deadLetter present if the state is {@link State#DEAD_LETTER}
 * @param key present if the event was sent to a key
 * @param headers empty unless {@code payload} is present
 */
public record EventInfo(
    long sequence,
    String name,
    String referenceId,
    Instant acceptedAt,
    State state,
    Optional<EncodedValue> payload,
    Optional<DeadLetterStatus> deadLetter,
    Optional<String> key,
    Map<String, String> headers) {

  /** Describes an event that was sent by run ID. */
  public EventInfo(
      long sequence,
      String name,
      String referenceId,
      Instant acceptedAt,
      State state,
      Optional<EncodedValue> payload,
      Optional<DeadLetterStatus> deadLetter) {
    this(
        sequence,
        name,
        referenceId,
        acceptedAt,
        state,
        payload,
        deadLetter,
        Optional.empty(),
        Map.of());
  }

  /** What has happened to an event. */
  public enum State {
    UNREAD,
    READ,
    DEAD_LETTER,
    FORWARDED,
    DISCARDED
  }

  static EventInfo fromProto(MailboxEvent event) {
    State state =
        switch (event.getState()) {
          case EVENT_STATE_UNREAD -> State.UNREAD;
          case EVENT_STATE_DEAD_LETTER -> State.DEAD_LETTER;
          case EVENT_STATE_FORWARDED -> State.FORWARDED;
          case EVENT_STATE_DISCARDED -> State.DISCARDED;
          // An event in a history has no state field.
          case EVENT_STATE_READ, EVENT_STATE_UNSPECIFIED, UNRECOGNIZED -> State.READ;
        };
    return new EventInfo(
        event.getSequence(),
        event.getName(),
        event.getReferenceId(),
        Instant.ofEpochMilli(event.getAcceptedAt()),
        state,
        EncodedValue.fromProto(event.hasPayload(), event.getPayload()),
        DeadLetterStatus.fromProto(event),
        Optional.of(event.getKey()).filter(key -> !key.isEmpty()),
        HeaderMaps.getHeaders(event.getPayload()));
  }

  static List<EventInfo> fromProtos(List<MailboxEvent> events) {
    return events.stream().map(EventInfo::fromProto).toList();
  }
}
