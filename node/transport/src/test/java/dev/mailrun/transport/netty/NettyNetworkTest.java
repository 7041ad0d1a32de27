package dev.mailrun.transport.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.client.FrameBatcher;
import dev.mailrun.transport.client.NodeConnection;
import io.netty.channel.ConnectTimeoutException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class NettyNetworkTest {
  private static final String CLOSED = "closed";
  private static final String WRITABLE = "writable";

  /** Queues frames, the cause of a close or {@link #CLOSED}, and {@link #WRITABLE}. */
  private static class Recorder implements ConnectionHandler {
    final BlockingQueue<Object> events = new LinkedBlockingQueue<>();

    @Override
    public void onFrame(Connection connection, byte[] frame) throws InvalidProtocolBufferException {
      events.add(Payload.parseFrom(frame));
    }

    @Override
    public void onClose(Connection connection, Throwable cause) {
      events.add(cause == null ? CLOSED : cause);
    }
  }

  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final NettyEventLoop loop = new NettyEventLoop("test", failures::add);
  private final NettyNetwork network = new NettyNetwork(loop, null, null);
  private final Recorder client = new Recorder();
  private int port;

  @BeforeEach
  void findFreePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
  }

  @AfterEach
  void closeLoop() {
    loop.close();
    assertThat(failures).isEmpty();
  }

  private void listen(ConnectionHandler handler) throws Exception {
    var task = new FutureTask<>(() -> network.listen("127.0.0.1:" + port, () -> handler));
    loop.execute(task);
    task.get();
  }

  private void connectAndSend(String host, ConnectionHandler handler, List<Payload> frames) {
    loop.execute(() -> frames.forEach(network.connect(host + ":" + port, handler)::send));
  }

  private static Payload createFrame(int size) {
    var bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return Payload.newBuilder().setData(ByteString.copyFrom(bytes)).build();
  }

  @Test
  void deliversFramesThatWereSentBeforeTheConnectionOpened() throws Exception {
    var server = new Recorder();
    listen(server);
    List<Payload> frames = List.of(createFrame(0), createFrame(5 << 20), createFrame(300));
    connectAndSend("localhost", client, frames);
    for (Payload frame : frames) {
      assertThat(server.events.take()).isEqualTo(frame);
    }
  }

  @Test
  void queuesALookupForEachNodeWhileAllResolverThreadsAreBusy() throws Exception {
    Executor resolver = NettyNetwork.createResolver();
    var nameServerAnswer = new CompletableFuture<Void>();
    CompletableFuture<?>[] lookups = new CompletableFuture<?>[1_000];
    Arrays.setAll(lookups, index -> CompletableFuture.runAsync(nameServerAnswer::join, resolver));
    nameServerAnswer.complete(null);
    assertThat(CompletableFuture.allOf(lookups)).succeedsWithin(30, SECONDS);
  }

  @Test
  void deliversAFrameThatPrecedesAClose() throws Exception {
    listen(
        new Recorder() {
          @Override
          public void onFrame(Connection connection, byte[] frame) {
            connection.send(createFrame(10));
            connection.close();
          }
        });
    connectAndSend("127.0.0.1", client, List.of(createFrame(1)));
    assertThat(client.events.take()).isEqualTo(createFrame(10));
    assertThat(client.events.take()).isEqualTo(CLOSED);
  }

  @Test
  void becomesWritableOnceThePeerReads() throws Exception {
    listen(new Recorder());
    var sender =
        new Recorder() {
          @Override
          public void onOpen(Connection connection) {
            while (connection.isWritable()) {
              connection.send(createFrame(1 << 20));
            }
          }

          @Override
          public void onWritable(Connection connection) {
            events.add(WRITABLE);
          }
        };
    connectAndSend("127.0.0.1", sender, List.of());
    assertThat(sender.events.take()).isEqualTo(WRITABLE);
  }

  @Test
  void reportsARefusedConnectionAndAMalformedAddress() throws Exception {
    connectAndSend("127.0.0.1", client, List.of(createFrame(1)));
    assertThat(client.events.take()).isInstanceOf(ConnectException.class);
    connectAndSend("not a host", client, List.of());
    assertThat(client.events.take()).isInstanceOf(IllegalArgumentException.class);
  }

  /** Linux drops the SYNs for a socket whose accept queue is full, as a dead machine does. */
  @Test
  void endsAnUnansweredConnectionAttemptBeforeTheHandshakeTimeout() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var server = new ServerSocket(port, 1, loopback);
        var first = new Socket(loopback, server.getLocalPort());
        var second = new Socket(loopback, port)) {
      assertThat(List.of(first, second)).allMatch(Socket::isConnected);
      connectAndSend("127.0.0.1", client, List.of());

      assertThat(client.events.take()).isInstanceOf(ConnectTimeoutException.class);
    }
  }

  @Test
  void closesAConnectionThatUsesAnotherProtocol() throws Exception {
    var server = new Recorder();
    listen(server);
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      assertThat(server.events.take()).isInstanceOf(ProtocolException.class);
    }
  }

  @Test
  void acceptsABurstOfConnectionsInAFewPolls() throws Exception {
    int connectionCount = 50;
    var acceptedCount = new AtomicInteger();
    network.listen(
        "127.0.0.1:" + port,
        () -> {
          acceptedCount.incrementAndGet();
          return new Recorder();
        });
    var countAfterPolls = new CompletableFuture<Integer>();
    var connectAll =
        new FutureTask<Void>(
            () -> {
              for (int index = 0; index < connectionCount; index++) {
                new Socket(InetAddress.getLoopbackAddress(), port).close();
              }
              runAfterPolls(5, () -> countAfterPolls.complete(acceptedCount.get()));
              return null;
            });
    loop.execute(connectAll);
    connectAll.get();
    assertThat(countAfterPolls.get()).isEqualTo(connectionCount);
  }

  private void runAfterPolls(int pollCount, Runnable task) {
    loop.execute(pollCount == 0 ? task : () -> runAfterPolls(pollCount - 1, task));
  }

  @Test
  void namesTheAddressThatIsInUse() throws Exception {
    listen(new Recorder());
    assertThatThrownBy(() -> network.listen("127.0.0.1:" + port, Recorder::new))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("127.0.0.1:" + port);
  }

  @Test
  void passesExceptionsOfHandlersAndTasksToTheFailureHandler() throws Exception {
    var failure = new IllegalStateException("broken invariant");
    listen(
        new Recorder() {
          @Override
          public void onFrame(Connection connection, byte[] frame) {
            throw failure;
          }
        });
    connectAndSend("127.0.0.1", client, List.of(createFrame(1)));
    assertThat(failures.take()).isSameAs(failure);
    loop.execute(
        () -> {
          throw failure;
        });
    assertThat(failures.take()).isSameAs(failure);
  }

  @Test
  void runsTimersWhileATaskResubmitsItself() {
    var timerRan = new CompletableFuture<Void>();
    loop.execute(
        new Runnable() {
          @Override
          public void run() {
            if (!timerRan.isDone()) {
              loop.execute(this);
            }
          }
        });
    loop.execute(() -> loop.schedule(1_000_000, () -> timerRan.complete(null)));
    assertThat(timerRan).succeedsWithin(30, SECONDS);
  }

  @Test
  void exceptionOfANonFatalHandlerClosesOnlyItsConnection() throws Exception {
    listen(
        new Recorder() {
          @Override
          public void onFrame(Connection connection, byte[] frame) {
            throw new IllegalStateException("unexpected input");
          }

          @Override
          public boolean isFailureFatal() {
            return false;
          }
        });
    connectAndSend("127.0.0.1", client, List.of(createFrame(1)));
    assertThat(client.events.take()).isEqualTo(CLOSED);
  }

  @Test
  void outputLimitClosesThePeerThatDoesNotRead() throws Exception {
    Payload largeFrame = createFrame(15 << 20);
    var opened = new LinkedBlockingQueue<Connection>();
    var server =
        new Recorder() {
          @Override
          public void onOpen(Connection connection) {
            connection.send(largeFrame);
            connection.send(largeFrame);
            opened.add(connection);
          }
        };
    new NettyNetwork(loop, null, null, 50 << 20, HostResolver.createDefault(loop))
        .listen("127.0.0.1:" + port, () -> server);
    try (var stalled = new Socket(InetAddress.getLoopbackAddress(), port)) {
      stalled.getOutputStream().write("MRUN\0\0\0\1".getBytes(US_ASCII));
      opened.take();
      connectAndSend("127.0.0.1", client, List.of());

      assertThat(server.events.poll(30, SECONDS)).asString().contains("memory limit");
      assertThat(client.events.take()).isEqualTo(largeFrame);
      assertThat(client.events.take()).isEqualTo(largeFrame);
    }
  }

  @Test
  void movesToTheNextAddressOfANameAndStaysThere(@TempDir Path directory) throws Exception {
    NettyNetwork named = createNetworkWithTwoAddresses(directory);
    var server = new Recorder();
    listen(server);
    Runnable connect = () -> named.connect("nodes.test:" + port, client).send(createFrame(1));

    loop.execute(connect);
    assertThat(client.events.take()).isInstanceOf(ConnectException.class);
    for (int count = 0; count < 2; count++) {
      loop.execute(connect);
      assertThat(server.events.poll(20, SECONDS)).isEqualTo(createFrame(1));
    }
  }

  @Test
  void reportsTheBytesOfAnIncompleteFrame() throws Exception {
    var server =
        new Recorder() {
          @Override
          public void onPartialFrame(Connection connection) {
            events.add("partial");
          }
        };
    listen(server);

    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      var bytes =
          ByteBuffer.allocate(20).putInt(FrameDecoder.MAGIC).putInt(FrameDecoder.WIRE_VERSION);
      socket.getOutputStream().write(bytes.putInt(1_000).array());

      assertThat(server.events.poll(10, SECONDS)).isEqualTo("partial");
    }
  }

  @Test
  void leavesTheAddressOfANodeThatRejectsTheHello(@TempDir Path directory) throws Exception {
    var context =
        new NodeConnection.Context(
            loop, createNetworkWithTwoAddresses(directory), FrameBatcher.createAdaptive(loop));
    var rejection = Results.create(ResultCode.RESULT_CODE_UNAVAILABLE, "not joined");
    var unjoined = createNode(NodeFrame.newBuilder().setRejection(rejection).build());
    network.listen("127.0.0.2:" + port, () -> unjoined);
    listen(createNode(NodeFrame.getDefaultInstance()));
    var listener =
        new NodeConnection.Listener() {
          @Override
          public void onFrame(NodeConnection connection, NodeFrame frame) {
            client.events.add(frame.hasRejection());
          }

          @Override
          public void onClose(NodeConnection connection, CommandResult reason) {}
        };

    for (boolean expectsRejection : List.of(true, false)) {
      loop.execute(
          () ->
              new NodeConnection(
                      "nodes.test:" + port, context, ClientHello.getDefaultInstance(), listener)
                  .setSilenceTimeoutNanos(SECONDS.toNanos(20)));
      assertThat(client.events.poll(20, SECONDS)).isEqualTo(expectsRejection);
    }
  }

  private static ConnectionHandler createNode(NodeFrame answer) {
    return new Recorder() {
      @Override
      public void onFrame(Connection connection, byte[] frame) {
        connection.send(answer);
      }
    };
  }

  private NettyNetwork createNetworkWithTwoAddresses(Path directory) throws IOException {
    Path hosts =
        Files.writeString(directory.resolve("hosts"), "127.0.0.2 nodes.test\n127.0.0.1 nodes.test");
    var resolver =
        new HostResolver(
            loop,
            hosts.toFile(),
            null,
            host -> {
              throw new UnknownHostException(host);
            });
    return new NettyNetwork(loop, null, null, 1 << 20, resolver);
  }
}
