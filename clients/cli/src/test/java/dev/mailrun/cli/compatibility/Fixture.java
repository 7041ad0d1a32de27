package dev.mailrun.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.cli.TestCluster;
import dev.mailrun.cli.TestHttp;
import dev.mailrun.cli.client.ApiClient;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one release stored: an archive of a killed one-node cluster with the HTTP answers that it
 * gave, its backups, and exported histories. See docs/internals/testing.md for how to add one.
 */
record Fixture(String release) {
  /** Timeouts and retention periods must not end while the fixture is in use. */
  static final Duration CENTURY = Duration.ofDays(36_500);

  static final String OPEN_ORDER_ID = "sendung/ü +%:1";
  static final int LONG_RUN_EVENT_COUNT = 300;

  /** A JSON object from each request target to its answer, in the root of the archive. */
  static final String ANSWERS_FILE = "answers.json";

  /** From 0.4.0: the result of {@link #readChanges} without a cursor, beside the answers. */
  static final String CHANGES_FILE = "changes.json";

  /** From 0.4.0: the node's {@code state-dir}, beside the answers. */
  static final String STATE_DIRECTORY = "state";

  private static final Path ROOT = Path.of("src/test/fixtures");

  /** Logs name the writer's paths, and spare segments hold no data. */
  private static final String OMITTED_FILES = ".*(/LOG[^/]*|\\.log|\\.spare|/cluster\\.json)";

  static List<Fixture> listAll() throws IOException {
    return listFiles(ROOT).stream().map(path -> new Fixture("" + path.getFileName())).toList();
  }

  static List<Fixture> listFromVersion4() throws IOException {
    return listAll().stream().filter(Fixture::hasVersion4).toList();
  }

  boolean hasVersion4() {
    return Files.exists(getBackupDirectoryArchive());
  }

  Path getBackup() {
    return ROOT.resolve(release).resolve("backup.zip");
  }

  Path getHistoryDirectory() {
    return ROOT.resolve(release).resolve("histories");
  }

  List<Path> listHistories() throws IOException {
    return listFiles(getHistoryDirectory());
  }

  /** Returns the directory that is archived, for a cluster started in {@code directory}. */
  static Path getClusterDirectory(Path directory) {
    return directory.resolve("cluster");
  }

  void writeArchive(Path directory) throws IOException {
    writeZip(getClusterDirectory(directory), getArchive());
  }

  void extractArchive(Path directory) throws IOException {
    extractZip(getArchive(), getClusterDirectory(directory));
  }

  void writeBackupDirectory(Path backupDirectory) throws IOException {
    writeZip(backupDirectory, getBackupDirectoryArchive());
  }

  void extractBackupDirectory(Path backupDirectory) throws IOException {
    extractZip(getBackupDirectoryArchive(), backupDirectory);
  }

  static TestCluster startCluster(Path directory, String... serverOptions) throws Exception {
    Stream<String> periods =
        Stream.of("run-retention", "history-retention", "key-buffer-timeout", "erasure-timeout")
            .map(name -> "--" + name + "=" + CENTURY.toDays() + "d");
    return TestCluster.start(
        directory, 1, 0, null, Stream.concat(periods, Stream.of(serverOptions)).toList());
  }

  /** A graceful stop flushes the store. Whatever follows is only in the write-ahead log. */
  static void flushStore(TestCluster cluster) throws IOException, InterruptedException {
    cluster.getNode(0).requestStop();
    cluster.getNode(0).awaitStop(TestCluster.TIMEOUT);
    cluster.getNode(0).restart();
    cluster.waitUntilReady(0);
  }

  /** Returns an object with all {@code changes} after {@code cursor}, and the last cursor. */
  static ObjectNode readChanges(TestHttp http, @Nullable String cursor) throws Exception {
    ObjectNode feed = ApiClient.createObject().put("cursor", cursor);
    JsonNode page;
    do {
      String query =
          feed.hasNonNull("cursor")
              ? "?cursor=" + TestHttp.encode(feed.get("cursor").asText())
              : "";
      TestHttp.Reply reply = http.get("/v1/changes" + query);
      assertThat(reply.status()).as(reply.text()).isEqualTo(200);
      page = reply.json();
      page.required("changes").forEach(feed.withArrayProperty("changes")::add);
      feed.set("cursor", page.required("cursor"));
    } while (page.required("hasMore").asBoolean());
    return feed;
  }

  static MailrunClient createClient(TestCluster cluster) {
    return MailrunClient.builder(ConnectionOptions.of(cluster.getClientAddresses()))
        .requestTimeout(TestCluster.TIMEOUT)
        .build();
  }

  static Worker startWorker(
      TestCluster cluster, String buildId, List<WorkflowDefinition<?>> workflows) {
    return Worker.builder(ConnectionOptions.of(cluster.getClientAddresses()))
        .buildId(buildId)
        .registerAll(workflows)
        .start();
  }

  private Path getArchive() {
    return ROOT.resolve(release).resolve("cluster.zip");
  }

  private Path getBackupDirectoryArchive() {
    return ROOT.resolve(release).resolve("backup-directory.zip");
  }

  private static void writeZip(Path directory, Path zipFile) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(zipFile, Map.of("create", true))) {
      copyFiles(directory, archive.getPath("/"));
    }
  }

  private static void extractZip(Path zipFile, Path directory) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(zipFile)) {
      copyFiles(archive.getPath("/"), directory);
    }
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        if (!file.toString().matches(OMITTED_FILES)) {
          Path copy = target.resolve(source.relativize(file).toString());
          Files.createDirectories(copy.getParent());
          Files.copy(file, copy);
        }
      }
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }
}
