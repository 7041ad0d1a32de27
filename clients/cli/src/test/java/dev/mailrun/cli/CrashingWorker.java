package dev.mailrun.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MapLineage;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.transport.client.FrameBatcher;
import dev.mailrun.transport.client.NodeConnection;
import dev.mailrun.transport.netty.NettyEventLoop;
import dev.mailrun.transport.netty.NettyNetwork;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A worker that reports its tasks as started, and then disconnects without releasing them. */
final class CrashingWorker implements NodeConnection.Listener {
  private final CompletableFuture<Void> hasAllTasks = new CompletableFuture<>();
  private int remainingTaskCount;

  private CrashingWorker(int taskCount) {
    remainingTaskCount = taskCount;
  }

  /** Returns after the worker has received {@code taskCount} tasks and disconnected. */
  static void takeTasks(List<String> addresses, String workflow, int taskCount) throws Exception {
    var worker = new CrashingWorker(taskCount);
    var hello =
        WorkerHello.newBuilder()
            .setWorkerId("crashing")
            .setBuildId("crashing")
            .addWorkflows(workflow)
            .setProtocolVersion(Limits.WORKER_PROTOCOL_VERSION)
            .build();
    try (var loop = new NettyEventLoop("crashing", worker.hasAllTasks::completeExceptionally)) {
      var context =
          new NodeConnection.Context(
              loop, new NettyNetwork(loop, null, null), FrameBatcher.createAdaptive(loop));
      for (String address : addresses) {
        loop.execute(
            () ->
                new NodeConnection(
                        address,
                        context,
                        ClientHello.newBuilder()
                            .setLineage(MapLineage.getDefaultInstance())
                            .build(),
                        worker)
                    .editNextFrame()
                    .setWorkerHello(hello)
                    .setCredits(taskCount)
                    .setCreditBytes(1 << 20));
      }
      worker.hasAllTasks.get(TestCluster.TIMEOUT.toSeconds(), SECONDS);
    }
  }

  @Override
  public void onFrame(NodeConnection connection, NodeFrame frame) {
    connection.enableHeartbeats();
    for (Task task : frame.getTasksList()) {
      connection.editNextFrame().addSuspectReportsBuilder().setToken(task.getToken());
    }
    connection.flush();
    remainingTaskCount -= frame.getTasksCount();
    if (remainingTaskCount <= 0) {
      hasAllTasks.complete(null);
    }
  }

  @Override
  public void onClose(NodeConnection connection, CommandResult reason) {}
}
