package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.NodeState;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.ManualConnection;
import dev.mailrun.transport.ManualEventLoop;
import dev.mailrun.transport.Network;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session closes only after it has released the tasks that crossed its revocation of credits. */
final class SessionDrainTest {
  private static final long LATENCY_NANOS = MILLISECONDS.toNanos(20);
  private static final TaskToken TOKEN = TaskToken.newBuilder().setCounter(1).build();

  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<FakeNode> nodes = new ArrayList<>();
  private final WorkerCore worker =
      new WorkerCore(
          loop,
          new FakeNetwork(),
          HandlerEnvironment.createInline(loop::getNanoTime, new Random(1)),
          WorkerSettings.of(List.of("seed:1"), "worker", "build"),
          List.of());
  private FakeNode node;
  private boolean hasStopped;

  @BeforeEach
  void startWorker() {
    worker.start(() -> {});
    loop.advance(MILLISECONDS.toNanos(300));
    node = nodes.getFirst();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void taskInTransitToAClosingWorkerIsReleasedAsIdle(boolean hasResponse) {
    node.hasResponse = hasResponse;

    worker.stop(SECONDS.toNanos(60), () -> hasStopped = true);
    loop.advance(5 * LATENCY_NANOS);

    assertThat(node.idleReleasedTasks).containsExactly(TOKEN);
    assertThat(node.isReset).isTrue();
    assertThat(hasStopped).isTrue();
  }

  @Test
  void taskInTransitToARetiringSessionIsReleasedAsIdle() {
    var frame = NodeFrame.newBuilder();
    frame
        .getClusterMapBuilder()
        .setVersion(1)
        .setStateMachineVersion(4)
        .addNodesBuilder()
        .setState(NodeState.NODE_STATE_ACTIVE)
        .setClientAddress("member:1");

    node.deliver(frame.build(), 0);
    loop.advance(SECONDS.toNanos(1));

    assertThat(node.isReset).isTrue();
    assertThat(node.idleReleasedTasks).containsExactly(TOKEN);
  }

  @Test
  void pausedNodeDelaysTheStopOnlyByTheDrainTimeout() {
    node.isPaused = true;

    worker.stop(SECONDS.toNanos(60), () -> hasStopped = true);
    loop.advance(MILLISECONDS.toNanos(2_250));

    assertThat(hasStopped).isTrue();
    assertThat(nodes).allMatch(other -> other.isReset);
  }

  private final class FakeNetwork implements Network {
    @Override
    public Connection connect(String address, ConnectionHandler handler) {
      nodes.add(new FakeNode(handler));
      return nodes.getLast();
    }

    @Override
    public Closeable listen(String address, Supplier<ConnectionHandler> handlers) {
      throw new UnsupportedOperationException("a worker does not listen");
    }
  }

  /** Assigns a task just before its last credit is revoked. A close discards frames in transit. */
  private final class FakeNode extends ManualConnection {
    final List<TaskToken> idleReleasedTasks = new ArrayList<>();
    int credits;
    boolean hasResponse;
    boolean isPaused;
    boolean isReset;

    FakeNode(ConnectionHandler handler) {
      super(loop, handler);
    }

    @Override
    public void send(MessageLite frame) {
      loop.schedule(LATENCY_NANOS, () -> handleFrame((ClientFrame) frame));
    }

    private void handleFrame(ClientFrame frame) {
      if (isPaused || isReset) {
        return;
      }
      idleReleasedTasks.addAll(frame.getIdleReleasedTasksList());
      var answer = NodeFrame.newBuilder().setAcknowledgedNanos(frame.getSentNanos());
      credits += frame.getCredits();
      if (frame.getCredits() < 0 && credits == 0) {
        answer.addTasksBuilder().setToken(TOKEN);
      }
      if (hasResponse) {
        answer.addResponsesBuilder().setId(1);
      }
      if (frame.getPing() || answer.getTasksCount() > 0) {
        deliver(answer.build(), LATENCY_NANOS);
      }
    }

    @Override
    public void close() {
      isReset = true;
      super.close();
    }
  }
}
