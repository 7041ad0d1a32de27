package dev.mailrun.transport;

import com.google.protobuf.MessageLite;

/** An ordered stream of frames in both directions. It is confined to its {@link EventLoop}. */
public interface Connection {
  /**
   * Writes and flushes one frame. Does nothing once the connection is closed. Another thread may
   * serialize the frame later, so no array that it wraps may change.
   */
  void send(MessageLite frame);

  /** Returns whether another thread serializes the frames, so that the sender should not. */
  default boolean isSerializedElsewhere() {
    return false;
  }

  /** Returns false while the outbound buffer is above its high-water mark. */
  boolean isWritable();

  /** Returns the number of packets that TCP has retransmitted, or 0 if the system does not tell. */
  default long getRetransmissionCount() {
    return 0;
  }

  /** Returns whether the connection's TLS handshake waits for others of this process. */
  default boolean isHandshakeQueued() {
    return false;
  }

  /** Makes later connections to the same host name prefer another of its addresses. */
  default void avoidAddress() {}

  /** Stops or resumes reading, to push back on the sender. */
  void setReading(boolean enabled);

  /** Closes the connection. {@link ConnectionHandler#onClose} follows in a later task. */
  void close();
}
