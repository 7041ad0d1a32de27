package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.WaitEntry;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.WaitOptions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Waits for keys among which some may be the {@link ChildRun#outcomeKey} of a child. */
record OutcomeWaits(HistoryCursor cursor, WaitRunner waits, RunMessenger messenger) {
  /** A view of a child's outcome. */
  record ReceivedOutcome<T>(
      RunMessenger.Child<?> child, Received<T> event, TypeToken<? extends T> type)
      implements Received<T> {
    @Override
    public String name() {
      return event.name();
    }

    @Override
    public long sequence() {
      return event.sequence();
    }

    @Override
    public ReferenceId referenceId() {
      return event.referenceId();
    }

    @Override
    public Instant acceptedAt() {
      return event.acceptedAt();
    }

    @Override
    public T payload() {
      return payloadAs(type);
    }

    @Override
    public <U> U payloadAs(TypeToken<U> payloadType) {
      return child.awaitResultAs(payloadType);
    }

    /** The child has closed, so nobody awaits a reply. */
    @Override
    public void reply(@Nullable Object value) {}

    @Override
    public String toString() {
      return event.toString();
    }
  }

  /** Like {@link WaitRunner#await}, but returns only outcomes of the children of {@code keys}. */
  WaitEntry await(
      List<? extends EventKey<?>> keys, List<String> names, int maxEvents, WaitOptions options) {
    if (!messenger.hasOutcomeKeys()) {
      return waits.await(names, maxEvents, options);
    }
    // As every call of the context, this throws inside a step or during an unwind.
    var unused = cursor.peek();
    Map<String, RunMessenger.Child<?>> childrenByName = new LinkedHashMap<>();
    List<String> openNames = new ArrayList<>();
    for (EventKey<?> key : keys) {
      RunMessenger.Child<?> child = messenger.findChild(key);
      if (child != null) {
        childrenByName.put(key.name(), child);
      }
      if (child == null || !child.hasClaim()) {
        openNames.add(key.name());
      }
    }
    WaitEntry.Builder known = WaitEntry.newBuilder();
    for (RunMessenger.Child<?> child : childrenByName.values()) {
      // A wait for another child with the same run ID may have read the outcome.
      if (known.getEventsCount() < maxEvents
          && (openNames.isEmpty() || (!child.hasClaim() && child.claimOutcome()))) {
        known.addEvents(child.awaitOutcome());
      }
    }
    return known.getEventsCount() > 0
        ? known.build()
        : awaitOwnEvents(childrenByName, openNames, maxEvents, options);
  }

  /**
   * Repeats the wait, with its first deadline, after outcomes of other children with the same run
   * IDs.
   */
  private WaitEntry awaitOwnEvents(
      Map<String, RunMessenger.Child<?>> childrenByName,
      List<String> names,
      int maxEvents,
      WaitOptions options) {
    WaitOptions nextOptions = options;
    while (true) {
      WaitEntry wait = waits.await(names, maxEvents, nextOptions);
      WaitEntry.Builder own = wait.toBuilder().clearEvents();
      for (MailboxEvent event : wait.getEventsList()) {
        RunMessenger.Child<?> child = childrenByName.get(event.getName());
        if (child == null || child.offerOutcome(event)) {
          own.addEvents(event);
        }
      }
      if (own.getEventsCount() > 0 || wait.getEventsCount() == 0) {
        return own.build();
      }
      if (wait.hasDeadline()) {
        Instant deadline =
            Instant.ofEpochMilli(wait.getDeadline()).plusMillis(wait.getPostponedMs());
        nextOptions = new WaitOptions(null, deadline, options.closesOnTimeout());
      }
    }
  }
}
