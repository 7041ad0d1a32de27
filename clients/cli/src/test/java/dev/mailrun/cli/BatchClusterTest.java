package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.protocol.Limits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends batches to three node processes, over HTTP and with the CLI. */
class BatchClusterTest {
  @TempDir static Path directory;
  private static TestCluster cluster;
  private static TestHttp http;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(directory, 3, 1);
    http = cluster.getHttp(0);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static String createEvent(String field, String receiver, int index, String payload) {
    return "{'%s':'%s','name':'a','referenceId':'e%d','payload':%s}"
        .formatted(field, receiver, index, payload)
        .replace('\'', '"');
  }

  /** Repeats the batch until no result is retryable, as a sender does. */
  private static JsonNode sendBatch(String query, List<String> events) throws Exception {
    String body = "{\"events\":[" + String.join(",", events) + "]}";
    List<TestHttp.Reply> replies = new ArrayList<>();
    TestCluster.waitUntil(
        "every result is final",
        () -> {
          replies.add(http.post("/v1/events" + query, body));
          return replies.getLast().response().headers().firstValue("Retry-After").isEmpty();
        });
    assertThat(replies.getLast().status()).isEqualTo(200);
    return replies.getLast().json().path("results");
  }

  @Test
  void aFullBatchKeepsTheOrderOfEachRunAndKey() throws Exception {
    String script = "{'operations':[{'op':'claimKey','key':'parcel'},{'op':'wait','name':'end'}]}";
    http.startRun("holder", "script", script.replace('\'', '"'));
    http.startRun("direct", "idle", "null");
    http.waitForOpenWait("holder");
    String payload = "{ 'weight': 1.10, 'note': '" + "x".repeat(4_000) + "' }";
    List<String> events = new ArrayList<>();
    for (int index = 0; index < 250; index++) {
      events.add(createEvent("runId", "direct", index, payload));
      events.add(createEvent("key", "parcel", index, payload));
      events.add(createEvent("runId", "missing", index, payload));
      events.add(createEvent("key", "unclaimed", index, payload));
    }

    JsonNode results = sendBatch("", events);

    for (int index = 0; index < 250; index++) {
      assertThat(results.get(4 * index).path("sequence").asInt()).isEqualTo(index + 1);
      assertThat(results.get(4 * index + 1).path("sequence").asInt()).isEqualTo(index + 1);
      assertThat(results.get(4 * index + 1).path("runId").asText()).isEqualTo("holder");
      assertThat(results.get(4 * index + 2).path("code").asText()).isEqualTo("run_not_found");
      assertThat(results.get(4 * index + 3).path("code").asText()).isEqualTo("key_not_found");
    }
    TestHttp.Reply retry = cluster.getHttp(1).send("direct", "a", "e7", payload.replace('\'', '"'));
    assertThat(retry.summary()).isEqualTo("200 duplicate");
    assertThat(retry.json().path("conflict").asBoolean(true)).isFalse();
    assertThat(sendBatch("?buffer=true", List.of(events.getLast())).at("/0/outcome").asText())
        .isIn("queued", "duplicate");
  }

  @Test
  void theCliSendsAFileInOrderAndNamesItsRefusedLines() throws Exception {
    http.startRun("file", "idle", "null");
    List<String> lines =
        new ArrayList<>(
            List.of(
                "not json",
                "",
                "{\"runId\": \"file\", \"name\": \"a\"}",
                createEvent("runId", "missing", 0, "1"),
                createEvent("runId", "file", 0, "'" + "x".repeat(Limits.MAX_BATCH_BYTES) + "'"),
                createEvent("runId", "file", 0, "[".repeat(1_001) + "]".repeat(1_001))));
    for (int index = 0; index < 2_100; index++) {
      lines.add(
          createEvent("runId", "file", index, "'" + "x".repeat(index < 6 ? 1_000_000 : 1) + "'"));
    }
    Path file = Files.writeString(directory.resolve("events.jsonl"), String.join("\r\n", lines));

    var first = cluster.runCommand("send-batch", file.toString());
    JsonNode counts = cluster.runCommand("send-batch", file.toString(), "--json").json();

    assertThat(first.exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(first.error().lines().map(line -> line.substring(0, 7)))
        .containsExactlyInAnyOrder("Line 1:", "Line 3:", "Line 4:", "Line 5:", "Line 6:");
    assertThat(counts.toString())
        .isEqualTo("{\"accepted\":0,\"queued\":0,\"duplicate\":2100,\"refused\":5}");
    assertThat(http.listEventField("file", "referenceId"))
        .isEqualTo(IntStream.range(0, 2_100).mapToObj(index -> "e" + index).toList());
  }
}
