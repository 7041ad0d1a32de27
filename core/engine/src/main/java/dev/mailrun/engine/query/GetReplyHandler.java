package dev.mailrun.engine.query;

import static dev.mailrun.protocol.ReplyState.REPLY_STATE_EXPIRED;
import static dev.mailrun.protocol.ReplyState.REPLY_STATE_REPLIED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;

import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.reply.Replies;
import dev.mailrun.protocol.GetReply;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;

/** Reads the reply to one event. */
public final class GetReplyHandler implements RunQueryHandler {
  /** The reference ID shows that the caller has sent the event, or could send its duplicate. */
  @Override
  public boolean isPermitted(Permission permission, Query query) {
    return permission == Permission.READ
        || (permission == Permission.SEND && !query.getGetReply().getReferenceId().isEmpty());
  }

  @Override
  public void answerQuery(Run run, Query query, LogContext context, QueryResult.Builder result) {
    GetReply request = query.getGetReply();
    if (request.getInstanceId() != 0 && request.getInstanceId() != run.record.getInstanceId()) {
      result.mergeFrom(answerForAbsentRun(query, context));
      return;
    }
    long sequence = request.getSequence();
    StoredEvent event = run.mailbox.hasEvent(sequence) ? run.mailbox.getEvent(sequence) : null;
    if (event == null
        || !(request.getReferenceId().isEmpty()
            || run.mailbox.findSequence(request.getReferenceId()) == sequence)) {
      RunQueries.setEventNotFound(result, sequence);
      return;
    }
    result.setReplyState(Replies.getState(run, event));
    if (result.getReplyState() == REPLY_STATE_REPLIED) {
      result.setReply(run.openReplies().load(event.getReplyNumber()));
    }
  }

  /** An instance that has answered a send is absent only after its retention. */
  @Override
  public QueryResult answerForAbsentRun(Query query, LogContext context) {
    return query.getGetReply().getInstanceId() == 0
        ? RunQueryHandler.super.answerForAbsentRun(query, context)
        : QueryResult.newBuilder()
            .setCode(RESULT_CODE_OK)
            .setReplyState(REPLY_STATE_EXPIRED)
            .build();
  }
}
