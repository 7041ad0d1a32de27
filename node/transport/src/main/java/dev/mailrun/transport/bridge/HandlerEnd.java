package dev.mailrun.transport.bridge;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A bridged connection as its handler sees it. It is confined to the handler loop, so it never
 * closes or becomes writable in the middle of a task.
 */
final class HandlerEnd implements Connection {
  final SocketEnd socketEnd;

  private final LoopBridge bridge;
  private volatile @Nullable ConnectionHandler handler;

  /** The output that the socket end has not acknowledged. */
  private long outputBytes;

  private boolean reading = true;
  private boolean closed;

  HandlerEnd(LoopBridge bridge) {
    this.bridge = bridge;
    this.socketEnd = new SocketEnd(bridge, this);
  }

  void setHandler(ConnectionHandler handler) {
    this.handler = handler;
  }

  /** Returns null until an accepted connection has its handler. Any thread may call it. */
  @Nullable ConnectionHandler findHandler() {
    return handler;
  }

  @Override
  public void send(MessageLite frame) {
    if (!closed) {
      outputBytes += frame.getSerializedSize();
      bridge.socketLoop.execute(() -> socketEnd.send(frame));
    }
  }

  @Override
  public boolean isSerializedElsewhere() {
    return true;
  }

  @Override
  public boolean isWritable() {
    return !closed && outputBytes < bridge.settings.windowBytes();
  }

  @Override
  public long getRetransmissionCount() {
    return socketEnd.getRetransmissionCount();
  }

  @Override
  public void avoidAddress() {
    bridge.socketLoop.execute(() -> socketEnd.getSocket().avoidAddress());
  }

  /** Frames that were read before this call still arrive. */
  @Override
  public void setReading(boolean enabled) {
    if (reading != enabled) {
      reading = enabled;
      bridge.socketLoop.execute(() -> socketEnd.setReading(enabled));
    }
  }

  @Override
  public void close() {
    closeWithCause(null);
  }

  private void closeWithCause(@Nullable Throwable cause) {
    if (!closed) {
      closed = true;
      bridge.socketLoop.execute(() -> socketEnd.getSocket().close());
      bridge.handlerLoop.execute(() -> requireNonNull(handler).onClose(this, cause));
    }
  }

  void onSocketClosed(@Nullable Throwable cause) {
    if (!closed) {
      closed = true;
      requireNonNull(handler).onClose(this, cause);
    }
  }

  void notifyHandler(Consumer<ConnectionHandler> event) {
    if (!closed) {
      event.accept(requireNonNull(handler));
    }
  }

  void handleFrame(ConnectionHandler.DecodedFrame frame) {
    if (closed) {
      return;
    }
    try {
      frame.handle(this);
    } catch (InvalidProtocolBufferException | RuntimeException failure) {
      closeWithCause(failure);
      if (failure instanceof RuntimeException fatal && requireNonNull(handler).isFailureFatal()) {
        throw fatal;
      }
      bridge.settings.failureListener().accept(failure);
    }
  }

  void acknowledgeOutput(long byteCount) {
    boolean wasWritable = isWritable();
    outputBytes -= byteCount;
    if (!wasWritable && isWritable()) {
      requireNonNull(handler).onWritable(this);
    }
  }
}
