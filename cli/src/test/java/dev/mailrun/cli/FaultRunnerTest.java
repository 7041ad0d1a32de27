package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short run of {@code mailrun verify faults}. It judges answers, and no delay. */
class FaultRunnerTest {
  @Test
  void promisesHoldWhileNodesFail(@TempDir Path directory) throws Exception {
    Path output = directory.resolve("output");

    TestInstallation.Result result =
        new TestInstallation(directory)
            .run(
                Map.of(
                    "MAILRUN_JAVA_OPTS",
                    "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xms32m -Xmx384m"),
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
            "SEND_ORDER")) {
      assertThat(result.output()).containsPattern("\n" + promise + " +[1-9][0-9,]* +0 ");
    }
  }
}
