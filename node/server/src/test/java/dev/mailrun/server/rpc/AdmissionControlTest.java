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
  void delayedRunsAndCommandsShareOneLimit() {
    int delayedRunCount = CommandLimit.BURST_FACTOR * CommandLimit.MIN_LIMIT - 1;

    assertThat(admission.admitCommand(send, delayedRunCount)).isNull();
    assertThat(admission.admitCommand(send, delayedRunCount))
        .extracting(CommandResult::getCode)
        .isEqualTo(RESULT_CODE_OVERLOADED);

    admission.releaseCommand(send.getSerializedSize());
    assertThat(admission.admitCommand(send, delayedRunCount)).isNull();
  }
}
