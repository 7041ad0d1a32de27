package dev.mailrun.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.server.backup.format.Manifest;
import dev.mailrun.server.objectstore.DirectoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BackupRepositoryTest {
  private static final String CLUSTER_ID = "first";
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  @TempDir private Path directory;
  private BackupRepository repository;

  @BeforeEach
  void createRepository() {
    repository = new BackupRepository(new DirectoryStore(directory, 0));
  }

  @Test
  void pruningKeepsTheChainsOfRetainedBackupsAndOtherClusters() throws IOException {
    writeBackup("second", 1, 1, true);
    long[] firstSequences = {1, 1, 3, 3, 3, 6};
    for (int index = 0; index < firstSequences.length; index++) {
      writeBackup(CLUSTER_ID, index + 1, firstSequences[index], true);
    }

    repository.pruneBackups(CLUSTER_ID, INTERVAL, INTERVAL);

    assertThat(listSequences()).containsExactly(3L, 4L, 5L, 6L, 1L);
    assertThat(directory.resolve("data/" + CLUSTER_ID).toFile().list()).hasSize(4);
  }

  @Test
  void newestCompleteBackupOutlivesTheRetention() throws IOException {
    writeBackup(CLUSTER_ID, 1, 1, true);
    writeBackup(CLUSTER_ID, 2, 2, true);
    writeBackup(CLUSTER_ID, 3, 2, true);
    writeBackup(CLUSTER_ID, 4, 4, false);

    repository.pruneBackups(CLUSTER_ID, Duration.ZERO, INTERVAL);

    assertThat(listSequences()).containsExactly(2L, 3L);
    assertThat(repository.listManifests(CLUSTER_ID)).hasSize(3);
  }

  @Test
  void backupThatRemainsOnlyForItsIncrementsIsNotListed() throws IOException {
    writeBackup(CLUSTER_ID, 1, 1, true);
    writeBackup(CLUSTER_ID, 2, 1, true);
    writeBackup(CLUSTER_ID, 3, 2, true);

    repository.pruneBackups(CLUSTER_ID, Duration.ZERO, INTERVAL);

    assertThat(listSequences()).containsExactly(3L);
    assertThat(repository.listManifests(CLUSTER_ID)).hasSize(2);
  }

  @Test
  void backupThatNeedsAMissingManifestOrADamagedBackupIsNotListed() throws IOException {
    for (long sequence : new long[] {1, 2, 4}) {
      writeBackup(CLUSTER_ID, sequence, 1, true);
    }
    assertThat(listSequences()).containsExactly(1L, 2L);

    repository.recordDamage(CLUSTER_ID, 2, new DamagedBackupException("data/a", "is missing"));
    repository.pruneBackups(CLUSTER_ID, Duration.ZERO, INTERVAL);
    assertThat(listSequences()).containsExactly(1L);

    writeBackup(CLUSTER_ID, 5, 5, true);
    repository.pruneBackups(CLUSTER_ID, Duration.ZERO, INTERVAL);
    assertThat(directory.resolve("manifests/" + CLUSTER_ID).toFile().list()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void backupAfterAMissingManifestIsListedAsDamagedAndNamesIt(boolean hasFirstManifest)
      throws IOException {
    if (hasFirstManifest) {
      writeBackup(CLUSTER_ID, 1, 1, true);
    }
    var missing = new BackupName(CLUSTER_ID, BackupName.createId(2, 0), 2_000, 2_000, 1, true);
    var newest = new BackupName(CLUSTER_ID, BackupName.createId(3, 0), 3_000, 3_000, 1, true);
    repository.writeManifest(
        newest, Manifest.newBuilder().setParentName(missing.toObjectName()).build());

    assertThat(repository.readCatalog().damaged()).containsExactly(newest);
    assertThatThrownBy(() -> repository.findBackup(newest.id()))
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining(missing.toObjectName() + " is missing");
  }

  @Test
  void recordedDamageEndsOnceTheObjectIsIntact() throws IOException {
    writeBackup(CLUSTER_ID, 1, 1, true);
    BackupName name = repository.listRestorable().getFirst();
    repository.recordDamage(CLUSTER_ID, 1, new DamagedBackupException("data/a", "is missing"));
    repository.clearResolvedDamage(CLUSTER_ID, repository.readListing(CLUSTER_ID));
    assertThat(listSequences()).isEmpty();
    assertThatThrownBy(() -> repository.findBackup(name.id()))
        .hasMessageContaining("data/a is missing");

    repository.writeChunk("data/a", new WriteBatch());

    assertThat(repository.findBackup(name.id())).contains(name);
    repository.clearResolvedDamage(CLUSTER_ID, repository.readListing(CLUSTER_ID));
    assertThat(listSequences()).containsExactly(1L);
  }

  @Test
  void holdKeepsAChainForAnHourOfBackupsAfterItsLastRenewal() throws IOException {
    writeBackup(CLUSTER_ID, 1, 1, true);
    writeBackup(CLUSTER_ID, 2, 1, true);
    BackupName restored = repository.listRestorable().getLast();
    repository.writeHold(restored);
    writeAndPruneAtMinute(3, 50);
    repository.writeHold(restored);
    writeAndPruneAtMinute(4, 100);
    assertThat(listSequences()).containsExactly(1L, 2L, 3L, 4L);

    writeAndPruneAtMinute(5, 120);

    assertThat(listSequences()).containsExactly(5L);
    assertThat(new DirectoryStore(directory, 0).listObjects("holds", 10)).isEmpty();
  }

  private void writeAndPruneAtMinute(long sequence, int minute) throws IOException {
    long time = Duration.ofMinutes(minute).toMillis();
    repository.writeManifest(
        new BackupName(CLUSTER_ID, BackupName.createId(sequence, 0), time, time, sequence, true),
        Manifest.getDefaultInstance());
    repository.pruneBackups(CLUSTER_ID, Duration.ZERO, Duration.ofHours(1));
  }

  @Test
  void intactObjectUnderAnotherNameIsCorrupt() throws IOException {
    repository.writeChunk("data/a", new WriteBatch());
    Files.copy(directory.resolve("data/a"), directory.resolve("data/b"));

    assertThat(repository.readChunk("data/a").getMutations()).isEmpty();
    assertThatThrownBy(() -> repository.readChunk("data/b"))
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining("data/b is corrupt");
  }

  @Test
  void nodeWithAnotherLocationIsRefused() throws IOException {
    String backupId = BackupName.createId(1, 7);
    repository.writeMarker(CLUSTER_ID, backupId);
    var other = new BackupRepository(new DirectoryStore(directory.resolve("data"), 0));

    repository.checkMarker(CLUSTER_ID, backupId);
    assertThatThrownBy(() -> other.checkMarker(CLUSTER_ID, backupId))
        .hasMessageContaining("lacks the objects of the coordinating node");
  }

  private void writeAndPrune(long sequence, long firstSequence, long time) throws IOException {
    String id = BackupName.createId(sequence, -sequence);
    repository.writeMarker(CLUSTER_ID, id);
    repository.writeManifest(
        new BackupName(CLUSTER_ID, id, time, time, firstSequence, true),
        Manifest.getDefaultInstance());
    repository.pruneBackups(CLUSTER_ID, Duration.ofSeconds(10), INTERVAL);
  }

  @Test
  void forwardJumpOfClusterTimeKeepsTheLastBackupBeforeIt() throws IOException {
    writeAndPrune(1, 1, 1_000);
    writeAndPrune(2, 1, 2_000);
    writeAndPrune(3, 2, 1_000_000);

    assertThat(listSequences()).contains(2L);
  }

  @Test
  void pruningResumesAfterATimeCorrection() throws IOException {
    writeAndPrune(1, 1, 1_000_000);
    for (int sequence = 2; sequence <= 40; sequence++) {
      writeAndPrune(sequence, sequence, sequence * 1_000L);
    }

    assertThat(listSequences()).hasSizeLessThanOrEqualTo(12);
  }

  private void writeBackup(String clusterId, long sequence, long firstSequence, boolean isComplete)
      throws IOException {
    String id = BackupName.createId(sequence, -sequence);
    repository.writeMarker(clusterId, id);
    repository.writeManifest(
        new BackupName(
            clusterId, id, sequence * 1_000, sequence * 1_000, firstSequence, isComplete),
        Manifest.getDefaultInstance());
  }

  private List<Long> listSequences() throws IOException {
    return repository.listRestorable().stream().map(BackupName::getSequence).toList();
  }
}
