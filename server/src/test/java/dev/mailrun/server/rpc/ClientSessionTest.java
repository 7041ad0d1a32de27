package dev.mailrun.server.rpc;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestCommands;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.ManualConnection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientSessionTest {
  private static final String LONGEST_NAME = "é".repeat(Limits.MAX_NAME_BYTES / 2);

  private final LeaderHarness harness = new LeaderHarness();
  private final ConnectionHandler session =
      new ClientService(
              harness.partitions.getContext(),
              new RequestHandler(
                  harness.partitions,
                  harness.dispatcher,
                  new AdmissionControl(harness.partitions.getContext()),
                  () -> 0),
              harness.dispatcher,
              Authorizer.OPEN,
              ClusterMap::getDefaultInstance,
              () -> {
                throw new AssertionError("A client without node_hello needs no dial back");
              })
          .createSession();
  private final RecordingConnection connection = new RecordingConnection();

  @BeforeEach
  void openSession() {
    session.onOpen(connection);
  }

  @Test
  void admittedCommandDoesNotReferToItsFrame() throws Exception {
    harness.submit(TestCommands.createStart("run"));
    Command.Builder send = TestCommands.createSend("run").toBuilder();
    send.getSendBuilder().getPayloadBuilder().setData(ByteString.copyFromUtf8("payload"));
    var request = Request.newBuilder().setCommand(send);
    byte[] frame = ClientFrame.newBuilder().addRequests(request).build().toByteArray();

    session.onFrame(connection, frame);
    Arrays.fill(frame, (byte) 0);
    harness.advanceMillis(50);

    assertThat(connection.frames.getLast().getResponses(0).getResult().getCode())
        .isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(harness.appliedCommands.getLast()).isEqualTo(send.build());
  }

  @ParameterizedTest
  @CsvSource({"10, 0, false", "200, 0, true", "10, 20000, true"})
  void onlyALargeGroupOfSendsSkipsTheLinger(
      int followingCount, int payloadBytes, boolean expectsProposal) throws Exception {
    harness.submit(TestCommands.createStart("run"));
    harness.advanceMillis(50);
    harness.turns.setLingerNanos(SECONDS.toNanos(1));
    Command first = TestCommands.createSend("run");
    var request = Request.newBuilder().setCommand(first);
    for (int index = 0; index < followingCount; index++) {
      var send = first.getSend().toBuilder().setReferenceId("following-" + index);
      send.getPayloadBuilder().setData(ByteString.copyFrom(new byte[payloadBytes]));
      request.addFollowingSends(send);
    }

    session.onFrame(
        connection, ClientFrame.newBuilder().addRequests(request).build().toByteArray());
    harness.advanceMillis(50);

    assertThat(harness.appliedCommands.contains(first)).isEqualTo(expectsProposal);
  }

  @Test
  void workerWithNamesAtTheByteLimitAttaches() throws Exception {
    sendWorkerHello(LONGEST_NAME, LONGEST_NAME);

    assertThat(connection.frames).singleElement().matches(frame -> !frame.hasRejection());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void workerWithANameAboveTheByteLimitIsRejected(boolean isWorkerId) throws Exception {
    String oversized = LONGEST_NAME + "a";

    sendWorkerHello(isWorkerId ? oversized : "worker", isWorkerId ? "workflow" : oversized);

    assertThat(connection.frames.getLast().getRejection().getCode())
        .isEqualTo(RESULT_CODE_INVALID_ARGUMENT);
  }

  private void sendWorkerHello(String workerId, String workflow) throws Exception {
    var hello = WorkerHello.newBuilder().setWorkerId(workerId).addWorkflows(workflow);
    var frame = ClientFrame.newBuilder().setWorkerHello(hello).setPing(true);
    session.onFrame(connection, frame.build().toByteArray());
    harness.advanceMillis(10);
  }

  private final class RecordingConnection extends ManualConnection {
    final List<NodeFrame> frames = new ArrayList<>();

    RecordingConnection() {
      super(harness.loop, session);
    }

    @Override
    public void send(MessageLite frame) {
      frames.add(assertDoesNotThrow(() -> NodeFrame.parseFrom(frame.toByteString())));
    }
  }
}
