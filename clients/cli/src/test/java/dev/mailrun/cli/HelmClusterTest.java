package dev.mailrun.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.TestInstallation.Result;
import dev.mailrun.cli.client.ApiClient;
import dev.mailrun.server.security.CredentialsDirectory;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the rendered pods of the chart as processes, through the life of a cluster. */
@Timeout(600)
class HelmClusterTest {
  private static final int NODE_COUNT = 3;
  private static final String GATEWAY_ADDRESS = "127.0.0.2";

  @TempDir private Path directory;
  private final int port = TestPorts.findFreePorts(3);
  private final Map<String, LocalPod> podsByName = new TreeMap<>();
  private final List<String> acknowledgedIds = new ArrayList<>();
  private LocalPod.Namespace namespace;
  private Map<String, JsonNode> objects;
  private HttpClient client;
  private String token;
  private TestHttp gateway;

  @AfterEach
  void killPods() throws InterruptedException {
    for (LocalPod pod : podsByName.values()) {
      pod.killContainer();
    }
  }

  @Test
  void clusterKeepsEverySendThroughARollingUpdateAndAFullRestart() throws Exception {
    var chart = new HelmChart(HelmChart.SOURCE, directory);
    try (var server = new S3Server(directory.resolve("s3"))) {
      createSecrets(server);
      objects = chart.renderObjects("--values=" + writeValues(server));
      namespace =
          new LocalPod.Namespace(directory, new TestInstallation(directory.resolve("image")));

      formCluster();
      updateNodes();
      restartAllNodes();

      assertThat(gateway.get("/v1/runs/order-1/events").json().findValuesAsText("referenceId"))
          .hasSize(NODE_COUNT + 2)
          .containsExactlyElementsOf(acknowledgedIds);
      TestCluster.waitUntil(
          "the map has the new hosts",
          () -> listNodeFields("host").equals(List.of("host-30", "host-31", "host-32")));
      assertThat(listNodeFields("zone")).containsExactly("z0", "z1", "z2");
      waitForNewBackup();
      assertThat(runInFirstPod("restore", "--at=latest", "--verify-only").path("runCount").asInt())
          .isOne();
    }
  }

  private Path writeValues(S3Server server) throws IOException {
    return Files.writeString(
        directory.resolve("values.yaml"),
        """
      credentialsSecret: credentials
      webhooksSecret: webhooks
      port: %d
      node:
        jvmOptions: &jvmOptions [-XX:TieredStopAtLevel=1, -XX:+UseSerialGC, -Xms32m, -Xmx256m]
        settings: {warm-up: 0s}
      gateway: {jvmOptions: *jvmOptions}
      backup:
        interval: 1s
        s3: {location: "s3://%s/orders", endpoint: "%s", credentialsSecret: s3}
      """
            .formatted(port, S3Server.BUCKET, server.getEndpoint()));
  }

  private void createSecrets(S3Server server) throws Exception {
    // Unlike the kubelet, the test's client verifies the addresses of pods.
    var hosts = new ArrayList<>(List.of("*.orders-nodes.shop.svc.cluster.local", GATEWAY_ADDRESS));
    for (int hostIndex : List.of(10, 11, 12, 20, 21, 22, 30, 31, 32)) {
      hosts.add("127.0.0." + hostIndex);
    }
    var credentials = new CredentialsDirectory(directory.resolve("credentials"));
    credentials.generate(hosts, Duration.ofDays(1));
    Path secrets = Files.createDirectories(directory.resolve("secrets"));
    Files.createSymbolicLink(secrets.resolve("credentials"), credentials.getNodeDirectory());
    server.writeCredentials(Files.createDirectory(secrets.resolve("s3")).resolve("s3-credentials"));
    Files.writeString(
        Files.createDirectory(secrets.resolve("webhooks")).resolve("webhooks.conf"),
        """
        payments.secret = 0123456789abcdef
        payments.signature-header = X-Signature
        payments.signature-format = hex
        payments.run-id-pointer = /order
        payments.event-name-pointer = /type
        payments.reference-pointer = /id
        """);
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(ApiClient.createTlsContext(credentials.getCaFile()))
            .build();
    token = Files.readString(credentials.getTokenFile("admin")).strip();
    gateway = createHttp(GATEWAY_ADDRESS, token);
  }

  private void formCluster() throws Exception {
    for (int ordinal = 0; ordinal < NODE_COUNT; ordinal++) {
      startNode(ordinal, 10 + ordinal);
    }
    startPod(
        "Deployment/orders-gateway",
        "orders-gateway-a",
        new LocalPod.Placement("host-2", "z0", GATEWAY_ADDRESS));
    for (LocalPod pod : podsByName.values()) {
      waitForProbe(pod, "startupProbe");
      assertThat(sendProbe(pod, "readinessProbe").status()).isEqualTo(503);
    }
    assertThat(sendProbe(getNode(0), "readinessProbe").text()).contains("cluster init");

    runInFirstPod("cluster", "init", "--nodes=3", "--wait=2m");

    waitUntilAllAreReady();
    assertThat(createHttp(GATEWAY_ADDRESS, "").get("/v1/runs").status()).isEqualTo(401);
    assertThat(gateway.post("/v1/webhooks/payments", "{}").summary()).contains("signature");
    assertThat(gateway.startRun("order-1", "shipment", "{}").status()).isIn(200, 201);
    sendEvent();
  }

