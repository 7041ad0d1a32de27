package dev.mailrun.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.client.ApiClient;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.feed.FeedCursor;
import dev.mailrun.protocol.feed.FeedPositions;
import dev.mailrun.sdk.ChangeOptions;
import dev.mailrun.sdk.ChangePage;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.RunChange;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Readers follow the change feed of real nodes over HTTP, with the SDK and with the CLI. */
class ChangeFeedClusterTest {
  private static final int RUNS_PER_PHASE = 30;

  private final Map<String, List<String>> expectedTypesByRunId = new TreeMap<>();

  @Test
  void readersGetEachChangeOnceThroughSplitsAndAFailover(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, 1);
        MailrunClient client =
            MailrunClient.builder(ConnectionOptions.of(cluster.getClientAddresses())).build()) {
      TestHttp http = cluster.getHttp(1);
      Path output = directory.resolve("changes.jsonl");
      String urls =
          "--url=" + cluster.getLayout().getHttpUrl(0) + "," + cluster.getLayout().getHttpUrl(1);
      Process follower =
          cluster
              .getInstallation()
              .createProcess("changes", "--follow", urls)
              .redirectOutput(output.toFile())
              .redirectError(directory.resolve("changes.log").toFile())
              .start();
      try {
        List<String> shardCursors = new ArrayList<>();
        for (int index = 0; index < 5; index++) {
          shardCursors.add(
              client.readChanges(null, ChangeOptions.ALL.withShard(index, 5)).cursor());
        }
        executeRuns(http, "before-");
        String cursorFile = "--cursor-file=" + directory.resolve("cursor");
        String firstLines = cluster.runCommand("changes", "--types=closed", cursorFile).output();

        cluster.addNode();
        executeRuns(http, "split-");
        TestCluster.waitUntil(
            "the partitions have split",
            () -> http.get("/v1/cluster").json().path("partitions").size() == 16);
        String laterLines = cluster.runCommand("changes", "--types=closed", cursorFile).output();
        assertThat(firstLines.lines())
            .hasSize(RUNS_PER_PHASE)
            .allMatch(line -> line.contains("before-"));
        assertThat(laterLines.lines())
            .hasSize(RUNS_PER_PHASE)
            .allMatch(line -> line.contains("split-"));
        cluster.getNode(0).kill();
        executeRuns(http, "after-");

        assertThat(readShards(client, shardCursors)).isEqualTo(expectedTypesByRunId);
        TestCluster.waitUntil(
            "the follower has caught up",
            () ->
                Files.readString(output).chars().filter(c -> c == '\n').count()
                    >= 6 * RUNS_PER_PHASE);
        Map<String, List<String>> printed = new TreeMap<>();
        for (String line : Files.readAllLines(output)) {
          JsonNode change = ApiClient.parseJson(line.getBytes(UTF_8));
          printed
              .computeIfAbsent(change.path("runId").asText(), _ -> new ArrayList<>())
              .add(change.path("type").asText());
        }
        assertThat(printed).isEqualTo(expectedTypesByRunId);
      } finally {
        TestProcesses.killTrees(List.of(follower.toHandle()));
      }
      checkRefusals(http, client.readChanges(null, ChangeOptions.ALL).cursor());
    }
  }

  private void executeRuns(TestHttp http, String prefix) throws Exception {
    for (int index = 0; index < RUNS_PER_PHASE; index++) {
      http.startRun(prefix + index, "script", "{\"operations\": []}");
      expectedTypesByRunId.put(prefix + index, List.of("started", "closed"));
    }
    for (int index = 0; index < RUNS_PER_PHASE; index++) {
      http.waitForClose(prefix + index);
    }
  }

  private static Map<String, List<String>> readShards(MailrunClient client, List<String> cursors)
      throws InterruptedException {
    Map<String, List<String>> typesByRunId = new TreeMap<>();
    for (int index = 0; index < cursors.size(); index++) {
      var page = new ChangePage(List.of(), cursors.get(index), true);
      while (page.hasMore()) {
        page =
            client.readChanges(page.cursor(), ChangeOptions.ALL.withShard(index, cursors.size()));
        for (RunChange change : page.changes()) {
          typesByRunId
              .computeIfAbsent(change.runId(), _ -> new ArrayList<>())
              .add(change.type().name().toLowerCase(Locale.ROOT));
        }
      }
    }
    return typesByRunId;
  }

  private static void checkRefusals(TestHttp http, String cursor) throws Exception {
    for (String query :
        List.of(
            "cursor=x",
            "types=ended",
            "types=closed,",
            "shard=2/2",
            "shard=0/0",
            "shard=1",
            "shard=0/2&cursor=" + cursor)) {
      assertThat(http.get("/v1/changes?" + query).summary())
          .as(query)
          .isEqualTo("400 invalid_argument");
    }
    FeedCursor decoded = FeedCursor.decode(cursor, SlotRange.ALL);
    var expired = new FeedCursor(SlotRange.ALL, decoded.lineage(), FeedPositions.create(1, 0, 0));
    assertThat(http.get("/v1/changes?cursor=" + expired.encode()).summary())
        .isEqualTo("410 cursor_expired");
  }
}
