package dev.mailrun.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MountEntryTest {
  @ParameterizedTest
  @CsvSource({
    "/data2, overlay, overlay",
    "/data, xfs, /dev/second",
    "/data/node, xfs, /dev/second",
    "/data/my disk/node, zfs, tank/my data"
  })
  void pathBelongsToTheLastMountOfItsLongestPrefix(String path, String type, String source)
      throws IOException {
    List<String> lines =
        List.of(
            "overlay / overlay rw 0 0",
            "/dev/first /data ext4 rw 0 0",
            "/dev/second /data xfs rw 0 0",
            "tank/my\\040data /data/my\\040disk zfs rw 0 0");

    assertThat(MountEntry.findMount(path, lines)).isEqualTo(new MountEntry(type, source));
  }

  @Test
  void mountEqualsTheFileStoreOfTheJdk(@TempDir Path directory) throws IOException {
    FileStore store = Files.getFileStore(directory);

    assertThat(MountEntry.findMount(directory))
        .isEqualTo(new MountEntry(store.type(), store.name()));
  }
}
