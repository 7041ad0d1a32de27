package dev.mailrun.kafka;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mailrun.transport.netty.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@code /metrics} and {@code /health}. */
final class StatusServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StatusServer.class);

  private final HttpServer server;

  StatusServer(String address, ConnectorMetrics metrics, Health health) throws IOException {
    InetSocketAddress parsed = Addresses.parse(address);
    try {
      server =
          HttpServer.create(new InetSocketAddress(parsed.getHostString(), parsed.getPort()), 0);
    } catch (IOException e) {
      throw new IOException("Cannot listen on " + address + ": " + e.getMessage(), e);
    }
    // With the default executor, one stalled client would block all others.
    server.setExecutor(Thread::startVirtualThread);
    server.createContext(
        "/",
        exchange -> {
          switch (exchange.getRequestURI().getPath()) {
            case "/metrics" -> sendText(exchange, HTTP_OK, metrics.formatMetrics());
            case "/health" -> sendHealth(exchange, health.listProblems());
            default -> sendText(exchange, HTTP_NOT_FOUND, "Expected /metrics or /health\n");
          }
        });
    server.start();
    LOG.info("Serving /metrics and /health on port {}", server.getAddress().getPort());
  }

  private static void sendHealth(HttpExchange exchange, List<String> problems) throws IOException {
    if (problems.isEmpty()) {
      sendText(exchange, HTTP_OK, "ok\n");
    } else {
      sendText(exchange, HTTP_UNAVAILABLE, String.join("\n", problems) + "\n");
    }
  }

  private static void sendText(HttpExchange exchange, int status, String text) throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
      exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
