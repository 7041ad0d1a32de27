package dev.mailrun.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.protocol.Payload;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.bridge.BridgedNetwork;
import dev.mailrun.transport.bridge.LoopBridge;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyNetworkGroupTest {
  private static final int FRAME_COUNT = 500;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final Set<Thread> decodingThreads = ConcurrentHashMap.newKeySet();
  private final NettyEventLoop handlerLoop = new NettyEventLoop("handler", failures::add);
  private final List<NettyEventLoop> ioLoops =
      Stream.generate(() -> new NettyEventLoop("io", failures::add)).limit(2).toList();
  private final BridgedNetwork network =
      new BridgedNetwork(
          handlerLoop,
          new NettyNetworkGroup(new NettyLoopGroup(ioLoops), null, null),
          new LoopBridge.Settings(16 << 10, failures::add));

  /** Sends numbered frames whenever it is writable, and expects the same from the other end. */
  private final class Counter implements ConnectionHandler {
    final CompletableFuture<Integer> completion = new CompletableFuture<>();
    private int sentCount;
    private int receivedCount;

    @Override
    public void onOpen(Connection connection) {
      onWritable(connection);
    }

    @Override
    public void onWritable(Connection connection) {
      while (sentCount < FRAME_COUNT && connection.isWritable()) {
        connection.send(createFrame(sentCount++));
      }
    }

    @Override
    public DecodedFrame decodeFrame(byte[] frame) throws InvalidProtocolBufferException {
      decodingThreads.add(Thread.currentThread());
      return ConnectionHandler.super.decodeFrame(frame);
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) throws InvalidProtocolBufferException {
      if (!handlerLoop.isCurrentThread()
          || !Payload.parseFrom(frame).equals(createFrame(receivedCount++))) {
        completion.complete(-1);
      } else if (receivedCount == FRAME_COUNT) {
        completion.complete(receivedCount);
      }
    }

    @Override
    public void onClose(Connection connection, Throwable cause) {
      completion.complete(receivedCount);
    }
  }

  private static Payload createFrame(int number) {
    return Payload.newBuilder().setData(ByteString.copyFrom(new byte[100 * number])).build();
  }

  @AfterEach
  void closeLoops() {
    handlerLoop.close();
    ioLoops.forEach(NettyEventLoop::closeAfterTasks);
    assertThat(failures).isEmpty();
  }

  @Test
  void servesConnectionsOnAllLoopsAndKeepsTheOrderOfFrames() throws Exception {
    String address;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + socket.getLocalPort();
    }
    List<Counter> clients = Stream.generate(Counter::new).limit(4).toList();
    List<Counter> servers = Stream.generate(Counter::new).limit(4).toList();
    network.listen(address, servers.iterator()::next);
    handlerLoop.execute(() -> clients.forEach(client -> network.connect(address, client)));

    for (Counter counter : Stream.concat(clients.stream(), servers.stream()).toList()) {
      assertThat(counter.completion.get()).isEqualTo(FRAME_COUNT);
    }
    assertThat(decodingThreads).hasSize(ioLoops.size());
  }
}
