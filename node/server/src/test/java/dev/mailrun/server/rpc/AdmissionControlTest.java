package dev.mailrun.server.rpc;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestCommands;
import org.junit.jupiter.api.Test;

class AdmissionControlTest {
  private final AdmissionControl admission =
      new AdmissionControl(new LeaderHarness().partitions.getContext());
  private final Command send = TestCommands.createSend("run");

  @Test
  void commandBeyondTheLimitIsRefusedUntilAnotherIsReleased() {
    for (int count = 0; count < CommandLimit.BURST_FACTOR * CommandLimit.MIN_LIMIT; count++) {
      assertThat(admission.admitCommand(send)).isNull();
    }
    assertThat(admission.admitCommand(send))
        .extracting(CommandResult::getCode)
        .isEqualTo(RESULT_CODE_OVERLOADED);

    admission.releaseCommand(send.getSerializedSize());
    assertThat(admission.admitCommand(send)).isNull();
  }
}
