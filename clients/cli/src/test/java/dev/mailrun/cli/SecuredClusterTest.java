package dev.mailrun.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.client.ApiClient;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.server.security.CredentialsDirectory;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three node processes and a worker with TLS and tokens. */
class SecuredClusterTest {
  private static final byte[] PREAMBLE = "MRUN\0\0\0\1".getBytes(US_ASCII);

  @TempDir static Path directory;
  private static CredentialsDirectory credentials;
  private static CredentialsDirectory otherCredentials;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    credentials = createCredentials("credentials");
    otherCredentials = createCredentials("other");
    cluster = TestCluster.start(directory, 3, 1, credentials, List.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void aRunCompletesWithOneTokenForEachRoleAndNoTokenIsLogged() throws Exception {
    String input = "{\"waits\": [{\"name\": \"a\"}, {\"name\": \"a\"}, {\"name\": \"a\"}]}";
    assertThat(run("send", "start", "secured", "wait-sequence", input).exitCode()).isZero();
    SSLContext tls = ApiClient.createTlsContext(credentials.getCaFile());
    try (HttpClient client = HttpClient.newBuilder().sslContext(tls).build()) {
      for (int node = 0; node < 3; node++) {
        var http = new TestHttp(client, cluster.getLayout().getHttpUrl(node));
        String target = "/v1/runs/secured/events/a";
        assertThat(http.post(target, "").summary()).isEqualTo("401 unauthenticated");
        assertThat(http.post(target + "?token=" + readToken("admin"), "").status()).isEqualTo(403);
        assertThat(
                http.post(target + "?token=" + readToken("send") + "&referenceId=" + node, "")
                    .status())
            .isIn(200, 202);
      }
    }
    assertThat(run("read", "describe", "secured", "--wait=90s").output())
        .contains("completed", "3 accepted");
    assertThat(run("send", "describe", "secured").error()).contains("permission_denied");
    assertThat(run("worker", "cancel", "secured").error()).contains("permission_denied");
    for (int node = 0; node < 3; node++) {
      assertThat(cluster.getNode(node).getLogFile()).content().doesNotContain("mr1_");
    }
  }

  @Test
  void aGatewayChecksTokensAndForwardsEachNewConnectionsSendOnce() throws Exception {
    int port = TestPorts.findFreePorts(1);
    Process gateway =
        cluster
            .getInstallation()
            .createProcess(
                "gateway",
                "--port=" + port,
                "--credentials=" + credentials.getNodeDirectory(),
                "--addresses=" + String.join(",", cluster.getClientAddresses()))
            .redirectError(directory.resolve("gateway.log").toFile())
            .start();
    SSLContext tls = ApiClient.createTlsContext(credentials.getCaFile());
    try (HttpClient client = HttpClient.newBuilder().sslContext(tls).build();
        ExecutorService senders = Executors.newFixedThreadPool(8)) {
      var http = new TestHttp(client, "https://127.0.0.1:" + port);
      TestCluster.waitUntil(
          "the gateway is ready",
          () -> requestOnNewConnection(tls, port, "GET /health/ready", "").contains("200 OK"));
      String target = "/v1/runs/gateway/events/a?startWorkflow=idle";
      assertThat(http.post(target, "").summary()).isEqualTo("401 unauthenticated");

      String send = "POST " + target + "&token=" + readToken("send");
      var sends = new ArrayList<Callable<String>>();
      for (int index = 0; index < 50; index++) {
        String body = "x".repeat(1_000 * index);
        sends.add(() -> requestOnNewConnection(tls, port, send, body));
      }
      for (Future<String> reply : senders.invokeAll(sends)) {
        assertThat(reply.get()).contains("202 Accepted");
      }
      assertThat(run("read", "describe", "gateway").output()).contains("50 accepted");

      String batch = "{\"events\": [{\"runId\": \"gateway\", \"name\": \"a\"}]}";
      assertThat(http.post("/v1/events", batch).summary()).isEqualTo("401 unauthenticated");
      JsonNode results = http.post("/v1/events?token=" + readToken("send"), batch).json();
      assertThat(results.at("/results/0/sequence").asInt()).isEqualTo(51);

      var admin = new TestHttp(client, "https://127.0.0.1:" + port, readToken("admin"));
      assertThat(admin.post("/v1/runs/gateway/timeouts/hold", "").status()).isEqualTo(200);
      assertThat(run("admin", "timeouts", "release", "gateway").exitCode()).isZero();
      try (MailrunClient sdk = createClient(readToken("admin"))) {
        sdk.cancel("gateway", "");
      }
      assertThat(admin.get("/v1/changes?types=operation").json().path("changes"))
          .filteredOn(change -> change.path("runId").asText().equals("gateway"))
          .extracting(
              change -> change.path("action").asText() + " by " + change.path("tokenName").asText())
          .containsExactly(
              "hold_timeouts by admin", "release_timeouts by admin", "cancel by admin");
      gateway.destroy();
      assertThat(gateway.waitFor(TestCluster.TIMEOUT)).isTrue();
    } finally {
      TestProcesses.killTrees(List.of(gateway.toHandle()));
    }
  }

  /** Returns the whole response, or an empty string if the port is not open. */
  private static String requestOnNewConnection(
      SSLContext tls, int port, String requestLine, String body) throws IOException {
    try (Socket socket =
        tls.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      String head = " HTTP/1.1\r\nConnection: close\r\nContent-Length: " + body.length();
      socket.getOutputStream().write((requestLine + head + "\r\n\r\n" + body).getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    } catch (ConnectException notListening) {
      return "";
    }
  }

  /** The request and close_notify share one TCP write, so no answer can come between them. */
  @Test
  void senderThatHalfClosesWithCloseNotifyGetsItsAnswer() throws Exception {
    SSLContext tls = ApiClient.createTlsContext(credentials.getCaFile());
    String request =
        "POST /v1/runs/half-close/events/a?startWorkflow=idle&token=%s HTTP/1.1\r\n\r\n"
            .formatted(readToken("send"));
    int port = cluster.getLayout().basePort();
    for (int count = 0; count < 20; count++) {
      try (var connection = new BufferedSocket(port);
          Socket socket = tls.getSocketFactory().createSocket(connection, "mailrun", port, true)) {
        socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        ((SSLSocket) socket).startHandshake();
        connection.defersFlush = true;
        socket.getOutputStream().write(request.getBytes(US_ASCII));
        socket.shutdownOutput();

        assertThat(socket.getInputStream()).asString(US_ASCII).startsWith("HTTP/1.1 ");
      }
    }
  }

  /** While {@code defersFlush} is set, the output is sent only by {@link #shutdownOutput}. */
  private static final class BufferedSocket extends Socket {
    private final OutputStream output;
    private boolean defersFlush;

    BufferedSocket(int port) throws IOException {
      super(InetAddress.getLoopbackAddress(), port);
      output =
          new BufferedOutputStream(super.getOutputStream()) {
            @Override
            public synchronized void flush() throws IOException {
              if (!defersFlush) {
                super.flush();
              }
            }
          };
    }

    @Override
    public OutputStream getOutputStream() {
      return output;
    }

    @Override
    public void shutdownOutput() throws IOException {
      defersFlush = false;
      output.flush();
      super.shutdownOutput();
    }
  }

  @Test
  void theClientPortEnforcesRights() throws Exception {
    try (MailrunClient sender = createClient(readToken("send"));
        MailrunClient stranger =
            createClient(Files.readString(otherCredentials.getTokenFile("admin")).strip())) {
      sender.start("sdk", "idle", null);
      assertThatThrownBy(() -> sender.terminate("sdk", ""))
          .hasMessageMatching("(?is).*(permission|right).*");
      assertThatThrownBy(() -> stranger.start("stranger", "idle", null))
          .hasMessageMatching("(?is).*token.*");
    }
    assertThat(run("read", "describe", "sdk").output()).contains("running");
    assertThat(run("read", "describe", "stranger").error()).contains("run_not_found");
  }

  @Test
  void aClientRefusesTheCertificateOfAnotherCluster() {
    TestInstallation.Result result =
        cluster.runCommand("cluster", "status", "--ca-file=" + otherCredentials.getCaFile());
    assertThat(result.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
    assertThat(result.error()).contains("TLS");
  }

  /** Only a client with both the CA and the token gets as far as a missing right. */
  @Test
  void theRecorderTakesItsCredentialsFromTheEnvironmentAndReportsARefusal() throws Exception {
    TestInstallation.Result result =
        cluster
            .getInstallation()
            .run(
                Map.of(
                    "MAILRUN_CA_FILE", credentials.getCaFile().toString(),
                    "MAILRUN_TOKEN_FILE", credentials.getTokenFile("send").toString()),
                "verify",
                "record",
                "--nodes=" + URI.create(cluster.getLayout().getHttpUrl(0)).getAuthority(),
                "--output-dir=" + directory.resolve("record"));
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(result.error()).contains("Cannot read from the cluster", "with TLS", "right");
  }

  @Test
  void thePeerPortNeedsTheClustersCertificate() throws Exception {
    assertThat(exchangePreambles(createNodeContext(credentials), 2)).isTrue();
    assertThat(exchangePreambles(createNodeContext(otherCredentials), 2)).isFalse();

    SSLContext anonymous = ApiClient.createTlsContext(credentials.getCaFile());
    assertThat(exchangePreambles(anonymous, 1)).isTrue();
    assertThat(exchangePreambles(anonymous, 2)).isFalse();
  }

  /**
   * Returns a context that trusts the cluster, and presents the node certificate of {@code owner}.
   */
  private static SSLContext createNodeContext(CredentialsDirectory owner) throws IOException {
    Path node = owner.getNodeDirectory();
    SslContext context =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(credentials.getCaFile().toFile())
            .keyManager(node.resolve("node.crt").toFile(), node.resolve("node.key").toFile())
            .build();
    return ((JdkSslContext) context).context();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void noPortAnswersInPlainText(int portOffset) throws Exception {
    try (var socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.getLayout().basePort() + portOffset)) {
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      socket
          .getOutputStream()
          .write(
              portOffset == 0 ? "GET /health/live HTTP/1.1\r\n\r\n".getBytes(US_ASCII) : PREAMBLE);
      assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
          .doesNotContain("HTTP", "MRUN");
    }
  }

  private static boolean exchangePreambles(SSLContext tls, int portOffset) throws IOException {
    int port = cluster.getLayout().basePort() + portOffset;
    try (Socket socket =
        tls.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      socket.getOutputStream().write(PREAMBLE);
      return socket.getInputStream().readNBytes(PREAMBLE.length).length == PREAMBLE.length;
    } catch (SSLException | SocketException refused) {
      return false;
    }
  }

  private static CredentialsDirectory createCredentials(String name) {
    Path root = directory.resolve(name);
    assertThat(TestCluster.runInProcess("credentials", "create", root.toString()).exitCode())
        .isZero();
    return new CredentialsDirectory(root);
  }

  private static MailrunClient createClient(String token) {
    return MailrunClient.builder(
            ConnectionOptions.of(cluster.getClientAddresses())
                .withCaFile(credentials.getCaFile())
                .withAccessToken(token))
        .build();
  }

  private static String readToken(String name) throws IOException {
    return Files.readString(credentials.getTokenFile(name)).strip();
  }

  private static TestInstallation.Result run(String tokenName, String... arguments) {
    var all = new ArrayList<>(List.of(arguments));
    all.add("--ca-file=" + credentials.getCaFile());
    all.add("--token-file=" + credentials.getTokenFile(tokenName));
    return cluster.runCommand(all.toArray(String[]::new));
  }
}
