package dev.mailrun.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Provides an HTTP server, whose answers each test scripts. */
@Timeout(60)
abstract class ScriptedServerTestBase {
  HttpServer server;
  String url;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.start();
    url = "http://" + getAddress();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  static void sendJson(HttpExchange exchange, int status, String body) throws IOException {
    String contentType = status < 300 ? "application/json" : "application/problem+json";
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }

  String getAddress() {
    return "127.0.0.1:" + server.getAddress().getPort();
  }
}
