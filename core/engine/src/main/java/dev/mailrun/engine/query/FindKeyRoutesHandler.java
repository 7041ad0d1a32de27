package dev.mailrun.engine.query;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;

import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.key.KeyRecords;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.KeyRoute;
import dev.mailrun.protocol.KeyRoutes;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;

/** Tells a sender where its sends to a key go first. */
public final class FindKeyRoutesHandler implements RunQueryHandler {
  private static final QueryResult ABSENT_KEY =
      QueryResult.newBuilder()
          .setCode(RESULT_CODE_OK)
          .setKeyRoutes(
              KeyRoutes.newBuilder().addRoutes(KeyRoute.getDefaultInstance()).setIsCommon(true))
          .build();

  @Override
  public Permission getPermission() {
    return Permission.SEND;
  }

  @Override
  public boolean appliesToKeys() {
    return true;
  }

  @Override
  public void answerQuery(Run key, Query query, LogContext context, QueryResult.Builder result) {
    result.setKeyRoutes(KeyRecords.findRoutes(key, query.getFindKeyRoutes()));
  }

  @Override
  public QueryResult answerForAbsentRun(Query query, LogContext context) {
    return ABSENT_KEY;
  }
}
