package dev.mailrun.kafka;

import dev.mailrun.cluster.ClusterTimeouts;
import dev.mailrun.cluster.MemberSettings;
import dev.mailrun.cluster.NodeLocation;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.server.NodeConfig;
import dev.mailrun.server.NodeProcess;
import dev.mailrun.server.backup.BackupSettings;
import dev.mailrun.server.http.HttpSettings;
import dev.mailrun.server.security.CredentialsDirectory;
import dev.mailrun.server.security.NodeSecurity;
import dev.mailrun.storage.StoreSettings;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A cluster of three Mailrun processes, with TLS and tokens. */
final class TestNodes implements AutoCloseable {
  static final int RUN_QUOTA_BYTES = 2 << 20;
  private static final int NODE_COUNT = 3;

  final CredentialsDirectory credentials;
  final List<TestProcess> processes = new ArrayList<>();
  final List<String> clientAddresses = findAddresses();
  private final List<String> httpAddresses = findAddresses();

  /** The arguments are the directories of the data and credentials, and the addresses. */
  public static final class NodeMain {
    public static void main(String[] arguments) throws Exception {
      Path directory = Path.of(arguments[0]);
      String peerAddress = arguments[2];
      String clientAddress = arguments[3];
      String httpAddress = arguments[4];
      var member =
          new MemberSettings(
              directory.getFileName().toString(),
              NodeLocation.UNKNOWN,
              peerAddress,
              peerAddress,
              clientAddress,
              httpAddress,
              List.of(arguments[5].split(",")),
              ClusterTimeouts.DEFAULT);
      NodeProcess.start(
          new NodeConfig(
              member,
              clientAddress,
              PartitionEngine.DEFAULT_POLICY.toBuilder().setRunQuotaBytes(RUN_QUOTA_BYTES).build(),
              ReplicationSettings.DEFAULT,
              NodeConfig.Resources.DEFAULT),
          new NodeProcess.Settings(
              directory.resolve("data"),
              directory.resolve("state"),
              null,
              StoreSettings.fitMemory(0),
              httpAddress,
              HttpSettings.DEFAULTS,
              NodeSecurity.load(Path.of(arguments[1])),
              Duration.ZERO,
              1,
              null,
              BackupSettings.DEFAULT));
      Thread.sleep(Long.MAX_VALUE);
    }

    private NodeMain() {}
  }

  TestNodes(Path directory) throws Exception {
    credentials = new CredentialsDirectory(directory.resolve("credentials"));
    credentials.generate(List.of("127.0.0.1"), Duration.ofDays(2));
    List<String> peerAddresses = findAddresses();
    for (int index = 0; index < NODE_COUNT; index++) {
      processes.add(
          new TestProcess(
              directory.resolve("node-" + index + ".log"),
              TestProcess.SMALL_JVM,
              NodeMain.class,
              List.of(
                  directory.resolve("node-" + index).toString(),
                  credentials.getNodeDirectory().toString(),
                  peerAddresses.get(index),
                  clientAddresses.get(index),
                  httpAddresses.get(index),
                  String.join(",", peerAddresses))));
    }
  }

  private static List<String> findAddresses() {
    return Stream.generate(TestProcess::findFreeAddress).limit(NODE_COUNT).toList();
  }

  void formCluster() throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("https://" + httpAddresses.get(0) + "/v1/cluster/init"))
            .header("Authorization", "Bearer " + createConnection().accessToken())
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString("{\"nodeCount\":3,\"partitionCount\":6}"))
            .build();
    try (var http = HttpClient.newBuilder().sslContext(createSslContext()).build()) {
      TestProcess.waitUntil(
          "the cluster forms",
          () -> {
            try {
              return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
            } catch (IOException e) {
              return false;
            }
          });
    }
  }

  private SSLContext createSslContext() throws Exception {
    var store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null);
    try (InputStream input = Files.newInputStream(credentials.getCaFile())) {
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    var context = SSLContext.getInstance("TLS");
    context.init(null, factory.getTrustManagers(), null);
    return context;
  }

  ConnectionOptions createConnection() throws IOException {
    return new ConnectionOptions(
        clientAddresses,
        Files.readString(credentials.getTokenFile("admin")),
        credentials.getCaFile());
  }

  @Override
  public void close() {
    processes.forEach(TestProcess::close);
  }
}
