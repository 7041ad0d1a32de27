package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Network;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One connection to the client port of a node: the hello, batching, response matching and failure
 * detection. It never reconnects, and it is confined to its loop.
 *
 * <p>Requests are held back until the node has answered the hello, so a request to a dead or paused
 * node fails as "not sent" instead of becoming in doubt. Silence is counted in timer ticks, not in
 * elapsed time, so a pause of this process does not condemn a healthy node.
 */
public final class NodeConnection {
  /** What all connections of one client share. */
  public record Context(
      EventLoop loop,
      Network network,
      FrameBatcher batcher,
      ClusterTimeTracker timeTracker,
      DiskMarkTracker markTracker) {
    public Context(EventLoop loop, Network network, FrameBatcher batcher) {
      this(loop, network, batcher, new ClusterTimeTracker(), new DiskMarkTracker());
    }
  }

  /** Receives the events of a connection. */
  public interface Listener {
    /** Receives every frame, before the handlers of the frame's responses run. */
    void onFrame(NodeConnection connection, NodeFrame frame);

    /**
     * Called once, before the handlers of unanswered requests run.
     *
     * @param reason the node's rejection, or UNAVAILABLE with a description
     */
    void onClose(NodeConnection connection, CommandResult reason);
  }

  /** Receives exactly one call, unless the request is cancelled. */
  public interface ResponseHandler {
    void onResponse(Response response);

    /** If {@code sent} is false, the node has not seen the request and never will. */
    void onConnectionLost(boolean sent, CommandResult reason);

    /** Returns the time on this loop's clock from which the node must refuse the request. */
    default OptionalLong getExpiryNanos() {
      return OptionalLong.empty();
    }
  }

  public static final long DEFAULT_SILENCE_TIMEOUT_NANOS = MILLISECONDS.toNanos(1_000);

  /** Names the settings that make a running node appear unreachable. */
  public static final String SETTINGS_HINT =
      "An address needs a node's client port, which is its HTTP port plus one, and a secured cluster needs its CA file.";

  private static final long TICK_NANOS = MILLISECONDS.toNanos(200);
  private static final int PING_AFTER_TICKS = 2;

  /** A node has hundreds of mostly idle workers, and each heartbeat costs it three packets. */
  private static final int HEARTBEAT_TICKS = 5;

  /** A frame takes no further request once it has reached this size. */
  private static final int FRAME_BYTES = 256 << 10;

  /** The monotonic clocks of a client and a node differ in rate by less than 1 in this. */
  private static final int DRIFT_DIVISOR = 1_000;

  private record Exchange(Request.Builder request, ResponseHandler handler) {}

  private final String address;
  private final Context context;
  private final Listener listener;
  private final String accessToken;
  private final Connection connection;
  private final Map<Long, Exchange> unsent = new LinkedHashMap<>();
  private final Map<Long, Exchange> unanswered = new LinkedHashMap<>();
  private ClientFrame.@Nullable Builder nextFrame;
  private int markedNodeId;
  private long lastRequestId;
  private OptionalLong nodeMillis = OptionalLong.empty();
  private long lastFrameNanos;
  private long silenceTimeoutTicks = DEFAULT_SILENCE_TIMEOUT_NANOS / TICK_NANOS;
  private int ticksSinceReceive;
  private int ticksSinceSend;
  private int unansweredPingTicks;
  private boolean heartbeatsEnabled;
  private boolean pingOutstanding;
  private boolean tickScheduled;
  private boolean flushRequested;
  private boolean ready;
  private boolean timedOut;
  private @Nullable CommandResult closeReason;

  /** Starts to connect. Fields that are set before the next flush travel with the hello. */
  public NodeConnection(String address, Context context, ClientHello hello, Listener listener) {
    this.address = address;
    this.context = context;
    this.listener = listener;
    this.accessToken = hello.getAccessToken();
    this.connection = context.network().connect(address, new Handler());
    context.markTracker().recordConnectionAttempt(address, context.loop().getNanoTime());
    editNextFrame().setHello(hello);
    ping();
  }

  public String getAddress() {
    return address;
  }

  /** Returns whether the node has answered the hello and the connection is still open. */
  public boolean isReady() {
    return ready && closeReason == null;
  }

  /** Returns the ID that the node has given for its disk marks, or 0. */
  int getMarkedNodeId() {
    return markedNodeId;
  }

  /** Returns whether no frame has arrived for {@code idleNanos}, and no ping is unanswered. */
  boolean isIdleFor(long idleNanos) {
    return !pingOutstanding && context.loop().getNanoTime() - lastFrameNanos >= idleNanos;
  }

  /** Returns whether the connection was closed because the node was silent. */
  public boolean hasTimedOut() {
    return timedOut;
  }

