package dev.mailrun.cli.dev;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.cli.client.ApiClient;
import dev.mailrun.cli.common.CommandException;
import dev.mailrun.cluster.formation.Fork;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.disk.FileSystemDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The files of a local cluster besides the nodes' data. {@code cluster.json} exists while the
 * cluster is running. {@code formed.json} records that the cluster was formed, so that emptied
 * nodes never lead to a second one.
 */
final class DevDirectory implements Closeable {
  private static final int FORMAT_VERSION = 1;

  private final ClusterLayout layout;
  private final Path clusterFile;
  private final Path formedFile;
  private final FileChannel lockFile;

  /** Creates and locks the directory of {@code layout}. */
  DevDirectory(ClusterLayout layout) throws IOException {
    Path root = layout.directory();
    this.layout = layout;
    this.clusterFile = root.resolve("cluster.json");
    this.formedFile = root.resolve("formed.json");
    Files.createDirectories(root.resolve("logs"));
    this.lockFile = FileChannel.open(root.resolve("dev.lock"), CREATE, WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new CommandException("Another 'mailrun dev' is using " + root);
    }
    Files.deleteIfExists(clusterFile);
  }

  Path getLogFile(String name) {
    return layout.directory().resolve("logs").resolve(name + ".log");
  }

  boolean isFormed() {
    return Files.exists(formedFile);
  }

  /** Refuses a layout under which the existing cluster could not resume. */
  void checkLayout() throws IOException {
    if (!isFormed()) {
      return;
    }
    JsonNode formed = ApiClient.parseJson(Files.readAllBytes(formedFile));
    if (formed.path("version").asInt() != FORMAT_VERSION) {
      throw new CommandException(formedFile + " does not have format version " + FORMAT_VERSION);
    }
    int nodeCount = formed.path("nodeCount").asInt();

    if (layout.nodes().count() < nodeCount) {
      throw new IllegalArgumentException(
          "The cluster in %s needs at least --nodes %d".formatted(layout.directory(), nodeCount));
    }
  }

  /**
   * Moves an existing cluster to the layout's ports, since no node starts at another address. If
   * all its directories are copies, they resume as a fork does.
   */
  void moveNodes() {
    List<Boolean> copyFlags = new ArrayList<>();
    editDataDirectories(
        directory -> {
          copyFlags.add(directory.getOrigin().isCopy());
          Fork.moveNode(directory, "dev-" + layout.basePort(), layout::getAddresses);
        });
    if (!copyFlags.contains(false)) {
      editDataDirectories(DataDirectory::markAsCopy);
    }
  }

  private void editDataDirectories(Consumer<DataDirectory> edit) {
    for (int index = 0; index < layout.nodes().count(); index++) {
      var disk = new FileSystemDisk(layout.getDataDirectory(index));
      if (DataDirectory.hasData(disk)) {
        try (DataDirectory directory = DataDirectory.open(disk)) {
          edit.accept(directory);
        } catch (IllegalStateException e) {
          throw new CommandException(String.valueOf(e.getMessage()));
        }
      }
    }
  }

  void recordFormed() throws IOException {
    writeFile(
        formedFile,
        ApiClient.createObject()
            .put("version", FORMAT_VERSION)
            .put("nodeCount", layout.nodes().count()));
  }

  void writeClusterFile(List<ChildProcess> nodes, List<ChildProcess> workers) throws IOException {
    ObjectNode document = ApiClient.createObject();
    ArrayNode nodeArray = document.putArray("nodes");
    for (int index = 0; index < nodes.size(); index++) {
      describeChild(nodeArray.addObject(), nodes.get(index))
          .put("httpUrl", layout.getHttpUrl(index))
          .put("clientAddress", layout.getClientAddresses().get(index))
          .put("dataDir", layout.getDataDirectory(index).toString());
    }
    ArrayNode workerArray = document.putArray("workers");
    workers.forEach(worker -> describeChild(workerArray.addObject(), worker));
    writeFile(clusterFile, document);
  }

  @Override
  public void close() throws IOException {
    try (lockFile) {
      Files.deleteIfExists(clusterFile);
    }
  }

  private static ObjectNode describeChild(ObjectNode json, ChildProcess child) {
    json.put("name", child.getName())
        .put("pid", child.getPid())
        .put("logFile", child.getLogFile().toString());
    child.getCommand().forEach(json.putArray("command")::add);
    return json;
  }

  /** Replaces {@code file} atomically, so that a reader never sees a part of it. */
  private static void writeFile(Path file, JsonNode document) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.writeString(temporaryFile, document.toPrettyString() + "\n");
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
