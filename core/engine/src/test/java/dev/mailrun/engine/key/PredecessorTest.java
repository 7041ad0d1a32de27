package dev.mailrun.engine.key;

import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_CLAIM;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_PREDECESSOR_MISSING;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.ResultCode;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Sends that name a predecessor, for each kind of receiver. */
class PredecessorTest extends KeyTestBase {
  @Test
  void runStoresASendOnlyBehindItsPredecessor() {
    verifyPredecessors(
        referenceId -> {
          Command.Builder send = Command.newBuilder().setRunId(run.runId());
          send.getSendBuilder().setName("scan").setReferenceId(referenceId);
          return send.build();
        },
        RESULT_CODE_ACCEPTED);
  }

  @Test
  void holderStoresASendOnlyBehindItsPredecessor() {
    startMember("holder", KEY_OPERATION_CLAIM);

    verifyPredecessors(referenceId -> route(referenceId, true), RESULT_CODE_ACCEPTED);
  }

  @Test
  void keyBuffersASendOnlyBehindItsPredecessor() {
    verifyPredecessors(referenceId -> route(referenceId, true), RESULT_CODE_QUEUED);
  }

  private void verifyPredecessors(Function<String, Command> createSend, ResultCode storedCode) {
    assertThat(applySend(createSend.apply("r2"), "r1")).isEqualTo(RESULT_CODE_PREDECESSOR_MISSING);
    assertThat(applySend(createSend.apply("r1"), "")).isEqualTo(storedCode);
    assertThat(applySend(createSend.apply("r3"), "r2")).isEqualTo(RESULT_CODE_PREDECESSOR_MISSING);
    assertThat(applySend(createSend.apply("r2"), "r1")).isEqualTo(storedCode);
    assertThat(applySend(createSend.apply("r2"), "absent")).isEqualTo(RESULT_CODE_DUPLICATE);
  }

  private ResultCode applySend(Command send, String predecessorId) {
    Command.Builder command = send.toBuilder();
    command.getSendBuilder().setPredecessorReferenceId(predecessorId);
    return partition.apply(command.build()).getCode();
  }
}
