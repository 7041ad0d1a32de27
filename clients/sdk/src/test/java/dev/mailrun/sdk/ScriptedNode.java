package dev.mailrun.sdk;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.FieldVersions;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.Slots;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.netty.NettyEventLoop;
import dev.mailrun.transport.netty.NettyNetwork;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;

/** A one-node cluster on a loopback port, whose answers a test supplies. */
final class ScriptedNode implements ConnectionHandler, AutoCloseable {
  final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  final String address;

  /** Returns null to leave a request unanswered. */
  volatile Function<Request, Response.Builder> responder = request -> null;

  private final NettyEventLoop loop = new NettyEventLoop("node", Throwable::printStackTrace);

  ScriptedNode() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + socket.getLocalPort();
    }
    new NettyNetwork(loop, null, null).listen(address, () -> this);
  }

  @Override
  public void onFrame(Connection connection, byte[] bytes) throws InvalidProtocolBufferException {
    ClientFrame frame = ClientFrame.parseFrom(bytes);
    var reply = NodeFrame.newBuilder();
    if (frame.hasKnownMapVersion()) {
      reply.setClusterMap(
          ClusterMap.newBuilder()
              .setStateMachineVersion(FieldVersions.LATEST_VERSION)
              .setVersion(1)
              .addNodes(NodeInfo.newBuilder().setId(1).setClientAddress(address))
              .addPartitions(
                  PartitionInfo.newBuilder()
                      .setId(1)
                      .setEndSlot(Slots.COUNT)
                      .addReplicaNodeIds(1)));
    }
    for (Request request : frame.getRequestsList()) {
      requests.add(request);
      Response.Builder response = responder.apply(request);
      if (response != null) {
        reply.addResponses(response.setId(request.getId()));
      }
    }
    connection.send(reply.build());
  }

  @Override
  public void onClose(Connection connection, Throwable cause) {}

  @Override
  public void close() {
    loop.close();
  }
}
