package dev.mailrun.simulator.cluster;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.replication.checkpoint.CheckpointFiles;
import dev.mailrun.storage.MemoryStateStore;
import dev.mailrun.storage.archive.ArchiveCopies;
import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.MemoryDisk;
import dev.mailrun.storage.recordlog.RecordLogStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** The data directory of a node: its files and its ordered store. */
public record NodeStorage(MemoryDisk disk, MemoryStateStore store) {
  private static final List<String> DIRECTORIES =
      List.of("wal", "metadata", RecordLogStore.DIRECTORY, ArchiveStore.DIRECTORY);

  public static NodeStorage createEmpty() {
    return new NodeStorage(new MemoryDisk(), new MemoryStateStore());
  }

  /** Returns a copy whose files have new identities. */
  public NodeStorage copyFiles() {
    return new NodeStorage(disk.copyFiles(), store.copyFlushed());
  }

  /** Returns a volume snapshot, which the node cannot recognize as a copy. */
  public NodeStorage copyBlocks() {
    return new NodeStorage(disk.copyBlocks(), store.copyFlushed());
  }

  /** Returns a volume snapshot that is restored to a volume with another ID. */
  public NodeStorage copyToNewVolume() {
    return new NodeStorage(disk.copyToNewVolume(), store.copyFlushed());
  }

  /** Returns this directory after {@code tool} has copied {@code backup} over it. */
  public NodeStorage restoreFiles(NodeStorage backup, MemoryDisk.RestoreTool tool) {
    return new NodeStorage(disk.restoreFiles(backup.disk, tool), backup.store);
  }

  public NodeStorage withEmptyStore() {
    return new NodeStorage(disk, new MemoryStateStore());
  }

  NodeStorage afterCrash(boolean powerLost, RandomGenerator random) {
    if (powerLost) {
      disk.losePower(random);
    } else {
      disk.killProcess();
    }
    return new NodeStorage(disk, store.copyAfterCrash(random));
  }

  public boolean hasArchiveFiles() {
    return !disk.list(ArchiveStore.DIRECTORY).isEmpty();
  }

  /** Returns the number of archive files that snapshots have delivered, but not yet installed. */
  public long countArchiveCopies() {
    return disk.list(ArchiveStore.DIRECTORY).stream()
        .filter(name -> name.endsWith(ArchiveCopies.MARKER_SUFFIX))
        .count();
  }

  /**
   * Passes on the bytes of every file, and the key and the value of every row of the ordered store.
   */
  public void forEachContent(BiConsumer<String, byte[]> action) {
    List<String> paths = listFiles();
    disk.list(CheckpointFiles.DIRECTORY)
        .forEach(name -> paths.add(CheckpointFiles.DIRECTORY + "/" + name));
    for (String path : paths) {
      try (Disk.OpenFile file = disk.open(path)) {
        byte[] bytes = new byte[Math.toIntExact(file.getSize())];
        file.read(0, ByteBuffer.wrap(bytes));
        action.accept(path, bytes);
      }
    }
    MemoryStateStore flushed = store.copyFlushed();
    for (Table table : Table.values()) {
      try (KeyValueReader.Cursor rows =
          flushed.openCursor(table, new byte[] {-1, -1, -1, -1, -1})) {
        for (boolean found = rows.seek(new byte[0]); found; found = rows.next()) {
          action.accept(table.name(), rows.getKey());
          action.accept(table.name(), rows.getValue());
        }
      }
    }
  }

  public long getUsedBytes() {
    return listFiles().stream().mapToLong(this::getSize).sum();
  }

  /** Returns the log position at which each segment starts, in ascending order. */
  List<Long> listSegmentPositions() {
    return listFiles().stream()
        .filter(NodeStorage::isSegment)
        .map(path -> HexFormat.fromHexDigitsToLong(path, path.indexOf('/') + 1, path.indexOf('.')))
        .sorted()
        .toList();
  }

  private static boolean isSegment(String path) {
    return path.endsWith(".wal");
  }

  long getSpareAndMetadataBytes() {
    return listFiles().stream()
        .filter(path -> !isSegment(path) && !path.startsWith(RecordLogStore.DIRECTORY))
        .filter(path -> !path.startsWith(ArchiveStore.DIRECTORY))
        .mapToLong(this::getSize)
        .sum();
  }

  /** Flips a bit of a random file, truncates it or deletes it. Returns a description. */
  public String corruptFile(RandomGenerator random) {
    List<String> paths = listFiles().stream().filter(path -> getSize(path) > 0).toList();
    if (paths.isEmpty()) {
      return "no file";
    }
    String path = paths.get(random.nextInt(paths.size()));
    // Segments are filled from the start, so low offsets are more likely to hold data.
    long offset = random.nextLong(1 + random.nextLong(getSize(path)));
    int kind = random.nextInt(6);
    if (kind == 0) {
      disk.truncate(path, offset);
      return "truncated " + path + " at " + offset;
    }
    if (kind == 1) {
      disk.delete(path);
      disk.syncDirectory(path.substring(0, path.indexOf('/')));
      return "deleted " + path;
    }
    disk.flipBit(path, offset, random.nextInt(8));
    return "flipped a bit of " + path + " at " + offset;
  }

  private List<String> listFiles() {
    List<String> paths = new ArrayList<>();
    for (String directory : DIRECTORIES) {
      disk.list(directory).forEach(name -> paths.add(directory + "/" + name));
    }
    return paths;
  }

  private long getSize(String path) {
    try (Disk.OpenFile file = disk.open(path)) {
      return file.getSize();
    }
  }
}
