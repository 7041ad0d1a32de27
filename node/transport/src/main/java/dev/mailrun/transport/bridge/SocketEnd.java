package dev.mailrun.transport.bridge;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/** The handler of a bridged connection's socket. It is confined to the socket loop. */
final class SocketEnd implements ConnectionHandler {
  /** Of partial frames and retransmissions, which handlers evaluate every 100 ms or less often. */
  private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private final LoopBridge bridge;
  private final HandlerEnd handlerEnd;
  private @Nullable Connection socket;
  private long unacknowledgedBytes;
  private boolean reading = true;
  private boolean paused;
  private long nextPartialFrameNanos;
  private long nextSampleNanos;
  private volatile long retransmissionCount;

  SocketEnd(LoopBridge bridge, HandlerEnd handlerEnd) {
    this.bridge = bridge;
    this.handlerEnd = handlerEnd;
    nextPartialFrameNanos = bridge.socketLoop.getNanoTime();
    nextSampleNanos = nextPartialFrameNanos;
  }

  void setSocket(Connection socket) {
    this.socket = socket;
  }

  Connection getSocket() {
    return requireNonNull(socket);
  }

  /** Returns the count at a recent {@link #send}. Any thread may call it. */
  long getRetransmissionCount() {
    return retransmissionCount;
  }

  void send(MessageLite frame) {
    getSocket().send(frame);
    unacknowledgedBytes += frame.getSerializedSize();
    acknowledgeOutput();
    long nowNanos = bridge.socketLoop.getNanoTime();
    if (nowNanos - nextSampleNanos >= 0) {
      nextSampleNanos = nowNanos + REPORT_INTERVAL_NANOS;
      retransmissionCount = getSocket().getRetransmissionCount();
    }
  }

  /** An unwritable socket acknowledges nothing, so the handler's window fills behind it. */
  private void acknowledgeOutput() {
    long byteCount = unacknowledgedBytes;
    if (byteCount >= bridge.settings.windowBytes() / 4 && getSocket().isWritable()) {
      unacknowledgedBytes = 0;
      bridge.handlerLoop.execute(() -> handlerEnd.acknowledgeOutput(byteCount));
    }
  }

  void setReading(boolean enabled) {
    reading = enabled;
    updateReading();
  }

  /** Returns false if reading was already paused. */
  boolean pauseReading() {
    boolean wasPaused = paused;
    paused = true;
    updateReading();
    return !wasPaused;
  }

  void resumeReading() {
    paused = false;
    updateReading();
  }

  private void updateReading() {
    getSocket().setReading(reading && !paused);
  }

  @Override
  public void onOpen(Connection connection) {
    socket = connection;
    bridge.handlerLoop.execute(() -> handlerEnd.notifyHandler(h -> h.onOpen(handlerEnd)));
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    DecodedFrame decoded = decodeForHandler(frame);
    bridge.queueInput(this, frame.length, () -> handlerEnd.handleFrame(decoded));
  }

  private DecodedFrame decodeForHandler(byte[] frame) {
    ConnectionHandler handler = handlerEnd.findHandler();
    try {
      return handler != null
          ? handler.decodeFrame(frame)
          : connection -> requireNonNull(handlerEnd.findHandler()).onFrame(connection, frame);
    } catch (InvalidProtocolBufferException | RuntimeException failure) {
      // The handler must first get the earlier frames.
      return connection -> {
        throw failure;
      };
    }
  }

  @Override
  public void onPartialFrame(Connection connection) {
    bridge.pauseIfFull(this);
    long nowNanos = bridge.socketLoop.getNanoTime();
    if (nowNanos - nextPartialFrameNanos >= 0) {
      nextPartialFrameNanos = nowNanos + REPORT_INTERVAL_NANOS;
      bridge.handlerLoop.execute(() -> handlerEnd.notifyHandler(h -> h.onPartialFrame(handlerEnd)));
    }
  }

  @Override
  public void onWritable(Connection connection) {
    acknowledgeOutput();
  }

  @Override
  public void onClose(Connection connection, @Nullable Throwable cause) {
    socket = connection;
    bridge.handlerLoop.execute(() -> handlerEnd.onSocketClosed(cause));
  }
}
