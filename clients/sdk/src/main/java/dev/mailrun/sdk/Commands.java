package dev.mailrun.sdk;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.sdk.internal.codec.Payloads;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Builds commands from validated arguments, and interprets their results. */
final class Commands {
  private Commands() {}

  static Command.Builder createCommand(String runId) {
    return Command.newBuilder().setRunId(Names.requireValidRunId(runId));
  }

  static StartRun.Builder createStart(
      PayloadCodec codec, String workflow, @Nullable Object input, Map<String, String> labels) {
    var start = StartRun.newBuilder().setWorkflow(Names.requireValid("workflow", workflow));
    Names.encodeLabels(labels).forEach(start::addLabels);
    return input == null
        ? start
        : start.setInput(Payloads.encodeUnchanged(codec, input, Object.class));
  }

  static <T> SendEvent.Builder createSend(
      PayloadCodec codec, EventKey<T> key, @Nullable T payload, ReferenceId referenceId) {
    return SendEvent.newBuilder()
        .setName(key.name())
        .setReferenceId(referenceId.value())
        .setPayload(Payloads.encodeUnchanged(codec, payload, key.type().getType()));
  }

  static Map<String, String> requireValidHeaders(Map<String, String> headers) {
    String violation = headers.isEmpty() ? null : HeaderMaps.findViolation(headers);
    if (violation != null) {
      throw new IllegalArgumentException(violation);
    }
    return headers;
  }

  static Command createKeySend(String key, SendEvent.Builder send, IfUnclaimed ifUnclaimed) {
    return Keys.createSend(Names.requireValid("key", key), send, ifUnclaimed == IfUnclaimed.BUFFER);
  }

  private static void requireKnown(Command command, CommandResult result) {
    if (result.getCode() == ResultCode.RESULT_CODE_UNKNOWN) {
      throw new OutcomeUnknownException(
          result.getMessage(), command.hasSend() ? command.getSend().getReferenceId() : null);
    }
  }

  static KeySendResult toKeySendResult(Command command, CommandResult result) {
    requireKnown(command, result);
    String runId = result.getKey().getRunId();
    return switch (result.getCode()) {
      case RESULT_CODE_ACCEPTED -> new KeySendResult.Accepted(runId, result.getSequence());
      case RESULT_CODE_QUEUED -> new KeySendResult.Queued(result.getKey().getSubscriberCount());
      case RESULT_CODE_DUPLICATE ->
          new KeySendResult.Duplicate(
              Optional.of(runId).filter(id -> !id.isEmpty()),
              result.getSequence(),
              result.getConflict());
      default ->
          new KeySendResult.Refused(ErrorCode.fromProto(result.getCode()), result.getMessage());
    };
  }

  static SendResult toSendResult(Command command, CommandResult result) {
    requireKnown(command, result);
    return switch (result.getCode()) {
      case RESULT_CODE_ACCEPTED -> new SendResult.Accepted(result.getSequence());
      case RESULT_CODE_DUPLICATE ->
          new SendResult.Duplicate(
              result.getSequence(),
              result.getConflict(),
              RunState.fromProto(result.getRunStatus()));
      default -> new SendResult.Refused(ErrorCode.fromProto(result.getCode()), result.getMessage());
    };
  }

  static StartResult toStartResult(CommandResult result) {
    return switch (result.getCode()) {
      case RESULT_CODE_STARTED -> StartResult.STARTED;
      case RESULT_CODE_ALREADY_EXISTS ->
          result.getConflict() ? StartResult.CONFLICT : StartResult.ALREADY_EXISTS;
      default -> throw createException(result.getCode(), result.getMessage());
    };
  }

  static void requireOk(ResultCode code, String message) {
    if (code != ResultCode.RESULT_CODE_OK) {
      throw createException(code, message);
    }
  }

  static RuntimeException createException(ResultCode code, String message) {
    return code == ResultCode.RESULT_CODE_UNKNOWN
        ? new OutcomeUnknownException(message, null)
        : new RequestRefusedException(ErrorCode.fromProto(code), message);
  }
}
