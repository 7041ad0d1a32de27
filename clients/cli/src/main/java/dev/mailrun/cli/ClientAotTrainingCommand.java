package dev.mailrun.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mailrun.cli.common.ExitCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/**
 * The training run for the JVM's ahead-of-time cache. It executes client commands against a stub
 * server in this process, so that the cache holds the classes that they load.
 */
@Command(hidden = true, description = "Load the classes of client commands, for an AOT cache.")
final class ClientAotTrainingCommand implements Callable<Integer> {
  private static final byte[] RESPONSE_BODY =
      """
      {"outcome": "accepted", "sequence": 1, "runId": "run", "status": "running",
       "startedAt": "2026-01-01T00:00:00Z", "input": {"numbers": [1.5]}}
      """
          .getBytes(UTF_8);

  @Override
  public Integer call() throws IOException {
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    HttpServer server = HttpServer.create(address, 0);
    server.createContext("/", ClientAotTrainingCommand::sendResponse);
    server.start();
    try {
      String url = "--url=http://127.0.0.1:" + server.getAddress().getPort();
      int exitCode = runCommand("send", "run", "event", "{}", url);
      return exitCode == ExitCode.OK ? runCommand("describe", "run", url) : exitCode;
    } finally {
      server.stop(0);
    }
  }

  private static int runCommand(String... arguments) {
    return Main.createCommandLine(arguments)
        .setOut(new PrintWriter(Writer.nullWriter()))
        .execute(arguments);
  }

  private static void sendResponse(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      exchange.sendResponseHeaders(200, RESPONSE_BODY.length);
      exchange.getResponseBody().write(RESPONSE_BODY);
    }
  }
}
