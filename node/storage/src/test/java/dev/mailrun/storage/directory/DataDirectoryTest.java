package dev.mailrun.storage.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mailrun.storage.ChildProcess;
import dev.mailrun.storage.directory.DataDirectory.Origin;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.FileSystemDisk;
import dev.mailrun.storage.disk.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  private static final ByteString OLD_VALUE = ByteString.copyFromUtf8("old".repeat(500));
  private static final ByteString NEW_VALUE = ByteString.copyFromUtf8("new".repeat(400));

  private final MemoryDisk disk = new MemoryDisk();

  @Test
  void movedDirectoryIsOriginalAndCopiedDirectoryIsNot(@TempDir Path root) throws IOException {
    assertThat(detectOrigin(new FileSystemDisk(root.resolve("first")))).isEqualTo(Origin.NEW);
    Path moved = Files.move(root.resolve("first"), root.resolve("moved"));
    assertThat(detectOrigin(new FileSystemDisk(moved))).isEqualTo(Origin.ORIGINAL);

    Path copy = root.resolve("copy");
    for (String path : List.of("", "lock", "metadata", "metadata/format")) {
      Files.copy(moved.resolve(path), copy.resolve(path), StandardCopyOption.COPY_ATTRIBUTES);
    }
    assertThat(detectOrigin(new FileSystemDisk(copy))).isEqualTo(Origin.COPY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp -a backup/. node",
        "cp -R backup/. node",
        "tar -C backup -cf - . | tar -C node -xf -",
        // What rsync does: it replaces only the files that differ.
        "for f in lock metadata/format metadata/map; do cmp -s backup/$f node/$f"
            + " || { cp -p backup/$f node/new && mv node/new node/$f; }; done"
      })
  void filesRestoredOverTheDirectoryAreACopy(String restoreCommand, @TempDir Path root)
      throws Exception {
    var realDisk = new FileSystemDisk(root.resolve("node"));
    try (DataDirectory directory = DataDirectory.open(realDisk)) {
      directory.write("map", OLD_VALUE);
      // File times can be as coarse as the kernel's tick.
      runShell(root, "cp -a node backup && sleep 0.03");
      directory.write("map", NEW_VALUE);
      directory.touch();
    }
    assertThat(detectOrigin(realDisk)).isEqualTo(Origin.ORIGINAL);

    runShell(root, restoreCommand);
    try (DataDirectory directory = DataDirectory.open(realDisk)) {
      assertThat(directory.read("map")).isEqualTo(OLD_VALUE);
      assertThat(directory.getOrigin()).isEqualTo(Origin.COPY);
      directory.touch();
    }
    try (DataDirectory directory = DataDirectory.open(realDisk)) {
      assertThat(directory.getOrigin()).as("before the copy is accepted").isEqualTo(Origin.COPY);
      directory.acceptOrigin();
    }
    assertThat(detectOrigin(realDisk)).isEqualTo(Origin.ORIGINAL);
  }

  @Test
  void newDirectoryIsAccessibleOnlyToItsOwner(@TempDir Path root) throws IOException {
    detectOrigin(new FileSystemDisk(root.resolve("node")));
    assertThat(Files.getPosixFilePermissions(root.resolve("node")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void copyIsReportedUntilAccepted() {
    detectOrigin(disk);
    MemoryDisk copy = disk.copyFiles();
    assertThat(detectOrigin(copy)).isEqualTo(Origin.COPY);
    try (DataDirectory directory = DataDirectory.open(copy)) {
      assertThat(directory.getOrigin()).isEqualTo(Origin.COPY);
      directory.acceptOrigin();
    }
    assertThat(detectOrigin(copy)).isEqualTo(Origin.ORIGINAL);
  }

  @Test
  void damagedOrMissingFormatFileCountsAsCopy() {
    try (DataDirectory directory = DataDirectory.open(disk)) {
      directory.write("identity", OLD_VALUE);
    }
    disk.flipBit("metadata/format", 9, 0);
    assertThat(detectOrigin(disk)).isEqualTo(Origin.COPY);
    disk.delete("metadata/format");
    assertThat(detectOrigin(disk)).isEqualTo(Origin.COPY);
  }

  @Test
  void secondProcessIsRefusedUntilTheFirstIsKilled(@TempDir Path root) throws Exception {
    try (ChildProcess _ = ChildProcess.start(LockHolder.class, root)) {
      assertThatThrownBy(() -> DataDirectory.open(new FileSystemDisk(root)))
          .hasMessage("data directory %s is locked by another process", root);
    }
    assertThat(detectOrigin(new FileSystemDisk(root))).isEqualTo(Origin.ORIGINAL);
  }

  @Test
  void newerFormatIsRefused() {
    try (DataDirectory directory = DataDirectory.open(disk)) {
      directory.write("format", ByteString.fromHex("00000004"));
    }
    assertThatThrownBy(() -> DataDirectory.open(disk)).hasMessageContaining("format version 4");
  }

  @Test
  void damagedFileIsCorruptionAndMissingFileIsNull() {
    DataDirectory directory = DataDirectory.open(disk);
    directory.write("map", OLD_VALUE);
    disk.flipBit("metadata/map", 700, 1);
    assertThatThrownBy(() -> directory.read("map")).isInstanceOf(CorruptionException.class);
    disk.truncate("metadata/map", 0);
    assertThatThrownBy(() -> directory.read("map")).isInstanceOf(CorruptionException.class);
    directory.delete("map");
    assertThat(directory.read("map")).isNull();
  }

  @Property
  void powerLossLeavesTheOldOrNewValueAndNeverLooksLikeCopy(
      @ForAll long seed, @ForAll @IntRange(max = 24) int operationCount) {
    MemoryDisk failingDisk = new MemoryDisk();
    failingDisk.failAfter(operationCount);
    ByteString confirmed = null;
    ByteString attempted = null;
    try {
      DataDirectory directory = DataDirectory.open(failingDisk);
      for (ByteString value : List.of(OLD_VALUE, NEW_VALUE)) {
        attempted = value;
        directory.write("map", value);
        confirmed = value;
      }
    } catch (UncheckedIOException e) {
      assertThat(e).hasMessageContaining("injected");
    }
    failingDisk.losePower(new SplittableRandom(seed));
    DataDirectory directory = DataDirectory.open(failingDisk);
    assertThat(directory.getOrigin()).isNotEqualTo(Origin.COPY);
    assertThat(directory.read("map")).isIn(confirmed, attempted);
  }

  private static void runShell(Path directory, String command) throws Exception {
    Process shell = new ProcessBuilder("sh", "-c", command).directory(directory.toFile()).start();
    assertThat(shell.waitFor()).as(command).isZero();
  }

  private static Origin detectOrigin(Disk disk) {
    try (DataDirectory directory = DataDirectory.open(disk)) {
      return directory.getOrigin();
    }
  }

  static final class LockHolder {
    public static void main(String[] args) throws IOException {
      try (DataDirectory _ = DataDirectory.open(new FileSystemDisk(Path.of(args[0])))) {
        ChildProcess.signalReady();
        ChildProcess.waitForParentExit();
      }
    }
  }
}
