package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.cli.common.Units;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mailrun cluster settings}. */
@Command(
    name = "settings",
    description = "Show or change the retention periods, the quota and the timeouts.")
final class ClusterSettingsCommand extends ClientCommand {
  static final ApiRequest CHANGE = ApiRequest.of("POST", "v1", "cluster", "settings");

  @Mixin private SettingsOptions options = new SettingsOptions();

  @Option(
      names = "--key-buffer-timeout",
      paramLabel = "DURATION",
      description = "When an event that was buffered at a key becomes a dead letter.")
  void setKeyBufferTimeout(Duration timeout) {
    options.values.put("keyBufferTimeoutMs", timeout.toMillis());
  }

  @Option(
      names = "--erasure-timeout",
      paramLabel = "DURATION",
      description = "The time within which erased data leaves the disks.")
  void setErasureTimeout(Duration timeout) {
    options.values.put("erasureTimeoutMs", timeout.toMillis());
  }

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    ObjectNode changes = options.values;
    JsonNode status =
        client.call(
            changes.isEmpty() ? ApiRequest.of("GET", "v1", "cluster") : CHANGE.withJson(changes));
    if (!status.has("settings")) {
      throw new ApiException("failed_precondition", "Not every node has reported its settings yet");
    }
    return status.get("settings");
  }

  @Override
  void printText(JsonNode settings, PrintWriter output) {
    new Columns()
        .add("Run retention", row -> formatMillis(row.path("runRetentionMs")))
        .add("History retention", row -> formatMillis(row.path("historyRetentionMs")))
        .add("Run quota", row -> Units.formatSize(row.path("runQuotaBytes").asLong()))
        .add(
            "Key buffer timeout",
            row -> row.has("keyBufferTimeoutMs") ? formatMillis(row.get("keyBufferTimeoutMs")) : "")
        .add(
            "Erasure timeout",
            row -> row.has("erasureTimeoutMs") ? formatMillis(row.get("erasureTimeoutMs")) : "")
        .printRecord(output, settings);
  }

  private static String formatMillis(JsonNode millis) {
    return Units.formatDuration(Duration.ofMillis(millis.asLong()));
  }
}
