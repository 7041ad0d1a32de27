package dev.mailrun.verification.faults;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Changes the data directory of a node that is not running. */
final class DiskFaults {
  /** The files by whose identity a node recognizes that its directory was copied. */
  private static final List<String> IDENTITY_FILES = List.of("lock", "metadata/format");

  private static final int CORRUPTED_BYTES_PER_FILE = 32;

  private DiskFaults() {}

  /** Deletes {@code directory}, or with {@code keepsIdentity} all of it but those files. */
  static void deleteFiles(Path directory, boolean keepsIdentity) throws IOException {
    for (Path path : listPaths(directory).reversed()) {
      boolean identifies =
          IDENTITY_FILES.stream().anyMatch(file -> directory.resolve(file).startsWith(path));
      if (!(keepsIdentity && identifies)) {
        Files.delete(path);
      }
    }
  }

  /** Copies the files that {@code target} lacks. */
  static void copyFiles(Path source, Path target) throws IOException {
    for (Path path : listPaths(source)) {
      Path copy = target.resolve(source.relativize(path));
      if (Files.notExists(copy)) {
        Files.copy(path, copy);
      }
    }
  }

  /** Returns the subdirectories of a data directory. */
  static List<Path> listParts(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children.filter(Files::isDirectory).sorted().toList();
    }
  }

  /**
   * Inverts some bytes of every file under {@code directory}. Offsets are log-uniform, so that they
   * also hit the used start of a preallocated file.
   */
  static void corruptFiles(Path directory, RandomGenerator random) throws IOException {
    for (Path path : listPaths(directory)) {
      if (Files.isRegularFile(path) && Files.size(path) > 0) {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
          for (int count = 0; count < CORRUPTED_BYTES_PER_FILE; count++) {
            invertByte(file, (long) Math.pow((double) file.length(), random.nextDouble()) - 1);
          }
        }
      }
    }
  }

  private static void invertByte(RandomAccessFile file, long offset) throws IOException {
    file.seek(offset);
    int value = file.read();
    file.seek(offset);
    file.write(~value);
  }

  private static List<Path> listPaths(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.toList();
    }
  }
}
