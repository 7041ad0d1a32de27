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

  /**
   * Does the part of {@link #onFrame} that needs no state of the handler's loop. A connection whose
   * socket is on another loop calls it there, concurrently with the other methods, and then handles
   * the result in place of calling {@link #onFrame}.
   */
  default DecodedFrame decodeFrame(byte[] frame) throws InvalidProtocolBufferException {
    return connection -> onFrame(connection, frame);
  }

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

  /** The part of {@link #onFrame} that remains after {@link #decodeFrame}. */
  interface DecodedFrame {
    void handle(Connection connection) throws InvalidProtocolBufferException;
  }
}
