package dev.mailrun.transport.client;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ALREADY_EXISTS;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_KEY_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_STARTED;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** The rules that make it safe to retry a command whose earlier attempt may have been applied. */
final class Idempotency {
  private Idempotency() {}

  /** Gives a send a reference ID and a start a request token, if it has none. */
  static Command addRetryIdentity(Command command, RandomGenerator random) {
    if (command.hasSend() && command.getSend().getReferenceId().isEmpty()) {
      HexFormat hex = HexFormat.of();
      String referenceId = hex.toHexDigits(random.nextLong()) + hex.toHexDigits(random.nextLong());
      return command.toBuilder()
          .setSend(command.getSend().toBuilder().setReferenceId(referenceId))
          .build();
    }
    if (command.hasStart()
        && command.getStart().getRequestToken() == 0
        && command.getStart().getParentRunId().isEmpty()) {
      return command.toBuilder()
          .setStart(command.getStart().toBuilder().setRequestToken(random.nextLong() | 1))
          .build();
    }
    return command;
  }

  /**
   * Returns for how long a run deduplicates {@code command}, or {@link Long#MAX_VALUE} if a fence
   * makes any delayed attempt harmless. Unless a command is an exception here, that is as long as a
   * closed run is kept, after which an attempt could reach a later run with the same ID.
   */
  static long getDeduplicationMillis(Command command, long runRetentionMillis) {
    if (isFenced(command)) {
      return Long.MAX_VALUE;
    } else if (command.hasAcknowledgeDeadLetter()) {
      return Math.min(runRetentionMillis, Limits.ACKNOWLEDGEMENT_RETENTION_MILLIS);
    } else if (command.hasSetTimeoutHold()) {
      return Math.min(runRetentionMillis, Limits.HOLD_TOKEN_RETENTION_MILLIS);
    }
    return runRetentionMillis;
  }

  private static boolean isFenced(Command command) {
    return !command.getStart().getParentRunId().isEmpty()
        || !isClientSend(command)
        || command.getCancel().hasParent()
        || command.getTerminate().hasParent()
        || command.hasClaimKey()
        || command.hasEraseLabels()
        || command.hasDeliverKeyEvents()
        || command.hasRestore()
        || command.hasCommit()
        || command.hasFailTask();
  }

  /** Such a send can start or reach a later run with its run ID, because nothing fences it. */
  static boolean isClientSend(Command command) {
    return command.getSend().getTargetInstanceId() == 0
        && command.getSend().getDeliveryStamp() == 0;
  }

  /** Returns whether the client routes {@code command}. An outbox logs each step of that itself. */
  static boolean isClientKeySend(Command command) {
    return command.getSend().hasKey() && isClientSend(command);
  }

  /**
   * Returns whether an answer to a retry is also true of an earlier attempt that is in doubt. That
   * attempt may have been applied before the retry, or may still be applied after it.
   */
  static boolean settlesEarlierAttempt(Command command, CommandResult result) {
    return switch (result.getCode()) {
      case RESULT_CODE_OK,
          RESULT_CODE_STARTED,
          RESULT_CODE_ALREADY_EXISTS,
          RESULT_CODE_ACCEPTED,
          RESULT_CODE_DUPLICATE,
          RESULT_CODE_QUEUED ->
          true;
      // These depend on the command alone, so every attempt gets them.
      case RESULT_CODE_PAYLOAD_TOO_LARGE, RESULT_CODE_INVALID_ARGUMENT -> true;
      // A send's reference ID is checked first, and no reset reopens the mailbox while the attempt
      // can arrive. In contrast, an earlier cancellation or termination may be what closed the run.
      case RESULT_CODE_RUN_CLOSED, RESULT_CODE_EVENT_CLOSED -> command.hasSend();
      case RESULT_CODE_ERASE_REFUSED -> command.getErase().getDryRun();
      case RESULT_CODE_RESET_REFUSED -> result.getPermanent() || command.getReset().getDryRun();
      // These hold for every attempt with the same address.
      case RESULT_CODE_KEY_MOVED, RESULT_CODE_KEY_NOT_FOUND -> true;
      // An attempt expires before the purge of a holder that has stored it.
      case RESULT_CODE_RUN_NOT_FOUND -> isClientKeySend(command);
      default -> false;
    };
  }

  /** Returns {@code result}, or UNKNOWN if it does not hold for an attempt that is in doubt. */
  static CommandResult applyDoubt(Command command, CommandResult result, boolean inDoubt) {
    if (!inDoubt || settlesEarlierAttempt(command, result)) {
      return result;
    }
    String lastResult = result.getCode().name().replace("RESULT_CODE_", "");
    return Results.create(
        ResultCode.RESULT_CODE_UNKNOWN,
        "An attempt may have been applied. The last result was %s. %s"
            .formatted(lastResult, result.getMessage())
            .strip());
  }
}
