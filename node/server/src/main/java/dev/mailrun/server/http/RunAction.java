package dev.mailrun.server.http;

import static io.netty.handler.codec.http.HttpResponseStatus.ACCEPTED;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.mailrun.protocol.ByteStrings;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.protocol.ResetRun;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A command of an operator, which {@link RunActionRoutes} serves for one run and for a batch.
 *
 * @param path the segments after the run ID
 * @param fields the fields that the body may have
 * @param builder sets the kind of the command from the body
 */
record RunAction(
    String path,
    List<String> fields,
    BiConsumer<Command.Builder, JsonBody> builder,
    HttpResponseStatus successStatus,
    String outcome) {
  static final List<RunAction> ALL =
      List.of(
          new RunAction(
              "cancel",
              List.of("reason", "instanceId"),
              (command, body) ->
                  command
                      .getCancelBuilder()
                      .setReason(readReason(body))
                      .setInstanceId(readInstanceId(body)),
              ACCEPTED,
              "cancel_requested"),
          new RunAction(
              "terminate",
              List.of("reason", "instanceId"),
              (command, body) ->
                  command
                      .getTerminateBuilder()
                      .setReason(readReason(body))
                      .setInstanceId(readInstanceId(body)),
              ACCEPTED,
              "terminated"),
          new RunAction(
              "resume",
              List.of("chosenVersion", "instanceId"),
              RunAction::setResume,
              ACCEPTED,
              "resumed"),
          new RunAction(
              "timeouts/hold",
              List.of("instanceId"),
              (command, body) -> setHold(command, body, true),
              OK,
              "held"),
          new RunAction(
              "timeouts/release",
              List.of("instanceId"),
              (command, body) -> setHold(command, body, false),
              OK,
              "released"),
          new RunAction(
              "reset",
              List.of(
                  "position",
                  "force",
                  "holdTimeouts",
                  "newIdempotencyKeys",
                  "chosenVersion",
                  "instanceId",
                  "closedAt",
                  "dryRun"),
              RunAction::setReset,
              ACCEPTED,
              "reset"),
          new RunAction(
              "erase",
              List.of("instanceId", "closedAt", "dryRun"),
              RunAction::setErase,
              OK,
              "erased"));

  /** Returns whether the action needs the right admin, and its route is {@code DELETE .../data}. */
  boolean deletesData() {
    return path.equals("erase");
  }

  /**
   * Returns the token by which a run recognizes the attempts of one hold, release or reset. It is
   * random unless the request has an {@code idempotencyKey}.
   */
  long createRequestToken(@Nullable String idempotencyKey) {
    if (idempotencyKey == null) {
      return ThreadLocalRandom.current().nextLong() | 1;
    }
    return computeToken(ByteString.copyFromUtf8(path + " " + idempotencyKey));
  }

  private static long computeToken(ByteString input) {
    return ByteBuffer.wrap(ByteStrings.computeSha256(input)).getLong() | 1;
  }

  Command createCommand(String runId, JsonBody body, long requestToken) {
    Command.Builder command = Command.newBuilder().setRunId(runId);
    builder.accept(command, body);
    if (command.hasSetTimeoutHold()) {
      command.getSetTimeoutHoldBuilder().setRequestToken(requestToken);
    } else if (command.hasReset()) {
      // A run answers a token from its record, so a dry run or other options need another token.
      ResetRun.Builder reset = command.getResetBuilder().setRequestToken(requestToken);
      reset.setRequestToken(computeToken(reset.build().toByteString()));
    }
    return command.build();
  }

  /** Writes the fields of the answer to {@code command}, whose {@code result} is OK. */
  void writeSuccess(JsonGenerator json, Command command, CommandResult result) throws IOException {
    json.writeStringField("outcome", result.getUnchanged() ? "unchanged" : selectOutcome(command));
    if (command.hasReset()) {
      json.writeNumberField("position", result.getResetPosition());
    }
    if (!result.getMessage().isEmpty()) {
      json.writeStringField("detail", result.getMessage());
    }
  }

  private String selectOutcome(Command command) {
    if (command.getReset().getDryRun()) {
      return "resettable";
    }
    return command.getErase().getDryRun() ? "erasable" : outcome;
  }

  private static void setErase(Command.Builder command, JsonBody body) {
    command
        .getEraseBuilder()
        .setInstanceId(readInstanceId(body))
        .setClosedAt(body.getPositiveLong("closedAt"))
        .setDryRun(body.getBoolean("dryRun"));
  }

  private static String readReason(JsonBody body) {
    return Objects.requireNonNullElse(body.getString("reason"), "");
  }

  private static void setHold(Command.Builder command, JsonBody body, boolean held) {
    command.getSetTimeoutHoldBuilder().setHeld(held).setInstanceId(readInstanceId(body));
  }

  private static void setReset(Command.Builder command, JsonBody body) {
    ResetRun.Builder reset =
        command
            .getResetBuilder()
            .setForce(body.getBoolean("force"))
            .setHoldTimeouts(body.getBoolean("holdTimeouts"))
            .setNewIdempotencyKeys(body.getBoolean("newIdempotencyKeys"))
            .setInstanceId(readInstanceId(body))
            .setClosedAt(body.getPositiveLong("closedAt"))
            .setDryRun(body.getBoolean("dryRun"));
    int position = body.getInt("position", -1);
    if (position >= 0) {
      reset.setPosition(position);
    }
    readChosenVersion(body).ifPresent(reset::setChosenVersion);
  }

  private static void setResume(Command.Builder command, JsonBody body) {
    command.getResumeBuilder().setInstanceId(readInstanceId(body));
    readChosenVersion(body).ifPresent(command.getResumeBuilder()::setChosenVersion);
  }

  private static Optional<NamedNumber> readChosenVersion(JsonBody body) {
    return Optional.ofNullable(body.getString("chosenVersion"))
        .map(text -> ChangeVersions.parseVersion(text, "chosenVersion", 0));
  }

  /** Returns 0 if the field is absent. */
  private static long readInstanceId(JsonBody body) {
    String text = body.getString("instanceId");
    if (text != null && !text.matches("(?!0{16})[0-9a-f]{16}")) {
      throw Problem.invalidArgument(
          "The field \"instanceId\" must be that of a run: 16 hexadecimal digits");
    }
    return text == null ? 0 : HexFormat.fromHexDigitsToLong(text);
  }
}
