package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cli.client.ApiRequest;
import dev.mailrun.cli.client.Polling;
import dev.mailrun.cli.dev.ChildProcess;
import dev.mailrun.cli.dev.ClusterLayout;
import dev.mailrun.cli.dev.DevCluster;
import dev.mailrun.cli.dev.LocalResources;
import dev.mailrun.server.security.CredentialsDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of real node and worker processes on free ports. Start one in {@code @BeforeAll} with a
 * static {@code @TempDir}, and close it in {@code @AfterAll}. Indexes start at 0.
 */
public final class TestCluster implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofSeconds(90);

  /** Short-lived processes on few cores gain nothing from the optimizing compiler. */
  static final List<String> JVM_OPTIONS =
      List.of("-J-XX:TieredStopAtLevel=1", "-J-XX:+UseSerialGC", "-J-Xms32m", "-J-Xmx256m");

  private static final int SPARE_NODE_COUNT = 4;

  private final TestInstallation installation;
  private final DevCluster cluster;
  private final List<ChildProcess> nodes = new ArrayList<>();

  private TestCluster(TestInstallation installation, DevCluster cluster) {
    this.installation = installation;
    this.cluster = cluster;
  }

  /** Starts a cluster whose workers, if there are any, host the example workflows. */
  public static TestCluster start(
      Path directory, int nodeCount, int workerCount, String... serverOptions) throws Exception {
    return start(directory, nodeCount, workerCount, null, List.of(serverOptions));
  }

  public static TestCluster start(
      Path directory,
      int nodeCount,
      int workerCount,
      @Nullable CredentialsDirectory credentials,
      List<String> serverOptions)
      throws Exception {
    var installation = new TestInstallation(directory.resolve("installation"));
    var nodeOptions = Stream.concat(JVM_OPTIONS.stream(), serverOptions.stream()).toList();
    int portCount = (nodeCount + SPARE_NODE_COUNT) * ClusterLayout.PORTS_PER_NODE;
    var layout =
        new ClusterLayout(
            installation.getLauncher(),
            directory.resolve("cluster"),
            TestPorts.findFreePorts(portCount),
            new ClusterLayout.Group(nodeCount, nodeOptions, List.of()),
            new ClusterLayout.Group(workerCount, JVM_OPTIONS, List.of()),
            credentials);
    var result = new TestCluster(installation, new DevCluster(layout));
    try {
      result.cluster.start();
    } catch (Exception e) {
      result.close();
      throw e;
    }
    result.nodes.addAll(result.cluster.getNodes());
    return result;
  }

  public TestInstallation getInstallation() {
    return installation;
  }

  public ClusterLayout getLayout() {
    return cluster.getLayout();
  }

  /** Returns the addresses for the SDK. */
  public List<String> getClientAddresses() {
    return getLayout().getClientAddresses();
  }

  /** Returns an HTTP client for one node of a cluster without credentials. */
  public TestHttp getHttp(int nodeIndex) {
    return new TestHttp(getLayout().getHttpUrl(nodeIndex));
  }

  /** Returns the process, which can be killed and restarted. */
  public ChildProcess getNode(int index) {
    return nodes.get(index);
  }

  public ChildProcess getWorker(int index) {
    return cluster.getWorkers().get(index);
  }

  /** Starts a node that joins the cluster, at most four times, and returns its index. */
  public int addNode() throws IOException {
    int index = nodes.size();
    String name = "node" + (index + 1);
    Path logFile = getLayout().directory().resolve("logs").resolve(name + ".log");
    nodes.add(new ChildProcess(name, getLayout().createNodeCommand(index), logFile));
    return index;
  }

  /** Removes the contents of the data directory of a node that is not running. */
  public void emptyDataDirectory(int index) throws IOException {
    LocalResources.deleteContents(getLayout().getDataDirectory(index));
  }

  /** Waits until one of the initial nodes answers that it is ready. */
  public void waitUntilReady(int index) throws IOException, InterruptedException {
    ApiRequest request = ApiRequest.of("GET", "health", "ready");
    waitUntil(
        "node " + index + " is ready",
        () -> cluster.getClient().selectNode(index).call(request).isObject());
  }

  /** Runs a client command in this JVM against all initial nodes. */
  public TestInstallation.Result runCommand(String... arguments) {
    var urls = new ArrayList<String>();
    for (int index = 0; index < getLayout().nodes().count(); index++) {
      urls.add(getLayout().getHttpUrl(index));
    }
    return runInProcess(
        Stream.concat(Stream.of(arguments), Stream.of("--url=" + String.join(",", urls)))
            .toArray(String[]::new));
  }

  public static TestInstallation.Result runInProcess(String... arguments) {
    var output = new StringWriter();
    var error = new StringWriter();
    int exitCode =
        Main.createCommandLine(arguments)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(error))
            .execute(arguments);
    return new TestInstallation.Result(exitCode, output.toString(), error.toString());
  }

  public static void pause(ChildProcess child) throws Exception {
    sendSignal("STOP", child);
  }

  public static void resume(ChildProcess child) throws Exception {
    sendSignal("CONT", child);
  }

  public static void waitUntil(String description, Polling.Attempt<Boolean> condition)
      throws IOException, InterruptedException {
    assertThat(Polling.waitUntil(TIMEOUT, Duration.ofMillis(50), condition))
        .as(description)
        .isTrue();
  }

  @Override
  public void close() {
    try (cluster) {
      for (ChildProcess child :
          Stream.concat(nodes.stream(), cluster.getWorkers().stream()).toList()) {
        child.kill();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void sendSignal(String signal, ChildProcess child) throws Exception {
    String command = "kill -" + signal + " " + child.getPid();
    assertThat(new ProcessBuilder("bash", "-c", command).start().waitFor()).isZero();
  }
}
