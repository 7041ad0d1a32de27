package dev.mailrun.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.bench.model.Findings;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultOptionsTest {
  private final LoadOptions load = new LoadOptions();

  FaultOptionsTest() {
    load.warmup = Duration.ofSeconds(5);
    load.duration = Duration.ofSeconds(160);
    load.fault.startOffset = Duration.ofSeconds(60);
  }

  @Test
  void splitsTheMeasuredPhaseAroundTheFault() {
    load.validate();
    assertThat(load.listPartEndSeconds()).containsExactly(65, 75, 125, 165);
  }

  @Test
  void refusesAFaultThatLeavesAPartEmpty() {
    load.fault.duration = Duration.ofSeconds(100);
    assertThatThrownBy(load::validate).hasMessageContaining("--fault-duration is 100 s");
    load.fault.duration = Duration.ofSeconds(10);
    assertThatThrownBy(load::validate).hasMessageContaining("--fault-duration is 10 s");
  }

  @Test
  void executesEachCommandAtItsSecondAndReportsAFailure(@TempDir Path directory) {
    Path marker = directory.resolve("started");
    load.fault.startCommand = "touch '" + marker + "'";
    load.fault.endCommand = "exit 7";
    var findings = new Findings();
    var commands = new FaultCommands(load.fault, findings);

    commands.startDueCommand(59);
    commands.checkExitCodes(Duration.ofMinutes(1));
    assertThat(marker).doesNotExist();
    commands.startDueCommand(60);
    commands.checkExitCodes(Duration.ofMinutes(1));
    assertThat(marker).exists();
    assertThat(findings.getIncompleteCheckCount()).isZero();
    commands.startDueCommand(120);
    commands.checkExitCodes(Duration.ofMinutes(1));
    assertThat(findings.getExamples()).singleElement().asString().contains("exited with 7");
  }
}
