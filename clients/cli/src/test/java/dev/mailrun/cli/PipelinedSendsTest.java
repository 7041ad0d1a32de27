package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MapLineage;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.transport.client.FrameBatcher;
import dev.mailrun.transport.client.NodeConnection;
import dev.mailrun.transport.netty.NettyEventLoop;
import dev.mailrun.transport.netty.NettyNetwork;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PipelinedSendsTest {
  private static final EventKey<Integer> SCAN = EventKey.of("scan", Integer.class);
  private static final int RUN_COUNT = 24;
  private static final int SENDS_PER_RUN = 400;

  @Test
  void sendsKeepTheirOrderWhenANodeStopsAndCloseWaitsForThem(@TempDir Path directory)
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
            cluster.getNode(0).requestStop();
          }
          Thread.sleep(3);
        }
      }

      assertThat(results).allMatch(result -> !(result.join() instanceof SendResult.Refused));
      assertThat(sendExpiredRequest(cluster, 1).getMessage()).contains("after its timeout");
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

  /** Sends an attempt that arrives after its client has given it up. */
  private static CommandResult sendExpiredRequest(TestCluster cluster, int nodeIndex) {
    var result = new CompletableFuture<CommandResult>();
    try (var loop = new NettyEventLoop("sender", result::completeExceptionally)) {
      var context =
          new NodeConnection.Context(
              loop, new NettyNetwork(loop, null, null), FrameBatcher.createAdaptive(loop));
      var request = Request.newBuilder();
      request
          .getCommandBuilder()
          .setRunId("run-0")
          .getSendBuilder()
          .setName("scan")
          .setReferenceId("late");
      var handler = new ExpiredAttempt(loop.getNanoTime(), result);
      String address = cluster.getClientAddresses().get(nodeIndex);
      loop.execute(
          () ->
              new NodeConnection(
                      address,
                      context,
                      ClientHello.newBuilder()
                          .setProtocolVersion(Limits.WORKER_PROTOCOL_VERSION)
                          .setLineage(MapLineage.getDefaultInstance())
                          .build(),
                      handler)
                  .send(request, handler));
      return result.join();
    }
  }

  private record ExpiredAttempt(long expiryNanos, CompletableFuture<CommandResult> result)
      implements NodeConnection.Listener, NodeConnection.ResponseHandler {
    @Override
    public OptionalLong getExpiryNanos() {
      return OptionalLong.of(expiryNanos);
    }

    @Override
    public void onResponse(Response response) {
      result.complete(response.getResult());
    }

    @Override
    public void onConnectionLost(boolean sent, CommandResult reason) {
      result.complete(reason);
    }

    @Override
    public void onFrame(NodeConnection connection, NodeFrame frame) {}

    @Override
    public void onClose(NodeConnection connection, CommandResult reason) {}
  }
}
