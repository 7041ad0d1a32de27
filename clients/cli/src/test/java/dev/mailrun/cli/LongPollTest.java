package dev.mailrun.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.protocol.Slots;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Open and abandoned long polls must not keep three real nodes from accepting sends. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LongPollTest {
  private static final int MAX_CONNECTIONS = 64;
  private static final EventKey<String> PAYMENT = EventKey.of("payment", String.class);

  private static TestCluster cluster;
  private static TestHttp http;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = TestCluster.start(directory, 3, 0, "--http-max-connections=" + MAX_CONNECTIONS);
    http = cluster.getHttp(0);
    assertThat(http.startRun("polled", "unhosted", "null").status()).isEqualTo(201);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @Order(1)
  void pollsOnEveryConnectionLeaveSomeForSendsAndHealthChecks() throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < MAX_CONNECTIONS) {
        sockets.add(openLongPoll());
      }

      assertNodeServes();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** There are more polls than the 32,768 requests that a node forwards at once. */
  @Test
  @Order(2)
  void abandonedPollsDoNotBlockSends() throws Exception {
    Callable<Socket> caller =
        () -> {
          try (Socket socket = openLongPoll()) {
            return socket;
          }
        };
    try (var executor = Executors.newFixedThreadPool(16)) {
      for (Future<Socket> result : executor.invokeAll(Collections.nCopies(34_000, caller))) {
        result.get();
      }
    }

    assertNodeServes();
  }

  /** The request timeout is below the 20 s for which the SDK leaves one poll open. */
  @Test
  @Order(3)
  void sendAfterLeaderDeathDoesNotWaitForPolls() throws Exception {
    ConnectionOptions connection = ConnectionOptions.of(cluster.getClientAddresses());
    var workflow =
        WorkflowDefinition.of(
            "order", String.class, (context, _) -> context.waitFor(PAYMENT).payload());
    try (var _ = Worker.builder(connection).register(workflow).start();
        var client =
            MailrunClient.builder(connection).requestTimeout(Duration.ofSeconds(15)).build()) {
      client.start("order", "order", "");
      Callable<String> caller =
          () -> client.awaitResult("order", String.class, TestCluster.TIMEOUT);
      List<FutureTask<String>> results =
          Collections.nCopies(3_000, caller).stream().map(FutureTask::new).toList();
      List<Thread> threads = results.stream().map(Thread::startVirtualThread).toList();
      TestCluster.waitUntil(
          "every caller waits",
          () -> threads.stream().noneMatch(thread -> thread.getState() == Thread.State.RUNNABLE));
      // This read follows the polls on their connection.
      assertThat(client.describe("order")).isPresent();

      cluster.getNode(findLeaderIndex("order")).kill();

      assertThat(client.send("order", PAYMENT, "paid")).isInstanceOf(SendResult.Accepted.class);
      for (Future<String> result : results) {
        assertThat(result.get()).isEqualTo("paid");
      }
    }
  }

  private static void assertNodeServes() throws Exception {
    TestHttp.Reply send = http.request("POST", "/v1/runs/polled/events/a", new byte[0]);
    TestHttp.Reply health = http.request("GET", "/health/live", new byte[0]);
    assertThat(List.of(send.status(), health.status())).as(send.text()).containsExactly(202, 200);
  }

  /** The answer to a health check in the same packet shows that the node has read the poll. */
  private static Socket openLongPoll() throws IOException {
    String request = "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n";
    String requests =
        request.formatted("/health/live") + request.formatted("/v1/runs/polled?waitMs=300000");
    URI uri = URI.create(cluster.getLayout().getHttpUrl(0));
    var socket = new Socket(uri.getHost(), uri.getPort());
    // A reset leaves no port in TIME_WAIT.
    socket.setSoLinger(true, 0);
    socket.getOutputStream().write(requests.getBytes(UTF_8));
    assertThat(socket.getInputStream().read()).isNotNegative();
    return socket;
  }

  private static int findLeaderIndex(String runId) throws Exception {
    JsonNode status = cluster.getHttp(1).get("/v1/cluster").json();
    JsonNode partition =
        status
            .path("partitions")
            .valueStream()
            .filter(row -> row.path("endSlot").asInt() > Slots.computeSlot(runId))
            .findFirst()
            .orElseThrow();
    int position = status.path("nodes").findValues("id").indexOf(partition.path("leaderNodeId"));
    String name = status.path("nodes").path(position).path("name").asText();
    return List.of("node1", "node2", "node3").indexOf(name);
  }
}
