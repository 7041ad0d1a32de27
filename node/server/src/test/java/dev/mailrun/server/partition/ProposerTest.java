package dev.mailrun.server.partition;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_STARTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ResultCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProposerTest {
  private final LeaderHarness harness = new LeaderHarness();

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void timeBelowThatOfTheLogStampsNoEntryUntilAnEpochOfVersion4(int version) {
    harness.setStateMachineVersion(version);
    assertThat(startRun("first")).isEqualTo(RESULT_CODE_STARTED);
    long logTime = harness.getLeadership().getEngine().getLogTime();

    harness.catchUpClusterTime(-3_600_000);
    assertThat(startRun("second")).isEqualTo(RESULT_CODE_UNAVAILABLE);
    assertThat(harness.getLeadership().getEngine().getLogTime()).isEqualTo(logTime);

    harness.clock.epoch++;
    assertThat(startRun("third"))
        .isEqualTo(version == 4 ? RESULT_CODE_STARTED : RESULT_CODE_UNAVAILABLE);
    harness.setStateMachineVersion(4);
    assertThat(startRun("fourth")).isEqualTo(RESULT_CODE_STARTED);
    assertThat(harness.getLeadership().getEngine().getLogTime()).isLessThan(harness.getTime());
  }

  private ResultCode startRun(String runId) {
    var result = harness.submit(TestCommands.createStart(runId));
    harness.advanceMillis(1_500);
    return result.get().getCode();
  }
}
