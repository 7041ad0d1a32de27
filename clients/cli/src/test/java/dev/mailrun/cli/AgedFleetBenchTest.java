package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.bench.model.PreloadManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine.ExitCode;

/** Preloads nodes that have different partitions, and continues their runs in two shards. */
class AgedFleetBenchTest {
  private static final int SERVER_COUNT = 4;
  private static final int SHARD_COUNT = 2;

  @TempDir Path directory;

  @Test
  void shardsContinueTheRunsOfSeparatePreloads() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, SERVER_COUNT, 1)) {
      assertThat(cluster.runCommand("cluster", "status", "--wait=90s").exitCode()).isZero();
      for (int index = 0; index < SERVER_COUNT; index++) {
        cluster.getNode(index).requestStop();
      }
      for (int index = 0; index < SERVER_COUNT; index++) {
        cluster.getNode(index).awaitStop(TestCluster.TIMEOUT);
      }
      var refused = preloadNode(cluster, 0, "--json");
      assertThat(refused.exitCode()).isEqualTo(ExitCode.USAGE);
      assertThat(refused.error()).contains("requires --preload-at");

      String preloadAt = "--preload-at=" + System.currentTimeMillis();
      for (int index = 0; index < SERVER_COUNT; index++) {
        var preload = preloadNode(cluster, index, preloadAt);
        assertThat(preload.exitCode()).as(preload.error()).isZero();
      }
      assertThat(PreloadManifest.read(directory.resolve("manifest.json")).nodeRunFraction())
          .isBetween(0.6, 0.9);
      for (int index = 0; index < SERVER_COUNT; index++) {
        cluster.getNode(index).restart();
      }
      for (int index = 0; index < SERVER_COUNT; index++) {
        cluster.waitUntilReady(index);
      }

      JsonNode first = runShard(cluster, 0);
      JsonNode second = runShard(cluster, 1);

      assertThat(first.at("/check/closedRuns").asLong()).isEqualTo(2_000);
      assertThat(first.at("/check/runs").asLong()).isGreaterThanOrEqualTo(30);
      assertThat(second.at("/check/runs").asLong()).isGreaterThanOrEqualTo(30);
    }
  }

  private TestInstallation.Result preloadNode(TestCluster cluster, int index, String option) {
    return runBench(
        "--preload",
        option,
        "--data-dirs=" + cluster.getLayout().getDataDirectory(index),
        "--workload=long",
        "--prefix=aged",
        "--seed=1",
        "--runs=60",
        "--closed-runs=20000",
        "--preload-time=0s",
        "--duration=10m");
  }

  /** The shards run in turn, so the second fails if it adopts a run that the first has finished. */
  private JsonNode runShard(TestCluster cluster, int shardIndex) throws IOException {
    var result =
        runBench(
            "--json",
            "--addresses=" + String.join(",", cluster.getClientAddresses()),
            "--shards=" + SHARD_COUNT,
            "--shard=" + shardIndex,
            "--start-at=" + (System.currentTimeMillis() + 5_000),
            "--warmup=0s",
            "--duration=1s");
    assertThat(result.exitCode()).as(result.output()).isZero();
    return result.json();
  }

  private TestInstallation.Result runBench(String... options) {
    Stream<String> common =
        Stream.of("bench", "--rate=60", "--manifest=" + directory.resolve("manifest.json"));
    return TestCluster.runInProcess(
        Stream.concat(common, Stream.of(options)).toArray(String[]::new));
  }
}
