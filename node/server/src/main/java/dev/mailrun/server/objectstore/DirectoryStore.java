package dev.mailrun.server.objectstore;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps each object in a file that only its owner can read. A listing includes temporary files. */
public final class DirectoryStore implements ObjectStore {
  private final Path root;
  private final long reservedBytes;

  /**
   * Never creates {@code root}, which would hide a missing mount.
   *
   * @param reservedBytes the free space that writes leave, since a node may use the same disk
   */
  public DirectoryStore(Path root, long reservedBytes) {
    this.root = root.toAbsolutePath();
    this.reservedBytes = reservedBytes;
  }

  @Override
  public void putObject(String name, byte[] content) throws IOException {
    checkRoot();
    long freeBytes = root.toFile().getUsableSpace();
    if (freeBytes - content.length < reservedBytes) {
      throw new IOException(
          "%s has %d MiB free, and backups leave %d MiB"
              .formatted(root, freeBytes >> 20, reservedBytes >> 20));
    }
    Path file = root.resolve(name);
    Path directory = getParent(file);
    createDirectory(directory);
    Path temporaryFile = Files.createTempFile(directory, "temporary-", "");
    try {
      try (FileChannel channel = FileChannel.open(temporaryFile, WRITE)) {
        for (ByteBuffer buffer = ByteBuffer.wrap(content); buffer.hasRemaining(); ) {
          channel.write(buffer);
        }
        channel.force(true);
      }
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncDirectory(directory);
  }

  private void createDirectory(Path directory) throws IOException {
    if (!directory.equals(root) && !Files.isDirectory(directory)) {
      createDirectory(getParent(directory));
      Files.createDirectories(directory);
      syncDirectory(getParent(directory));
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  @Override
  public byte @Nullable [] getObject(String name) throws IOException {
    try {
      return Files.readAllBytes(root.resolve(name));
    } catch (NoSuchFileException e) {
      checkRoot();
      return null;
    }
  }

  @Override
  public List<String> listObjects(String directory, int maxCount) throws IOException {
    checkRoot();
    List<String> names = new ArrayList<>();
    collectNames(root.resolve(directory), maxCount, names);
    return names;
  }

  private void collectNames(Path directory, int maxCount, List<String> names) throws IOException {
    List<Path> children;
    try (Stream<Path> entries = Files.list(directory)) {
      children = entries.sorted().toList();
    } catch (NoSuchFileException e) {
      return;
    } catch (UncheckedIOException e) {
      throw new IOException("Cannot list " + directory, e);
    }
    for (int index = 0; index < children.size() && names.size() < maxCount; index++) {
      Path child = children.get(index);
      if (Files.isDirectory(child)) {
        collectNames(child, maxCount, names);
      } else {
        names.add(root.relativize(child).toString());
      }
    }
  }

  @Override
  public void deleteObjects(List<String> names) throws IOException {
    List<Path> files = names.stream().map(root::resolve).toList();
    for (Path file : files) {
      Files.deleteIfExists(file);
    }
    for (Path directory : files.stream().map(DirectoryStore::getParent).distinct().toList()) {
      try {
        if (!directory.equals(root)) {
          Files.deleteIfExists(directory);
        }
      } catch (DirectoryNotEmptyException e) {
        syncDirectory(directory);
      }
    }
  }

  private void checkRoot() throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException("The directory " + root + " does not exist");
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.getParent());
  }
}
