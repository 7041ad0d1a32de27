package dev.mailrun.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/** Receives the events of one {@link Connection}, on its loop. */
public interface ConnectionHandler {
  /** Called once the connection is established, before any frame. */
  default void onOpen(Connection connection) {}

  /**
   * Receives one frame. The handler owns the array.
   *
   * @throws InvalidProtocolBufferException to close the connection as malformed
   */
  void onFrame(Connection connection, byte[] frame) throws InvalidProtocolBufferException;

  /** Called when bytes arrive that leave a frame incomplete, which shows that the peer is alive. */
  default void onPartialFrame(Connection connection) {}

  /**
   * Returns whether an exception from {@link #onFrame} is a failure of the whole loop. Otherwise it
   * closes only this connection.
   */
  default boolean isFailureFatal() {
    return true;
  }

  /** Called when {@link Connection#isWritable} becomes true again. */
  default void onWritable(Connection connection) {}

  /** Called exactly once, also for a connection that never opened. */
  void onClose(Connection connection, @Nullable Throwable cause);
}
