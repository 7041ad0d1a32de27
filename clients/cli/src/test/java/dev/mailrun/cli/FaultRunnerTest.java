package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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
                "--rate=hot=0",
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
            "KEY_ORDER")) {
      assertThat(result.output()).containsPattern("\n" + promise + " +[1-9][0-9,]* +0 ");
    }
  }

  /** {@code -Xint} holds the nodes in the state of a JVM whose compilers get no CPU. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/k20-limits-without-spare-cpu.md",
      withExceptions = AssertionError.class)
  void timeoutsAreOnTimeBeforeTheNodesHaveCompiledTheirCode(@TempDir Path directory)
      throws Exception {
    TestInstallation.Result result =
        new TestInstallation(directory)
            .run(
                ENVIRONMENT,
                "verify",
                "faults",
                "--output-dir=" + directory.resolve("output"),
                "--base-port=" + TestPorts.findFreePorts(30),
                "--faults=kill-workers",
                "--fault-interval=15s",
                "--scale=0.01",
                "--rate=hot=0",
                "--rate=storm=400",
                "--storm-period=5s",
                "--workers=1",
                "--server-option=-J-Xint",
                "--server-option=--warm-up=0s");

    String verdict =
        result
            .output()
            .lines()
            .filter(line -> line.startsWith("TIMER_LATENESS"))
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("no verdict in " + result));
    assertThat(verdict).containsPattern("^TIMER_LATENESS +[1-9][0-9,]* +0 ");
  }
}
