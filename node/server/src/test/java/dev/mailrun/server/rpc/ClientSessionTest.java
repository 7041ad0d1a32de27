package dev.mailrun.server.rpc;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnknownFieldSet;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.server.StubClusterClock;
import dev.mailrun.server.environment.Grant;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestCommands;
import dev.mailrun.server.partition.TestWorker;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.ManualConnection;
import dev.mailrun.transport.Network;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientSessionTest {
  private static final String LONGEST_NAME = "é".repeat(Limits.MAX_NAME_BYTES / 2);

  private final LeaderHarness harness = new LeaderHarness();
  private Set<Permission> permissions = EnumSet.allOf(Permission.class);
  private final ClusterMap.Builder map = ClusterMap.newBuilder();
  private final ClientService service =
      new ClientService(
          harness.partitions.getContext(),
          new RequestHandler(
              harness.partitions,
              harness.dispatcher,
              new AdmissionControl(harness.partitions.getContext(), harness.dispatcher),
              () -> 0),
          harness.dispatcher,
          _ -> Grant.of(permissions),
          map::build,
          () -> {
            throw new AssertionError("Only a node may cause a dial back");
          });
  private final ConnectionHandler session = service.createSession();
  private final RecordingConnection connection = new RecordingConnection();

  @BeforeEach
  void setClocks() {
    service.setClocks(new StubClusterClock(() -> null), () -> 0);
  }

  @BeforeEach
  void openSession() {
    session.onOpen(connection);
  }

  @ParameterizedTest
  @CsvSource({"none, 0", "hello, 1", "close, 1"})
  void onlyAConnectionWithoutAFrameExtendsTheHoldForAMissingWorker(
      String event, int expectedTaskCount) throws Exception {
    harness.submit(TestCommands.createStart("run"));
    var holder = new TestWorker(harness, "build", 1);
    assertThat(holder.takeTasksAfter(50)).hasSize(1);
    harness.dispatcher.detach(holder.session);
    harness.reelect();

    if (event.equals("hello")) {
      sendWorkerHello("worker", "other");
    } else if (event.equals("close")) {
      session.onClose(connection, null);
    }

    assertThat(new TestWorker(harness, "build", 1).takeTasksAfter(3_000))
        .hasSize(expectedTaskCount);
  }

  @ParameterizedTest
  @CsvSource({"500, RESULT_CODE_STARTED", "5000, RESULT_CODE_NOT_LEADER"})
  void requestExpiresWhileOnlyTheWallClockRuns(long suspensionMillis, ResultCode expectedCode)
      throws Exception {
    var wallMillis = new AtomicLong();
    service.setClocks(new StubClusterClock(() -> null), wallMillis::get);
    sendWorkerHello("worker", "workflow");
    var request =
        Request.newBuilder()
            .setCommand(TestCommands.createStart("run"))
            .setExpiresAtNodeMillis(connection.frames.getLast().getNodeMillis() + 1_000);

    wallMillis.addAndGet(suspensionMillis);
    sendFrame(ClientFrame.newBuilder().addRequests(request));
    harness.advanceMillis(50);

    assertThat(connection.frames.stream().flatMap(frame -> frame.getResponsesList().stream()))
        .extracting(response -> response.getResult().getCode())
        .containsExactly(expectedCode);
  }

  @ParameterizedTest
  @CsvSource({"8000, RESULT_CODE_STARTED", "7999, RESULT_CODE_NOT_LEADER"})
  void requestIsRefusedIfItsExpiryNeedsALongerRetention(
      long retentionMillis, ResultCode expectedCode) throws Exception {
    map.getSettingsBuilder().setRunRetentionMs(retentionMillis);
    sendWorkerHello("worker", "workflow");
    var request =
        Request.newBuilder()
            .setCommand(TestCommands.createStart("run"))
            .setRequiredRunRetentionMs(8_000);

    sendFrame(ClientFrame.newBuilder().addRequests(request));
    harness.advanceMillis(50);

    assertThat(connection.frames.stream().flatMap(frame -> frame.getResponsesList().stream()))
        .extracting(response -> response.getResult().getCode())
        .containsExactly(expectedCode);
  }

  @ParameterizedTest
  @ValueSource(strings = {"map", "worker", "request"})
  void programOfRelease3IsRefusedWithTheUpgradeStep(String content) throws Exception {
    var frame = ClientFrame.newBuilder().setPing(true);
    frame.getHelloBuilder().getLineageBuilder();
    switch (content) {
      case "map" -> frame.setKnownMapVersion(-1);
      case "worker" -> frame.setWorkerHello(TestWorker.createHello("old").setProtocolVersion(3));
      default -> frame.addRequestsBuilder().setCommand(TestCommands.createStart("run"));
    }

    session.onFrame(connection, frame.build().toByteArray());
    harness.advanceMillis(50);

    NodeFrame answer = connection.frames.getLast();
    assertThat(answer.getRejection().getCode()).isEqualTo(ResultCode.RESULT_CODE_UNAVAILABLE);
    assertThat(answer.getRejection().getMessage()).contains("SDK of 0.4.0 or later");
    assertThat(answer.getResponsesList())
        .hasSize(frame.getRequestsCount())
        .allMatch(response -> response.getResult().equals(answer.getRejection()));
    assertThat(connection.isClosed()).isTrue();
    assertThat(harness.appliedCommands).noneMatch(Command::hasStart);
  }

  @Test
  void workerOfRelease4IsServedWithoutAVersionInItsClientHello() throws Exception {
    var frame = ClientFrame.newBuilder().setPing(true);
    frame.getHelloBuilder().getLineageBuilder();
    frame.setWorkerHello(TestWorker.createHello("old").setProtocolVersion(4));

    session.onFrame(connection, frame.build().toByteArray());
    session.onFrame(
        connection, ClientFrame.newBuilder().setKnownMapVersion(-1).build().toByteArray());
    harness.advanceMillis(50);

    assertThat(connection.frames).isNotEmpty().noneMatch(NodeFrame::hasRejection);
  }

  @Test
  void probeIsAnsweredWithoutALineage() throws Exception {
    var frame = ClientFrame.newBuilder().setHello(ClientHello.getDefaultInstance()).setPing(true);

    session.onFrame(connection, frame.build().toByteArray());
    harness.advanceMillis(50);

    assertThat(connection.frames).singleElement().matches(answer -> !answer.hasRejection());
  }

  @ParameterizedTest
  @CsvSource({"7, true", "8, false"})
  void sessionEndsOnceTheMapDivergesFromItsHello(long growthToken, boolean isServed)
      throws Exception {
    map.setClusterId("cluster").setVersion(1).setLastNodeId(1);
    var hello = ClientHello.newBuilder().setClusterId("cluster");
    hello.getLineageBuilder().setLastNodeId(3).putGrowthTokens(2, 7);
    sendFrame(ClientFrame.newBuilder().setHello(hello));
    harness.advanceMillis(1_000);

    map.setVersion(2).setLastNodeId(2).putGrowthTokens(2, growthToken);
    harness.advanceMillis(1_000);
    var request = Request.newBuilder().setCommand(TestCommands.createStart("run"));
    sendFrame(ClientFrame.newBuilder().addRequests(request));
    harness.advanceMillis(50);

    assertThat(harness.appliedCommands.stream().anyMatch(Command::hasStart)).isEqualTo(isServed);
  }

  @ParameterizedTest
  @CsvSource({"7, false", "8, true"})
  void leaderWithADivergedMapRefusesTheHelloOfARelay(long leaderGrowthToken, boolean isRefused)
      throws Exception {
    map.setClusterId("cluster").setVersion(1).setLastNodeId(2).putGrowthTokens(2, 7);
    map.addNodesBuilder().setId(2).setClientAddress("leader:1");
    List<ClientFrame> relayFrames = new ArrayList<>();
    service.enableRelaying(
        new Network() {
          @Override
          public Connection connect(String address, ConnectionHandler handler) {
            return new ManualConnection(harness.partitions.getContext().loop(), handler) {
              @Override
              public void send(MessageLite frame) {
                relayFrames.add((ClientFrame) frame);
              }
            };
          }

          @Override
          public Closeable listen(String address, Supplier<ConnectionHandler> handlerFactory) {
            throw new UnsupportedOperationException("A relay does not listen");
          }
        });
    ((ClientSession) service.createSession())
        .relayRequest(Request.newBuilder().setUnreachableNodeId(2).build());
    harness.advanceMillis(50);

    // From here on, the service stands for the leader.
    map.putGrowthTokens(2, leaderGrowthToken);
    sendFrame(relayFrames.getFirst().toBuilder());
    harness.advanceMillis(50);

    assertThat(connection.frames.getFirst().getOtherCluster()).isEqualTo(isRefused);
  }

  @Test
  void admittedCommandDoesNotReferToItsFrame() throws Exception {
    harness.submit(TestCommands.createStart("run"));
    Command.Builder send = TestCommands.createSend("run").toBuilder();
    send.getSendBuilder().getPayloadBuilder().setData(ByteString.copyFromUtf8("payload"));
    var request = Request.newBuilder().setCommand(send);
    byte[] frame = encodeWithLineage(ClientFrame.newBuilder().addRequests(request));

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

    session.onFrame(connection, encodeWithLineage(ClientFrame.newBuilder().addRequests(request)));
    harness.advanceMillis(50);

    assertThat(harness.appliedCommands.contains(first)).isEqualTo(expectsProposal);
  }

  @ParameterizedTest
  @CsvSource({"4, 7000, 7000, 7000", "4, 0, 0, 0"})
  void sendIsLoggedWithTheValidityOfAnEarlierAttempt(
      int protocolVersion, long doubtMillis, long minExpectedMillis, long maxExpectedMillis)
      throws Exception {
    harness.submit(TestCommands.createStart("run"));
    ClientFrame.Builder frame = ClientFrame.newBuilder().setPing(true);
    frame.getHelloBuilder().setProtocolVersion(protocolVersion).getLineageBuilder();
    session.onFrame(connection, frame.build().toByteArray());
    harness.advanceMillis(50);
    Request.Builder request =
        frame
            .addRequestsBuilder()
            .setCommand(TestCommands.createSend("run"))
            .setExpiresAtNodeMillis(connection.frames.getLast().getNodeMillis() + 5_000);
    if (doubtMillis > 0) {
      request.setDoubtMs(doubtMillis);
    }

    session.onFrame(connection, frame.build().toByteArray());
    harness.advanceMillis(50);

    assertThat(harness.appliedCommands.getLast().hasSend()).isTrue();
    assertThat(harness.appliedCommands.getLast().getSend().getDoubtMs())
        .isBetween(minExpectedMillis, maxExpectedMillis);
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

  @Test
  void nodeHelloNeedsTheNodePermission() throws Exception {
    permissions = Set.of(Permission.SEND);

    sendFrame(
        ClientFrame.newBuilder()
            .setHello(ClientHello.newBuilder().setNodeHello(ByteString.copyFromUtf8("hello"))));

    assertThat(connection.frames.getLast().getRejection().getCode())
        .isEqualTo(ResultCode.RESULT_CODE_PERMISSION_DENIED);
  }

  @Test
  void requestsOfAClientWithoutATokenAreNotParsed() throws Exception {
    permissions = Set.of();
    byte[] frameWithMalformedRequest = {0x12, 0x01, (byte) 0xff};

    session.onFrame(connection, frameWithMalformedRequest);

    assertThat(connection.frames.getLast().getRejection().getCode())
        .isEqualTo(ResultCode.RESULT_CODE_UNAUTHENTICATED);
  }

  @Test
  void theSocketLoopParsesNothingForAClientWithoutAToken() throws Exception {
    permissions = Set.of();
    byte[] frameWithMalformedRequest = {0x12, 0x01, (byte) 0xff};

    session.decodeFrame(frameWithMalformedRequest).handle(connection);

    assertThat(connection.frames.getLast().getRejection().getCode())
        .isEqualTo(ResultCode.RESULT_CODE_UNAUTHENTICATED);
  }

  @Test
  void aValidSendInADecodedFrameVouchesForNoOtherSend() throws Exception {
    sendFrame(
        ClientFrame.newBuilder()
            .addRequests(Request.newBuilder().setCommand(TestCommands.createStart("run"))));
    Command valid = TestCommands.createSend("run");
    var invalidSend = valid.getSend().toBuilder().setName(LONGEST_NAME + "x");
    var frame =
        ClientFrame.newBuilder()
            .addRequests(
                Request.newBuilder().setId(1).setCommand(valid).addFollowingSends(invalidSend))
            .addRequests(
                Request.newBuilder().setId(2).setCommand(valid.toBuilder().setSend(invalidSend)));

    session.decodeFrame(encodeWithLineage(frame)).handle(connection);
    harness.advanceMillis(50);

    assertThat(harness.appliedCommands).filteredOn(Command::hasSend).containsExactly(valid);
    assertThat(listResultCodes()).contains(ResultCode.RESULT_CODE_INVALID_ARGUMENT);
  }

  @Test
  void frameWithTooManyRequestsOrAnOversizedHelloIsMalformed() {
    var hello = ClientHello.newBuilder().setAccessToken("x".repeat(1 << 20));
    List<Request> requests = Collections.nCopies(400_000, Request.getDefaultInstance());

    assertThatThrownBy(() -> sendFrame(ClientFrame.newBuilder().setHello(hello)))
        .isInstanceOf(InvalidProtocolBufferException.class);
    assertThatThrownBy(() -> sendFrame(ClientFrame.newBuilder().addAllRequests(requests)))
        .isInstanceOf(InvalidProtocolBufferException.class);
  }

  @Test
  void unknownFieldsAreNotRetained() throws Exception {
    harness.submit(TestCommands.createStart("run"));
    Command send = TestCommands.createSend("run");
    var padding =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFrom(new byte[1 << 20]));
    var padded =
        send.toBuilder()
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(999, padding.build()).build());

    sendFrame(ClientFrame.newBuilder().addRequests(Request.newBuilder().setCommand(padded)));

    assertThat(harness.appliedCommands.getLast().getSerializedSize())
        .isEqualTo(send.getSerializedSize());
  }

  @Test
  void oversizedRequestsAreRefusedBeforeTheyAreHeldOrRelayed() throws Exception {
    harness.submit(TestCommands.createStart("run"));
    var largeSend = TestCommands.createSend("run").getSend().toBuilder();
    largeSend.getPayloadBuilder().setData(ByteString.copyFrom(new byte[1 << 20]));
    var group =
        Request.newBuilder()
            .setId(2)
            .setCommand(TestCommands.createSend("run"))
            .addAllFollowingSends(Collections.nCopies(15, largeSend.build()));

    sendFrame(
        ClientFrame.newBuilder()
            .addRequests(createLongPoll().addFollowingSends(largeSend))
            .addRequests(group));

    assertThat(listResultCodes())
        .containsExactly(RESULT_CODE_INVALID_ARGUMENT, ResultCode.RESULT_CODE_PAYLOAD_TOO_LARGE);
  }

  @Test
  void theAnswerToALongPollDoesNotLinger() throws Exception {
    harness.submit(TestCommands.createStart("run"));
    harness.advanceMillis(50);
    sendFrame(ClientFrame.newBuilder().addRequests(createLongPoll()));
    harness.turns.setLingerNanos(SECONDS.toNanos(1));
    connection.frames.clear();

    harness.submit(
        Command.newBuilder()
            .setRunId("run")
            .setTerminate(TerminateRun.getDefaultInstance())
            .build());
    for (int millis = 0;
        harness.appliedCommands.stream().noneMatch(Command::hasTerminate);
        millis++) {
      assertThat(millis).isLessThan(3_000);
      harness.advanceMillis(1);
    }
    harness.advanceMillis(50);

    assertThat(connection.frames)
        .flatMap(NodeFrame::getResponsesList)
        .singleElement()
        .matches(Response::hasQueryResult);
  }

  @Test
  void longPollWithAnUnansweredIdIsRefused() throws Exception {
    harness.submit(TestCommands.createStart("run"));
    harness.advanceMillis(50);

    sendFrame(ClientFrame.newBuilder().addRequests(createLongPoll()).addRequests(createLongPoll()));

    assertThat(listResultCodes()).containsExactly(RESULT_CODE_INVALID_ARGUMENT);
  }

  @Test
  void workerIsAnsweredAndNotTimedOutWhileItsFrameArrivesSlowly() throws Exception {
    sendWorkerHello("worker", "workflow");
    connection.frames.clear();

    for (int count = 0; count < 50; count++) {
      harness.advanceMillis(100);
      session.onPartialFrame(connection);
    }

    assertThat(connection.isClosed()).isFalse();
    assertThat(connection.frames).hasSizeBetween(20, 25);
    harness.advanceMillis(3_000);
    assertThat(connection.isClosed()).isTrue();
  }

  @Test
  void partialHelloDoesNotKeepAConnectionOpen() {
    for (int count = 0; count < 110; count++) {
      harness.advanceMillis(100);
      session.onPartialFrame(connection);
    }

    assertThat(connection.isClosed()).isTrue();
    assertThat(connection.frames).isEmpty();
  }

  @Test
  void heartbeatsOfAWorkerAreReadWhileItsOutputIsBackedUp() throws Exception {
    connection.setWritable(false);

    sendWorkerHello("worker", "workflow");

    assertThat(connection.frames).isNotEmpty();
    assertThat(connection.isReading()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true, RESULT_CODE_DISK_FULL", "false, RESULT_CODE_RUN_NOT_FOUND"})
  void nearlyFullDiskRefusesTheDeliveriesOfAKeyOnlyForSubscribers(
      boolean isFanOut, ResultCode expectedCode) throws Exception {
    harness.diskFull = true;
    Command.Builder delivery = Command.newBuilder().setRunId("run").setSenderPosition(1);
    delivery.getDeliverKeyEventsBuilder().setKey("vessel").setIsFanOut(isFanOut);

    sendFrame(ClientFrame.newBuilder().addRequests(Request.newBuilder().setCommand(delivery)));

    assertThat(listResultCodes()).containsExactly(expectedCode);
  }

  @ParameterizedTest
  @CsvSource({"7, RESULT_CODE_UNAVAILABLE", "0, RESULT_CODE_QUEUED"})
  void backupWindowBlocksASendToAKeyOnlyAfterARefusalOfItsHolder(
      long holderInstanceId, ResultCode expectedCode) throws Exception {
    harness.blockDeliveries();
    Command.Builder send =
        Keys.createSend("parcel", TestCommands.createSend("").getSend().toBuilder(), true)
            .toBuilder();
    send.getSendBuilder().getKeyBuilder().setInstanceId(holderInstanceId);

    sendFrame(ClientFrame.newBuilder().addRequests(Request.newBuilder().setCommand(send)));

    assertThat(listResultCodes()).containsExactly(expectedCode);
  }

  @Test
  void nearlyFullDiskRefusesNewEventsButNotThoseOfOutboxes() throws Exception {
    harness.submit(TestCommands.createStart("run"));
    harness.advanceMillis(50);
    harness.diskFull = true;
    Command send = TestCommands.createSend("run");
    Command.Builder delivery = send.toBuilder().setSenderPosition(1);
    delivery.getSendBuilder().setReferenceId("forwarded").setRemainingForwardCount(1);

    sendFrame(
        ClientFrame.newBuilder()
            .addRequests(Request.newBuilder().setId(1).setCommand(send))
            .addRequests(Request.newBuilder().setId(2).setCommand(delivery)));

    assertThat(listResultCodes())
        .containsExactly(ResultCode.RESULT_CODE_DISK_FULL, RESULT_CODE_ACCEPTED);
  }

  @Test
  void backlogOfASmallWorkerCausesNoRefusalAfterCommitsHaveBecomeSlow() throws Exception {
    var worker = new TestWorker(harness, "build", 5);
    for (int index = 0; index < 4_000; index++) {
      harness.submit(TestCommands.createStart("run-" + index));
    }
    List<Task> tasks = worker.takeTasksAfter(50);
    worker.commit(TestCommands.createCompletion(tasks.getFirst()));
    harness.advanceMillis(50);
    harness.setCommitDelayMillis(500);
    tasks.stream().skip(1).forEach(task -> worker.commit(TestCommands.createCompletion(task)));
    for (int turn = 0; turn < 100; turn++) {
      harness.turns.requestTurn();
      harness.advanceMillis(1);
    }
    var frame = ClientFrame.newBuilder();
    for (int index = 0; index < 3_000; index++) {
      frame.addRequestsBuilder().setId(index).setCommand(TestCommands.createStart("new-" + index));
    }

    sendFrame(frame);
    harness.advanceMillis(1_000);

    assertThat(listResultCodes()).hasSize(3_000).containsOnly(ResultCode.RESULT_CODE_STARTED);
  }

  private static Request.Builder createLongPoll() {
    var describe = DescribeRun.newBuilder().setWaitMs(60_000);
    return Request.newBuilder()
        .setId(1)
        .setQuery(Query.newBuilder().setRunId("run").setDescribe(describe));
  }

  private List<ResultCode> listResultCodes() {
    return connection.frames.stream()
        .flatMap(frame -> frame.getResponsesList().stream())
        .map(response -> response.getResult().getCode())
        .toList();
  }

  private static byte[] encodeWithLineage(ClientFrame.Builder frame) {
    frame.getHelloBuilder().setProtocolVersion(Limits.WORKER_PROTOCOL_VERSION).getLineageBuilder();
    return frame.build().toByteArray();
  }

  private void sendFrame(ClientFrame.Builder frame) throws InvalidProtocolBufferException {
    session.onFrame(connection, encodeWithLineage(frame));
    harness.advanceMillis(50);
  }

  private void sendWorkerHello(String workerId, String workflow) throws Exception {
    var hello = WorkerHello.newBuilder().setWorkerId(workerId).addWorkflows(workflow);
    hello.setProtocolVersion(Limits.WORKER_PROTOCOL_VERSION);
    var frame = ClientFrame.newBuilder().setWorkerHello(hello).setPing(true);
    session.onFrame(connection, encodeWithLineage(frame));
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
