package dev.mailrun.transport.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;

/**
 * Best-effort messages between the nodes of one cluster, confined to the node's loop. A message may
 * be lost, and across reconnections delayed, repeated or reordered.
 */
public interface PeerMessenger {
  void register(PeerChannel channel, Receiver receiver);

  /**
   * Queues a message for the next SEND phase, and connects if necessary. Drops the message if the
   * peer is unknown or unreachable, or if its queue is full.
   */
  void send(int nodeId, PeerChannel channel, MessageLite message);

  /** Sends without waiting for the next turn, for messages that measure a round trip. */
  void sendNow(int nodeId, PeerChannel channel, MessageLite message);

  /**
   * Sends with the next frame that the peer gets for another reason, and at the latest after {@code
   * maxDelayNanos}.
   */
  default void sendWithin(
      int nodeId, PeerChannel channel, MessageLite message, long maxDelayNanos) {
    sendNow(nodeId, channel, message);
  }

  /** Returns false while bulk data for the peer should be held back. */
  boolean isWritable(int nodeId);

  /** Returns the number of packets retransmitted on the current connection with the peer. */
  default long getRetransmissionCount(int nodeId) {
    return 0;
  }

  /** Takes the duration of a round trip to the peer, including all queues. */
  default void recordRoundTrip(int nodeId, long roundTripNanos) {}

  /**
   * Returns the part of a round trip that the distance to the peer's region explains: the shortest
   * one of the last minutes, or 0 for a peer in this node's region.
   */
  default long getPropagationNanos(int nodeId) {
    return 0;
  }

  /** Returns the highest {@link #getPropagationNanos} of the current peers. */
  default long getMaxPropagationNanos() {
    return 0;
  }

  /** Receives the messages of one channel. */
  interface Receiver {
    void onMessage(int nodeId, ByteString message) throws InvalidProtocolBufferException;

    /** Reports that a connection with the peer closed or failed, so messages may be lost. */
    default void onDisconnect(int nodeId) {}
  }
}
