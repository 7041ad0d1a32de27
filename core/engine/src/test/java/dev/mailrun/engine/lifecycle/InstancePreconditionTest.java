package dev.mailrun.engine.lifecycle;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.protocol.CancelRun;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.TerminateRun;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InstancePreconditionTest extends EngineTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopOfAnotherInstanceChangesNothing(boolean terminates) {
    long instanceId = run.describe().getInstanceId();

    assertThat(run.apply(createStop(terminates, instanceId + 1)).getCode())
        .isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
    assertThat(run.describe().getStatus()).isEqualTo(RUN_STATUS_RUNNING);
    assertThat(run.apply(createStop(terminates, instanceId)).getCode()).isEqualTo(RESULT_CODE_OK);
  }

  private static Command.Builder createStop(boolean terminates, long instanceId) {
    return terminates
        ? Command.newBuilder().setTerminate(TerminateRun.newBuilder().setInstanceId(instanceId))
        : Command.newBuilder().setCancel(CancelRun.newBuilder().setInstanceId(instanceId));
  }
}
