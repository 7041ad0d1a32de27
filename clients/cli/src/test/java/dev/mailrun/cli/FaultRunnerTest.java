package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Short runs of {@code mailrun verify faults}. */
class FaultRunnerTest {
  private static final Map<String, String> ENVIRONMENT =
      Map.of("MAILRUN_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xms32m -Xmx384m");

  @Test
  void promisesHoldWhileNodesFail(@TempDir Path directory) throws Exception {
    Path output = directory.resolve("output");

    TestInstallation.Result result =
        new TestInstallation(directory)
            .run(
                ENVIRONMENT,
                "verify",
                "faults",
                "--output-dir=" + output,
                "--base-port=" + TestPorts.findFreePorts(30),
                "--faults=pause-leader,kill-all,empty-disk",
                "--fault-interval=1s",
                "--rounds=1",
                "--scale=0.04",
                "--rate=hot=0,combined=0.5",
                "--storm-period=5s",
                "--workers=1",
                "--ignore-time-limits");

    assertThat(result.exitCode()).as("%s%s", result.output(), result.error()).isZero();
    assertThat(Files.readString(output.resolve("faults.log")))
        .contains("pause-leader", "kill-all", "empty-disk");
    for (String promise :
        List.of(
            "P1",
            "P2",
            "P3",
            "P4",
            "P5",
            "P6",
            "P8",
            "READS",
            "STEPS",
            "STEP_REPEATS",
            "SEND_ORDER",
            "KEY_LOSS",
            "KEY_DUPLICATES",
            "KEY_CLAIMS",
            "KEY_ORDER",
            "RESETS",
            "CLOSING_TIMES",
            "CHILD_POLICIES",
            "REPLIES",
            "FEED",
            "BACKUPS")) {
      assertThat(result.output()).containsPattern("\n" + promise + " +[1-9][0-9,]* +0 ");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesAndWorkersEndWithTheRunner(boolean usesSigkill, @TempDir Path directory)
      throws Exception {
    Path output = directory.resolve("output");
    ProcessBuilder builder =
        new TestInstallation(directory)
            .createProcess(
                "verify",
                "faults",
                "--output-dir=" + output,
                "--base-port=" + TestPorts.findFreePorts(30),
                "--faults=kill-workers",
                "--fault-interval=10m",
                "--scale=0.001",
                "--workers=1")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("runner.log").toFile());
    builder.environment().putAll(ENVIRONMENT);
    ProcessHandle runner = builder.start().toHandle();
    var processes = new ArrayList<>(List.of(runner));
    try {
      TestCluster.waitUntil(
          "three nodes and a worker run", () -> listJvms(runner.children()).size() == 4);
      processes.addAll(listJvms(runner.children()));

      assertThat(usesSigkill ? runner.destroyForcibly() : runner.destroy()).isTrue();

      TestProcesses.waitUntilEnded(processes);
    } finally {
      TestProcesses.killTrees(processes);
    }
  }

  private static List<ProcessHandle> listJvms(Stream<ProcessHandle> processes) {
    return processes.filter(child -> child.info().command().orElse("").endsWith("/java")).toList();
  }
}
