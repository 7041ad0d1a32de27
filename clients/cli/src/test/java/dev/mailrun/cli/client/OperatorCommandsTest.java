package dev.mailrun.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import dev.mailrun.cli.TestCluster;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.protocol.Slots;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands for operators, against scripted answers. */
class OperatorCommandsTest extends ScriptedServerTestBase {
  @TempDir private Path directory;

  @Test
  void waitIgnoresReportsFromBeforeTheCommand() {
    // The node stopped a minute ago, and the third answer is the first to show it.
    var answerCount = new AtomicInteger();
    server.createContext(
        "/",
        exchange ->
            sendJson(
                exchange,
                200,
                "{\"settled\":%s,\"reportAgeMs\":60000}"
                    .formatted(answerCount.incrementAndGet() < 3)));

    var result =
        TestCluster.runInProcess("cluster", "status", "--wait=1s", "--json", "--url=" + url);

    assertThat(result.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({"same, false", "other, true"})
  void recoveryIsRefusedIfALostNodeAnswersTheCommand(String clusterId, boolean executed) {
    List<String> queries = new CopyOnWriteArrayList<>();
    server.createContext(
        "/v1/cluster/partitions",
        exchange -> {
          queries.add(exchange.getRequestURI().getQuery());
          sendJson(
              exchange,
              200,
              "{\"clusterId\":\"same\",\"lostNodes\":[{\"name\":\"node1\",\"httpAddress\":\"%s\"}]}"
                  .formatted(getAddress()));
        });
    server.createContext(
        "/v1/cluster",
        exchange -> sendJson(exchange, 200, "{\"clusterId\":\"%s\"}".formatted(clusterId)));

    var result =
        TestCluster.runInProcess(
            "cluster", "recover", "0", "--lost=node1", "--accept-data-loss", "--url=" + url);

    assertThat(result.exitCode()).isEqualTo(executed ? ExitCode.OK : ExitCode.FAILED);
    assertThat(queries.stream().anyMatch(query -> query.contains("acceptDataLoss=true")))
        .isEqualTo(executed);
  }

  @ParameterizedTest
  @CsvSource({"'', 0", "concurrent-backup, 1"})
  void backupEndsOnlyTheSessionOfItsOwnEarlierAttempt(String initialSessionId, int exitCode) {
    String cluster =
        "{\"partitions\":[{\"leaderNodeId\":1}],\"nodes\":[{\"id\":1,\"httpAddress\":\"%s\"}]}"
            .formatted(getAddress());
    server.createContext("/", exchange -> sendJson(exchange, 200, cluster));
    var sessionId = new AtomicReference<>(initialSessionId);
    // The outage covers the first chunk request and the clean-up after it.
    var remainingFailureCount = new AtomicInteger(2);
    server.createContext(
        "/v1/backups", exchange -> serveBackup(exchange, sessionId, remainingFailureCount));

    var result =
        TestCluster.runInProcess(
            "backup", directory.resolve("runs.zip").toString(), "--url=" + url);

    assertThat(result.exitCode()).as(result.error()).isEqualTo(exitCode);
    assertThat(sessionId).hasValue(initialSessionId);
  }

  private static void serveBackup(
      HttpExchange exchange, AtomicReference<String> sessionId, AtomicInteger remainingFailureCount)
      throws IOException {
    String path = exchange.getRequestURI().getPath();
    String backupId = path.split("/", -1)[3];
    boolean deletion = exchange.getRequestMethod().equals("DELETE");
    boolean opening = exchange.getRequestMethod().equals("PUT");
    if (opening && !sessionId.get().isEmpty()) {
      sendJson(exchange, 409, "{\"code\":\"backup_in_progress\"}");
    } else if (!opening && !sessionId.get().equals(backupId)) {
      sendJson(exchange, 409, "{\"code\":\"backup_interrupted\"}");
    } else if ((deletion || path.contains("chunks"))
        && remainingFailureCount.getAndDecrement() > 0) {
      sendJson(exchange, 503, "{\"status\":503}");
    } else if (path.contains("chunks")) {
      sendJson(exchange, 200, "");
    } else {
      sessionId.set(deletion ? "" : backupId);
      sendJson(exchange, 200, "{\"slotRanges\":[{\"endSlot\":%d}]}".formatted(Slots.COUNT));
    }
  }
}
