package dev.mailrun.storage.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.mailrun.storage.disk.MemoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateDirectoryTest {
  private static final StateFile.Mark MARK = new StateFile.Mark(1, 2, 3);
  private static final StateFile.Mark OTHER_MARK = new StateFile.Mark(4, 5, 6);

  private final MemoryDisk disk = new MemoryDisk();
  private final StateDirectory directory = new StateDirectory(disk, true, "data");

  @Test
  void fileBelongsToOneNodeOfOneCluster() {
    directory.openFile("a", 1).write(MARK);
    disk.killProcess();

    assertThat(directory.openFile("a", 11).listInitialContents()).isEmpty();
    assertThat(directory.openFile("b", 1).listInitialContents()).isEmpty();
    assertThat(new StateDirectory(disk, false, "copy").openFile("a", 1).listInitialContents())
        .extracting(
            StateFile.Contents::mark,
            StateFile.Contents::isOfSameDirectory,
            StateFile.Contents::isOnOtherDevice)
        .containsExactly(tuple(MARK, false, false));
  }

  @Test
  void copyOfARunningNodeDoesNotOverwriteItsFile() {
    directory.openFile("a", 1).write(MARK);
    directory.openFile("a", 1).write(OTHER_MARK);
    disk.killProcess();

    assertThat(directory.openFile("a", 1).listInitialContents())
        .extracting(
            StateFile.Contents::mark,
            StateFile.Contents::isOfSameDirectory,
            StateFile.Contents::isOnOtherDevice)
        .containsExactly(tuple(MARK, true, true));
  }

  @Test
  void eachDataDirectoryPathHasItsOwnFile() {
    directory.openFile("a", 1).write(MARK);
    disk.killProcess();
    new StateDirectory(disk, true, "copy").openFile("a", 1).write(OTHER_MARK);
    disk.killProcess();

    assertThat(directory.openFile("a", 1).listInitialContents())
        .extracting(StateFile.Contents::mark, StateFile.Contents::isOfSameDirectory)
        .containsExactly(tuple(MARK, true), tuple(OTHER_MARK, false));
  }

  @Test
  void filesOnAReadOnlyVolumeAreReadButConfirmNothing() {
    directory.openFile("a", 1).write(MARK);
    new StateDirectory(disk, true, "copy").openFile("a", 1).write(OTHER_MARK);
    disk.killProcess();
    disk.remountReadOnly();

    assertThat(directory.openFile("a", 1).listInitialContents())
        .extracting(
            StateFile.Contents::mark,
            StateFile.Contents::isOfSameDirectory,
            StateFile.Contents::isOnOtherDevice)
        .containsExactly(tuple(MARK, true, false), tuple(OTHER_MARK, false, false));
  }

  @Test
  void damagedFileIsNoEvidence() {
    directory.openFile("a", 1).write(MARK);
    disk.killProcess();
    disk.flipBit(disk.list("").getFirst(), 20, 0);

    assertThat(directory.openFile("a", 1).listInitialContents()).isEmpty();
  }

  @Test
  void damagedLineageLeavesTheMark() {
    StateFile file = directory.openFile("a", 1);
    file.write(MARK);
    file.writeLineage(ByteString.copyFromUtf8("a longer lineage"));
    file.writeLineage(ByteString.copyFromUtf8("lineage"));
    disk.killProcess();
    assertThat(directory.openFile("a", 1).listInitialContents().getFirst().lineage().toStringUtf8())
        .isEqualTo("lineage");
    disk.killProcess();
    disk.flipBit(disk.list("").getFirst(), 522, 0);

    assertThat(directory.openFile("a", 1).listInitialContents())
        .extracting(StateFile.Contents::mark, StateFile.Contents::lineage)
        .containsExactly(tuple(MARK, ByteString.EMPTY));
  }

  @Test
  void fileThatCannotBeSyncedIsDeleted() {
    StateFile file = directory.openFile("a", 1);
    file.write(MARK);
    disk.failSyncs();
    file.sync();

    assertThat(disk.list("")).isEmpty();
  }

  @Test
  void oldestFilesOfStoppedNodesAreDeleted() {
    for (int nodeId = 1; nodeId <= StateDirectory.MAX_FILE_COUNT; nodeId++) {
      directory.openFile("old", nodeId).write(MARK);
    }
    disk.killProcess();
    directory.openFile("old", 1);
    directory.openFile("new", 1).write(MARK);
    directory.openFile("new", 2).write(MARK);

    assertThat(disk.list(""))
        .hasSize(StateDirectory.MAX_FILE_COUNT + 1)
        .map(name -> name.substring(0, name.indexOf('.')))
        .contains("old-1", "old-3", "new-1", "new-2")
        .doesNotContain("old-2");
  }

  @Test
  void directoryOnTheDataDiskIsRecognized(@TempDir Path root) {
    StateDirectory opened = StateDirectory.open(root.resolve("state/mailrun"), root);

    assertThat(opened.disk()).isNotNull();
    assertThat(opened.isOnOtherDevice()).isFalse();
  }

  @Test
  void unusablePathLeavesTheNodeWithoutAFile(@TempDir Path root) throws IOException {
    Path file = Files.createFile(root.resolve("file"));

    assertThat(StateDirectory.open(file.resolve("mailrun"), root)).isEqualTo(StateDirectory.NONE);
  }
}
