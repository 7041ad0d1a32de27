package dev.mailrun.sdk.internal.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.ManualConnection;
import dev.mailrun.transport.ManualEventLoop;
import dev.mailrun.transport.Network;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.PrintStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReconnectLoggingTest {
  private static final String REJECTION = "The node has not joined a cluster";

  private final PrintStream originalStandardError = System.err;
  private final ByteArrayOutputStream logOutput = new ByteArrayOutputStream();
  private final ManualEventLoop loop = new ManualEventLoop();
  private final Map<String, Integer> attemptCounts = new HashMap<>();

  @BeforeEach
  void captureStandardError() {
    System.setErr(new PrintStream(logOutput, true, UTF_8));
  }

  @AfterEach
  void restoreStandardError() {
    System.setErr(originalStandardError);
  }

  /** A worker with more than three seeds selects them in rotation. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4, 12})
  void warningsForOneNodeHaveExponentialSpacing(int seedCount) {
    List<String> seeds = IntStream.range(0, seedCount).mapToObj(index -> "node:" + index).toList();
    new WorkerCore(
            loop,
            new RejectingServers(),
            HandlerEnvironment.createInline(loop::getNanoTime, new Random(1)),
            WorkerSettings.of(seeds, "worker", "build"),
            List.of(WorkflowDefinition.of("test", Integer.class, (context, input) -> input)))
        .start(() -> {});

    loop.advance(MINUTES.toNanos(3));

    for (String address : seeds) {
      String warning = "Will reconnect to node " + address + " after: " + REJECTION;
      assertThat(attemptCounts.get(address)).isBetween(128, 1_023);
      assertThat(logOutput.toString(UTF_8).lines().filter(line -> line.endsWith(warning)).count())
          .as(address)
          .isBetween(8L, 10L);
    }
  }

  private final class RejectingServers implements Network {
    @Override
    public Connection connect(String address, ConnectionHandler handler) {
      attemptCounts.merge(address, 1, Integer::sum);
      return new ManualConnection(loop, handler) {
        @Override
        public void send(MessageLite frame) {
          var rejection = Results.create(ResultCode.RESULT_CODE_UNAVAILABLE, REJECTION);
          deliver(NodeFrame.newBuilder().setRejection(rejection).build(), 1_000_000);
        }
      };
    }

    @Override
    public Closeable listen(String address, Supplier<ConnectionHandler> handlerFactory) {
      throw new UnsupportedOperationException("A worker does not listen");
    }
  }
}
