package dev.mailrun.verification.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.verification.trace.Answer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HttpEndpointTest {
  @Test
  @Timeout(60)
  void incompleteResponseBodyTimesOutAndClosesTheConnection() throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      server.setSoTimeout(30_000);
      String baseUrl = "http://127.0.0.1:" + server.getLocalPort();
      var endpoint = new HttpEndpoint(client, 0, baseUrl, "", Duration.ofSeconds(3));
      var answer = new FutureTask<>(() -> endpoint.stopRun("run", false));
      Thread.startVirtualThread(answer);

      try (Socket connection = server.accept()) {
        connection.setSoTimeout(30_000);
        assertThat(connection.getInputStream().readNBytes(4)).asString(US_ASCII).isEqualTo("POST");
        String response = "HTTP/1.1 202 Accepted\r\nContent-Length: 2\r\n\r\n{";
        connection.getOutputStream().write(response.getBytes(US_ASCII));

        assertThat(answer.get()).isEqualTo(Answer.ANSWER_UNKNOWN);
        assertThat(connection.getInputStream().readAllBytes())
            .asString(US_ASCII)
            .contains("/v1/runs/run/cancel");
      }
    }
  }
}
