package dev.mailrun.server.access;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.Prefixes;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.SendEventEntry;
import dev.mailrun.protocol.StartChildEntry;
import org.jspecify.annotations.Nullable;

/**
 * The rules for a token with a prefix. They need no state, so a denial reveals nothing about a run.
 * The switches are exhaustive, and {@code ConfinementTest} classifies every string field of the
 * protocol, so a new request cannot omit its names.
 */
public final class Confinement {
  private Confinement() {}

  /** Returns the denial of {@code command}, or null if all of its names have {@code prefix}. */
  public static @Nullable CommandResult checkCommand(String prefix, Command command) {
    return prefix.isEmpty() || allowsCommand(prefix, command) ? null : createDenial(prefix);
  }

  /** Returns the denial of {@code query}, or null if all of its names have {@code prefix}. */
  public static @Nullable CommandResult checkQuery(String prefix, Query query) {
    return prefix.isEmpty() || allowsQuery(prefix, query) ? null : createDenial(prefix);
  }

  /** The message quotes no name, because the route of a key may have supplied it. */
  public static CommandResult createDenial(String prefix) {
    return Results.create(
        ResultCode.RESULT_CODE_PERMISSION_DENIED,
        "The access token is confined to run IDs, keys, workflows and limit names with the prefix \"%s\""
            .formatted(prefix));
  }

  private static boolean allowsCommand(String prefix, Command command) {
    return Prefixes.matchesId(prefix, command.getRunId())
        && switch (command.getKindCase()) {
          case START -> command.getStart().getWorkflow().startsWith(prefix);
          case SEND -> allowsSend(prefix, command.getSend());
          case RESEND_DEAD_LETTER ->
              Prefixes.matchesId(prefix, command.getResendDeadLetter().getTargetRunId())
                  && allowsOptional(prefix, command.getResendDeadLetter().getStartWorkflow());
          case COMMIT -> allowsCommit(prefix, command.getCommit());
          case FAIL_TASK ->
              allowsOptional(prefix, command.getFailTask().getDecodeFailureBuild().getWorkflow());
          case CANCEL, TERMINATE, RESUME, RESET, SET_TIMEOUT_HOLD, ACKNOWLEDGE_DEAD_LETTER -> true;
          case EXPIRE,
              PURGE,
              COMPLETE_DELIVERY,
              RESTORE,
              CLAIM_KEY,
              DELIVER_KEY_EVENTS,
              MAINTAIN_KEY,
              KIND_NOT_SET ->
              false;
        };
  }

  private static boolean allowsSend(String prefix, SendEvent send) {
    return (!send.hasStart() || send.getStart().getWorkflow().startsWith(prefix))
        && (!send.hasKey() || send.getKey().getKey().startsWith(prefix));
  }

  private static boolean allowsCommit(String prefix, CommitTask commit) {
    return allowsOptional(prefix, commit.getUnreadEventPolicy().getFollowUpWorkflow())
        && commit.getPermitRequest().getLimitsList().stream()
            .allMatch(limit -> limit.getName().startsWith(prefix))
        && commit.getEntriesList().stream().allMatch(entry -> allowsEntry(prefix, entry));
  }

  private static boolean allowsEntry(String prefix, HistoryEntry entry) {
    return switch (entry.getKindCase()) {
      case START_CHILD -> allowsChild(prefix, entry.getStartChild());
      case SEND_EVENT -> {
        SendEventEntry send = entry.getSendEvent();
        yield allowsOptional(prefix, send.getKey())
            && (send.getRunId().isEmpty() || Prefixes.matchesId(prefix, send.getRunId()));
      }
      case KEY -> entry.getKey().getKey().startsWith(prefix);
      case MARKER ->
          entry.getMarker().getKind() != MarkerKind.MARKER_KIND_CANCEL_CHILD
              || Prefixes.matchesId(prefix, entry.getMarker().getName());
      case WAIT, STEP, CLOSE_MAILBOX -> true;
      case BLOCK, KIND_NOT_SET -> false;
    };
  }

  private static boolean allowsChild(String prefix, StartChildEntry child) {
    return Prefixes.matchesId(prefix, child.getRunId())
        && child.getWorkflow().startsWith(prefix)
        && child.getFollowingList().stream().allMatch(next -> allowsChild(prefix, next));
  }

  private static boolean allowsQuery(String prefix, Query query) {
    return switch (query.getKindCase()) {
      case DESCRIBE,
          LIST_EVENTS,
          GET_EVENT,
          GET_REPLY,
          READ_HISTORY,
          FIND_KEY_ROUTES,
          DESCRIBE_KEY ->
          Prefixes.matchesId(prefix, query.getRunId());
      case LIST_RUNS, SEARCH_RUNS ->
          allowsOptional(prefix, Queries.getRunFilter(query).getWorkflow());
      // restrictQuery filters these.
      case LIST_DEAD_LETTERS, SEARCH_DEAD_LETTERS, READ_CHANGES -> true;
      case FIND_RECEIVER, READ_KEY_REFERENCES, ACQUIRE_PERMITS, KIND_NOT_SET -> false;
    };
  }

  private static boolean allowsOptional(String prefix, String name) {
    return name.isEmpty() || name.startsWith(prefix);
  }

  /** Returns {@code query} with {@code prefix} in its filter, if it reads several runs. */
  public static Query restrictQuery(String prefix, Query query) {
    if (prefix.isEmpty()) {
      return query;
    }
    Query.Builder restricted = query.toBuilder();
    if (query.hasListRuns() || query.hasSearchRuns()) {
      restricted.setSearchRuns(Queries.getRunFilter(query).toBuilder().setPrefix(prefix));
    } else if (query.hasListDeadLetters() || query.hasSearchDeadLetters()) {
      restricted.setSearchDeadLetters(
          Queries.getDeadLetterFilter(query).toBuilder().setPrefix(prefix));
    } else if (query.getReadChanges().hasRange()) {
      restricted.getReadChangesBuilder().getRangeBuilder().getFilterBuilder().setPrefix(prefix);
    }
    return restricted.build();
  }

  /** Hides a holder outside {@code prefix}, whose unconfined worker has claimed a key inside it. */
  public static QueryResult restrictResult(String prefix, QueryResult result) {
    return prefix.isEmpty()
            || (allowsOptional(prefix, result.getKey().getLastHolder().getRunId())
                && result.getKeyRoutes().getRoutesList().stream()
                    .allMatch(route -> allowsOptional(prefix, route.getRun().getRunId())))
        ? result
        : Results.toQueryResult(createDenial(prefix));
  }

  /** Does the same for the answer of a key to a send. */
  public static CommandResult restrictResult(String prefix, CommandResult result) {
    if (!allowsOptional(prefix, result.getKey().getRoute().getRun().getRunId())) {
      return createDenial(prefix);
    }
    return allowsOptional(prefix, result.getKey().getRunId())
        ? result
        : result.toBuilder().setKey(result.getKey().toBuilder().clearRunId()).build();
  }
}
