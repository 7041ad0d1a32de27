package dev.mailrun.cli;

import static dev.mailrun.cli.TestProcesses.waitUntilEnded;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.client.ApiClient;
import dev.mailrun.cli.client.ApiRequest;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.cli.dev.LocalResources;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses {@code mailrun dev} as an outside test does: through cluster.json, signals and HTTP. */
class DevCommandTest {
  private static final Map<String, String> ENVIRONMENT =
      Map.of("MAILRUN_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC");
  private static final int RUN_COUNT = 20;

  @TempDir Path directory;
  private final List<ProcessHandle> processes = new ArrayList<>();
  private int basePort = TestPorts.findFreePorts(40);
  private TestInstallation installation;
  private Path clusterDirectory;

  @BeforeEach
  void install() throws IOException {
    installation = new TestInstallation(directory.resolve("with space"));
    clusterDirectory = directory.resolve("with space/cluster");
  }

  @AfterEach
  void killProcesses() throws Exception {
    TestProcesses.killTrees(processes);
  }

  @Test
  void acknowledgedSendsSurviveAnEmptiedNodeAndTheDeathOfAllProcesses() throws Exception {
    Process dev = startDev(3);
    JsonNode cluster = waitForClusterFile(dev);
    assertThat(cluster.path("nodes")).hasSize(3);
    assertThat(cluster.path("workers")).hasSize(1);
    for (int index = 0; index < RUN_COUNT; index++) {
      getHttp(cluster, 0).startWaits("run-" + index, "{'name': 'a'}", "{'name': 'a'}");
      assertThat(getHttp(cluster, 0).send("run-" + index, "a", "first", "").status())
          .isIn(200, 202);
    }

    restartEmptied(cluster.at("/nodes/0"));
    assertThat(getHttp(cluster, 0).listEventField("run-0", "referenceId")).containsExactly("first");

    List<ProcessHandle> killed = List.copyOf(processes);
    killed.reversed().forEach(ProcessHandle::destroyForcibly);
    waitUntilEnded(killed);
    Files.delete(clusterDirectory.resolve("cluster.json"));
    basePort = TestPorts.findFreePorts(40);
    dev = startDev(3);
    cluster = waitForClusterFile(dev);
    for (int index = 0; index < RUN_COUNT; index++) {
      TestHttp http = getHttp(cluster, index % 3);
      assertThat(http.send("run-" + index, "a", "first", "").summary()).isEqualTo("200 duplicate");
      http.send("run-" + index, "a", "second", "");
      assertThat(http.waitForOutcomes("run-" + index)).containsExactly("first", "second");
    }

    dev.destroy();
    dev.waitFor();
    assertThat(processes).noneMatch(TestProcesses::isRunning);
    assertThat(installation.run(ENVIRONMENT, createArguments(2)).error())
        .contains("at least --nodes 3");
  }

  @Test
  void childrenStopWhenDevIsKilledAndTheDirectoryIsExclusive() throws Exception {
    Process dev = startDev(1);
    waitForClusterFile(dev);
    assertThat(installation.run(ENVIRONMENT, createArguments(1)).error())
        .contains("Another 'mailrun dev'");
    assertThat(processes).hasSize(3).allMatch(TestProcesses::isRunning);
    dev.destroyForcibly();
    waitUntilEnded(processes);
  }

  @Test
  void aPortInUseIsReported() throws Exception {
    try (var socket = new ServerSocket(basePort + 2, 1, InetAddress.getLoopbackAddress())) {
      TestInstallation.Result result = installation.run(ENVIRONMENT, createArguments(1));
      assertThat(result.exitCode()).isEqualTo(ExitCode.FAILED);
      assertThat(result.error())
          .contains("node1 exited", "Cannot listen on 127.0.0.1:" + socket.getLocalPort());
    }
  }

  @Test
  void theDemoVerifiesItsShipments() throws Exception {
    TestInstallation.Result result = installation.run(ENVIRONMENT, "demo");
    assertThat(result.exitCode()).as(result.error()).isZero();
    assertThat(result.output()).contains("Killed node1", "Verified 100 shipments");
  }

  private void restartEmptied(JsonNode node) throws Exception {
    ProcessHandle original = ProcessHandle.of(node.path("pid").asLong()).orElseThrow();
    original.destroyForcibly();
    waitUntilEnded(List.of(original));
    Path dataDirectory = Path.of(node.path("dataDir").asText());
    assertThat(dataDirectory).startsWith(clusterDirectory);
    LocalResources.deleteContents(dataDirectory);
    List<String> command = node.path("command").valueStream().map(JsonNode::asText).toList();
    startProcess(installation.createProcess().command(command).directory(directory.toFile()));
    var client = new ApiClient(List.of(node.path("httpUrl").asText()), "", null);
    TestCluster.waitUntil(
        "the emptied node is ready",
        () -> client.call(ApiRequest.of("GET", "health", "ready")).isObject());
  }

  private String[] createArguments(int nodeCount) {
    return "dev --nodes %d --workers 1 --data-dir cluster --base-port %d"
        .formatted(nodeCount, basePort)
        .split(" ", -1);
  }

  private Process startDev(int nodeCount) throws IOException {
    return startProcess(installation.createProcess(createArguments(nodeCount)));
  }

  private Process startProcess(ProcessBuilder builder) throws IOException {
    builder.environment().putAll(ENVIRONMENT);
    var log = ProcessBuilder.Redirect.appendTo(directory.resolve("dev.log").toFile());
    Process process = builder.redirectErrorStream(true).redirectOutput(log).start();
    processes.add(process.toHandle());
    return process;
  }

  private JsonNode waitForClusterFile(Process dev) throws Exception {
    Path file = clusterDirectory.resolve("cluster.json");
    TestCluster.waitUntil("cluster.json exists", () -> Files.exists(file) || !dev.isAlive());
    assertThat(file).as(Files.readString(directory.resolve("dev.log"))).exists();
    JsonNode cluster = ApiClient.parseJson(Files.readAllBytes(file));
    for (JsonNode pid : cluster.findValues("pid")) {
      processes.add(ProcessHandle.of(pid.asLong()).orElseThrow());
    }
    return cluster;
  }

  private static TestHttp getHttp(JsonNode cluster, int nodeIndex) {
    return new TestHttp(cluster.path("nodes").path(nodeIndex).path("httpUrl").asText());
  }
}
