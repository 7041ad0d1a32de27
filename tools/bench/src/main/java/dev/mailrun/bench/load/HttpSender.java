package dev.mailrun.bench.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mailrun.bench.load.HttpConnectionPool.Reply;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.KeySendResult;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.sdk.internal.client.ClientTls;
import dev.mailrun.transport.netty.NettyEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Sends each event as one HTTP request to a random node. Like a load balancer, it avoids a node for
 * a second after it could not connect to it.
 */
public final class HttpSender implements Sender, AutoCloseable {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final long AVOIDANCE_NANOS = SECONDS.toNanos(1);
  private static final int MAX_NODE_CHOICES = 8;

  /** Replies that arrive this close together share a wake-up. The delay counts as latency. */
  private static final long POLL_INTERVAL_NANOS = 500_000;

  private static final class Node {
    final String address;
    final List<HttpConnectionPool> pools = new ArrayList<>();
    volatile long avoidedUntilNanos = System.nanoTime();

    Node(String address) {
      this.address = address;
    }
  }

  private final List<NettyEventLoop> loops = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();
  private final String accessToken;
  private final boolean json;
  private boolean keepAlive = true;

  /** The addresses in {@code options} are HTTP ports. {@code maxConnections} is over all nodes. */
  public HttpSender(ConnectionOptions options, int threadCount, int maxConnections, boolean json) {
    this.accessToken = options.accessToken();
    this.json = json;
    SslContext sslContext = ClientTls.createContext(options.caFile());
    options.addresses().forEach(address -> nodes.add(new Node(address)));
    int poolSize = Math.max(1, maxConnections / (threadCount * nodes.size()));
    for (int index = 0; index < threadCount; index++) {
      var loop = new NettyEventLoop("bench-http", Throwable::printStackTrace);
      loop.execute(() -> loop.setPollIntervalNanos(POLL_INTERVAL_NANOS));
      loops.add(loop);
      for (Node node : nodes) {
        node.pools.add(new HttpConnectionPool(loop, node.address, sslContext, poolSize));
      }
    }
  }

  /** Returns a sender that posts up to {@code batchSize} events in each request of this one. */
  public Sender createBatchSender(int batchSize) {
    return new HttpBatchSender(this, loops.getFirst(), batchSize);
  }

  public void setKeepAlive(boolean enabled) {
    keepAlive = enabled;
  }

  @Override
  public CompletableFuture<SendResult> send(Event.Content content) {
    return send(content, _ -> {});
  }

  @Override
  public CompletableFuture<SendResult> send(Event.Content content, IntConsumer onRetryAfter) {
    return execute(
        node -> createSendRequest(node, content),
        onRetryAfter,
        reply -> parseAnswer(content, reply.status(), parseBody(reply)),
        refusal -> refusal);
  }

  /**
   * Posts the JSON of a batch. The result of each of its {@code events} throws if it is unknown.
   */
  CompletableFuture<List<Supplier<SendResult>>> sendBatch(
      ByteBuf body, List<Event.Content> events, IntConsumer onRetryAfter) {
    return execute(
        node -> createRequest(node, HttpMethod.POST, "/v1/events?buffer=true", body),
        onRetryAfter,
        reply -> parseBatchReply(reply, events),
        refusal -> Collections.nCopies(events.size(), () -> refusal));
  }

  private <T> CompletableFuture<T> execute(
      Function<Node, FullHttpRequest> request,
      IntConsumer onRetryAfter,
      Function<Reply, T> parser,
      Function<SendResult, T> onConnectFailure) {
    Node node = selectNode();
    return node.pools
        .get(ThreadLocalRandom.current().nextInt(node.pools.size()))
        .execute(() -> request.apply(node))
        .handle(
            (reply, failure) -> {
              if (failure != null) {
                return onConnectFailure.apply(refuse(node, failure));
              }
              onRetryAfter.accept(reply.retryAfterSeconds());
              return parser.apply(reply);
            });
  }

  @Override
  public long getQueuedCount() {
    return nodes.stream()
        .flatMap(node -> node.pools.stream())
        .mapToLong(HttpConnectionPool::getQueuedCount)
        .sum();
  }

