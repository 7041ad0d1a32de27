package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.cli.common.Units;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code mailrun cluster settings}. */
@Command(name = "settings", description = "Show or change the retention periods and the quota.")
final class ClusterSettingsCommand extends ClientCommand {
  static final ApiRequest CHANGE = ApiRequest.of("POST", "v1", "cluster", "settings");

  private final ObjectNode changes = ApiClient.createObject();

  @Option(
      names = "--run-retention",
      paramLabel = "DURATION",
      description = "How long a closed run's status and reference IDs are kept.")
  void setRunRetention(Duration retention) {
    changes.put("runRetentionMs", retention.toMillis());
  }

  @Option(
      names = "--history-retention",
      paramLabel = "DURATION",
      description = "How long a closed run's history and read payloads are kept.")
  void setHistoryRetention(Duration retention) {
    changes.put("historyRetentionMs", retention.toMillis());
  }

  @Option(
      names = "--run-quota",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description = "The size at which a run refuses further events.")
  void setRunQuota(long byteCount) {
    changes.put("runQuotaBytes", byteCount);
  }

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    JsonNode status =
        client.call(
            changes.isEmpty() ? ApiRequest.of("GET", "v1", "cluster") : CHANGE.withJson(changes));
    if (!status.has("settings")) {
      throw new ApiException(
          "failed_precondition", "Each node uses its own settings until every node is upgraded");
    }
    return status.get("settings");
  }

  @Override
  void printText(JsonNode settings, PrintWriter output) {
    new Columns()
        .add("Run retention", row -> formatMillis(row.path("runRetentionMs")))
        .add("History retention", row -> formatMillis(row.path("historyRetentionMs")))
        .add("Run quota", row -> Units.formatSize(row.path("runQuotaBytes").asLong()))
        .printRecord(output, settings);
  }

  private static String formatMillis(JsonNode millis) {
    return Units.formatDuration(Duration.ofMillis(millis.asLong()));
  }
}
