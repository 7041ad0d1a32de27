package dev.mailrun.engine.command;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createEntry;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStart;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_PAYLOAD_TOO_LARGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.engine.QueryHandlers;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.CompleteDelivery;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.SendEvent;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class CommandValidationTest {
  private static final String LONGEST_NAME = "é".repeat(256);
  private static final Payload LARGEST_PAYLOAD =
      createPayload("x".repeat(Limits.MAX_PAYLOAD_BYTES));
  private static final Payload OVERSIZED_PAYLOAD =
      createPayload("x".repeat(Limits.MAX_PAYLOAD_BYTES + 1));

  static Stream<Arguments> createInvalidCommands() {
    HistoryEntry wait = createEntry(createWait("a"));
    return Stream.of(
        arguments("runId must not be empty", wrapSend(createSend("a", "r1")).setRunId("")),
        arguments(
            "runId has 513 bytes", wrapSend(createSend("a", "r1")).setRunId(LONGEST_NAME + "x")),
        arguments("unpaired surrogate", wrapSend(createSend("a", "r1")).setRunId("a\uD83D")),
        arguments("referenceId must not be empty", wrapSend(createSend("a", ""))),
        arguments("event name has 513 bytes", wrapSend(createSend(LONGEST_NAME + "x", "r1"))),
        arguments("reserved", wrapSend(createSend(Limits.CHILD_EVENT_PREFIX + "x", "r1"))),
        arguments(
            "printable ASCII",
            wrapSend(
                createSend("a", "r1")
                    .setPayload(Payload.newBuilder().setContentType("a\r\nb: c")))),
        arguments(
            "workflow must not be empty",
            wrapSend(createSend("a", "r1").setStart(createStart("")))),
        arguments("no known kind", Command.newBuilder().setRunId("a")),
        arguments("no known kind", wrapCommit(createCommit(HistoryEntry.getDefaultInstance()))),
        arguments("Only a step or a marker", wrapCommit(createCommit(wait, wait))),
        arguments("Only a step or a marker", wrapCommit(createCommit(wait).setCancelled(true))),
        arguments(
            "timeoutMs", wrapCommit(createCommit(createEntry(createWait("a").setTimeoutMs(-1))))),
        arguments("A wait needs", wrapCommit(createCommit(createEntry(createWait())))),
        arguments(
            "final result",
            Command.newBuilder()
                .setRunId("a")
                .setCompleteDelivery(
                    CompleteDelivery.newBuilder().setResult(RunResults.SLOT_MOVED))));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("createInvalidCommands")
  void refusalNamesTheCause(String expectedMessage, Command.Builder command) {
    CommandResult refusal = CommandHandlers.validateCommand(command.build());

    assertThat(refusal.getCode()).isEqualTo(RESULT_CODE_INVALID_ARGUMENT);
    assertThat(refusal.getMessage()).contains(expectedMessage);
  }

  @Test
  void valuesAtTheLimitsAreValid() {
    SendEvent.Builder send =
        createSend(LONGEST_NAME, LONGEST_NAME)
            .setPayload(LARGEST_PAYLOAD)
            .setStart(createStart(LONGEST_NAME).setInput(LARGEST_PAYLOAD));

    assertThat(CommandHandlers.validateCommand(wrapSend(send).setRunId(LONGEST_NAME).build()))
        .isNull();
  }

  @Test
  void oversizedPayloadsAndCommitsAreRefused() {
    HistoryEntry step = createStep("s", LARGEST_PAYLOAD.getData().toStringUtf8());

    assertThat(
            List.of(
                wrapSend(createSend("a", "r1").setPayload(OVERSIZED_PAYLOAD)),
                wrapCommit(createCommit().setComplete(OVERSIZED_PAYLOAD)),
                wrapCommit(createCommit(step, step, step, step))))
        .extracting(command -> CommandHandlers.validateCommand(command.build()).getCode())
        .containsOnly(RESULT_CODE_PAYLOAD_TOO_LARGE);
  }

  @ParameterizedTest
  @CsvSource({"-1, ''", "16384, ''", "3, another slot"})
  void foreignPageTokenIsRefused(int slot, String afterKey) {
    var cursor =
        ListCursor.newBuilder().setSlot(slot).setAfterKey(ByteString.copyFromUtf8(afterKey));
    Query query = Query.newBuilder().setListRuns(ListRuns.newBuilder().setCursor(cursor)).build();

    assertThat(QueryHandlers.validateQuery(query).getCode())
        .isEqualTo(RESULT_CODE_INVALID_ARGUMENT);
  }

  private static Command.Builder wrapSend(SendEvent.Builder send) {
    return Command.newBuilder().setRunId("a").setSend(send);
  }

  private static Command.Builder wrapCommit(CommitTask.Builder commit) {
    return Command.newBuilder().setRunId("a").setCommit(commit);
  }
}
