package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cli.dev.ChildProcess;
import dev.mailrun.cli.dev.ClusterLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes without zones: three on one host, and one on each of two others. */
@Timeout(300)
class HostLossTest {
  private static final List<String> HOSTS = List.of("small", "large", "large", "large", "added");
  private static final int RUN_COUNT = 32;

  private final List<ChildProcess> nodes = new ArrayList<>();

  @TempDir private Path directory;

  @AfterEach
  void stopNodes() throws InterruptedException {
    for (ChildProcess node : nodes) {
      node.kill();
    }
  }

  @Test
  void thirdHostEndsTheWarningAndKeepsEveryRunAvailable() throws Exception {
    Path launcher = new TestInstallation(directory.resolve("installation")).getLauncher();
    int port = TestPorts.findFreePorts(HOSTS.size() * ClusterLayout.PORTS_PER_NODE);
    String url = "http://127.0.0.1:" + port;
    var http = new TestHttp(url);
    var largeHostHttp = new TestHttp("http://127.0.0.1:" + (port + ClusterLayout.PORTS_PER_NODE));
    while (nodes.size() < 4) {
      startNode(launcher, port);
    }
    TestCluster.waitUntil(
        "the cluster is initialized",
        () -> runClusterCommand(url, "init", "--nodes=4").exitCode() == 0);
    assertThat(runClusterCommand(url, "status", "--wait=90s").output())
        .contains("losing large leaves 17 of 17 groups without a majority");
    assertThat(largeHostHttp.get("/metrics").text()).contains("mailrun_host_critical_groups 17");
    for (int index = 0; index < RUN_COUNT; index++) {
      assertThat(http.startRun("run-" + index, "unhosted", "null").status()).isLessThan(300);
    }

    startNode(launcher, port);
    TestCluster.waitUntil(
        "no host is critical", () -> http.get("/v1/cluster").json().get("criticalHosts").isEmpty());
    assertThat(runClusterCommand(url, "status", "--wait=90s").output())
        .contains("settled")
        .doesNotContain("Critical hosts");
    assertThat(largeHostHttp.get("/metrics").text()).contains("mailrun_host_critical_groups 0");
    for (ChildProcess node : nodes.subList(1, 4)) {
      node.kill();
    }

    for (int index = 0; index < RUN_COUNT; index++) {
      assertThat(http.send("run-" + index, "paid", "payment", "1").status()).isLessThan(300);
    }
  }

  private void startNode(Path launcher, int firstPort) throws IOException {
    int index = nodes.size();
    var command = new ArrayList<>(List.of(launcher.toString()));
    command.addAll(TestCluster.JVM_OPTIONS);
    command.addAll(
        List.of(
            "server",
            "--data-dir=" + directory.resolve("node" + index),
            "--port=" + (firstPort + index * ClusterLayout.PORTS_PER_NODE),
            "--seeds=127.0.0.1:" + (firstPort + 2),
            "--host-id=" + HOSTS.get(index),
            "--warm-up=0s"));
    nodes.add(new ChildProcess("node" + index, command, directory.resolve(index + ".log")));
  }

  private static TestInstallation.Result runClusterCommand(
      String url, String command, String option) {
    return TestCluster.runInProcess("cluster", command, option, "--url=" + url);
  }
}
