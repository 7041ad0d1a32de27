package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cli.dev.ChildProcess;
import dev.mailrun.storage.recordlog.RecordLogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Corrupts the store of a real node process. */
@Timeout(300)
class CorruptStoreTest {
  private static final int HALT_EXIT_STATUS = 70;
  private static final List<String> RUN_IDS =
      IntStream.range(0, 24).mapToObj(index -> "run-" + index).toList();

  @Test
  void replacesAStoreThatDoesNotOpenFromThePeers(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, 0)) {
      TestHttp http = cluster.getHttp(1);
      for (String runId : RUN_IDS) {
        http.startWaits(runId, "{'name': 'a'}");
        assertThat(http.send(runId, "a", "first", "{}").status()).isIn(200, 202);
      }
      Path dataDirectory = stopFirstNode(cluster);
      Files.writeString(dataDirectory.resolve("store/CURRENT"), "invalid");

      cluster.getNode(0).restart();
      cluster.waitUntilReady(0);
      assertThat(listFiles(dataDirectory, "store.corrupt-")).hasSize(1);
      assertThat(cluster.runCommand("cluster", "status", "--wait=180s").exitCode()).isZero();

      // The replicas of the first node are now needed for every majority.
      cluster.getNode(2).kill();
      for (String runId : RUN_IDS) {
        assertThat(http.send(runId, "a", "first", "{}").summary()).isEqualTo("200 duplicate");
      }
    }
  }

  @Test
  void replacesAnUnreadableStoreOnlyWhileAllOtherReplicasAreIntact(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, 0)) {
      TestHttp http = cluster.getHttp(1);
      ChildProcess node = cluster.getNode(0);
      http.startWaits("run", "{'name': 'a'}");
      assertThat(http.send("run", "a", "first", "{}").status()).isIn(200, 202);
      Path dataDirectory = stopFirstNode(cluster);
      // A directory can be opened, and every read of it fails.
      Files.delete(dataDirectory.resolve("store/CURRENT"));
      Files.createDirectory(dataDirectory.resolve("store/CURRENT"));
      cluster.getNode(2).kill();

      for (int startCount = 0; startCount < 2; startCount++) {
        node.restart();
        assertThat(node.onExit().get()).isNotZero();
      }
      assertThat(listFiles(dataDirectory, "store.corrupt-")).isEmpty();

      cluster.getNode(2).restart();
      cluster.waitUntilReady(2);
      TestCluster.waitUntil(
          "the store is moved",
          () -> {
            if (!node.isAlive()) {
              node.restart();
            }
            return !listFiles(dataDirectory, "store.corrupt-").isEmpty();
          });
      assertThat(cluster.runCommand("cluster", "status", "--wait=180s").exitCode()).isZero();
      cluster.getNode(2).kill();
      assertThat(http.send("run", "a", "first", "{}").summary()).isEqualTo("200 duplicate");
    }
  }

  @Test
  void haltsOnACorruptBlockAndKeepsTheFilesAtTheNextStart(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, 0)) {
      TestHttp http = cluster.getHttp(0);
      ChildProcess node = cluster.getNode(0);
      http.startWaits("run", "{'name': 'a'}");
      assertThat(http.send("run", "a", "large", createLargePayload()).status()).isIn(200, 202);
      Path dataDirectory = stopFirstNode(cluster);
      Path payloadFile = corruptLargestFile(dataDirectory.resolve("store"), ".sst");

      restartAndWaitForHalt(node, http);
      assertThat(dataDirectory.resolve("store/CORRUPT")).content().contains("checksum");

      node.restart();
      TestCluster.waitUntil(
          "the store is moved", () -> !listFiles(dataDirectory, "store.corrupt-").isEmpty());
      Path movedStore = listFiles(dataDirectory, "store.corrupt-").getFirst();
      assertThat(movedStore.resolve(payloadFile.getFileName())).isRegularFile();
      assertThat(dataDirectory.resolve("store/CORRUPT")).doesNotExist();
    }
  }

  @Test
  void haltsWhenAReadFindsACorruptRecordInTheLog(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, 0)) {
      TestHttp http = cluster.getHttp(0);
      ChildProcess node = cluster.getNode(0);
      http.startWaits("run", "{'name': 'a'}");
      assertThat(http.send("run", "a", "first", createPayload(64 << 10)).status()).isIn(200, 202);
      Path store = stopFirstNode(cluster).resolve("store");
      node.restart();
      cluster.waitUntilReady(0);
      corruptLargestFile(store.resolve(RecordLogStore.DIRECTORY), ".segment");
      var exitStatus = node.onExit();

      assertPayloadIsUnavailable(http, 1);

      assertThat(exitStatus.get()).isEqualTo(HALT_EXIT_STATUS);
      assertThat(store.resolve("CORRUPT")).content().contains(".segment is damaged");
    }
  }

  @Test
  void haltsWhenOnlyAReadFindsACorruptBlock(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1, 0)) {
      TestHttp http = cluster.getHttp(0);
      ChildProcess node = cluster.getNode(0);
      http.startWaits("run", "{'name': 'a'}");
      // The first and the last payload may share a block with the run's record.
      for (String referenceId : List.of("first", "middle", "last")) {
        assertThat(http.send("run", "a", referenceId, createLargePayload()).status())
            .isIn(200, 202);
      }
      Path store = stopFirstNode(cluster).resolve("store");
      // The restart empties the block cache. Compactions then finish on intact files.
      node.restart();
      cluster.waitUntilReady(0);
      waitUntilTableFilesAreStable(store);

      corruptLargestFile(store, ".sst");
      assertThat(http.describeRun("run").path("status").asText()).isEqualTo("running");
      var exitStatus = node.onExit();
      assertPayloadIsUnavailable(http, 2);

      assertThat(exitStatus.get()).isEqualTo(HALT_EXIT_STATUS);
      assertThat(store.resolve("CORRUPT")).content().contains("checksum");
      assertThat(node.getLogFile()).content().contains("ItemPrefetch.readItems");
    }
  }

  /** Either a read or one of RocksDB's own compactions finds the corruption first. */
  private static void restartAndWaitForHalt(ChildProcess node, TestHttp http) throws Exception {
    node.restart();
    var exitStatus = node.onExit();
    TestCluster.waitUntil(
        "the node halts",
        () -> {
          assertPayloadIsUnavailable(http, 1);
          return exitStatus.isDone();
        });
    assertThat(exitStatus.get()).isEqualTo(HALT_EXIT_STATUS);
  }

  private static void waitUntilTableFilesAreStable(Path store) throws Exception {
    TestCluster.waitUntil(
        "no compaction changes the files",
        () -> {
          List<Path> before = listFiles(store, ".sst");
          Thread.sleep(2_000);
          return listFiles(store, ".sst").equals(before);
        });
  }

  private static void assertPayloadIsUnavailable(TestHttp http, int sequence)
      throws InterruptedException {
    try {
      assertThat(
              http.request("GET", "/v1/runs/run/events/" + sequence + "/payload", new byte[0])
                  .status())
          .isEqualTo(503);
    } catch (IOException notListening) {
      // The node is still starting, or has halted.
    }
  }

  /** Stops the node gracefully, which flushes its store, and returns its data directory. */
  private static Path stopFirstNode(TestCluster cluster) throws InterruptedException {
    cluster.getNode(0).requestStop();
    cluster.getNode(0).awaitStop(TestCluster.TIMEOUT);
    return cluster.getLayout().getDataDirectory(0);
  }

  /** Returns a payload that is too large for the record log. */
  private static String createLargePayload() {
    return createPayload(512 << 10);
  }

  private static String createPayload(int randomByteCount) {
    var bytes = new byte[randomByteCount];
    new Random(1).nextBytes(bytes);
    return '"' + Base64.getEncoder().encodeToString(bytes) + '"';
  }

  private static Path corruptLargestFile(Path directory, String suffix) throws IOException {
    Path file =
        listFiles(directory, suffix).stream()
            .max(Comparator.comparingLong(path -> path.toFile().length()))
            .orElseThrow();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    return Files.write(file, bytes);
  }

  private static List<Path> listFiles(Path directory, String namePart) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().contains(namePart)).toList();
    }
  }
}
