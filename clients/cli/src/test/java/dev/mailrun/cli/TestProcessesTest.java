package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class TestProcessesTest {
  @Test
  void timeoutKillsTheDescendants() throws Exception {
    Process shell = new ProcessBuilder("sh", "-c", "sleep 300 & echo started; wait").start();
    assertThat(shell.inputReader().readLine()).isEqualTo("started");
    List<ProcessHandle> descendants = shell.descendants().toList();

    assertThatThrownBy(() -> TestProcesses.waitForExit(shell, Duration.ZERO))
        .isInstanceOf(TimeoutException.class);

    assertThat(descendants).hasSize(1).noneMatch(TestProcesses::isRunning);
  }
}
