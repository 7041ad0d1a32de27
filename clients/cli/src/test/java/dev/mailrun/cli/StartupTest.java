package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.cli.dev.ChildProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts the launcher under the conditions of a container or a restricted service. */
class StartupTest {
  @TempDir private Path directory;

  /** The JVM ignores an AOT cache that was trained with another order. */
  @Test
  void classPathIsSortedInAnyDirectoryOrder() throws Exception {
    var installation = new TestInstallation(directory);
    for (String name : List.of("d", "a_b", "g", "B", "a-c", "f", "e")) {
      Path jar = directory.resolve("lib/order-" + name + ".jar");
      new JarOutputStream(Files.newOutputStream(jar), new Manifest()).close();
    }

    String properties = installation.run(Map.of(), "-J-XshowSettings:properties", "--help").error();

    assertThat(Pattern.compile("order-.*\\.jar").matcher(properties).results())
        .extracting(MatchResult::group)
        .hasSize(7)
        .isSorted();
  }

  @ParameterizedTest
  @ValueSource(strings = {"kafka", "gateway", "sidecar"})
  void maximumHeapSizeMayBeBelowTheDefaultInitialSize(String command) throws Exception {
    var result = new TestInstallation(directory).run(Map.of(), "-J-Xmx200m", "-J-version", command);

    assertThat(result.exitCode()).as(result.output() + result.error()).isZero();
  }

  @Test
  void workerWithASmallHeapKeepsAnOldGeneration() throws Exception {
    var result =
        new TestInstallation(directory)
            .run(Map.of(), "-J-XX:+UseSerialGC", "-J-Xmx256m", "-J-version", "worker");

    assertThat(result.exitCode()).isZero();
    assertThat(result.output() + result.error()).doesNotContain("MaxNewSize");
  }

  /** A limit on file sizes fails the same write as a full disk, and needs no mount. */
  @Test
  void failedExtractionOfTheStoreLibraryNamesItsCause() throws Exception {
    var node =
        new ChildProcess(
            "node",
            List.of(
                "bash",
                "-c",
                "ulimit -f 4096 && exec \"$@\"",
                "bash",
                new TestInstallation(directory).getLauncher().toString(),
                "-J-Xmx256m",
                "server",
                "--port=" + TestPorts.findFreePorts(3),
                "--data-dir=" + directory.resolve("data"),
                "--state-dir=" + directory.resolve("state")),
            directory.resolve("node.log"));
    try {
      assertThat(node.onExit().get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
          .isEqualTo(ExitCode.FAILED);
    } finally {
      node.kill();
    }

    assertThat(Files.readString(node.getLogFile()))
        .containsPattern("cannot extract RocksDB's library to .*: File too large");
  }
}
