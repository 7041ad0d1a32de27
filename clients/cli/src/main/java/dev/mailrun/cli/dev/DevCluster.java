package dev.mailrun.cli.dev;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.cli.client.ApiClient;
import dev.mailrun.cli.client.ApiException;
import dev.mailrun.cli.client.ApiRequest;
import dev.mailrun.cli.client.Polling;
import dev.mailrun.cli.common.CommandException;
import dev.mailrun.server.security.CredentialsDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cluster of node and worker processes on this machine. It never restarts a child by itself.
 * {@link #close} may be called from another thread at any time, as by a shutdown hook.
 */
public final class DevCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A JVM that records an AOT cache prints several lines of its own after the cause. */
  private static final int REPORTED_LOG_LINES = 10;

  private final ClusterLayout layout;
  private final DevDirectory directory;
  private final ApiClient client;
  private final List<ChildProcess> nodes = new CopyOnWriteArrayList<>();
  private final List<ChildProcess> workers = new CopyOnWriteArrayList<>();
  private volatile boolean closed;

  /** Locks the directory of {@code layout}, and starts nothing yet. */
  public DevCluster(ClusterLayout layout) throws IOException {
    this.layout = layout;
    this.client = createClient(layout);
    this.directory = new DevDirectory(layout);
  }

  /** Forms or resumes the cluster, waits until it is ready and writes {@code cluster.json}. */
  public void start() throws IOException, InterruptedException {
    directory.checkLayout();
    directory.moveNodes();
    startChildren();
    for (int index = 0; index < nodes.size(); index++) {
      waitForNode(index, ApiRequest.of("GET", "health", "live"));
    }
    if (!directory.isFormed()) {
      waitUntil("the cluster to form", this::formCluster);
    }
    directory.recordFormed();
    for (int index = 0; index < nodes.size(); index++) {
      waitForNode(index, ApiRequest.of("GET", "health", "ready"));
    }
    waitUntil("the workers to attach", () -> countAttachedWorkers() >= workers.size());
    directory.writeClusterFile(nodes, workers);
  }

  public ClusterLayout getLayout() {
    return layout;
  }

  /** Returns a client with the admin right, which tries the nodes in order. */
  public ApiClient getClient() {
    return client;
  }

  public List<ChildProcess> getNodes() {
    return List.copyOf(nodes);
  }

  public List<ChildProcess> getWorkers() {
    return List.copyOf(workers);
  }

  public List<ChildProcess> getChildren() {
    return Stream.concat(nodes.stream(), workers.stream()).toList();
  }

  public boolean isClosed() {
    return closed;
  }

  /** Stops all children and waits for them. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    getChildren().forEach(ChildProcess::requestStop);
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    try (directory) {
      for (ChildProcess child : getChildren()) {
        child.awaitStop(Duration.ofNanos(deadlineNanos - System.nanoTime()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void startChildren() throws IOException {
    for (int index = 0; index < layout.nodes().count() && !closed; index++) {
      nodes.add(startChild(ClusterLayout.getNodeName(index), layout.createNodeCommand(index)));
    }
    for (int index = 0; index < layout.workers().count() && !closed; index++) {
      workers.add(startChild("worker" + (index + 1), layout.createWorkerCommand(index)));
    }
  }

  private ChildProcess startChild(String name, List<String> command) throws IOException {
    return new ChildProcess(name, command, directory.getLogFile(name));
  }

  private boolean formCluster() throws IOException, InterruptedException {
    try {
      client.call(
          ApiRequest.of("POST", "v1", "cluster", "init")
              .withJson(ApiClient.createObject().put("nodeCount", nodes.size())));
    } catch (ApiException e) {
      if (!e.getCode().equals("already_initialized")) {
        throw e;
      }
    }
    return true;
  }

  /** Also checks that the answer came from the child, and not from an older process. */
  private void waitForNode(int index, ApiRequest healthRequest)
      throws IOException, InterruptedException {
    ChildProcess node = nodes.get(index);
    waitUntil(
        node.getName() + " (log: " + node.getLogFile() + ")",
        () -> client.selectNode(index).call(healthRequest).path("pid").asLong() == node.getPid());
  }

  private long countAttachedWorkers() throws InterruptedException {
    long workerCount = 0;
    for (int index = 0; index < nodes.size(); index++) {
      byte[] metrics = client.selectNode(index).callForBytes(ApiRequest.of("GET", "metrics"));
      workerCount +=
          new String(metrics, UTF_8)
              .lines()
              .filter(line -> line.startsWith("mailrun_workers "))
              .mapToLong(line -> (long) Double.parseDouble(line.substring(line.indexOf(' '))))
              .sum();
    }
    return workerCount;
  }

  private void waitUntil(String subject, Polling.Attempt<Boolean> condition)
      throws IOException, InterruptedException {
    String cause = "";
    try {
      if (Polling.waitUntil(
          START_TIMEOUT, POLL_INTERVAL, () -> checkChildren() && condition.run())) {
        return;
      }
    } catch (ApiException e) {
      cause = ": " + e.getMessage();
    }
    throw new CommandException("Gave up waiting for " + subject + cause);
  }

  private boolean checkChildren() throws IOException {
    for (ChildProcess child : getChildren()) {
      if (!child.isAlive()) {
        List<String> lines =
            new String(Files.readAllBytes(child.getLogFile()), UTF_8).lines().toList();
        List<String> lastLines =
            lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINES), lines.size());
        throw new CommandException(
            "%s exited during start-up; %s ends with: %s"
                .formatted(child.getName(), child.getLogFile(), String.join(" | ", lastLines)));
      }
    }
    return true;
  }

  private static ApiClient createClient(ClusterLayout layout) throws IOException {
    List<String> urls =
        IntStream.range(0, layout.nodes().count()).mapToObj(layout::getHttpUrl).toList();
    CredentialsDirectory credentials = layout.credentials();
    if (credentials == null) {
      return new ApiClient(urls, "", null);
    }
    String token = Files.readString(credentials.getTokenFile("admin")).strip();
    return new ApiClient(urls, token, credentials.getCaFile());
  }
}
