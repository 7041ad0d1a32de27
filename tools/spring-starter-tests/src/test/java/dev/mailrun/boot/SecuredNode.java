package dev.mailrun.boot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.mailrun.cluster.ClusterTimeouts;
import dev.mailrun.cluster.MemberSettings;
import dev.mailrun.cluster.NodeLocation;
import dev.mailrun.server.NodeConfig;
import dev.mailrun.server.NodeProcess;
import dev.mailrun.server.backup.BackupSettings;
import dev.mailrun.server.http.HttpSettings;
import dev.mailrun.server.security.CredentialsDirectory;
import dev.mailrun.server.security.NodeSecurity;
import dev.mailrun.storage.StoreSettings;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A one-node cluster with TLS and tokens, in this process. */
record SecuredNode(NodeProcess process, String clientAddress, Path credentialsDirectory)
    implements AutoCloseable {

  static SecuredNode start(Path directory) throws IOException, GeneralSecurityException {
    Path credentialsDirectory = directory.resolve("credentials");
    var credentials = new CredentialsDirectory(credentialsDirectory);
    credentials.generate(List.of(), CredentialsDirectory.DEFAULT_VALIDITY);
    String httpAddress;
    String clientAddress;
    String peerAddress;
    try (ServerSocket http = bindFreePort();
        ServerSocket client = bindFreePort();
        ServerSocket peer = bindFreePort()) {
      httpAddress = "127.0.0.1:" + http.getLocalPort();
      clientAddress = "127.0.0.1:" + client.getLocalPort();
      peerAddress = "127.0.0.1:" + peer.getLocalPort();
    }
    var member =
        new MemberSettings(
            "node",
            NodeLocation.UNKNOWN,
            peerAddress,
            peerAddress,
            clientAddress,
            httpAddress,
            List.of(),
            ClusterTimeouts.DEFAULT);
    var settings =
        new NodeProcess.Settings(
            directory.resolve("data"),
            directory.resolve("state"),
            null,
            StoreSettings.DEFAULT,
            httpAddress,
            HttpSettings.DEFAULTS,
            NodeSecurity.load(credentials.getNodeDirectory()),
            Duration.ZERO,
            1,
            null,
            BackupSettings.DEFAULT);
    NodeProcess process = NodeProcess.start(new NodeConfig(member, clientAddress), settings);
    initializeCluster(httpAddress, credentials);
    return new SecuredNode(process, clientAddress, credentialsDirectory);
  }

  @Override
  public void close() {
    process.close();
  }

  private static ServerSocket bindFreePort() throws IOException {
    return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  }

  private static void initializeCluster(String httpAddress, CredentialsDirectory credentials)
      throws IOException, GeneralSecurityException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("https://" + httpAddress + "/v1/cluster/init"))
            .header(
                "Authorization",
                "Bearer " + Files.readString(credentials.getTokenFile("admin")).strip())
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString("{\"nodeCount\": 1, \"partitionCount\": 1}"))
            .build();
    try (HttpClient client =
        HttpClient.newBuilder().sslContext(createSslContext(credentials.getCaFile())).build()) {
      await()
          .atMost(Duration.ofMinutes(2))
          .untilAsserted(
              () -> {
                var response = client.send(request, HttpResponse.BodyHandlers.ofString());
                assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
              });
    }
  }

  private static SSLContext createSslContext(Path caFile)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream input = Files.newInputStream(caFile)) {
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, factory.getTrustManagers(), null);
    return context;
  }
}
