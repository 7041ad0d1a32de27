package dev.mailrun.server.http;

import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.server.security.NodeSecurity;
import dev.mailrun.transport.netty.NettyEventLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpLoopsTest {
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final NettyEventLoop nodeLoop = new NettyEventLoop("node", failures::add);
  private final List<NettyEventLoop> httpLoops =
      List.of(nodeLoop.createSibling("first"), nodeLoop.createSibling("second"));
  private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
  private final List<RawClient> clients = new ArrayList<>();
  private HttpListener listener;

  @BeforeEach
  void listen() throws IOException {
    listener =
        new HttpListener(
            httpLoops.stream().map(this::createRoutes).toList(),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            HttpSettings.DEFAULTS,
            NodeSecurity.NONE,
            registry);
  }

  private HttpListener.LoopRoutes createRoutes(NettyEventLoop loop) {
    return new HttpListener.LoopRoutes(
        loop,
        List.of(
            Route.of(POST, "/own", null, HttpLoopsTest::respondWithThreadName),
            Route.of(POST, "/node", null, HttpLoopsTest::respondWithThreadName)
                .withHandlerOn(nodeLoop, loop)));
  }

  private static void respondWithThreadName(Exchange exchange) {
    String body = new String(exchange.getBody(), UTF_8);
    if (body.equals("invalid")) {
      throw Problem.invalidArgument("The body is invalid");
    }
    String text = Thread.currentThread().getName().replaceFirst("-.*", "") + body;
    exchange.respond(new Response(HttpResponseStatus.OK, "text/plain", text.getBytes(UTF_8)));
  }

  private RawClient connect() throws IOException {
    clients.add(new RawClient(listener.getLocalAddress()));
    return clients.getLast();
  }

  @AfterEach
  void close() throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
    httpLoops.forEach(NettyEventLoop::close);
    nodeLoop.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void distributesConnectionsEvenlyAndCountsThemTogether() throws IOException {
    List<String> threadNames = new ArrayList<>();
    while (threadNames.size() < 4) {
      threadNames.add(connect().writeRequest("POST /own", "").readReply().body());
    }
    assertThat(threadNames).containsExactlyInAnyOrder("first", "first", "second", "second");
    assertThat(registry.get("mailrun.http.connections").gauge().value()).isEqualTo(4);
  }

  @Test
  void answersPipelinedRequestsInOrderWhicheverLoopHandlesThem() throws IOException {
    RawClient client =
        connect()
            .writeRequest("POST /node", " 1")
            .writeRequest("POST /own", " 2")
            .writeRequest("POST /node", "invalid")
            .writeRequest("POST /node", " 4");
    assertThat(client.readReply().body()).isEqualTo("node 1");
    assertThat(client.readReply().body()).isEqualTo("first 2");
    assertThat(client.readReply().status()).isEqualTo(400);
    assertThat(client.readReply().body()).isEqualTo("node 4");
  }
}
