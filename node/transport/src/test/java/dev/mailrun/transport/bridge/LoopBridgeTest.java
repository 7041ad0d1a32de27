package dev.mailrun.transport.bridge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.mailrun.protocol.Payload;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.ManualConnection;
import dev.mailrun.transport.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoopBridgeTest {
  private static final int WINDOW_BYTES = 4_000;

  private final ManualEventLoop handlerLoop = new ManualEventLoop();
  private final ManualEventLoop socketLoop = new ManualEventLoop();
  private final List<Exception> failures = new ArrayList<>();
  private final LoopBridge bridge =
      new LoopBridge(handlerLoop, socketLoop, new LoopBridge.Settings(WINDOW_BYTES, failures::add));

  /** An accepted and open connection, with its handler and its socket. */
  private final class Fixture implements ConnectionHandler {
    final List<String> events = new ArrayList<>();
    final List<MessageLite> writtenFrames = new ArrayList<>();
    final ConnectionHandler socketHandler = bridge.accept(() -> this);
    final ManualConnection socket =
        new ManualConnection(socketLoop, socketHandler) {
          @Override
          public void send(MessageLite frame) {
            writtenFrames.add(frame);
          }
        };
    Connection connection;
    int decodedCount;

    Fixture() {
      socketHandler.onOpen(socket);
      runLoops();
    }

    @Override
    public void onOpen(Connection opened) {
      connection = opened;
    }

    @Override
    public DecodedFrame decodeFrame(byte[] frame) throws InvalidProtocolBufferException {
      decodedCount++;
      String text = Payload.parseFrom(frame).getData().toStringUtf8();
      return source -> {
        events.add(text);
        if (text.equals("throw")) {
          throw new IllegalStateException("handler failed");
        }
      };
    }

    @Override
    public void onFrame(Connection source, byte[] frame) {
      events.add("undecoded");
    }

    @Override
    public void onWritable(Connection source) {
      events.add("writable");
    }

    @Override
    public void onClose(Connection source, Throwable cause) {
      events.add("closed");
    }

    void receive(String text) {
      socket.deliver(createFrame(text), 0);
      socketLoop.advance(0);
    }
  }

  private static Payload createFrame(String text) {
    return Payload.newBuilder().setData(ByteString.copyFromUtf8(text)).build();
  }

  private void runLoops() {
    while (handlerLoop.hasTasks() || socketLoop.hasTasks()) {
      handlerLoop.advance(0);
      socketLoop.advance(0);
    }
  }

  @Test
  void decodesOnTheSocketLoopAndHandlesEveryFrameBeforeTheClose() {
    var fixture = new Fixture();
    fixture.receive("first");
    fixture.receive("second");
    fixture.socket.close();
    socketLoop.advance(0);
    assertThat(fixture.decodedCount).isEqualTo(2);
    assertThat(fixture.events).isEmpty();

    runLoops();
    assertThat(fixture.events).containsExactly("first", "second", "closed");
  }

  @Test
  void writesEarlierFramesButHandlesNoQueuedOneAfterTheHandlerCloses() {
    var fixture = new Fixture();
    fixture.receive("queued");
    fixture.connection.send(createFrame("before"));
    fixture.connection.close();
    fixture.connection.send(createFrame("after"));

    runLoops();
    assertThat(fixture.writtenFrames).containsExactly(createFrame("before"));
    assertThat(fixture.socket.isClosed()).isTrue();
    assertThat(fixture.events).containsExactly("closed");
  }

  @Test
  void closesAtAMalformedFrameAfterTheEarlierOnes() throws Exception {
    var fixture = new Fixture();
    fixture.receive("earlier");
    fixture.socketHandler.onFrame(fixture.socket, new byte[] {-1});
    fixture.receive("later");

    runLoops();
    assertThat(fixture.events).containsExactly("earlier", "closed");
    assertThat(failures).singleElement().isInstanceOf(InvalidProtocolBufferException.class);
  }

  @Test
  void passesAFatalFailureToTheHandlerLoop() {
    new Fixture().receive("throw");
    assertThatThrownBy(this::runLoops).hasMessage("handler failed");
  }

  @Test
  void pausesEverySocketWithInputWhileTheHandlerLoopIsBehind() {
    var first = new Fixture();
    var second = new Fixture();
    var pausedByHandler = new Fixture();
    first.receive("x".repeat(WINDOW_BYTES / 2));
    assertThat(first.socket.isReading()).isTrue();

    first.receive("x".repeat(WINDOW_BYTES / 2));
    second.socketHandler.onPartialFrame(second.socket);
    pausedByHandler.receive("x");
    assertThat(List.of(first, second, pausedByHandler)).noneMatch(end -> end.socket.isReading());

    pausedByHandler.connection.setReading(false);
    runLoops();
    assertThat(List.of(first, second)).allMatch(end -> end.socket.isReading());
    assertThat(pausedByHandler.socket.isReading()).isFalse();
  }

  @Test
  void staysUnwritableUntilTheSocketIsWritable() {
    var fixture = new Fixture();
    fixture.socket.setWritable(false);
    fixture.connection.send(createFrame("x".repeat(WINDOW_BYTES)));
    runLoops();
    assertThat(fixture.connection.isWritable()).isFalse();

    fixture.socket.setWritable(true);
    fixture.socketHandler.onWritable(fixture.socket);
    runLoops();
    assertThat(fixture.connection.isWritable()).isTrue();
    assertThat(fixture.events).containsExactly("writable");
  }
}
