package dev.mailrun.protocol;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_KEY_MOVED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The path of a send to a key, which clients and outboxes share.
 *
 * <p>The send goes to the run of its route first, and to the key only once that run has answered
 * that it neither has the event nor holds the key. The key then answers, or names a newer route.
 * {@code KEY_MOVED} holds for every attempt with the same address, also a delayed one. So at most
 * one address can store the event, however stale the first route is.
 */
public final class KeyRouting {
  private KeyRouting() {}

  public static Query createLookup(Command send, List<String> referenceIds) {
    return Query.newBuilder()
        .setRunId(Keys.formatRecordId(send.getSend().getKey().getKey()))
        .setFindKeyRoutes(FindKeyRoutes.newBuilder().addAllReferenceIds(referenceIds))
        .build();
  }

  /** Returns the first attempt of {@code send} on {@code route}. */
  public static Command bindSend(Command send, KeyRoute route) {
    SendEvent event = send.getSend();
    KeyAddress address =
        event.getKey().toBuilder()
            .setEpoch(route.getEpoch())
            .setInstanceId(route.getRun().getInstanceId())
            .setClaimId(route.getRun().getClaimId())
            .build();
    return Command.newBuilder()
        .setRunId(
            route.hasRun() ? route.getRun().getRunId() : Keys.formatRecordId(address.getKey()))
        .setSend(event.toBuilder().setKey(address))
        .setCallerPrefix(send.getCallerPrefix())
        .build();
  }

  /** Returns the attempt that follows {@code result}, or null if that is the send's answer. */
  public static @Nullable Command findNextAttempt(Command attempt, CommandResult result) {
    if (result.getCode() != RESULT_CODE_KEY_MOVED
        && result.getCode() != RESULT_CODE_RUN_NOT_FOUND) {
      return null;
    }
    return Keys.isRecordId(attempt.getRunId())
        ? bindSend(attempt, result.getKey().getRoute())
        : attempt.toBuilder()
            .setRunId(Keys.formatRecordId(attempt.getSend().getKey().getKey()))
            .build();
  }

  /** Returns whether {@code attempt} tells a key that the run of its route does not hold it. */
  public static boolean followsRefusalOfRun(Command attempt) {
    return attempt.getSend().getKey().getInstanceId() != 0 && Keys.isRecordId(attempt.getRunId());
  }

  /** Adds the ID of the run that has given {@code answer}, unless the caller may not reach it. */
  public static CommandResult addRunId(Command attempt, CommandResult answer) {
    return attempt.getSend().hasKey()
            && !Keys.isRecordId(attempt.getRunId())
            && Prefixes.matchesId(attempt.getCallerPrefix(), attempt.getRunId())
        ? answer.toBuilder().setKey(KeyAnswer.newBuilder().setRunId(attempt.getRunId())).build()
        : answer;
  }
}
