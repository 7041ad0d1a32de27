package dev.mailrun.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.server.security.CredentialsDirectory;
import dev.mailrun.server.security.NodeSecurity;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CloseNotifyDelayTest {
  private CredentialsDirectory credentials;
  private HttpHarness harness;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    credentials = new CredentialsDirectory(directory.resolve("credentials"));
    credentials.generate(List.of("localhost"), CredentialsDirectory.DEFAULT_VALIDITY);
    harness =
        new HttpHarness(HttpSettings.DEFAULTS, NodeSecurity.load(credentials.getNodeDirectory()));
    harness.holdCommands = true;
  }

  @AfterEach
  void stopServer() throws Exception {
    harness.close();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 100000", "20, 10"})
  void requestsBeforeACloseNotifyAreAnswered(int requestCount, int bodyBytes) throws Exception {
    try (Socket socket = connectWithTls()) {
      for (int index = 0; index < requestCount; index++) {
        writeSend(socket, bodyBytes, bodyBytes);
      }
      socket.shutdownOutput();
      for (int index = 0; index < requestCount; index++) {
        harness.takeHeldCommand().run();
      }

      String answers = new String(socket.getInputStream().readAllBytes(), US_ASCII);
      assertThat(answers.split("HTTP/1.1 202", -1)).hasSize(requestCount + 1);
    }
  }

  @Test
  void pipelinedRequestThatIsUnreadAtTheHalfCloseIsAnswered() throws Exception {
    try (Socket socket = connectWithTls()) {
      writeSend(socket, 10, 10);
      Runnable firstAnswer = harness.takeHeldCommand();
      harness.holdCommands = false;
      writeSend(socket, 10, 10);
      writeSend(socket, 40_000, 40_000);
      socket.shutdownOutput();
      // The loop polls the first connection before it answers another.
      try (Socket other = connectWithTls()) {
        writeSend(other, 0, 0);
        assertThat(other.getInputStream().read()).isEqualTo('H');
      }
      firstAnswer.run();

      String answers = new String(socket.getInputStream().readAllBytes(), US_ASCII);
      assertThat(answers.split("HTTP/1.1 202", -1)).hasSize(4);
    }
  }

  @Test
  void incompleteRequestAfterACompleteOneEndsTheConnection() throws Exception {
    try (Socket socket = connectWithTls()) {
      writeSend(socket, 10, 10);
      writeSend(socket, 10, 5);
      socket.shutdownOutput();
      harness.takeHeldCommand().run();

      assertThat(socket.getInputStream())
          .asString(US_ASCII)
          .startsWith("HTTP/1.1 202")
          .containsOnlyOnce("HTTP/1.1");
    }
  }

  private Socket connectWithTls() throws IOException {
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(credentials.getCaFile().toFile())
                .build();
    InetSocketAddress address = harness.getAddress();
    Socket socket =
        tls.context().getSocketFactory().createSocket(address.getAddress(), address.getPort());
    socket.setSoTimeout(HttpHarness.TIMEOUT_SECONDS * 1_000);
    return socket;
  }

  private void writeSend(Socket socket, int declaredBytes, int bodyBytes) throws IOException {
    String request =
        "POST /v1/runs/run/events/a?token=%s HTTP/1.1\r\nContent-Type: text/plain\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(
                Files.readString(credentials.getTokenFile("send")).strip(),
                declaredBytes,
                "x".repeat(bodyBytes));
    socket.getOutputStream().write(request.getBytes(US_ASCII));
  }
}
