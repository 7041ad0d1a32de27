package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the membership of real processes through the command line, with runs in progress. */
class ClusterChangesTest {
  private static final String WAIT = "--wait=180s";
  private static final List<String> RUN_IDS =
      IntStream.range(0, 48).mapToObj(index -> "run-" + index).toList();

  @Test
  void runsSurviveSplitsMovesAndTheRemovalOfADestroyedNode(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, 1, "--node-timeout=5s")) {
      TestHttp http = cluster.getHttp(1);
      for (String runId : RUN_IDS) {
        http.startWaits(runId, "{'name': 'a', 'timeoutMs': 3600000}", "{'name': 'b'}");
        assertThat(http.send(runId, "b", "before", "{}").status()).isIn(200, 202);
      }
      JsonNode openWait = http.waitForOpenWait(RUN_IDS.getFirst());
      assertThat(cluster.runCommand("cluster", "remove", "node1").error())
          .contains("add one before node1 leaves");

      TestHttp joinedHttp = cluster.getHttp(cluster.addNode());
      TestCluster.waitUntil("four nodes", () -> getStatus(http).path("nodes").size() == 4);
      assertSucceeds(cluster.runCommand("cluster", "status", WAIT));
      assertThat(getStatus(http).path("partitions").size()).isEqualTo(16);
      assertThat(getStatus(http).at("/nodes/3/leaderCount").asInt()).isPositive();

      cluster.getNode(0).kill();
      TestCluster.waitUntil(
          "the removal is accepted",
          () -> http.post("/v1/cluster/nodes/node1/remove", "").status() < 300);
      assertSucceeds(cluster.runCommand("cluster", "status", WAIT));
      assertThat(getStatus(http).path("nodes").findValuesAsText("name"))
          .containsExactly("node2", "node3", "node4");

      // The replicas on node4 are now needed for every majority.
      cluster.getNode(1).kill();
      assertThat(joinedHttp.waitForOpenWait(RUN_IDS.getFirst())).isEqualTo(openWait);
      for (String runId : RUN_IDS) {
        assertThat(joinedHttp.send(runId, "b", "before", "{}").summary())
            .isEqualTo("200 duplicate");
        assertThat(joinedHttp.send(runId, "a", "after", "{}").status()).isIn(200, 202);
      }
      for (String runId : RUN_IDS) {
        assertThat(joinedHttp.waitForOutcomes(runId)).containsExactly("after", "before");
      }
    }
  }

  private static JsonNode getStatus(TestHttp http) throws IOException, InterruptedException {
    return http.get("/v1/cluster").json();
  }

  private static void assertSucceeds(TestInstallation.Result result) {
    assertThat(result.exitCode()).as(result.error()).isZero();
  }
}
