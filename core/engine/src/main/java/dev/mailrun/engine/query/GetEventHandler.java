package dev.mailrun.engine.query;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_NOT_FOUND;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;

/** Reads one event with its payload. */
public final class GetEventHandler implements RunQueryHandler {
  @Override
  public void answerQuery(Run run, Query query, LogContext context, QueryResult.Builder result) {
    long sequence = query.getGetEvent().getSequence();
    if (sequence < 1 || sequence > run.mailbox.getEventCount()) {
      result
          .setCode(RESULT_CODE_EVENT_NOT_FOUND)
          .setMessage("The run has no event with sequence " + sequence);
    } else {
      result.addEvents(
          RunQueries.describeEvent(run, sequence, run.mailbox.getEvent(sequence), true));
    }
  }
}
