package dev.mailrun.sdk;

import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.QueryResult;
import java.util.List;

/** Sets {@code codec_unknown} on the events and inputs that were stored before version 4. */
final class UnmarkedPayloads {
  private UnmarkedPayloads() {}

  static QueryResult markPayloads(QueryResult result) {
    boolean precedesVersion4 = !result.hasUnmarkedEventCount();
    long lastSequence = precedesVersion4 ? Long.MAX_VALUE : result.getUnmarkedEventCount();
    if (lastSequence == 0) {
      return result;
    }
    QueryResult.Builder marked = result.toBuilder();
    if (precedesVersion4 && result.getRun().hasInput()) {
      marked.getRunBuilder().getInputBuilder().setCodecUnknown(true);
    }
    markEvents(marked.getEventsBuilderList(), lastSequence);
    for (HistoryEntry.Builder entry : marked.getHistoryBuilderList()) {
      if (entry.hasWait()) {
        markEvents(entry.getWaitBuilder().getEventsBuilderList(), lastSequence);
      } else if (entry.hasCloseMailbox()) {
        markEvents(entry.getCloseMailboxBuilder().getEventsBuilderList(), lastSequence);
      }
    }
    return marked.build();
  }

  private static void markEvents(List<MailboxEvent.Builder> events, long lastSequence) {
    for (MailboxEvent.Builder event : events) {
      if (event.hasPayload() && event.getSequence() <= lastSequence) {
        event.getPayloadBuilder().setCodecUnknown(true);
      }
    }
  }
}
