package dev.mailrun.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * A connection for tests, whose flow control delays nothing. A subclass is the remote end: it
 * receives frames in {@link #send} and answers with {@link #deliver}.
 */
public abstract class ManualConnection implements Connection {
  private final EventLoop loop;
  private final ConnectionHandler handler;
  private boolean closed;
  private boolean writable = true;
  private boolean reading = true;

  protected ManualConnection(EventLoop loop, ConnectionHandler handler) {
    this.loop = loop;
    this.handler = handler;
  }

  /** Passes {@code frame} to the handler after {@code delayNanos}, unless closed by then. */
  public final void deliver(MessageLite frame, long delayNanos) {
    loop.schedule(
        delayNanos,
        () -> {
          try {
            if (!closed) {
              handler.onFrame(this, frame.toByteArray());
            }
          } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  public final boolean isClosed() {
    return closed;
  }

  public final boolean isReading() {
    return reading;
  }

  public final void setWritable(boolean writable) {
    this.writable = writable;
  }

  @Override
  public final boolean isWritable() {
    return writable;
  }

  @Override
  public final void setReading(boolean enabled) {
    reading = enabled;
  }

  @Override
  public void close() {
    close(null);
  }

  /** Closes the connection, and reports {@code cause} to the handler in a later task. */
  public final void close(@Nullable Throwable cause) {
    if (!closed) {
      closed = true;
      loop.execute(() -> handler.onClose(this, cause));
    }
  }
}
