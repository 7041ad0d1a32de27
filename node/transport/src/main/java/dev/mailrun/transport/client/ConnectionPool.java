package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.NodeFrame;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * At most one connection per node, opened on demand. A node whose connection failed is unavailable
 * until a new connection has been answered, so no request waits for a node that is known to be
 * down.
 */
final class ConnectionPool {
  private static final long RECONNECT_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** Consecutive timeouts raise the silence timeout up to this factor, for slow links. */
  private static final int MAX_TIMEOUT_FACTOR = 4;

  private final NodeConnection.Context context;
  private final Supplier<ClientHello> helloSupplier;
  private final NodeConnection.Listener listener;
  private final Map<String, Endpoint> endpoints = new LinkedHashMap<>();

  ConnectionPool(
      NodeConnection.Context context,
      Supplier<ClientHello> helloSupplier,
      NodeConnection.Listener listener) {
    this.context = context;
    this.helloSupplier = helloSupplier;
    this.listener = listener;
  }

  /** Returns a connection, or null while the node is unavailable; that also starts to reconnect. */
  @Nullable NodeConnection findConnection(String address) {
    Endpoint endpoint = endpoints.get(address);
    if (endpoint == null) {
      endpoint = new Endpoint();
      endpoints.put(address, endpoint);
    }
    return endpoint.findConnection(address);
  }

  /**
   * Returns a node's refusal of the access token, if none of {@code addresses} has a connection or
   * is making one. Otherwise some node may still accept the token.
   */
  @Nullable CommandResult findDenial(List<String> addresses) {
    CommandResult denial = null;
    for (String address : addresses) {
      Endpoint endpoint = endpoints.get(address);
      if (endpoint == null || endpoint.connection != null) {
        return null;
      }
      denial = denial == null ? endpoint.denial : denial;
    }
    return denial;
  }

  /** Returns whether the last connection to {@code address} ended with a refused access token. */
  boolean hasDeniedAccess(String address) {
    Endpoint endpoint = endpoints.get(address);
    return endpoint != null && endpoint.failed && endpoint.denial != null;
  }

  void closeConnections() {
    for (Endpoint endpoint : List.copyOf(endpoints.values())) {
      if (endpoint.connection != null) {
        endpoint.connection.close();
      }
    }
  }

  private final class Endpoint implements NodeConnection.Listener {
    private @Nullable NodeConnection connection;
    private @Nullable CommandResult denial;
    private boolean failed;
    private long failedAtNanos;
    private int timeoutFactor = 1;

    @Nullable NodeConnection findConnection(String address) {
      if (connection == null
          && (!failed
              || context.loop().getNanoTime() - failedAtNanos >= RECONNECT_INTERVAL_NANOS)) {
        connection = new NodeConnection(address, context, helloSupplier.get(), this);
        applyTimeoutFactor(connection);
      }
      return failed ? null : connection;
    }

    private void applyTimeoutFactor(NodeConnection target) {
      target.setSilenceTimeoutNanos(timeoutFactor * NodeConnection.DEFAULT_SILENCE_TIMEOUT_NANOS);
    }

    @Override
    public void onFrame(NodeConnection source, NodeFrame frame) {
      failed = !source.isReady();
      if (timeoutFactor > 1 && frame.getResponsesCount() > 0) {
        timeoutFactor = 1;
        applyTimeoutFactor(source);
      }
      listener.onFrame(source, frame);
    }

    @Override
    public void onClose(NodeConnection source, CommandResult reason) {
      connection = null;
      failed = true;
      denial = ClusterClient.isAccessDenied(reason.getCode()) ? reason : null;
      failedAtNanos = context.loop().getNanoTime();
      if (source.hasTimedOut()) {
        timeoutFactor = Math.min(2 * timeoutFactor, MAX_TIMEOUT_FACTOR);
      }
      listener.onClose(source, reason);
    }
  }
}
