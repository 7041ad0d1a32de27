package dev.mailrun.server.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONNECTION;

import dev.mailrun.protocol.ResultCode;
import dev.mailrun.server.environment.Authorizer;
import dev.mailrun.server.environment.Grant;
import dev.mailrun.transport.netty.Channels;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. It executes one request at a time, so pipelined requests take effect and
 * are answered in order; reading pauses while one is queued.
 *
 * <p>A request ends when its body has been read and its response has been written, in either order.
 * After an early refusal the rest of the body is discarded, because closing a socket with unread
 * input resets it and the client could lose the response.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** How long a client has to read the answer to a request that cannot be read to its end. */
  private static final Duration LINGER_TIMEOUT = Duration.ofSeconds(2);

  /** A refusal in place of a response up to this size, such as a health check's, saves nothing. */
  private static final int MAX_REFUSAL_BYTES = 512;

  private enum State {
    IDLE,
    READING_BODY,
    EXECUTING,
    RESPONDING,
    CLOSED
  }

  private final HttpServer server;
  private final Channel channel;
  private final PipelineQueue pipelinedMessages;
  private State state = State.IDLE;
  private long deadlineNanos;
  private @Nullable HttpRequest request;
  private @Nullable Exchange exchange;
  private @Nullable RequestBody body;
  private boolean keepAlive;
  private boolean inputComplete;
  private boolean responseWritten;
  private boolean draining;
  private boolean longPollAdmitted;
  private boolean hasToken;
  private boolean inputEnded;

  /** The last token that a request has presented, and its grant at that time. */
  private String token = "";

  private Grant grant = Grant.NONE;

  private int responseBytes;

  HttpConnection(HttpServer server, Channel channel) {
    this.server = server;
    this.channel = channel;
    this.pipelinedMessages = new PipelineQueue(server.getBudget());
    setTimeout(server.getSettings().idleTimeout());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!inputComplete && pipelinedMessages.isEmpty() && !pipelinedMessages.isClosed()) {
      handleMessage((HttpObject) message);
      return;
    }
    server.getBudget().setEvictableBytes(this, 0);
    pipelinedMessages.add((HttpObject) message);
    // Dropped requests have no effect; closing after the current answer makes the client repeat
    // them.
    keepAlive &= !pipelinedMessages.isClosed();
    channel.config().setAutoRead(pipelinedMessages.isClosed());
    updateEvictable();
  }

  /** An executing request of a public route has passed that route's own check of its sender. */
  private void updateEvictable() {
    long heldBytes =
        responseBytes + pipelinedMessages.getSizeBytes() + (body == null ? 0 : body.getSizeBytes());
    boolean evictable = !hasToken && state != State.EXECUTING && state != State.CLOSED;
    server.getBudget().setEvictableBytes(this, evictable ? heldBytes : 0);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      closeIfInputEnded();
    }
    context.fireUserEventTriggered(event);
  }

  /** Returns whether a complete request, other than a long poll, waits for its answer. */
  boolean isAnswerPending() {
    return inputComplete && !longPollAdmitted;
  }

  /** A client that has closed its output still gets answers, except to a long poll. */
  private void closeIfInputEnded() {
    boolean owesAnswer =
        state == State.EXECUTING
            ? !longPollAdmitted
            : state == State.RESPONDING && !responseWritten;
    if (inputEnded && !owesAnswer && !draining) {
      close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    markClosed();
  }

  private void markClosed() {
    if (state == State.CLOSED) {
      return;
    }
    // The body of an executing request stays reserved until the cluster has answered.
    if (state != State.EXECUTING) {
      releaseRequest();
    }
    state = State.CLOSED;
    pipelinedMessages.close();
    releaseResponse();
    server.removeConnection(this);
    if (exchange != null) {
      exchange.cancel();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // Only the type is logged: messages of the TLS and HTTP decoders quote the client's input.
    LOG.debug("Closing {} after {}", channel.remoteAddress(), cause.getClass().getName());
    close();
  }

  /** Closes the connection, and stops counting it before the channel reports that. */
  void evict() {
    markClosed();
    Channels.abortChannel(channel);
  }

  /** Gives no answer, because a request in progress may have taken effect. */
  void evictIfGrantChanged(Authorizer authorizer) {
    if (!token.isEmpty() && !authorizer.getGrant(token).equals(grant)) {
      evict();
    }
  }

  void checkTimeout(long nowNanos) {
    if (nowNanos - deadlineNanos < 0) {
      return;
    }
    if (state == State.READING_BODY) {
      String detail = "The request body did not arrive within the transfer timeout";
      abortRequest(new Problem(HttpResponseStatus.REQUEST_TIMEOUT, "request_timeout", detail));
    } else {
      close();
    }
  }

  void close() {
    var _ = channel.close();
  }

  private void drainMessages() {
    if (draining || pipelinedMessages.isEmpty()) {
      return;
    }
    draining = true;
    try {
      while (!pipelinedMessages.isEmpty() && !inputComplete && state != State.CLOSED) {
        handleMessage(pipelinedMessages.remove());
      }
    } finally {
      draining = false;
    }
    channel.config().setAutoRead(pipelinedMessages.isEmpty());
  }

  private void handleMessage(HttpObject message) {
    server.getBudget().setEvictableBytes(this, 0);
    try {
      if (message.decoderResult().isFailure()) {
        abortRequest(describeDecoderFailure(message.decoderResult().cause()));
        return;
      }
      if (message instanceof HttpRequest head) {
        beginRequest(head);
      }
      if (message instanceof HttpContent content) {
        readContent(content);
      }
    } catch (Problem problem) {
      refuseRequest(problem);
    } finally {
      ReferenceCountUtil.release(message);
      updateEvictable();
    }
  }

  private void beginRequest(HttpRequest head) {
    state = State.READING_BODY;
    request = head;
    hasToken = false;
    keepAlive = HttpUtil.isKeepAlive(head);
    setTimeout(server.getSettings().transferTimeout());
    String transferEncoding = head.headers().get(HttpHeaderNames.TRANSFER_ENCODING);
    if (transferEncoding != null && !transferEncoding.equalsIgnoreCase("chunked")) {
      abortRequest(createMalformedProblem("Transfer-Encoding must be chunked"));
      return;
    }
    server.admitRequest(this, head.uri());
    exchange = server.getRouter().openExchange(head, this::sendResponse);
    hasToken = exchange.getRoute().permission() != null;
    if (hasToken) {
      token = exchange.getToken();
      grant = exchange.getGrant();
    }
    if (exchange.isLongPoll()) {
      server.admitLongPoll();
      longPollAdmitted = true;
    }
    int maxBodyBytes = exchange.getMaxBodyBytes();
    body = new RequestBody(server.getBudget(), maxBodyBytes, HttpUtil.getContentLength(head, -1L));
    if (HttpUtil.is100ContinueExpected(head)) {
      var _ =
          channel.writeAndFlush(
              ByteBufUtil.writeAscii(channel.alloc(), "HTTP/1.1 100 Continue\r\n\r\n"));
    }
  }

  private void readContent(HttpContent content) {
    inputComplete = content instanceof LastHttpContent;
    if (state != State.READING_BODY || body == null || exchange == null) {
      finishRequestIfComplete();
      return;
    }
    body.append(content.content());
    if (inputComplete) {
      state = State.EXECUTING;
      server.markExecuting(this);
      exchange.dispatch(body);
    }
  }

  private void refuseRequest(Problem problem) {
    // A client that waits for "100 Continue" may or may not send its body after a refusal.
    if (request != null && HttpUtil.is100ContinueExpected(request)) {
      abortRequest(problem);
    } else {
      sendResponse(problem.toResponse());
    }
  }

  /** Answers a request whose end may never arrive, and closes the connection. */
  private void abortRequest(Problem problem) {
    keepAlive = false;
    if (state != State.RESPONDING) {
      sendResponse(problem.toResponse());
    }
    setTimeout(LINGER_TIMEOUT);
  }

  private void sendResponse(Response response) {
    releaseRequest();
    if (state == State.CLOSED) {
      return;
    }
    state = State.RESPONDING;
    if (response.getStatus().equals(HttpResponseStatus.TOO_MANY_REQUESTS)) {
      server.markExecuting(this);
      server.getRefusalPacer().submitWrite(() -> writeResponse(response));
    } else {
      writeResponse(response);
    }
  }

  private void writeResponse(Response response) {
    if (state == State.CLOSED) {
      return;
    }
    server.markWaiting(this);
    keepAlive &= !server.hasExcessConnections();
    setTimeout(server.getSettings().transferTimeout());
    server.getBudget().setEvictableBytes(this, 0);
    Response reserved = reserveResponse(response);
    responseBytes = reserved.getBodyBytes();
    server.countResponse(reserved.getStatus());
    server.adviseRetry(reserved);
    if (!keepAlive) {
      reserved.addHeader(CONNECTION, HttpHeaderValues.CLOSE);
    } else if (request != null && !request.protocolVersion().isKeepAliveDefault()) {
      reserved.addHeader(CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    boolean includesBody = request == null || !request.method().equals(HttpMethod.HEAD);
    var _ =
        channel
            .writeAndFlush(reserved.encodeMessage(channel.alloc(), server.getDate(), includesBody))
            .addListener(write -> onResponseWritten(write.isSuccess()));
    updateEvictable();
  }

  /** Only the answer to a read may be replaced by a refusal, since a read has no effect. */
  private Response reserveResponse(Response response) {
    if (request != null
        && request.method().equals(HttpMethod.GET)
        && response.getBodyBytes() > MAX_REFUSAL_BYTES) {
      if (server.getBudget().tryReserve(response.getBodyBytes(), response.getBodyBytes())) {
        return response;
      }
      String detail = "The node has no buffer space for the response";
      response = Problem.fromResult(ResultCode.RESULT_CODE_OVERLOADED, detail).toResponse();
    }
    server.getBudget().reserve(response.getBodyBytes());
    return response;
  }

  private void releaseResponse() {
    server.getBudget().release(responseBytes);
    responseBytes = 0;
    updateEvictable();
  }

  private void onResponseWritten(boolean success) {
    releaseResponse();
    if (!success) {
      close();
      return;
    }
    responseWritten = true;
    finishRequestIfComplete();
    drainMessages();
    closeIfInputEnded();
    CloseNotifyDelay delay = channel.pipeline().get(CloseNotifyDelay.class);
    if (delay != null) {
      delay.scheduleRelease();
    }
  }

  private void finishRequestIfComplete() {
    if (!inputComplete || !responseWritten || state == State.CLOSED) {
      return;
    }
    if (!keepAlive) {
      close();
      return;
    }
    state = State.IDLE;
    request = null;
    inputComplete = false;
    responseWritten = false;
    setTimeout(server.getSettings().idleTimeout());
  }

  private void releaseRequest() {
    if (body != null) {
      body.release();
    }
    if (longPollAdmitted) {
      server.releaseLongPoll();
    }
    longPollAdmitted = false;
    body = null;
    exchange = null;
  }

  private void setTimeout(Duration timeout) {
    deadlineNanos = server.getCoarseNanoTime() + timeout.toNanos();
  }

  private static Problem describeDecoderFailure(Throwable cause) {
    return switch (cause) {
      case TooLongHttpLineException _ ->
          new Problem(
              HttpResponseStatus.REQUEST_URI_TOO_LONG,
              "uri_too_long",
              "The request line exceeds " + HttpServer.MAX_REQUEST_LINE_BYTES + " bytes");
      case TooLongHttpHeaderException _ ->
          new Problem(
              HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
              "headers_too_large",
              "The request headers exceed "
                  + HttpServer.MAX_HEADER_BYTES
                  + " bytes or "
                  + LimitedHeaders.MAX_COUNT
                  + " fields");
      default -> createMalformedProblem(String.valueOf(cause.getMessage()));
    };
  }

  private static Problem createMalformedProblem(String cause) {
    return new Problem(
        HttpResponseStatus.BAD_REQUEST,
        "malformed_request",
        "The request is not valid HTTP/1.1: " + cause);
  }
}
