package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.ManualConnection;
import dev.mailrun.transport.ManualEventLoop;
import dev.mailrun.transport.Network;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReferralsTest {
  private static final String REFERRER = "referrer:1";
  private static final String TARGET = "target:1";

  private final ManualEventLoop loop = new ManualEventLoop();
  private final Map<String, ManualConnection> connectionsByAddress = new HashMap<>();
  private final List<String> reportedAddresses = new ArrayList<>();
  private boolean isTargetSilent;
  private boolean isTargetHandshakeQueued;

  @BeforeEach
  void startWorker() {
    new WorkerCore(
            loop,
            new FakeNetwork(),
            HandlerEnvironment.createInline(loop::getNanoTime, new Random(1)),
            WorkerSettings.of(List.of(REFERRER), "worker", "build"),
            List.of(WorkflowDefinition.of("test", Integer.class, (context, input) -> input)))
        .start(() -> {});
    advanceMillis(100);
  }

  @Test
  void nodeThatAnswersIsNotReported() {
    for (int count = 0; count < 20; count++) {
      referWorker();
      advanceMillis(500);
    }
    advanceMillis(1_100);
    connectionsByAddress.get(TARGET).close();
    advanceMillis(2_000);

    assertThat(reportedAddresses).isEmpty();
  }

  @Test
  void silentNodeIsReportedOnceForEachReferral() {
    isTargetSilent = true;
    referWorker();

    advanceMillis(1_000);
    assertThat(reportedAddresses).isEmpty();
    advanceMillis(500);
    assertThat(reportedAddresses).containsExactly(TARGET);
    advanceMillis(10_000);
    assertThat(reportedAddresses).containsExactly(TARGET);
  }

  @Test
  void timeInTheWorkersOwnHandshakeQueueDoesNotCount() {
    isTargetSilent = true;
    isTargetHandshakeQueued = true;
    referWorker();
    advanceMillis(8_000);

    isTargetHandshakeQueued = false;
    advanceMillis(900);
    assertThat(reportedAddresses).isEmpty();
    advanceMillis(600);
    assertThat(reportedAddresses).containsExactly(TARGET);
  }

  @Test
  void failedConnectionIsReportedAtOnce() {
    isTargetSilent = true;
    referWorker();
    advanceMillis(10);

    connectionsByAddress.get(TARGET).close();
    advanceMillis(10);

    assertThat(reportedAddresses).containsExactly(TARGET);
  }

  @Test
  void handshakeThatTimesOutInTheWorkersOwnQueueIsNotReported() {
    isTargetSilent = true;
    isTargetHandshakeQueued = true;
    referWorker();
    advanceMillis(10_000);

    connectionsByAddress.get(TARGET).close();
    advanceMillis(2_000);

    assertThat(reportedAddresses).isEmpty();
  }

  @Test
  void closeOfAnEstablishedSessionIsNotReported() {
    referWorker();
    advanceMillis(100);
    referWorker();
    advanceMillis(10);

    connectionsByAddress.get(TARGET).close();
    advanceMillis(2_000);

    assertThat(reportedAddresses).isEmpty();
  }

  @Test
  void attachedNodeThatHasBecomeSilentIsReported() {
    referWorker();
    advanceMillis(3_000);
    isTargetSilent = true;
    advanceMillis(1_250);

    referWorker();
    advanceMillis(1_250);

    assertThat(reportedAddresses).containsExactly(TARGET);
  }

  private void referWorker() {
    var referral = NodeFrame.newBuilder().addAttachAddresses(TARGET).build();
    connectionsByAddress.get(REFERRER).deliver(referral, 0);
  }

  private void advanceMillis(long millis) {
    loop.advance(MILLISECONDS.toNanos(millis));
  }

  private final class FakeNetwork implements Network {
    @Override
    public Connection connect(String address, ConnectionHandler handler) {
      var connection =
          new ManualConnection(loop, handler) {
            @Override
            public void send(MessageLite frame) {
              if (address.equals(REFERRER)) {
                reportedAddresses.addAll(((ClientFrame) frame).getUnreachableAddressesList());
              }
              if (((ClientFrame) frame).getPing() && !(address.equals(TARGET) && isTargetSilent)) {
                deliver(NodeFrame.getDefaultInstance(), MILLISECONDS.toNanos(1));
              }
            }

            @Override
            public boolean isHandshakeQueued() {
              return address.equals(TARGET) && isTargetHandshakeQueued;
            }
          };
      connectionsByAddress.put(address, connection);
      return connection;
    }

    @Override
    public Closeable listen(String address, Supplier<ConnectionHandler> handlerFactory) {
      throw new UnsupportedOperationException("A worker does not listen");
    }
  }
}
