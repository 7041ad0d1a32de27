package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.ScopeRecord;
import dev.mailrun.protocol.WaitEntry;
import java.util.Map;

/** The headers that a handler passes on to its steps, sends and children. */
final class HeaderTracker implements ScopedState {
  private final Map<String, String> startHeaders;
  private Map<String, String> eventHeaders = Map.of();

  HeaderTracker(Payload input) {
    startHeaders = HeaderMaps.getHeaders(input);
  }

  Map<String, String> getStartHeaders() {
    return startHeaders;
  }

  /** Returns those of the last event that a wait has returned, or if it had none, of the start. */
  Map<String, String> getCurrentHeaders() {
    return eventHeaders.isEmpty() ? startHeaders : eventHeaders;
  }

  Payload addToPayload(Payload payload) {
    return HeaderMaps.addToPayload(payload, getCurrentHeaders());
  }

  /** The outcome of a child continues the work that started it, so it changes nothing. */
  void addWait(WaitEntry wait) {
    for (int index = wait.getEventsCount() - 1; index >= 0; index--) {
      MailboxEvent event = wait.getEvents(index);
      if (!event.getName().startsWith(Limits.CHILD_EVENT_PREFIX)) {
        eventHeaders = HeaderMaps.getHeaders(event.getPayload());
        return;
      }
    }
  }

  @Override
  public void saveState(ScopeRecord.Builder scope) {
    if (!eventHeaders.isEmpty()) {
      scope.getEventHeadersBuilder().putAllValues(eventHeaders);
    }
  }

  @Override
  public void restoreState(ScopeRecord scope) {
    eventHeaders = scope.hasEventHeaders() ? scope.getEventHeaders().getValuesMap() : Map.of();
  }
}
