package dev.mailrun.verification.faults;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.verification.workload.ClusterAccess;
import dev.mailrun.verification.workload.Launcher;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Server processes on loopback, controlled only through signals, files and the HTTP API. */
public final class LocalCluster implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final String PROXIED_HOST = "127.0.0.2";
  private static final int ZONE_COUNT = 3;
  private static final List<String> REGION_NAMES = List.of("east", "central", "west");

  /** By the indexes of two regions. */
  private static final int[][] ROUND_TRIP_MILLIS = {{0, 20, 60}, {20, 0, 70}, {60, 70, 0}};

  private static final int PORTS_PER_NODE = 10;
  private static final int PEER_PORT_OFFSET = 2;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Layout layout;
  private final NetworkProxy proxy;
  private final List<LocalNode> nodes;
  private final LocalNode spareNode;
  private final Set<LocalNode> corruptedNodes = new HashSet<>();

  /**
   * Where the nodes are.
   *
   * @param serverOptions extra arguments; those that start with -J go to the JVM
   * @param proxied whether nodes listen on a second loopback address, behind a {@link NetworkProxy}
   * @param hasZones whether nodes are started with their {@linkplain #getZone zone}
   * @param hasRegions whether each zone is a region of its own, behind the proxy's delays
   */
  public record Layout(
      Path directory,
      int nodeCount,
      int basePort,
      List<String> serverOptions,
      boolean proxied,
      boolean hasZones,
      boolean hasRegions) {
    public Layout {
      if (nodeCount < 3) {
        throw new IllegalArgumentException("nodeCount must be at least 3, but is " + nodeCount);
      }
    }

    int getHttpPort(int index) {
      return basePort + PORTS_PER_NODE * index;
    }

    /** Senders and workers are in the first region. */
    Duration getLinkDelay(int initiator, int acceptor) {
      int regionIndex = initiator == NetworkProxy.CLIENT ? 0 : getZone(initiator);
      return Duration.ofMillis(
          hasRegions ? ROUND_TRIP_MILLIS[regionIndex][getZone(acceptor)] / 2 : 0);
    }

    List<String> getPeerAddresses(int count) {
      return IntStream.range(0, count)
          .mapToObj(index -> HOST + ":" + (getHttpPort(index) + PEER_PORT_OFFSET))
          .toList();
    }
  }

  /** A node exited by itself, or the cluster did not reach a state within the timeout. */
  static final class NoRecoveryException extends IOException {
    private static final long serialVersionUID = 1;

    NoRecoveryException(String message) {
      super(message);
    }
  }

  private interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  public LocalCluster(Launcher launcher, Layout layout) {
    this.layout = layout;
    proxy = new NetworkProxy(layout.getPeerAddresses(layout.nodeCount() + 1), layout::getLinkDelay);
    spareNode = createNode(launcher, layout, layout.nodeCount());
    nodes =
        IntStream.range(0, layout.nodeCount())
            .mapToObj(index -> createNode(launcher, layout, index))
            .toList();
  }

  public ClusterAccess getAccess() {
    return new ClusterAccess(nodes.stream().map(LocalNode::httpAddress).toList(), null, null);
  }

  /** Starts the nodes, initializes the cluster and waits until it is healthy. */
  public void formCluster() throws IOException, InterruptedException {
    if (layout.proxied()) {
      forwardPorts();
    }
    startNodes(nodes);
    HttpRequest.Builder init =
        createPost("/v1/cluster/init", "{\"nodeCount\":" + nodes.size() + "}");
    waitUntil("the cluster is initialized", () -> !fetchJson(init).isMissingNode() || isHealthy());
    if (layout.hasRegions()) {
      ObjectNode placement = MAPPER.createObjectNode();
      placement.put("replicationFactor", nodes.size() < 5 ? 3 : 5);
      REGION_NAMES.forEach(placement.putArray("leaderRegions")::add);
      HttpRequest.Builder change = createPost("/v1/cluster/placement", placement.toString());
      waitUntil("the placement is changed", () -> !fetchJson(change).isMissingNode());
    }
    waitUntilHealthy();
  }

  @Override
  public void close() throws IOException {
    killNodes(nodes);
    spareNode.process().kill();
    http.shutdownNow();
    proxy.close();
  }

  /** Sends one request, and ignores its failure. */
  void tryChangeSettings(String json) throws InterruptedException {
    fetchJson(createPost("/v1/cluster/settings", json));
  }

  static int getZone(int nodeIndex) {
    return nodeIndex % ZONE_COUNT;
  }

  NetworkProxy getProxy() {
    return proxy;
  }

  List<LocalNode> getNodes() {
    return nodes;
  }

  /** Returns when each node's own process answers on its HTTP port. */
  void startNodes(List<LocalNode> started) throws IOException, InterruptedException {
    for (LocalNode node : started) {
      node.process().restart();
    }
    for (LocalNode node : started) {
      HttpRequest.Builder request = createRequest(node, "/health/live");
      waitUntil(
          node + " is live",
          () -> node.process().getPid() == fetchJson(request).path("pid").asLong());
    }
  }

  /** A node stops when it finds a corrupt store. As a supervisor would, restart it then, once. */
  void allowOneExit(LocalNode node) {
    corruptedNodes.add(node);
  }

  void killNodes(List<LocalNode> killed) {
    killed.parallelStream().forEach(node -> node.process().kill());
  }

  /** Waits until every node is ready and every replica is in sync. */
  void waitUntilHealthy() throws IOException, InterruptedException {
    waitUntil("the cluster is healthy", this::isHealthy);
  }

  /** Adds a node, drains {@code drained}, activates it again, and removes the added node. */
  void moveReplicasThroughSpareNode(LocalNode drained) throws IOException, InterruptedException {
    startNodes(List.of(spareNode));
    waitUntilSettled(spareNode, "has replicas", node -> node.path("replicaCount").asInt() > 0);
    requestChange(drained, "drain");
    waitUntilSettled(drained, "is empty", node -> node.path("replicaCount").asInt(-1) == 0);
    requestChange(drained, "activate");
    requestChange(spareNode, "remove");
    waitUntilSettled(spareNode, "has left", JsonNode::isMissingNode);
    spareNode.process().stop();
    DiskFaults.deleteFiles(spareNode.dataDirectory(), false);
  }

  private void requestChange(LocalNode node, String change)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = createPost("/v1/cluster/nodes/" + node + "/" + change, "{}");
    waitUntil(
        "the request to " + change + " " + node + " is accepted",
        () -> !fetchJson(request).isMissingNode());
  }

  /** Waits until the cluster is settled, with a status of {@code node} that meets the condition. */
  private void waitUntilSettled(LocalNode node, String description, Predicate<JsonNode> condition)
      throws IOException, InterruptedException {
    waitUntil(
        node + " " + description,
        () -> {
          JsonNode status = fetchStatus();
          JsonNode nodeStatus =
              status
                  .path("nodes")
                  .valueStream()
                  .filter(entry -> entry.path("name").asText().equals(node.toString()))
                  .findAny()
                  .orElse(MissingNode.getInstance());
          return status.path("settled").asBoolean() && condition.test(nodeStatus);
        });
  }

  private JsonNode fetchStatus() throws InterruptedException {
    return fetchJson(createRequest(nodes.getFirst(), "/v1/cluster"));
  }

  /** Returns the node that leads the most partitions. */
  LocalNode findBusiestLeader() throws InterruptedException {
    String name =
        fetchStatus()
            .path("nodes")
            .valueStream()
            .max(Comparator.comparingInt(node -> node.path("leaderCount").asInt()))
            .map(node -> node.path("name").asText())
            .orElse("");
    return nodes.stream().filter(n -> n.toString().equals(name)).findAny().orElse(nodes.getFirst());
  }

  /** Returns the slots of the partitions that the nodes of {@code zone} lead. */
  List<SlotRange> listLedSlots(int zone) throws InterruptedException {
    JsonNode status = fetchStatus();
    Set<String> names =
        IntStream.range(0, nodes.size())
            .filter(index -> getZone(index) == zone)
            .mapToObj(index -> nodes.get(index).toString())
            .collect(toSet());
    Set<Integer> nodeIds =
        status
            .path("nodes")
            .valueStream()
            .filter(node -> names.contains(node.path("name").asText()))
            .map(node -> node.required("id").asInt())
            .collect(toSet());
    return status
        .required("partitions")
        .valueStream()
        .filter(partition -> nodeIds.contains(partition.path("leaderNodeId").asInt()))
        .map(
            partition ->
                new SlotRange(
                    partition.path("firstSlot").asInt(), partition.path("endSlot").asInt()))
        .toList();
  }

  private void forwardPorts() throws IOException {
    for (int index = 0; index <= nodes.size(); index++) {
      int httpPort = layout.getHttpPort(index);
      for (int port = httpPort; port <= httpPort + PEER_PORT_OFFSET; port++) {
        proxy.forwardPort(
            new InetSocketAddress(InetAddress.ofLiteral(HOST), port),
            new InetSocketAddress(InetAddress.ofLiteral(PROXIED_HOST), port),
            index);
      }
    }
  }

  private boolean isHealthy() throws InterruptedException {
    for (LocalNode node : nodes) {
      if (fetchJson(createRequest(node, "/health/ready")).isMissingNode()) {
        return false;
      }
    }
    return fetchStatus().path("settled").asBoolean();
  }

  private void waitUntil(String description, Condition condition)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.isMet()) {
      for (LocalNode node : nodes) {
        if (node.process().hasCrashed()) {
          if (!corruptedNodes.remove(node)) {
            throw new NoRecoveryException(node + " exited before " + description);
          }
          node.process().restart();
        }
      }
      if (System.nanoTime() - startNanos > RECOVERY_TIMEOUT.toNanos()) {
        throw new NoRecoveryException("timeout of " + RECOVERY_TIMEOUT + " before " + description);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns a missing node unless the request succeeds. */
  private JsonNode fetchJson(HttpRequest.Builder request) throws InterruptedException {
    try {
      var response = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      return response.statusCode() < 300
          ? MAPPER.readTree(response.body())
          : MissingNode.getInstance();
    } catch (IOException e) {
      return MissingNode.getInstance();
    }
  }

  private HttpRequest.Builder createPost(String path, String json) {
    return createRequest(nodes.getFirst(), path)
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofString(json));
  }

  private static HttpRequest.Builder createRequest(LocalNode node, String path) {
    return HttpRequest.newBuilder(URI.create("http://" + node.httpAddress() + path))
        .timeout(REQUEST_TIMEOUT);
  }

  private static LocalNode createNode(Launcher launcher, Layout layout, int index) {
    String name = "node" + (index + 1);
    Path dataDirectory = layout.directory().resolve(name);
    var arguments = new ArrayList<String>();
    layout.serverOptions().stream().filter(o -> o.startsWith("-J")).forEach(arguments::add);
    arguments.addAll(
        List.of(
            "server",
            "--name=" + name,
            "--data-dir=" + dataDirectory,
            "--port=" + layout.getHttpPort(index),
            "--listen=" + (layout.proxied() ? PROXIED_HOST : HOST),
            "--advertise=" + HOST,
            "--seeds=" + String.join(",", layout.getPeerAddresses(layout.nodeCount()))));
    if (layout.hasRegions()) {
      arguments.add("--region=" + REGION_NAMES.get(getZone(index)));
    }
    if (layout.hasZones()) {
      arguments.add("--zone=zone" + getZone(index));
    }
    layout.serverOptions().stream().filter(o -> !o.startsWith("-J")).forEach(arguments::add);
    return new LocalNode(
        launcher.createProcess(name, arguments),
        HOST + ":" + layout.getHttpPort(index),
        dataDirectory);
  }
}
