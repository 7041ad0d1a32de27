package dev.mailrun.bench.preload;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.ReplicaRecord;
import dev.mailrun.server.StoreDirectory;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.StoreSettings;
import dev.mailrun.storage.archive.ArchiveStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The stores of stopped nodes of a new cluster that have the same partitions. */
final class NodeStores {
  /** The part of the record log's index that a run takes, with its share of unused capacity. */
  private static final int INDEX_BYTES_PER_RUN = 115;

  /** The keys of REPLICAS from this one on describe the store itself. */
  private static final byte[] REPLICA_END_KEY = {-1, -1, -1, -1};

  private final StoreSettings settings;
  private final Map<Path, WriteBatch> replicaRowsByStore = new LinkedHashMap<>();
  private final BitSet slots = new BitSet();

  /** Reads the nodes' replicas, and refuses stores that a preload would damage. */
  NodeStores(List<Path> dataDirectories, StoreSettings nodeSettings) {
    settings =
        new StoreSettings(
            nodeSettings.recordIndexBytes(),
            StoreSettings.DEFAULT.blockCacheBytes(),
            StoreSettings.DEFAULT.memtableBytes());
    for (Path dataDirectory : dataDirectories) {
      Path directory = dataDirectory.resolve("store");
      replicaRowsByStore.put(directory, readReplicaRows(directory));
    }
    if (replicaRowsByStore.values().stream().map(NodeStores::listKeys).distinct().count() > 1) {
      throw new IllegalArgumentException(
          "The partitions differ in " + dataDirectories + "; run --preload once for each node");
    }
    for (WriteBatch.Mutation row : replicaRowsByStore.values().iterator().next().getMutations()) {
      findRunSlots(Records.parseReplica(requireNonNull(row.value())))
          .ifPresent(range -> slots.set(range.firstSlot(), range.endSlot()));
    }
  }

  boolean hasSlot(int slot) {
    return slots.get(slot);
  }

  /** Returns the fraction of the cluster's runs that each of the nodes stores. */
  double getRunFraction() {
    return (double) slots.cardinality() / Slots.COUNT;
  }

  /** Returns about how many runs the cluster keeps outside its ordered stores. */
  int estimateResidentRunCount() {
    return (int) ((double) settings.recordIndexBytes() / INDEX_BYTES_PER_RUN / getRunFraction());
  }

  /** Opens the store in {@code directory} like a node, and creates it if there is none. */
  ArchiveStore openStore(Path directory) {
    return StoreDirectory.openFiles(directory, settings);
  }

  /**
   * Replaces each node's store by the one in {@code source}, with its own replicas. The first node
   * gets {@code source} itself. Each partition's metadata gets the fields of {@code addition}.
   */
  void installStore(Path source, PartitionMetadata addition) throws IOException {
    List<Path> directories = List.copyOf(replicaRowsByStore.keySet());
    directories.parallelStream().forEach(NodeStores::deleteDirectory);
    directories.parallelStream().skip(1).forEach(directory -> copyStore(source, directory));
    Files.move(source, directories.getFirst());
    replicaRowsByStore.entrySet().parallelStream()
        .forEach(
            node -> {
              try (StateStore store = openStore(node.getKey())) {
                node.getValue().replaceValues(_ -> true, replica -> addMetadata(replica, addition));
                store.write(node.getValue());
                store.flush();
              }
            });
  }

  /** Serialized messages merge when they are concatenated. */
  private static byte[] addMetadata(byte[] replica, PartitionMetadata addition) {
    ReplicaRecord.Builder record = Records.parseReplica(replica).toBuilder();
    if (findRunSlots(record.build()).isPresent()) {
      record
          .getStateBuilder()
          .setMetadata(record.getState().getMetadata().concat(addition.toByteString()));
    }
    return record.build().toByteArray();
  }

  /** The controller's replica has no runs. */
  private static Optional<SlotRange> findRunSlots(ReplicaRecord record) {
    return Optional.of(record)
        .filter(ReplicaRecord::hasState)
        .map(replica -> Records.decodeSlots(replica.getState().getSlots()))
        .filter(range -> range.firstSlot() < Slots.COUNT);
  }

  static void deleteDirectory(Path directory) {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private WriteBatch readReplicaRows(Path directory) {
    if (!Files.isDirectory(directory)) {
      throw new IllegalArgumentException("--preload requires a node's store in " + directory);
    }
    var rows = new WriteBatch();
    try (StateStore store = openStore(directory);
        var runs = store.openCursor(Table.RUNS, Slots.encodeKeyPrefix(Slots.COUNT));
        var archived = store.openCursor(Table.ARCHIVED_RUNS, Slots.encodeKeyPrefix(Slots.COUNT));
        var replicas = store.openCursor(Table.REPLICAS, REPLICA_END_KEY)) {
      if (runs.seek(Slots.encodeKeyPrefix(0)) || archived.seek(Slots.encodeKeyPrefix(0))) {
        throw new IllegalArgumentException("--preload would delete the runs in " + directory);
      }
      for (boolean hasKey = replicas.seek(new byte[0]); hasKey; hasKey = replicas.next()) {
        rows.put(Table.REPLICAS, replicas.getKey(), replicas.getValue());
      }
    }
    if (rows.getMutations().isEmpty()) {
      throw new IllegalArgumentException(
          "--preload requires a formed cluster, but " + directory + " has no replica");
    }
    return rows;
  }

  private static List<ByteBuffer> listKeys(WriteBatch rows) {
    return rows.getMutations().stream().map(row -> ByteBuffer.wrap(row.key())).toList();
  }

  /** No table, blob or archive file ever changes, so the nodes can share them by hard links. */
  private static void copyStore(Path source, Path target) {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Path copy = target.resolve(source.relativize(path));
        if (path.toString().endsWith(".sst")
            || path.toString().endsWith(".blob")
            || requireNonNull(path.getParent()).endsWith(ArchiveStore.DIRECTORY)) {
          Files.createLink(copy, path);
        } else {
          Files.copy(path, copy);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
