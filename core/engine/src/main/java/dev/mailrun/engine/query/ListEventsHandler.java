package dev.mailrun.engine.query;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.ListEvents;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;

/** Lists a page of the events of a run, without their payloads. */
public final class ListEventsHandler implements RunQueryHandler {
  @Override
  public boolean appliesToKeys() {
    return true;
  }

  @Override
  public void answerQuery(Run run, Query query, LogContext context, QueryResult.Builder result) {
    ListEvents request = query.getListEvents();
    long eventCount = run.mailbox.getEventCount();
    long afterSequence = Math.clamp(request.getAfterSequence(), 0, eventCount);
    long lastSequence =
        Math.min(eventCount, afterSequence + RunQueries.getPageSize(request.getLimit()));
    for (long sequence = afterSequence + 1; sequence <= lastSequence; sequence++) {
      result.addEvents(
          RunQueries.describeEvent(run, sequence, run.mailbox.getEvent(sequence), false));
    }
    result.setHasMore(lastSequence < eventCount);
  }
}
