package dev.mailrun.engine.query;

import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.outbox.Addressees;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;

/** Tells an outbox the instance to which it binds a send. */
public final class FindReceiverHandler implements RunQueryHandler {
  @Override
  public Permission getPermission() {
    return Permission.NODE;
  }

  @Override
  public boolean needsHistory() {
    return false;
  }

  @Override
  public void answerQuery(Run run, Query query, LogContext context, QueryResult.Builder result) {
    result.mergeFrom(Addressees.findReceiver(run, query.getFindReceiver(), context));
  }

  @Override
  public QueryResult answerForAbsentRun(Query query, LogContext context) {
    return Addressees.findReceiver(null, query.getFindReceiver(), context);
  }
}
