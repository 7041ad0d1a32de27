package dev.mailrun.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cli.TestCluster;
import dev.mailrun.cli.TestInstallation;
import dev.mailrun.cli.common.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SendBatchCommandTest extends ScriptedServerTestBase {
  @TempDir Path directory;
  private final List<List<String>> batches = new CopyOnWriteArrayList<>();

  /**
   * Sends 1,001 events, of which 998 and 999 get status 503 and {@code code} in the first batch.
   * The file has a byte order mark and CRLF, as Windows PowerShell writes it.
   */
  private TestInstallation.Result sendEvents(String code) throws IOException {
    server.createContext(
        "/v1/events",
        exchange -> {
          batches.add(
              ApiClient.parseJson(exchange.getRequestBody().readAllBytes())
                  .findValuesAsText("referenceId"));
          List<String> results = new ArrayList<>();
          for (int index = 0; index < batches.getLast().size(); index++) {
            results.add(
                index < 998
                    ? "{'status':202,'outcome':'accepted'}"
                    : "{'status':503,'code':'" + code + "'}");
          }
          sendJson(exchange, 200, ("{'results':" + results + "}").replace('\'', '"'));
        });
    List<String> lines =
        IntStream.rangeClosed(0, 1_000).mapToObj("{\"referenceId\":\"%d\"}"::formatted).toList();
    Path file =
        Files.writeString(directory.resolve("events.jsonl"), "\uFEFF" + String.join("\r\n", lines));
    return TestCluster.runInProcess("send-batch", file.toString(), "--url=" + url);
  }

  @Test
  void refusedEventsAreRepeatedBeforeTheNextBatch() throws IOException {
    var result = sendEvents("unavailable");

    assertThat(result.exitCode()).isZero();
    assertThat(result.output()).startsWith("1001 accepted");
    assertThat(batches.subList(1, batches.size()))
        .containsExactly(List.of("998", "999"), List.of("1000"));
  }

  @Test
  void anUnknownOutcomeEndsTheCommand() throws IOException {
    var result = sendEvents("outcome_unknown");

    assertThat(result.exitCode()).isEqualTo(ExitCode.OUTCOME_UNKNOWN);
    assertThat(result.error()).contains("line 999");
    assertThat(batches).hasSize(1);
  }
}
