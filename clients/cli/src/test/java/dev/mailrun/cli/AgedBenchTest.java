package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.dev.ChildProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ExitCode;

/** Runs {@code mailrun bench} on a node that it has preloaded with few runs. */
class AgedBenchTest {
  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = TestCluster.start(directory, 1, 1);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"short", "long"})
  void continuesAndChecksPreloadedRuns(String workload) throws Exception {
    var preload = preloadRuns(workload);
    assertThat(preload.exitCode()).as(preload.error()).isZero();

    var result = runBench("--json", "--warmup=0s", "--duration=3s");

    assertThat(result.exitCode()).as(result.output()).isZero();
    JsonNode report = result.json();
    assertThat(report.at("/check/runs").asLong()).isGreaterThanOrEqualTo(60);
    assertThat(report.at("/check/closedRuns").asLong()).isEqualTo(2_000);
    assertThat(report.at("/aged/closedRuns").asLong()).isEqualTo(50_000);
    assertThat(report.at("/aged.runBytes/withoutHistory").asLong())
        .isPositive()
        .isLessThan(report.at("/aged.runBytes/withHistory").asLong());
    assertThat(report.at("/aged.conditions/tenClosedPerLive").asBoolean()).isTrue();
    assertThat(report.at("/aged.conditions/all").asBoolean(true)).isFalse();
    assertThat(report.at("/nodes/storedMiB").asLong()).isPositive();

    Path manifest = directory.resolve("manifest.json");
    Files.writeString(manifest, Files.readString(manifest).replace("\"seed\":1,", "\"seed\":2,"));
    var changed = runBench("--verify-only");
    assertThat(changed.exitCode()).isEqualTo(1);
    assertThat(changed.output()).contains("WRONG aged-0-closed-");
  }

  @Test
  void refusesToReplaceAStoreThatHasARun() throws Exception {
    assertThat(cluster.runCommand("start", "order-1", "shipment").exitCode()).isZero();

    var preload = preloadRuns("short");

    assertThat(preload.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(preload.error()).contains("--preload would delete the runs");
    assertThat(cluster.runCommand("describe", "order-1").exitCode()).isZero();
  }

  /** Runs expire from now on for ten minutes, so the check finds expired and unexpired ones. */
  private TestInstallation.Result preloadRuns(String workload) throws Exception {
    ChildProcess node = cluster.getNode(0);
    node.requestStop();
    node.awaitStop(TestCluster.TIMEOUT);
    var result =
        runBench(
            "--preload",
            "--workload=" + workload,
            "--prefix=aged",
            "--seed=1",
            "--runs=60",
            "--closed-runs=50000",
            "--preload-time=0s",
            "--duration=10m");
    node.restart();
    cluster.waitUntilReady(0);
    return result;
  }

  private TestInstallation.Result runBench(String... options) {
    Stream<String> common =
        Stream.of(
            "bench",
            "--rate=60",
            "--addresses=" + cluster.getClientAddresses().getFirst(),
            "--data-dirs=" + cluster.getLayout().getDataDirectory(0),
            "--manifest=" + directory.resolve("manifest.json"),
            "--state-file=" + directory.resolve("state.json"));
    return TestCluster.runInProcess(
        Stream.concat(common, Stream.of(options)).toArray(String[]::new));
  }
}