  /** Returns whether a ping, or the hello, has had no answer for the default silence timeout. */
  public boolean isPingOverdue() {
    return unansweredPingTicks > DEFAULT_SILENCE_TIMEOUT_NANOS / TICK_NANOS;
  }

  /**
   * Returns whether the node has never answered, and the time since {@code dialNanos} was its own.
   * A node also closes a connection whose handshake has waited for too long in this process.
   */
  public boolean hasFailedAtNode(long dialNanos) {
    long localDelayNanos =
        context.loop().getNanoTime() - dialNanos - unansweredPingTicks * TICK_NANOS;
    return !ready && localDelayNanos < DEFAULT_SILENCE_TIMEOUT_NANOS;
  }

  /** Sets how long the node may be silent while an answer is expected. */
  public void setSilenceTimeoutNanos(long timeoutNanos) {
    silenceTimeoutTicks = timeoutNanos / TICK_NANOS;
  }

  /** Sends a frame at least every second and watches the node, also while no request is open. */
  public void enableHeartbeats() {
    heartbeatsEnabled = true;
    scheduleTick();
  }

  /** Returns the frame of the next flush, for fields other than requests, and requests a flush. */
  public ClientFrame.Builder editNextFrame() {
    if (nextFrame == null) {
      nextFrame = ClientFrame.newBuilder();
    }
    requestFlush();
    return nextFrame;
  }

  /** Asks for a frame, and closes the connection if none arrives within the silence timeout. */
  public void ping() {
    pingOutstanding = true;
    editNextFrame().setPing(true);
    scheduleTick();
  }

  /**
   * Queues a request and returns the ID that it assigned. Never calls the handler in this frame.
   */
  public long send(Request.Builder request, ResponseHandler handler) {
    long requestId = ++lastRequestId;
    CommandResult reason = closeReason;
    if (reason != null) {
      context.loop().execute(() -> handler.onConnectionLost(false, reason));
      return requestId;
    }
    unsent.put(requestId, new Exchange(request.setId(requestId), handler));
    requestFlush();
    scheduleTick();
    return requestId;
  }

  /** Forgets a request. Returns true if that is certain to have prevented its transmission. */
  public boolean cancel(long requestId) {
    Exchange exchange = unanswered.remove(requestId);
    if (exchange != null && Queries.getWaitMillis(exchange.request().getQuery()) > 0) {
      editNextFrame().addCancelledRequestIds(requestId);
    }
    return unsent.remove(requestId) != null;
  }

  /** Closes the connection, and calls the listener and the open handlers in this frame. */
  public void close() {
    closeAsUnavailable("closed by the client");
  }

