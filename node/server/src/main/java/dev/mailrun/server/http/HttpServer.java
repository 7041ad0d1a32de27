package dev.mailrun.server.http;

import dev.mailrun.protocol.ResultCode;
import dev.mailrun.server.environment.Authorizer;
import dev.mailrun.transport.EventLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.time.Instant;
import java.util.Date;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The state that the HTTP connections of one loop share: the routes, the connection limit, the
 * buffer budget and a coarse clock for timeouts. It is confined to the loop on which its channels
 * run.
 */
final class HttpServer {
  static final int MAX_REQUEST_LINE_BYTES = 8 << 10;
  static final int MAX_HEADER_BYTES = 16 << 10;

  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /** Half of the requests that a node forwards at once, which also carry sends and deliveries. */
  private static final int MAX_LONG_POLLS = 16_384;

  /** One of {@code loopCount} equal parts of the port's limits. */
  record Share(int totalConnectionCount, int loopCount) {}

  private final HttpSettings settings;
  private final int loopCount;
  private final int maxConnections;
  private final Router router;
  private final BufferBudget budget;
  private final RetryAdvisor retryAdvisor = new RetryAdvisor(new SplittableRandom());
  private final RefusalPacer refusalPacer;
  private final MeterRegistry registry;
  private final IntObjectMap<Counter> responseCounters = new IntObjectHashMap<>();

  /**
   * The connections that are not executing, from the one that has waited longest for its client.
   */
  private final SequencedSet<HttpConnection> waitingConnections = new LinkedHashSet<>();

  private final AtomicInteger connectionCount = new AtomicInteger();
  private final Set<HttpConnection> connections = new HashSet<>();
  private long checkedGrantVersion;
  private int longPollCount;
  private long coarseNanoTime;
  private String date = "";

  HttpServer(
      EventLoop loop, HttpSettings settings, Share share, Router router, MeterRegistry registry) {
    this.settings = settings;
    this.loopCount = share.loopCount();
    this.maxConnections = share.totalConnectionCount() / loopCount;
    this.router = router;
    this.budget = new BufferBudget(settings.maxBufferedBytes() / loopCount);
    this.registry = registry;
    this.refusalPacer = new RefusalPacer(loop, retryAdvisor::getDrainRate, maxConnections);
  }

  /** Any thread may call it. */
  int getConnectionCount() {
    return connectionCount.get();
  }

  /** Serves HTTP on a channel that was just accepted. */
  void addConnection(Channel channel) {
    if (getConnectionCount() >= maxConnections && !waitingConnections.isEmpty()) {
      waitingConnections.getFirst().evict();
    }
    var connection = new HttpConnection(this, channel);
    connectionCount.incrementAndGet();
    connections.add(connection);
    waitingConnections.add(connection);
    var limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setHeadersFactory(new LimitedHeaders(DefaultHttpHeadersFactory.headersFactory()))
            .setTrailersFactory(new LimitedHeaders(DefaultHttpHeadersFactory.trailersFactory()))
            .setMaxChunkSize(MAX_CHUNK_BYTES);
    channel.pipeline().addLast(new HttpRequestDecoder(limits), connection);
  }

  void removeConnection(HttpConnection connection) {
    connectionCount.decrementAndGet();
    connections.remove(connection);
    waitingConnections.remove(connection);
  }

  void markExecuting(HttpConnection connection) {
    waitingConnections.remove(connection);
  }

  void markWaiting(HttpConnection connection) {
    waitingConnections.addLast(connection);
  }

  /** Refuses a request while every permitted connection is executing one, except a health check. */
  void admitRequest(HttpConnection connection, String uri) {
    markWaiting(connection);
    int executingCount = getConnectionCount() - waitingConnections.size();
    if (executingCount > getMaxParkedCount()) {
      refusalPacer.runOldestWrite();
    }
    if (executingCount >= maxConnections && !uri.startsWith("/health/")) {
      throw createLimitProblem(maxConnections, "HTTP connections");
    }
  }

  /** Long polls and delayed refusals leave a quarter of the connections for other requests. */
  private int getMaxParkedCount() {
    return maxConnections - maxConnections / 4;
  }

  /** Returns whether connections were accepted while none could be evicted. */
  boolean hasExcessConnections() {
    return getConnectionCount() > maxConnections;
  }

  /** Counts a long poll, or refuses it. */
  void admitLongPoll() {
    int maxLongPolls = Math.min(getMaxParkedCount(), MAX_LONG_POLLS / loopCount);
    if (longPollCount >= maxLongPolls) {
      throw createLimitProblem(maxLongPolls, "long polls");
    }
    longPollCount++;
  }

  void releaseLongPoll() {
    longPollCount--;
  }

  private Problem createLimitProblem(int limit, String resource) {
    return Problem.fromResult(
        ResultCode.RESULT_CODE_OVERLOADED,
        "The node has reached its limit of " + limit * loopCount + " " + resource);
  }

  /**
   * Advances the coarse clock and applies the timeouts and revocations. It is called periodically.
   */
  @SuppressWarnings("JavaUtilDate") // DateFormatter takes no other type.
  void tick(long nowNanos) {
    retryAdvisor.advanceTime(nowNanos - coarseNanoTime);
    coarseNanoTime = nowNanos;
    date = DateFormatter.format(Date.from(Instant.now()));
    for (HttpConnection connection : List.copyOf(waitingConnections)) {
      connection.checkTimeout(nowNanos);
    }
    Authorizer authorizer = router.getAuthorizer();
    long grantVersion = authorizer.getVersion();
    if (grantVersion != checkedGrantVersion) {
      checkedGrantVersion = grantVersion;
      List.copyOf(connections).forEach(connection -> connection.evictIfGrantChanged(authorizer));
    }
  }

  /** Adds Retry-After to a retryable refusal. Other responses only inform its value. */
  void adviseRetry(Response response) {
    if (response.isRetryable()) {
      response.addHeader(
          HttpHeaderNames.RETRY_AFTER, Integer.toString(retryAdvisor.scheduleRetry()));
    } else if (response.getStatus().codeClass() == HttpStatusClass.SUCCESS) {
      retryAdvisor.recordSuccess();
    }
  }

  void countResponse(HttpResponseStatus status) {
    Counter counter = responseCounters.get(status.code());
    if (counter == null) {
      counter =
          Counter.builder("mailrun.http.responses")
              .description("HTTP answers")
              .tag("status", status.codeAsText().toString())
              .register(registry);
      responseCounters.put(status.code(), counter);
    }
    counter.increment();
  }

  RefusalPacer getRefusalPacer() {
    return refusalPacer;
  }

  HttpSettings getSettings() {
    return settings;
  }

  Router getRouter() {
    return router;
  }

  BufferBudget getBudget() {
    return budget;
  }

  long getCoarseNanoTime() {
    return coarseNanoTime;
  }

  String getDate() {
    return date;
  }
}
