package dev.mailrun.verification.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.MailrunClient;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PollerTest {
  private static final int ID_COUNT = 3 * Poller.MAX_CONCURRENT_ID_COUNT;

  private final Set<String> attemptedIds = ConcurrentHashMap.newKeySet();
  private final Poller poller = new Poller(Duration.ofMillis(10));

  @Test
  void unavailableClusterCostsOneTimeoutForAllIds() throws Exception {
    try (var silentNode = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        MailrunClient client =
            MailrunClient.builder(
                    new ConnectionOptions(
                        List.of("127.0.0.1:" + silentNode.getLocalPort()), "", null))
                .requestTimeout(Duration.ofMillis(50))
                .build()) {
      poller.pollAll(
          createIds(),
          id -> {
            attemptedIds.add(id);
            return client.describe(id).isPresent();
          });
    }

    assertThat(attemptedIds).hasSizeBetween(1, Poller.MAX_CONCURRENT_ID_COUNT);
  }

  @Test
  void everyIdIsAttemptedWhileTheClusterAnswers() throws InterruptedException {
    poller.pollAll(
        createIds(),
        id -> {
          attemptedIds.add(id);
          return false;
        });

    assertThat(attemptedIds).hasSize(ID_COUNT);
  }

  private static Stream<String> createIds() {
    return IntStream.range(0, ID_COUNT).mapToObj(Integer::toString);
  }
}
