package dev.mailrun.engine.key;

import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_CLAIM;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_PREDECESSOR_MISSING;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.engine.TestRun;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ResultCode;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Sends that list the event names of their predecessors. */
class PredecessorTest extends KeyTestBase {
  @Test
  void runStoresNoSendBehindAClosedName() {
    verifyPredecessors(
        run,
        referenceId ->
            Command.newBuilder()
                .setRunId(run.runId())
                .setSend(createSend("scan", referenceId))
                .build());
  }

  @Test
  void holderStoresNoSendBehindAClosedName() {
    verifyPredecessors(
        startMember("holder", KEY_OPERATION_CLAIM), referenceId -> route(referenceId, true));
  }

  @Test
  void keyWithoutAHolderBuffersEverySend() {
    assertThat(applySend(route("r1", true), "payment")).isEqualTo(RESULT_CODE_QUEUED);
    assertThat(applySend(route("r2", true), "payment", "scan")).isEqualTo(RESULT_CODE_QUEUED);
  }

  @Test
  void precedingNamesAreBounded() {
    String[] names = new String[Limits.MAX_PRECEDING_NAMES + 1];
    Arrays.setAll(names, index -> "name-" + index);

    assertThat(CommandHandlers.validateCommand(addNames(route("r1", true), names)))
        .extracting(CommandResult::getCode)
        .isEqualTo(RESULT_CODE_INVALID_ARGUMENT);
    String longName = "n".repeat(Limits.MAX_NAME_BYTES + 1);
    assertThat(CommandHandlers.validateCommand(addNames(route("r1", true), longName)))
        .extracting(CommandResult::getCode)
        .isEqualTo(RESULT_CODE_INVALID_ARGUMENT);
  }

  private void verifyPredecessors(TestRun receiver, Function<String, Command> createScan) {
    assertThat(applySend(createScan.apply("r1"), "payment")).isEqualTo(RESULT_CODE_ACCEPTED);
    receiver.openWait(createWait("payment").setTimeoutMs(0).setCloseOnTimeout(true));
    advanceTime(1);

    assertThat(applySend(createScan.apply("r2"), "payment"))
        .isEqualTo(RESULT_CODE_PREDECESSOR_MISSING);
    assertThat(applySend(createScan.apply("r1"), "payment", "scan"))
        .isEqualTo(RESULT_CODE_DUPLICATE);
    assertThat(applySend(createScan.apply("r3"), "scan", "payment"))
        .isEqualTo(RESULT_CODE_PREDECESSOR_MISSING);
    assertThat(applySend(createScan.apply("r2"), "scan")).isEqualTo(RESULT_CODE_ACCEPTED);
  }

  private ResultCode applySend(Command send, String... precedingNames) {
    return partition.apply(addNames(send, precedingNames)).getCode();
  }

  private static Command addNames(Command send, String... precedingNames) {
    Command.Builder command = send.toBuilder();
    command.getSendBuilder().addAllPrecedingNames(List.of(precedingNames));
    return command.build();
  }
}
