package dev.mailrun.transport.client;

import com.google.protobuf.MessageLite;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.FieldVersions;
import dev.mailrun.protocol.MapLineages;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Slots;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.ManualConnection;
import dev.mailrun.transport.ManualEventLoop;
import dev.mailrun.transport.Network;
import java.io.Closeable;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** Scripted nodes behind a network on virtual time. Node n has the address {@code node:n}. */
final class FakeCluster implements Network {
  private static final long LATENCY_NANOS = 100_000;

  static final class Node {
    final List<Request> requests = new ArrayList<>();
    final List<Link> links = new ArrayList<>();

    /** Returns null to leave a request unanswered. */
    Function<Request, Response.Builder> responder =
        request -> answer(ResultCode.RESULT_CODE_ACCEPTED);

    /** If not null, replaces the map of the cluster. */
    ClusterMap map;

    CommandResult rejection;
    boolean paused;
    boolean dead;
    int requestFrameCount;

    void answerWith(ResultCode code) {
      responder = request -> answer(code);
    }

    void redirectTo(int leaderNodeId) {
      responder =
          request -> answer(ResultCode.RESULT_CODE_NOT_LEADER).setLeaderNodeId(leaderNodeId);
    }

    void dropConnections() {
      links.forEach(Link::close);
    }

    void kill() {
      dead = true;
      dropConnections();
    }
  }

  final ManualEventLoop loop = new ManualEventLoop();
  private final List<Node> nodes = List.of(new Node(), new Node(), new Node(), new Node());
  ClusterMap map = createMap(1, List.of(1, 2, 3));

  static Response.Builder answer(ResultCode code) {
    return Response.newBuilder().setResult(CommandResult.newBuilder().setCode(code));
  }

  /** Returns a map with one partition. */
  static ClusterMap createMap(long version, List<Integer> replicaNodeIds) {
    var map = ClusterMap.newBuilder().setClusterId("cluster").setVersion(version);
    map.setStateMachineVersion(FieldVersions.LATEST_VERSION);
    replicaNodeIds.forEach(
        id -> map.addNodes(NodeInfo.newBuilder().setId(id).setClientAddress("node:" + id)));
    return map.addPartitions(
            PartitionInfo.newBuilder()
                .setId(1)
                .setEndSlot(Slots.COUNT)
                .addAllReplicaNodeIds(replicaNodeIds))
        .build();
  }

  Node getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  long getNodeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime());
  }

  int countRequests() {
    return nodes.stream().mapToInt(node -> node.requests.size()).sum();
  }

  void advanceMillis(long millis) {
    loop.advance(TimeUnit.MILLISECONDS.toNanos(millis));
  }

  @Override
  public Connection connect(String address, ConnectionHandler handler) {
    Node node = getNode(Integer.parseInt(address.substring("node:".length())));
    var link = new Link(node, handler);
    node.links.add(link);
    if (node.dead) {
      link.close(new ConnectException("refused"));
    }
    return link;
  }

  @Override
  public Closeable listen(String address, Supplier<ConnectionHandler> handlerFactory) {
    throw new UnsupportedOperationException("A client does not listen");
  }

  final class Link extends ManualConnection {
    private final Node node;

    Link(Node node, ConnectionHandler handler) {
      super(loop, handler);
      this.node = node;
    }

    @Override
    public void send(MessageLite frame) {
      loop.schedule(LATENCY_NANOS, () -> serveFrame((ClientFrame) frame));
    }

    private void serveFrame(ClientFrame frame) {
      if (isClosed() || node.paused) {
        return;
      }
      ClusterMap map = node.map == null ? FakeCluster.this.map : node.map;
      var reply = NodeFrame.newBuilder().setNodeMillis(getNodeMillis());
      if (node.rejection != null) {
        reply.setRejection(node.rejection);
      } else if (!List.of("", map.getClusterId()).contains(frame.getHello().getClusterId())
          || MapLineages.hasDiverged(map, frame.getHello().getLineage())) {
        reply
            .setOtherCluster(true)
            .getRejectionBuilder()
            .setCode(ResultCode.RESULT_CODE_UNAVAILABLE);
      } else if (frame.hasKnownMapVersion() && frame.getKnownMapVersion() < map.getVersion()) {
        reply.setClusterMap(map);
      }
      node.requestFrameCount += frame.getRequestsCount() > 0 ? 1 : 0;
      for (Request request : frame.getRequestsList()) {
        node.requests.add(request);
        Response.Builder response = node.responder.apply(request);
        if (response != null) {
          reply.addResponses(response.setId(request.getId()).setMapVersion(map.getVersion()));
        }
      }
      if (frame.getPing() || reply.getResponsesCount() > 0) {
        deliver(reply.build(), LATENCY_NANOS);
      }
    }
  }
}
