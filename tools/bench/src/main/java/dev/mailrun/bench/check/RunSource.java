package dev.mailrun.bench.check;

import dev.mailrun.sdk.HistoryItem;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.RunInfo;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** The reads that the checks need. */
public interface RunSource {
  Optional<RunInfo> describe(String runId);

  List<HistoryItem> readHistory(String runId);

  Instant readAcceptanceTime(String runId, long sequence);

  static RunSource of(MailrunClient client) {
    return new RunSource() {
      @Override
      public Optional<RunInfo> describe(String runId) {
        return client.describe(runId);
      }

      @Override
      public List<HistoryItem> readHistory(String runId) {
        return client.readHistory(runId).toList();
      }

      @Override
      public Instant readAcceptanceTime(String runId, long sequence) {
        return client.getEvent(runId, sequence).acceptedAt();
      }
    };
  }
}
