package dev.mailrun.server.partition;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_STARTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ResultCode;
import org.junit.jupiter.api.Test;

class ProposerTest {
  private final LeaderHarness harness = new LeaderHarness();

  @Test
  void timeBelowThatOfTheLogStampsNoEntryUntilANewEpoch() {
    assertThat(startRun("first")).isEqualTo(RESULT_CODE_STARTED);
    long logTime = harness.getLeadership().getEngine().getLogTime();

    harness.catchUpClusterTime(-3_600_000);
    assertThat(startRun("second")).isEqualTo(RESULT_CODE_UNAVAILABLE);
    assertThat(harness.getLeadership().getEngine().getLogTime()).isEqualTo(logTime);

    harness.clock.epoch++;
    assertThat(startRun("third")).isEqualTo(RESULT_CODE_STARTED);
    assertThat(harness.getLeadership().getEngine().getLogTime()).isLessThan(harness.getTime());
  }

  private ResultCode startRun(String runId) {
    var result = harness.submit(TestCommands.createStart(runId));
    harness.advanceMillis(1_500);
    return result.get().getCode();
  }
}
