package dev.mailrun.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cli.dev.ChildProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restarts a real node with a {@code --min-free-disk} above the size of its disk. */
@Timeout(300)
class NearlyFullDiskTest {
  @Test
  void refusesNewDataWhileWaitsAndCompletionsGoOn(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, 1)) {
      TestHttp http = cluster.getHttp(0);
      TestCluster.pause(cluster.getWorker(0));
      http.startWaits("run", "{'name': 'a'}", "{'name': 'b', 'timeoutMs': 100}");
      assertThat(http.send("run", "a", "first", "{}").status()).isIn(200, 202);
      http.startWaits("open", "{'name': 'a'}");
      ChildProcess node = cluster.getNode(0);
      node.kill();

      var command = new ArrayList<>(node.getCommand());
      command.add("--min-free-disk=8000GiB");
      var fullNode = new ChildProcess("full", command, directory.resolve("full.log"));
      try {
        cluster.waitUntilReady(0);
        TestCluster.waitUntil("sends are refused", () -> isRefused(http, "POST", "/open/events/b"));
        assertThat(isRefused(http, "PUT", "/new")).isTrue();

        TestCluster.resume(cluster.getWorker(0));
        assertThat(http.waitForOutcomes("run")).containsExactly("first", "timeout");
        assertThat(http.post("/v1/runs/open/cancel", "").status()).isEqualTo(202);
      } finally {
        fullNode.kill();
      }
    }
  }

  private static boolean isRefused(TestHttp http, String method, String path)
      throws IOException, InterruptedException {
    byte[] body = "{\"workflow\": \"wait-sequence\", \"input\": {\"waits\": []}}".getBytes(UTF_8);
    TestHttp.Reply reply = http.request(method, "/v1/runs" + path, body);
    return reply.summary().equals("503 disk_full")
        && reply.response().headers().firstValue("Retry-After").isPresent();
  }
}
