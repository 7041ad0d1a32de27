package dev.mailrun.engine.query;

import dev.mailrun.engine.command.Checks;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Results;

/** Answers a query of one run from applied state. An overdue wait still appears open. */
public non-sealed interface RunQueryHandler extends QueryHandler {
  @Override
  default void validateQuery(Query query) {
    Checks.checkRunId(query.getRunId());
  }

  /**
   * Fills {@code result}, whose code is OK, without modifying {@code run}. The engine may first
   * call it on another thread with a copy of the run, to prefetch the items that it reads.
   */
  void answerQuery(Run run, Query query, LogContext context, QueryResult.Builder result);

  /** Returns whether {@link #answerQuery} also takes the record of a key. */
  default boolean appliesToKeys() {
    return false;
  }

  /** Returns false only if the purge of a closed run's history changes no answer. */
  default boolean needsHistory() {
    return true;
  }

  default QueryResult answerForAbsentRun(Query query, LogContext context) {
    return Results.toQueryResult(RunResults.RUN_NOT_FOUND);
  }
}
