package dev.mailrun.engine.query;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;

/** Reads one event with its payload. */
public final class GetEventHandler implements RunQueryHandler {
  @Override
  public boolean appliesToKeys() {
    return true;
  }

  @Override
  public void answerQuery(Run run, Query query, LogContext context, QueryResult.Builder result) {
    long sequence = query.getGetEvent().getSequence();
    if (sequence < 1 || sequence > run.mailbox.getEventCount()) {
      RunQueries.setEventNotFound(result, sequence);
    } else {
      StoredEvent event = run.mailbox.getEvent(sequence);
      MailboxEvent.Builder description = RunQueries.describeEvent(run, sequence, event, true);
      if (description.hasPayload()
          && context.rules().storesCodecMarks()
          && sequence <= run.mailbox.getUnmarkedEventCount()) {
        description.getPayloadBuilder().setCodecUnknown(true);
      }
      RunQueries.addUnmarkedEventCount(result, run, context);
      result.addEvents(description);
    }
  }
}