  /** Only the readiness probe paces the update, and each pod gets another host and address. */
  private void updateNodes() throws Exception {
    for (int ordinal = NODE_COUNT - 1; ordinal >= 0; ordinal--) {
      getNode(ordinal).stopContainer();
      sendEvent();
      waitForProbe(startNode(ordinal, 20 + ordinal), "readinessProbe");
    }
  }

  private void restartAllNodes() throws Exception {
    for (int ordinal = 0; ordinal < NODE_COUNT; ordinal++) {
      getNode(ordinal).killContainer();
    }
    LocalPod first = startNode(0, 30);
    waitForProbe(first, "livenessProbe");
    TestCluster.waitUntil(
        "the only running node names the missing majority",
        () -> sendProbe(first, "readinessProbe").text().contains("needs a majority"));

    // With OrderedReady, the controller would wait here forever.
    assertThat(getObject("StatefulSet/orders").at("/spec/podManagementPolicy").asText())
        .isEqualTo("Parallel");
    startNode(1, 31);
    startNode(2, 32);
    waitUntilAllAreReady();
    sendEvent();
  }

  private TestHttp createHttp(String address, String accessToken) {
    return new TestHttp(client, "https://" + address + ":" + port, accessToken);
  }

  private List<String> listNodeFields(String field) throws IOException, InterruptedException {
    JsonNode status = createHttp(getNode(0).getAddress(), token).get("/v1/cluster").json();
    return status.path("nodes").findValuesAsText(field).stream().sorted().toList();
  }

  private void waitForNewBackup() throws Exception {
    long nowMillis = System.currentTimeMillis();
    TestHttp node = createHttp(getNode(0).getAddress(), token);
    TestCluster.waitUntil(
        "a backup is published",
        () ->
            node.get("/v1/stored-backups").json().findValues("windowStart").stream()
                .anyMatch(start -> start.asLong() > nowMillis));
  }

  private void sendEvent() throws Exception {
    String referenceId = "event-" + acknowledgedIds.size();
    assertThat(gateway.send("order-1", "note", referenceId, "{}").status()).isIn(200, 202);
    acknowledgedIds.add(referenceId);
  }

  private LocalPod startNode(int ordinal, int hostIndex) throws IOException {
    return startPod(
        "StatefulSet/orders",
        "orders-" + ordinal,
        new LocalPod.Placement("host-" + hostIndex, "z" + ordinal, "127.0.0." + hostIndex));
  }

  private LocalPod startPod(String workload, String name, LocalPod.Placement placement)
      throws IOException {
    var pod = new LocalPod(namespace, getObject(workload), name, placement);
    podsByName.put(name, pod);
    publishAddresses();
    pod.startContainer();
    return pod;
  }

  /** Replaces the cluster's DNS, which lists an unready pod only if its Service asks for that. */
  private void publishAddresses() throws IOException {
    String serviceName = getObject("StatefulSet/orders").at("/spec/serviceName").asText();
    JsonNode service = getObject("Service/" + serviceName).path("spec");
    assertThat(service.path("clusterIP").asText()).isEqualTo("None");
    assertThat(service.path("publishNotReadyAddresses").asBoolean()).isTrue();
    List<String> lines =
        podsByName.values().stream().map(pod -> pod.getAddress() + " " + pod.getDnsName()).toList();
    Files.move(
        Files.write(directory.resolve("hosts.tmp"), lines),
        directory.resolve("hosts"),
        StandardCopyOption.ATOMIC_MOVE);
  }

  private JsonNode runInFirstPod(String... arguments) throws Exception {
    var command = new ArrayList<>(List.of("mailrun"));
    command.addAll(List.of(arguments));
    command.add("--json");
    Result result = getNode(0).executeCommand(command);
    assertThat(result.exitCode()).as(result.toString()).isZero();
    return result.json();
  }

  private void waitUntilAllAreReady() throws Exception {
    for (LocalPod pod : podsByName.values()) {
      waitForProbe(pod, "readinessProbe");
    }
  }

  private void waitForProbe(LocalPod pod, String probeName) throws Exception {
    TestCluster.waitUntil(
        pod.getDnsName() + " passes its " + probeName,
        () -> {
          try {
            return sendProbe(pod, probeName).status() == 200;
          } catch (IOException e) {
            return false;
          }
        });
  }

  private TestHttp.Reply sendProbe(LocalPod pod, String probeName)
      throws IOException, InterruptedException {
    return new TestHttp(client, pod.getProbeUrl(probeName)).request("GET", "", new byte[0]);
  }

  private LocalPod getNode(int ordinal) {
    return requireNonNull(podsByName.get("orders-" + ordinal));
  }

  private JsonNode getObject(String key) {
    return requireNonNull(objects.get(key), key);
  }
}
