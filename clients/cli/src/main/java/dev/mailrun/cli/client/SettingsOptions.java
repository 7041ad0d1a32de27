package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.cli.common.Units;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options that state cluster settings. */
final class SettingsOptions {
  private static final int OPTION_COUNT = 3;

  /** The given values, in the fields of the HTTP API. */
  final ObjectNode values = ApiClient.createObject();

  @Option(
      names = "--run-retention",
      paramLabel = "DURATION",
      description = "How long a closed run's status and reference IDs are kept.")
  void setRunRetention(Duration retention) {
    values.put("runRetentionMs", retention.toMillis());
  }

  @Option(
      names = "--history-retention",
      paramLabel = "DURATION",
      description = "How long a closed run's history and read payloads are kept.")
  void setHistoryRetention(Duration retention) {
    values.put("historyRetentionMs", retention.toMillis());
  }

  @Option(
      names = "--run-quota",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description = "The size at which a run refuses further events.")
  void setRunQuota(long byteCount) {
    values.put("runQuotaBytes", byteCount);
  }

  boolean hasAllValues() {
    return values.size() == OPTION_COUNT;
  }
}
