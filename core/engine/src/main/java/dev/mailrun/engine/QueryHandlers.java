package dev.mailrun.engine;

import static dev.mailrun.engine.command.Checks.createInvalid;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.archive.ArchivedRun;
import dev.mailrun.engine.command.Checks;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.query.AcquirePermitsHandler;
import dev.mailrun.engine.query.DescribeHandler;
import dev.mailrun.engine.query.DescribeKeyHandler;
import dev.mailrun.engine.query.FindKeyRoutesHandler;
import dev.mailrun.engine.query.FindReceiverHandler;
import dev.mailrun.engine.query.GetEventHandler;
import dev.mailrun.engine.query.GetReplyHandler;
import dev.mailrun.engine.query.ListDeadLettersHandler;
import dev.mailrun.engine.query.ListEventsHandler;
import dev.mailrun.engine.query.ListRunsHandler;
import dev.mailrun.engine.query.ListingHandler;
import dev.mailrun.engine.query.QueryHandler;
import dev.mailrun.engine.query.ReadChangesHandler;
import dev.mailrun.engine.query.ReadHistoryHandler;
import dev.mailrun.engine.query.ReadKeyReferencesHandler;
import dev.mailrun.engine.query.RenewPermitsHandler;
import dev.mailrun.engine.query.RunQueryHandler;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SlotRange;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The handler of each kind of query. */
public final class QueryHandlers {
  private QueryHandlers() {}

  /** Returns null for a query without a known kind. */
  private static @Nullable QueryHandler findHandler(Query query) {
    return switch (query.getKindCase()) {
      case DESCRIBE -> new DescribeHandler();
      case LIST_EVENTS -> new ListEventsHandler();
      case GET_EVENT -> new GetEventHandler();
      case GET_REPLY -> new GetReplyHandler();
      case READ_HISTORY -> new ReadHistoryHandler();
      case LIST_RUNS, SEARCH_RUNS -> new ListRunsHandler();
      case LIST_DEAD_LETTERS, SEARCH_DEAD_LETTERS -> new ListDeadLettersHandler();
      case FIND_RECEIVER -> new FindReceiverHandler();
      case READ_KEY_REFERENCES -> new ReadKeyReferencesHandler();
      case FIND_KEY_ROUTES -> new FindKeyRoutesHandler();
      case DESCRIBE_KEY -> new DescribeKeyHandler();
      case ACQUIRE_PERMITS -> new AcquirePermitsHandler();
      case RENEW_PERMITS -> new RenewPermitsHandler();
      case READ_CHANGES -> new ReadChangesHandler();
      case KIND_NOT_SET -> null;
    };
  }

  /** Returns null if {@code permissions} suffice for {@code query}. */
  public static @Nullable Permission findMissingPermission(
      Query query, Set<Permission> permissions) {
    QueryHandler handler = findHandler(query);
    if (handler == null) {
      return permissions.contains(Permission.READ) ? null : Permission.READ;
    }
    return permissions.stream().anyMatch(permission -> handler.isPermitted(permission, query))
        ? null
        : handler.getPermission();
  }

  /** Returns the refusal of {@code query}, or null if it is valid. */
  public static @Nullable CommandResult validateQuery(Query query) {
    QueryHandler handler = findHandler(query);
    try {
      if (handler == null) {
        throw createInvalid("The query has no known kind");
      }
      handler.validateQuery(query);
      return null;
    } catch (Checks.RefusalException e) {
      return e.toResult();
    }
  }

  /** Answers a valid listing; see {@link ListingHandler#listPage}. */
  public static QueryResult listPage(
      KeyValueReader store, SlotRange slots, Query query, LogContext context) {
    return ((ListingHandler) requireNonNull(findHandler(query)))
        .listPage(store, slots, query, context);
  }

  /** Answers a query of {@code run}, which is null if it does not exist. */
  static QueryResult answerQuery(@Nullable Run run, Query query, LogContext context) {
    if (!(findHandler(query) instanceof RunQueryHandler handler)) {
      return Results.toQueryResult(
          Results.create(
              RESULT_CODE_INVALID_ARGUMENT, query.getKindCase() + " is not a query of one run"));
    }
    if (run == null || (run.isKey() && !handler.appliesToKeys())) {
      return handler.answerForAbsentRun(query, context);
    }
    QueryResult.Builder result = QueryResult.newBuilder().setCode(RESULT_CODE_OK);
    Run opened = run;
    if (run.isArchived()) {
      opened =
          handler.needsHistory()
              ? ArchivedRun.open(run, context).run
              : ArchivedRun.openWithoutHistory(run);
    }
    handler.answerQuery(opened, query, context, result);
    return result.build();
  }

  static boolean needsHistory(Query query) {
    return findHandler(query) instanceof RunQueryHandler handler && handler.needsHistory();
  }
}
