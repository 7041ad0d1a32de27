package dev.mailrun.server.rpc;

import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.MapLineages;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.server.partition.NodeResults;
import dev.mailrun.transport.client.NodeConnection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the requests of one session to leaders that its client cannot reach.
 *
 * <p>It connects with the client's own token, so the leader authorizes each request. It transmits a
 * request at most once and with the same expiry, so the client's rules for doubt and order hold.
 */
final class RequestRelay implements NodeConnection.Listener {
  /** The memory for the unanswered requests of all relays of a node. */
  static final class Budget {
    private long freeBytes = 32 << 20;
  }

  private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;
  private static final int FOLLOWING_SEND_OVERHEAD_BYTES = 256;

  private final NodeConnection.Context context;
  private final Budget budget;
  private final Supplier<@Nullable ClusterMap> mapSupplier;
  private final ClientSession session;
  private final ClientHello clientHello;
  private final Map<Integer, NodeConnection> connectionsByNodeId = new HashMap<>();
  private final Map<Long, RelayedRequest> requestsById = new HashMap<>();

  RequestRelay(
      NodeConnection.Context context,
      Budget budget,
      Supplier<@Nullable ClusterMap> mapSupplier,
      ClientSession session,
      ClientHello hello) {
    this.context = context;
    this.budget = budget;
    this.mapSupplier = mapSupplier;
    this.session = session;
    this.clientHello = hello;
  }

  /** Returns false until the leader has answered a hello, so no request waits for a dead node. */
  boolean relayRequest(Request request) {
    NodeConnection connection = findConnection(request.getUnreachableNodeId());
    if (connection == null || !connection.isReady() || budget.freeBytes <= 0) {
      return false;
    }
    var relayed = new RelayedRequest(request, connection);
    requestsById.put(request.getId(), relayed);
    relayed.send();
    return true;
  }

  boolean isUnanswered(long requestId) {
    return requestsById.containsKey(requestId);
  }

  void cancelRequest(long requestId) {
    RelayedRequest relayed = requestsById.get(requestId);
    if (relayed != null) {
      relayed.connection.cancel(relayed.relayedId);
      relayed.release();
    }
  }

  void close() {
    List.copyOf(connectionsByNodeId.values()).forEach(NodeConnection::close);
  }

  private @Nullable NodeConnection findConnection(int nodeId) {
    ClusterMap map = mapSupplier.get();
    if (map != null && !connectionsByNodeId.containsKey(nodeId)) {
      ClientHello hello =
          ClientHello.newBuilder()
              .setAccessToken(clientHello.getAccessToken())
              .setClusterId(map.getClusterId())
              .setLineage(MapLineages.getLineage(map))
              .setProtocolVersion(clientHello.getProtocolVersion())
              .setRelayed(clientHello.getNodeHello().isEmpty())
              .build();
      for (NodeInfo node : map.getNodesList()) {
        if (node.getId() == nodeId) {
          connectionsByNodeId.put(
              nodeId, new NodeConnection(node.getClientAddress(), context, hello, this));
        }
      }
    }
    return connectionsByNodeId.get(nodeId);
  }

  @Override
  public void onFrame(NodeConnection connection, NodeFrame frame) {}

  @Override
  public void onClose(NodeConnection connection, CommandResult reason) {
    connectionsByNodeId.values().remove(connection);
  }

  private final class RelayedRequest implements NodeConnection.ResponseHandler {
    private final Request request;
    private final NodeConnection connection;
    private long relayedId;

    RelayedRequest(Request request, NodeConnection connection) {
      this.request = request;
      this.connection = connection;
    }

    void send() {
      budget.freeBytes -= estimateBytes();
      relayedId = connection.send(request.toBuilder().clearUnreachableNodeId(), this);
    }

    private int estimateBytes() {
      return request.getSerializedSize()
          + REQUEST_OVERHEAD_BYTES
          + request.getFollowingSendsCount() * FOLLOWING_SEND_OVERHEAD_BYTES;
    }

    void release() {
      budget.freeBytes += estimateBytes();
      requestsById.remove(request.getId(), this);
    }

    @Override
    public OptionalLong getExpiryNanos() {
      return session.getExpiryNanos(request);
    }

    @Override
    public void onResponse(Response response) {
      // Query results can be large, and must not accumulate for a client that does not read.
      respond(
          response.hasQueryResult() && !session.isWritable()
              ? Response.newBuilder().setResult(NodeResults.OVERLOADED)
              : response.toBuilder());
    }

    @Override
    public void onConnectionLost(boolean sent, CommandResult reason) {
      respond(Response.newBuilder().setResult(sent ? NodeResults.UNKNOWN : NodeResults.NOT_LEADER));
    }

    private void respond(Response.Builder response) {
      release();
      session.respond(response.setId(request.getId()).build());
    }
  }
}
