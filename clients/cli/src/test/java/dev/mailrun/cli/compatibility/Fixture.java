package dev.mailrun.cli.compatibility;

import dev.mailrun.cli.TestCluster;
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

/**
 * What one release stored: an archive of a killed one-node cluster with the HTTP answers that it
 * gave, its backup, and exported histories. See docs/internals/testing.md for how to add one.
 */
record Fixture(String release) {
  /** Timeouts and retention periods must not end while the fixture is in use. */
  static final Duration CENTURY = Duration.ofDays(36_500);

  static final String OPEN_ORDER_ID = "sendung/ü +%:1";
  static final int LONG_RUN_EVENT_COUNT = 300;

  /** A JSON object from each request target to its answer, in the root of the archive. */
  static final String ANSWERS_FILE = "answers.json";

  private static final Path ROOT = Path.of("src/test/fixtures");

  /** Logs name the writer's paths, and spare segments hold no data. */
  private static final String OMITTED_FILES = ".*(/LOG[^/]*|\\.log|\\.spare|/cluster\\.json)";

  static List<Fixture> listAll() throws IOException {
    return listFiles(ROOT).stream().map(path -> new Fixture("" + path.getFileName())).toList();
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
    try (FileSystem archive = FileSystems.newFileSystem(getArchive(), Map.of("create", true))) {
      copyFiles(getClusterDirectory(directory), archive.getPath("/"));
    }
  }

  void extractArchive(Path directory) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(getArchive())) {
      copyFiles(archive.getPath("/"), getClusterDirectory(directory));
    }
  }

  static TestCluster startCluster(Path directory) throws Exception {
    String retention = CENTURY.toDays() + "d";
    return TestCluster.start(
        directory, 1, 0, "--run-retention=" + retention, "--history-retention=" + retention);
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
