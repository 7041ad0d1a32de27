package dev.mailrun.server.rpc;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Request;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestCommands;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SendGroupTest {
  private final LeaderHarness harness = new LeaderHarness();
  private int sendCount;

  @Test
  void quotaAcceptsNoSendBehindOneThatItRefused() {
    harness.setRunQuotaBytes(220_000);
    harness.submit(TestCommands.createStart("run"));
    var request =
        Request.newBuilder()
            .setCommand(createSend(100_000))
            .addFollowingSends(createSend(50_000).getSend())
            .addFollowingSends(createSend(10).getSend());
    List<CommandResult> results = new ArrayList<>();
    List<Runnable> answers = new ArrayList<>();

    SendGroup.submitSends(
        request.build(),
        (command, callback) -> {
          var result = harness.submit(command);
          answers.add(() -> callback.accept(result.get()));
        },
        results::addAll);
    harness.advanceMillis(50);
    answers.forEach(Runnable::run);

    assertThat(results)
        .map(CommandResult::getCode)
        .containsExactly(
            RESULT_CODE_ACCEPTED, RESULT_CODE_QUOTA_EXCEEDED, RESULT_CODE_QUOTA_EXCEEDED);
  }

  private Command createSend(int payloadBytes) {
    Command.Builder command = TestCommands.createSend("run").toBuilder();
    command
        .getSendBuilder()
        .setReferenceId("r" + ++sendCount)
        .getPayloadBuilder()
        .setData(ByteString.copyFrom(new byte[payloadBytes]));
    return command.build();
  }
}
