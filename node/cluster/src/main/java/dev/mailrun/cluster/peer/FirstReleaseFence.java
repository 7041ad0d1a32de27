package dev.mailrun.cluster.peer;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.cluster.wire.Envelope;
import dev.mailrun.cluster.wire.Handshake;
import dev.mailrun.cluster.wire.Hello;
import dev.mailrun.cluster.wire.PeerFrame;
import dev.mailrun.replication.proto.GroupMessage;
import dev.mailrun.replication.proto.GroupOutline;
import dev.mailrun.replication.proto.PeerBatch;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.peer.PeerChannel;
import org.jspecify.annotations.Nullable;

/**
 * Stops a banned or copied node of release 0.1.0, which ignores {@link Handshake#getFenced}. That
 * release exits when a peer announces a group without slots. It neither stores nor forwards that
 * message, as it would a map. Nothing that the node sends is delivered.
 */
final class FirstReleaseFence implements ConnectionHandler {
  private static final GroupMessage GROUP_WITHOUT_SLOTS =
      GroupMessage.newBuilder()
          .setGroupId(Integer.MAX_VALUE)
          .setOutline(GroupOutline.getDefaultInstance())
          .build();

  private FirstReleaseFence() {}

  static ConnectionHandler acceptLink(Connection connection) {
    connection.send(Handshakes.newHandshake().setHello(Hello.getDefaultInstance()).build());
    return new FirstReleaseFence();
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) throws InvalidProtocolBufferException {
    for (Envelope envelope : PeerFrame.parseFrom(frame).getMessagesList()) {
      if (envelope.getChannel() == PeerChannel.REPLICATION.getWireId()) {
        PeerBatch batch = PeerBatch.parseFrom(envelope.getBody());
        // The node admits a batch whose sender has the mark that it remembers.
        PeerBatch reply =
            PeerBatch.newBuilder()
                .setFormatVersion(batch.getFormatVersion())
                .setSender(batch.getReceiver())
                .addMessages(GROUP_WITHOUT_SLOTS)
                .build();
        connection.send(
            PeerFrame.newBuilder()
                .addMessages(envelope.toBuilder().setBody(reply.toByteString()))
                .build());
        return;
      }
    }
  }

  @Override
  public void onClose(Connection connection, @Nullable Throwable cause) {
    // The node connects again if it is still running.
  }
}
