package dev.mailrun.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cli.dev.ChildProcess;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restarts a real node with a {@code --min-free-disk} above the size of its disk. */
@Timeout(300)
class NearlyFullDiskTest {
  private static final int LARGE_RUN_COUNT = 200;

  @Test
  void refusesNewDataWhileRunsCompleteAndPurgesFreeSpace(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, 1, "--history-retention=1s")) {
      TestHttp http = cluster.getHttp(0);
      TestCluster.pause(cluster.getWorker(0));
      http.startWaits("run", "{'name': 'a'}", "{'name': 'b', 'timeoutMs': 100}");
      assertThat(http.send("run", "a", "first", "{}").status()).isIn(200, 202);
      http.startWaits("open", "{'name': 'a'}");
      String input = '"' + ResourceLimitsTest.createIncompressibleText(1_000_000) + '"';
      for (int index = 0; index < LARGE_RUN_COUNT; index++) {
        assertThat(http.startRun("large-" + index, "unhosted", input).status()).isIn(200, 201);
      }
      File dataDirectory = cluster.getLayout().getDataDirectory(0).toFile();
      File store = new File(dataDirectory, "store");
      TestCluster.waitUntil("the store is flushed", () -> measureBytes(store) > 100 << 20);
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

        for (int index = 0; index < LARGE_RUN_COUNT; index++) {
          http.post("/v1/runs/large-" + index + "/terminate", "");
        }
        TestCluster.waitUntil("the store shrinks", () -> measureBytes(store) < 5 << 20);
        TestCluster.waitUntil("the log shrinks", () -> measureBytes(dataDirectory) < 170 << 20);
      } finally {
        fullNode.kill();
      }
    }
  }

  /** Returns the size of the files below {@code directory}, which may be deleted meanwhile. */
  private static long measureBytes(File directory) {
    File[] files = directory.listFiles();
    return files == null
        ? directory.length()
        : Stream.of(files).mapToLong(NearlyFullDiskTest::measureBytes).sum();
  }

  private static boolean isRefused(TestHttp http, String method, String path)
      throws IOException, InterruptedException {
    byte[] body = "{\"workflow\": \"wait-sequence\", \"input\": {\"waits\": []}}".getBytes(UTF_8);
    TestHttp.Reply reply = http.request(method, "/v1/runs" + path, body);
    return reply.summary().equals("503 disk_full")
        && reply.response().headers().firstValue("Retry-After").isPresent();
  }
}
