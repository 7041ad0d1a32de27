package dev.mailrun.server.access;

import dev.mailrun.engine.record.Identifiers;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MarkerKind;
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
  private final String prefix;
  private String deniedName = "";

  private Confinement(String prefix) {
    this.prefix = prefix;
  }

  /** Returns the denial of {@code command}, or null if all of its names have {@code prefix}. */
  public static @Nullable CommandResult checkCommand(String prefix, Command command) {
    if (prefix.isEmpty()) {
      return null;
    }
    var check = new Confinement(prefix);
    // The run ID of a send to a key is that of its holder, which the caller must not learn.
    return check.allowsCommand(command)
        ? null
        : createDenial(
            prefix,
            command.getSend().hasKey() ? command.getSend().getKey().getKey() : check.deniedName);
  }

  /** Returns the denial of {@code query}, or null if all of its names have {@code prefix}. */
  public static @Nullable CommandResult checkQuery(String prefix, Query query) {
    if (prefix.isEmpty()) {
      return null;
    }
    var check = new Confinement(prefix);
    return check.allowsQuery(query) ? null : createDenial(prefix, check.deniedName);
  }

  /** Quotes {@code name} unless it is empty. It must be one that the caller has supplied. */
  public static CommandResult createDenial(String prefix, String name) {
    return Results.create(
        ResultCode.RESULT_CODE_PERMISSION_DENIED,
        "The access token is confined to run IDs, keys, workflows and limit names with the prefix \"%s\"%s"
            .formatted(
                prefix,
                name.isEmpty()
                    ? ""
                    : ", and cannot use \""
                        + Identifiers.truncateText(name, Limits.MAX_NAME_BYTES)
                        + "\""));
  }

  private boolean allowsCommand(Command command) {
    return allowsId(command.getRunId())
        && switch (command.getKindCase()) {
          case START -> allowsName(command.getStart().getWorkflow());
          case SEND -> allowsSend(command.getSend());
          case RESEND_DEAD_LETTER ->
              allowsId(command.getResendDeadLetter().getTargetRunId())
                  && allowsOptionalName(command.getResendDeadLetter().getStartWorkflow());
          case COMMIT -> allowsCommit(command.getCommit());
          case FAIL_TASK ->
              allowsOptionalName(command.getFailTask().getDecodeFailureBuild().getWorkflow());
          case CANCEL, TERMINATE, RESUME, RESET, ERASE, SET_TIMEOUT_HOLD, ACKNOWLEDGE_DEAD_LETTER ->
              true;
          case EXPIRE,
              ERASE_LABELS,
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

  private boolean allowsSend(SendEvent send) {
    return (!send.hasStart() || allowsName(send.getStart().getWorkflow()))
        && (!send.hasKey() || allowsName(send.getKey().getKey()));
  }

  private boolean allowsCommit(CommitTask commit) {
    return allowsOptionalName(commit.getUnreadEventPolicy().getFollowUpWorkflow())
        && commit.getPermitRequest().getLimitsList().stream()
            .allMatch(limit -> allowsName(limit.getName()))
        && commit.getEntriesList().stream().allMatch(entry -> allowsEntry(entry));
  }

  private boolean allowsEntry(HistoryEntry entry) {
    return switch (entry.getKindCase()) {
      case START_CHILD -> allowsChild(entry.getStartChild());
      case SEND_EVENT -> {
        SendEventEntry send = entry.getSendEvent();
        yield allowsOptionalName(send.getKey())
            && (send.getRunId().isEmpty() || allowsId(send.getRunId()));
      }
      case KEY -> allowsName(entry.getKey().getKey());
      case MARKER ->
          entry.getMarker().getKind() != MarkerKind.MARKER_KIND_CANCEL_CHILD
              || allowsId(entry.getMarker().getName());
      case WAIT, STEP, CLOSE_MAILBOX -> true;
      case BLOCK, KIND_NOT_SET -> false;
    };
  }

  private boolean allowsChild(StartChildEntry child) {
    return allowsId(child.getRunId())
        && allowsName(child.getWorkflow())
        && child.getFollowingList().stream().allMatch(next -> allowsChild(next));
  }

  private boolean allowsQuery(Query query) {
    return switch (query.getKindCase()) {
      case DESCRIBE,
          LIST_EVENTS,
          GET_EVENT,
          GET_REPLY,
          READ_HISTORY,
          FIND_KEY_ROUTES,
          DESCRIBE_KEY ->
          allowsId(query.getRunId());
      case RENEW_PERMITS ->
          allowsId(query.getRunId())
              && allowsOptionalName(query.getRenewPermits().getLimit().getName());
      case LIST_RUNS, SEARCH_RUNS -> allowsOptionalName(Queries.getRunFilter(query).getWorkflow());
      // restrictQuery filters these.
      case LIST_DEAD_LETTERS, SEARCH_DEAD_LETTERS, READ_CHANGES -> true;
      case FIND_RECEIVER, READ_KEY_REFERENCES, ACQUIRE_PERMITS, KIND_NOT_SET -> false;
    };
  }

  private boolean allowsId(String id) {
    return allowsName(Keys.removePrefix(id));
  }

  private boolean allowsOptionalName(String name) {
    return name.isEmpty() || allowsName(name);
  }

  private boolean allowsName(String name) {
    if (!name.startsWith(prefix)) {
      deniedName = name;
      return false;
    }
    return true;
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
        : Results.toQueryResult(createDenial(prefix, ""));
  }

  /**
   * Returns {@code command} with {@code prefix} in a send to a key, which only the key can check.
   */
  public static Command restrictCommand(String prefix, Command command) {
    if (prefix.isEmpty()) {
      return command;
    }
    Command.Builder restricted =
        command.toBuilder().setCallerPrefix(command.getSend().hasKey() ? prefix : "");
    for (int index = 0; index < command.getCommit().getEntriesCount(); index++) {
      if (!command.getCommit().getEntries(index).getSendEvent().getKey().isEmpty()) {
        restricted
            .getCommitBuilder()
            .getEntriesBuilder(index)
            .getSendEventBuilder()
            .setCallerPrefix(prefix);
      }
    }
    return restricted.build();
  }
}
