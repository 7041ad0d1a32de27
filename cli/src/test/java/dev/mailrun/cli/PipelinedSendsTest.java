package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.SendResult;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PipelinedSendsTest {
  private static final EventKey<Integer> SCAN = EventKey.of("scan", Integer.class);
  private static final int RUN_COUNT = 24;
  private static final int SENDS_PER_RUN = 400;

  @Test
  void sendsKeepTheirOrderWhenANodeDiesAndCloseWaitsForThem(@TempDir Path directory)
      throws Exception {
    try (var cluster = TestCluster.start(directory, 3, 0)) {
      var builder =
          MailrunClient.builder(
                  ConnectionOptions.of(cluster.getClientAddresses().toArray(String[]::new)))
              .requestTimeout(TestCluster.TIMEOUT);
      List<String> runIds =
          IntStream.range(0, RUN_COUNT).mapToObj(index -> "run-" + index).toList();
      List<CompletableFuture<SendResult>> results = new ArrayList<>();
      try (MailrunClient client = builder.build()) {
        runIds.forEach(runId -> client.start(runId, "unhosted", null));
        for (int index = 0; index < SENDS_PER_RUN; index++) {
          for (String runId : runIds) {
            results.add(client.sendAsync(runId, SCAN, index, ReferenceId.of("scan-" + index)));
          }
          if (index == SENDS_PER_RUN / 2) {
            cluster.getNode(0).kill();
          }
          Thread.sleep(3);
        }
      }

      assertThat(results).allMatch(result -> !(result.join() instanceof SendResult.Refused));
      var expectedIds =
          IntStream.range(0, SENDS_PER_RUN).mapToObj(index -> "scan-" + index).toList();
      try (MailrunClient client = builder.build()) {
        for (String runId : runIds) {
          assertThat(client.listEvents(runId).map(event -> event.referenceId()))
              .containsExactlyElementsOf(expectedIds);
        }
      }
    }
  }
}