  /** Requests {@code path} from every node, and returns the bodies in the order of the nodes. */
  public List<CompletableFuture<String>> fetchFromAllNodes(String path) {
    return nodes.stream()
        .map(
            node ->
                node.pools
                    .getFirst()
                    .execute(() -> createRequest(node, HttpMethod.GET, path, Unpooled.EMPTY_BUFFER))
                    .thenApply(Reply::body))
        .toList();
  }

  private Node selectNode() {
    Node node;
    int choiceCount = 0;
    do {
      node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    } while (System.nanoTime() - node.avoidedUntilNanos < 0 && ++choiceCount < MAX_NODE_CHOICES);
    return node;
  }

  private FullHttpRequest createSendRequest(Node node, Event.Content content) {
    KeyTarget target = content.target();
    String path =
        target == null
            ? "/v1/runs/" + content.runId() + "/events/" + content.key().name()
            : "/v1/keys/" + target.key() + "/events/" + content.key().name() + "?buffer=true";
    FullHttpRequest request =
        createRequest(node, HttpMethod.POST, path, Unpooled.wrappedBuffer(content.payload()));
    request
        .headers()
        .set("Idempotency-Key", content.referenceId())
        .set(
            HttpHeaderNames.CONTENT_TYPE,
            json ? HttpHeaderValues.APPLICATION_JSON : HttpHeaderValues.APPLICATION_OCTET_STREAM);
    HttpUtil.setKeepAlive(request, keepAlive);
    return request;
  }

  private FullHttpRequest createRequest(Node node, HttpMethod method, String path, ByteBuf body) {
    var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, path, body);
    request
        .headers()
        .set(HttpHeaderNames.HOST, node.address)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    if (!accessToken.isEmpty()) {
      request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + accessToken);
    }
    return request;
  }

  private static SendResult refuse(Node node, Throwable failure) {
    if (!(failure instanceof ConnectException)) {
      throw new CompletionException(failure);
    }
    node.avoidedUntilNanos = System.nanoTime() + AVOIDANCE_NANOS;
    return new SendResult.Refused(ErrorCode.UNAVAILABLE, String.valueOf(failure.getMessage()));
  }

  private static JsonNode parseBody(Reply reply) {
    try {
      return MAPPER.readTree(reply.body());
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Supplier<SendResult>> parseBatchReply(
      Reply reply, List<Event.Content> events) {
    if (reply.status() != 200) {
      SendResult refusal = parseRunAnswer(reply.status(), parseBody(reply));
      return Collections.nCopies(events.size(), () -> refusal);
    }
    List<Supplier<SendResult>> results = new ArrayList<>(events.size());
    for (JsonNode answer : parseBody(reply).path("results")) {
      Event.Content event = events.get(results.size());
      results.add(() -> parseAnswer(event, answer.path("status").asInt(), answer));
    }
    return results;
  }

  /** Throws for every answer that is neither an acknowledgement nor a known refusal. */
  private static SendResult parseAnswer(Event.Content event, int status, JsonNode body) {
    KeyTarget target = event.target();
    return target == null
        ? parseRunAnswer(status, body)
        : target.convertResult(parseKeyAnswer(status, body));
  }

  private static ErrorCode parseCode(JsonNode problem) {
    return ErrorCode.valueOf(problem.path("code").asText().toUpperCase(Locale.ROOT));
  }

  private static KeySendResult parseKeyAnswer(int status, JsonNode body) {
    long sequence = body.path("sequence").asLong();
    Optional<String> runId = Optional.ofNullable(body.path("runId").textValue());
    return switch (status) {
      case 202 ->
          runId.isPresent()
              ? new KeySendResult.Accepted(runId.get(), sequence)
              : new KeySendResult.Queued(0);
      case 200 ->
          new KeySendResult.Duplicate(runId, sequence, body.path("conflict").asBoolean(true));
      default -> new KeySendResult.Refused(parseCode(body), body.path("detail").asText());
    };
  }

  private static SendResult parseRunAnswer(int status, JsonNode body) {
    long sequence = body.path("sequence").asLong();
    return switch (status) {
      case 202 -> new SendResult.Accepted(sequence);
      case 200 ->
          new SendResult.Duplicate(
              sequence,
              body.path("conflict").asBoolean(true),
              RunState.valueOf(body.path("runStatus").asText().toUpperCase(Locale.ROOT)));
      default -> new SendResult.Refused(parseCode(body), body.path("detail").asText());
    };
  }

  @Override
  public void close() {
    loops.forEach(NettyEventLoop::close);
  }
}
