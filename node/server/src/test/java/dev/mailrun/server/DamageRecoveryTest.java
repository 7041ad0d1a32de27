package dev.mailrun.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.storage.StoreSettings;
import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.FailedRead;
import dev.mailrun.storage.disk.FailedReadException;
import dev.mailrun.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A directory stands for an unreadable file: it can be opened, and every read of it fails. */
final class DamageRecoveryTest {
  private final Path root;
  private final Path dataDirectory;
  private final StoreDirectory stores;
  private final DamageRecovery recovery;

  DamageRecoveryTest(@TempDir Path root) {
    this.root = root;
    dataDirectory = root.resolve("data");
    stores = new StoreDirectory(dataDirectory);
    recovery = new DamageRecovery(dataDirectory, List.of(root.resolve("state")));
  }

  @BeforeEach
  void createDataDirectory() throws IOException {
    openOrigin();
    stores.openStore(StoreSettings.DEFAULT).close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storeIsReplacedOnlyIfTheReadThatStoppedTheNodeFailsAgain(boolean failsAgain)
      throws IOException {
    Path file = dataDirectory.resolve("store/probe");
    var _ = failsAgain ? Files.createDirectory(file) : Files.writeString(file, "intact");

    recovery.recordFailure(
        new CorruptionException("cannot read", new IOException(), new FailedRead(file, 0, 6)));
    assertThat(recovery.recoverUnreadableFile(() -> true)).isNull();
    stores.openStore(StoreSettings.DEFAULT).close();

    assertThat(Files.exists(file)).isEqualTo(!failsAgain);
    assertThat(stores.listCorruptStores()).hasSize(failsAgain ? 1 : 0);
    assertThat(dataDirectory.resolve("UNREADABLE")).doesNotExist();
  }

  @Test
  void storeIsKeptIfOtherReplicasHaveFailedSinceTheNodeStoppedForIt() throws IOException {
    Path file = Files.createDirectory(dataDirectory.resolve("store/probe"));
    recovery.recordFailure(
        new CorruptionException("cannot read", new IOException(), new FailedRead(file, 0, 6)));

    assertThat(recovery.recoverUnreadableFile(() -> false)).isNotNull();
    stores.openStore(StoreSettings.DEFAULT).close();

    assertThat(stores.listCorruptStores()).isEmpty();
  }

  @Test
  void unreadableStoreIsKeptUnlessOtherReplicasAreIntact() throws IOException {
    Path file = recordUnreadableFile("data/store/probe");

    FailedReadException failure = recovery.recoverUnreadableFile(() -> false);

    try (ArchiveStore store = stores.openStore(StoreSettings.DEFAULT)) {
      assertThat(stores.listCorruptStores()).isEmpty();
      store.reportFailedRead(requireNonNull(failure));
      assertThat(store.findDamage()).hasMessageContaining("probe");
      Files.delete(file);
      Files.writeString(file, "intact");
      assertThat(store.findDamage()).isNull();
    }
  }

  @Test
  void unreadableStoreIsReplacedOnceOtherReplicasAreIntact() throws IOException {
    recordUnreadableFile("data/store/probe");
    assertThat(recovery.recoverUnreadableFile(() -> false)).isNotNull();

    assertThat(recovery.recoverUnreadableFile(() -> true)).isNull();
    stores.openStore(StoreSettings.DEFAULT).close();

    assertThat(stores.listCorruptStores().getFirst().resolve("probe")).exists();
  }

  @ParameterizedTest
  @CsvSource({
    "data/wal/probe, true, true",
    "data/wal/probe, false, false",
    "state/probe, true, true",
    "other/probe, true, false"
  })
  void discardedFileMakesTheDirectorySuspect(String path, boolean isRedundant, boolean isDiscarded)
      throws IOException {
    Path file = recordUnreadableFile(path);

    assertThat(recovery.recoverUnreadableFile(() -> isRedundant)).isNull();

    assertThat(Files.notExists(file)).isEqualTo(isDiscarded);
    assertThat(openOrigin().isCopy()).isEqualTo(isDiscarded);
  }

  private Path recordUnreadableFile(String path) throws IOException {
    Path file = Files.createDirectories(root.resolve(path));
    recovery.recordFailure(
        new FailedReadException("cannot read", new IOException(), new FailedRead(file, 0, 6)));
    return file;
  }

  private DataDirectory.Origin openOrigin() throws IOException {
    Files.createDirectories(dataDirectory.resolve("wal"));
    try (var directory = DataDirectory.open(new FileSystemDisk(dataDirectory))) {
      DataDirectory.Origin origin = directory.getOrigin();
      directory.acceptOrigin();
      return origin;
    }
  }
}