  private void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      context.batcher().requestFlush(this);
    }
  }

  /** Writes the queued output, as far as the connection accepts it. Returns the request count. */
  public int flush() {
    flushRequested = false;
    int requestCount = 0;
    while (closeReason == null && (nextFrame != null || canSendRequests())) {
      ClientFrame.Builder frame = nextFrame == null ? ClientFrame.newBuilder() : nextFrame;
      nextFrame = null;
      if (canSendRequests()) {
        moveUnsentRequestsTo(frame);
      }
      requestCount += frame.getRequestsCount();
      ticksSinceSend = 0;
      if (heartbeatsEnabled) {
        long nowNanos = context.loop().getNanoTime();
        frame.setSentNanos(nowNanos);
        frame.setTimeEpoch(context.timeTracker().getEpoch());
        frame.setEarliestMillis(context.timeTracker().getEarliestMillis(nowNanos));
        frame.setEarliestMillisCopy(frame.getEarliestMillis());
      }
      connection.send(frame.build());
    }
    return requestCount;
  }

  private boolean canSendRequests() {
    return ready && !unsent.isEmpty() && connection.isWritable();
  }

  private void moveUnsentRequestsTo(ClientFrame.Builder frame) {
    int byteCount = 0;
    Iterator<Map.Entry<Long, Exchange>> entries = unsent.entrySet().iterator();
    while (byteCount < FRAME_BYTES && entries.hasNext()) {
      Map.Entry<Long, Exchange> entry = entries.next();
      Request request = buildRequest(entry.getValue());
      byteCount += request.getSerializedSize();
      frame.addRequests(request);
      unanswered.put(entry.getKey(), entry.getValue());
      entries.remove();
    }
  }

  /** The node read its clock before its frame arrived, so the expiry is never late. */
  private Request buildRequest(Exchange exchange) {
    OptionalLong expiryNanos = exchange.handler().getExpiryNanos();
    if (expiryNanos.isPresent() && nodeMillis.isPresent()) {
      long intervalMillis = NANOSECONDS.toMillis(expiryNanos.getAsLong() - lastFrameNanos);
      exchange
          .request()
          .setExpiresAtNodeMillis(
              nodeMillis.getAsLong() + intervalMillis - intervalMillis / DRIFT_DIVISOR);
    }
    return exchange.request().build();
  }

  private void scheduleTick() {
    if (!tickScheduled) {
      tickScheduled = true;
      context.loop().schedule(TICK_NANOS, this::checkLiveness);
    }
  }

  private void checkLiveness() {
    tickScheduled = false;
    boolean idle = unsent.isEmpty() && unanswered.isEmpty() && !pingOutstanding;
    if (closeReason != null || (idle && !heartbeatsEnabled)) {
      ticksSinceReceive = 0;
      return;
    }
    // The node is not silent while the next message of the handshake is this process's own.
    if (!connection.isHandshakeQueued()) {
      ticksSinceReceive++;
      unansweredPingTicks += pingOutstanding ? 1 : 0;
    }
    if (ticksSinceReceive > silenceTimeoutTicks) {
      timedOut = true;
      closeAsUnavailable("no answer for " + silenceTimeoutTicks * TICK_NANOS / 1_000_000 + " ms");
      return;
    }
    int pingTicks = heartbeatsEnabled ? HEARTBEAT_TICKS : PING_AFTER_TICKS;
    boolean heartbeatDue = heartbeatsEnabled && ++ticksSinceSend >= HEARTBEAT_TICKS;
    if (heartbeatDue || (ticksSinceReceive >= pingTicks && !pingOutstanding)) {
      ping();
    }
    scheduleTick();
  }

  private void receiveFrame(NodeFrame frame) {
    ticksSinceReceive = 0;
    unansweredPingTicks = 0;
    pingOutstanding = false;
    if (frame.hasNodeMillis()) {
      nodeMillis = OptionalLong.of(frame.getNodeMillis());
      lastFrameNanos = context.loop().getNanoTime();
    }
    context
        .timeTracker()
        .recordBound(frame.getEarliestMillis(), frame.getTimeEpoch(), lastFrameNanos);
    if (!ready && !frame.hasRejection()) {
      ready = true;
      requestFlush();
    }
    exchangeDiskMarks(frame);
    for (int index = 0; index < frame.getProbesCount(); index++) {
      ProbeListener.startProbe(frame.getProbes(index), this, context, accessToken);
    }
    listener.onFrame(this, frame);
    for (Response response : frame.getResponsesList()) {
      Exchange exchange = unanswered.remove(response.getId());
      if (exchange != null) {
        exchange.handler().onResponse(response);
      }
    }
    if (frame.hasRejection()) {
      closeWithReason(frame.getRejection());
    }
  }

  private void exchangeDiskMarks(NodeFrame frame) {
    DiskMarkTracker tracker = context.markTracker();
    if (frame.getMarkedNodeId() != 0) {
      markedNodeId = frame.getMarkedNodeId();
      tracker.addConnection(markedNodeId, this);
      editNextFrame().setHeldDiskMarks(tracker.describeMarks(markedNodeId, lastFrameNanos));
    }
    if (frame.getDiskMarksCount() > 0) {
      tracker
          .recordMarks(markedNodeId, address, frame.getDiskMarksList(), lastFrameNanos)
          .forEach(tracker::forwardMark);
    }
  }

  private void closeAsUnavailable(String description) {
    closeWithReason(
        Results.create(
            ResultCode.RESULT_CODE_UNAVAILABLE, "Connection to " + address + ": " + description));
  }

  private void closeWithReason(CommandResult reason) {
    if (closeReason != null) {
      return;
    }
    closeReason = reason;
    context.markTracker().removeConnection(markedNodeId, this);
    context.markTracker().recordLastFrame(markedNodeId, lastFrameNanos);
    if (!ready) {
      connection.avoidAddress();
    }
    connection.close();
    listener.onClose(this, reason);
    failExchanges(unanswered, true, reason);
    failExchanges(unsent, false, reason);
  }

  private static void failExchanges(
      Map<Long, Exchange> exchanges, boolean sent, CommandResult reason) {
    // A handler may cancel other requests of this connection.
    List<Long> requestIds = new ArrayList<>(exchanges.keySet());
    for (Long requestId : requestIds) {
      Exchange exchange = exchanges.remove(requestId);
      if (exchange != null) {
        exchange.handler().onConnectionLost(sent, reason);
      }
    }
  }

  private final class Handler implements ConnectionHandler {
    @Override
    public void onFrame(Connection source, byte[] frame) throws InvalidProtocolBufferException {
      if (closeReason == null) {
        receiveFrame(NodeFrame.parseFrom(frame));
      }
    }

    @Override
    public void onPartialFrame(Connection source) {
      ticksSinceReceive = 0;
      unansweredPingTicks = 0;
    }

    @Override
    public void onWritable(Connection source) {
      requestFlush();
    }

    @Override
    public void onClose(Connection source, @Nullable Throwable cause) {
      closeAsUnavailable(cause == null ? "closed by the node" : String.valueOf(cause.getMessage()));
    }
  }
}
