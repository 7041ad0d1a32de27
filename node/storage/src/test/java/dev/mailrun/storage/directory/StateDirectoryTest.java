package dev.mailrun.storage.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.storage.disk.MemoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateDirectoryTest {
  private static final StateFile.Mark MARK = new StateFile.Mark(1, 2, 3);

  private final MemoryDisk disk = new MemoryDisk();
  private final StateDirectory directory = new StateDirectory(disk, true, "data");

  @Test
  void fileBelongsToOneNodeOfOneCluster() {
    directory.openFile("a", 1).write(MARK);
    disk.killProcess();

    assertThat(directory.openFile("a", 2).getInitialContents()).isNull();
    assertThat(directory.openFile("b", 1).getInitialContents()).isNull();
    assertThat(new StateDirectory(disk, false, "copy").openFile("a", 1).getInitialContents())
        .isEqualTo(new StateFile.Contents(MARK, false, false));
  }

  @Test
  void copyOfARunningNodeDoesNotOverwriteItsFile() {
    directory.openFile("a", 1).write(MARK);
    directory.openFile("a", 1).write(new StateFile.Mark(4, 5, 6));
    disk.killProcess();

    assertThat(directory.openFile("a", 1).getInitialContents())
        .isEqualTo(new StateFile.Contents(MARK, true, true));
  }

  @Test
  void damagedFileIsNoEvidence() {
    directory.openFile("a", 1).write(MARK);
    disk.killProcess();
    disk.flipBit("a-1.mark", 20, 0);

    assertThat(directory.openFile("a", 1).getInitialContents()).isNull();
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
        .contains("old-1.mark", "old-3.mark", "new-1.mark", "new-2.mark")
        .doesNotContain("old-2.mark");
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
