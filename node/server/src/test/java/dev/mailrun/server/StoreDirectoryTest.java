package dev.mailrun.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.storage.StoreSettings;
import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.FailedRead;
import dev.mailrun.storage.disk.FailedReadException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StoreDirectoryTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storeIsReplacedOnlyIfTheReadThatStoppedTheNodeFailsAgain(
      boolean failsAgain, @TempDir Path directory) throws IOException {
    var stores = new StoreDirectory(directory);
    stores.openStore(StoreSettings.DEFAULT).close();
    Path file = directory.resolve("store/probe");
    // A directory can be opened, and every read of it fails.
    var _ = failsAgain ? Files.createDirectory(file) : Files.writeString(file, "intact");

    stores.recordFailure(
        new CorruptionException("cannot read", new IOException(), new FailedRead(file, 0, 6)));
    stores.openStore(StoreSettings.DEFAULT).close();

    assertThat(Files.exists(file)).isEqualTo(!failsAgain);
    assertThat(directory.toFile().list()).hasSize(failsAgain ? 2 : 1);
    assertThat(directory.resolve("store/UNREADABLE")).doesNotExist();
  }

  @Test
  void unreadableStoreIsKeptUnlessOtherReplicasWereFit(@TempDir Path directory) throws IOException {
    var stores = new StoreDirectory(directory);
    stores.openStore(StoreSettings.DEFAULT).close();
    Path file = Files.createDirectory(directory.resolve("store/probe"));

    stores.recordFailure(
        new FailedReadException("cannot read", new IOException(), new FailedRead(file, 0, 6)));

    try (ArchiveStore store = stores.openStore(StoreSettings.DEFAULT)) {
      assertThat(directory.toFile().list()).containsExactly("store");
      assertThat(store.findDamage()).hasMessageContaining("probe");
      Files.delete(file);
      Files.writeString(file, "intact");
      assertThat(store.findDamage()).isNull();
    }
  }
}
