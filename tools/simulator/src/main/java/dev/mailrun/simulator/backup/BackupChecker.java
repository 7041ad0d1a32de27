package dev.mailrun.simulator.backup;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.restore.BackupExporter;
import dev.mailrun.engine.restore.RunRowReader;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.BackupChunk;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.ReplicaRecord;
import dev.mailrun.server.backup.BackupName;
import dev.mailrun.server.backup.BackupRepository;
import dev.mailrun.server.backup.BackupSettings;
import dev.mailrun.server.backup.RangeReader;
import dev.mailrun.server.backup.StoredBackup;
import dev.mailrun.server.backup.format.PartitionCut;
import dev.mailrun.server.partition.StoredPartition;
import dev.mailrun.server.partition.format.ChangeRow;
import dev.mailrun.server.partition.format.DependencyMetadata;
import dev.mailrun.simulator.history.Violation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * Checks each backup when it is published, and the oldest one after each deletion. Its chain must
 * yield exactly the rows that a full export of the leaders' snapshots has.
 */
public final class BackupChecker {
  private record Checkpoint(SlotRange slots, ByteString metadata) {}

  private final BackupRepository repository;
  private final BackupSettings.Limits limits;
  private final LongSupplier oldestRetainedTime;
  private final BiConsumer<StoredBackup, List<RunRow>> publicationListener;
  private final Map<Checkpoint, Set<RunRow>> rowsByCheckpoint = new HashMap<>();
  private final Set<String> publishedExportIds = new HashSet<>();
  private final Set<BackupName> checkedNames = new LinkedHashSet<>();

  public BackupChecker(
      SimulatedObjectStore store,
      BackupSettings.Limits limits,
      LongSupplier oldestRetainedTime,
      BiConsumer<StoredBackup, List<RunRow>> publicationListener) {
    this.repository = new BackupRepository(store.createHealthyView());
    this.limits = limits;
    this.oldestRetainedTime = oldestRetainedTime;
    this.publicationListener = publicationListener;
    store.setListeners(this::onWrite, this::checkPruning);
  }

  /** Exports the partitions of a snapshot that is restricted to {@code slotRanges}. */
  public void recordSnapshot(KeyValueReader snapshot, List<SlotRange> slotRanges) {
    for (ReplicaRecord replica : Records.readReplicas(snapshot).values()) {
      if (replica.hasState()
          && slotRanges.contains(Records.decodeSlots(replica.getState().getSlots()))) {
        rowsByCheckpoint.computeIfAbsent(
            new Checkpoint(
                Records.decodeSlots(replica.getState().getSlots()),
                replica.getState().getMetadata()),
            checkpoint -> exportRows(snapshot, checkpoint));
      }
    }
  }

  private static Set<RunRow> exportRows(KeyValueReader snapshot, Checkpoint checkpoint) {
    var reader = new RunRowReader(snapshot, List.of(checkpoint.slots()));
    BackupExporter exporter =
        new StoredPartition(checkpoint.slots(), checkpoint.metadata()).createBackupExporter();
    Set<RunRow> rows = new HashSet<>();
    for (BackupChunk chunk = reader.readChunk();
        chunk.getRowsCount() > 0;
        chunk = reader.readChunk()) {
      rows.addAll(exporter.exportChunk(chunk).getRowsList());
    }
    return rows;
  }

  public List<BackupName> listRestorable() {
    try {
      return repository.listRestorable();
    } catch (IOException e) {
      throw new Violation("backup", "a listing failed", e);
    }
  }

  /** Returns the exports in the manifests that have been written, also in partial ones. */
  public Set<String> listPublishedExportIds() {
    return publishedExportIds;
  }

  private void checkPruning() {
    List<BackupName> names = listRestorable();
    for (BackupName name : checkedNames) {
      if (!names.contains(name)
          && (names.isEmpty() || name.windowEnd() >= oldestRetainedTime.getAsLong())) {
        throw new Violation("backup", name + " was pruned too early");
      }
    }
    names.stream().limit(1).forEach(this::checkBackup);
  }

  private void onWrite(String objectName) {
    BackupName written = BackupName.parse(objectName);
    if (written != null) {
      try {
        publishedExportIds.add(new StoredBackup(repository, written).getManifest().getExportId());
      } catch (IOException e) {
        throw new Violation("backup", written + " cannot be read", e);
      }
      listRestorable().stream().filter(checkedNames::add).forEach(this::checkBackup);
    }
  }

  /** Returns the rows of the backup. */
  public List<RunRow> checkBackup(BackupName name) {
    try {
      var backup = new StoredBackup(repository, name);
      List<RunRow> rows = new ArrayList<>();
      for (SlotRange range : backup.listRanges(limits)) {
        RangeReader reader = backup.openRange(range);
        for (List<RunRow> read; (read = reader.readRows()) != null; ) {
          rows.addAll(read);
        }
      }
      compareRows(backup, rows);
      publicationListener.accept(backup, rows);
      return rows;
    } catch (IOException e) {
      throw new Violation("backup", name + " is listed, but cannot be read", e);
    }
  }

  private void compareRows(StoredBackup backup, List<RunRow> rows) {
    Set<RunRow> expected = new HashSet<>();
    for (PartitionCut cut : backup.getManifest().getPartitionsList()) {
      Set<RunRow> exported = rowsByCheckpoint.get(new Checkpoint(getSlots(cut), cut.getMetadata()));
      if (exported == null) {
        throw new Violation("backup", "no snapshot has the metadata of " + getSlots(cut));
      }
      expected.addAll(exported);
    }
    for (RunRow row : rows) {
      if (!expected.remove(row)) {
        throw new Violation("backup", backup.getName() + " has an obsolete " + describeRow(row));
      }
    }
    if (!expected.isEmpty()) {
      throw new Violation(
          "backup", backup.getName() + " lacks the " + describeRow(expected.iterator().next()));
    }
  }

  /** No partition may have applied a delivery or an answer from beyond the cut of another. */
  public static void checkDependencies(StoredBackup backup) {
    List<PartitionCut> cuts = backup.getManifest().getPartitionsList();
    for (PartitionCut cut : cuts) {
      DependencyMetadata metadata = Records.parse(DependencyMetadata.parser(), cut.getMetadata());
      for (int index = 0; index < metadata.getDependencySlotsCount(); index++) {
        int slot = metadata.getDependencySlots(index);
        PartitionCut other =
            cuts.stream().filter(each -> getSlots(each).contains(slot)).findFirst().orElseThrow();
        if (Records.parse(DependencyMetadata.parser(), other.getMetadata()).getPosition()
            < metadata.getDependencyPositions(index)) {
          throw new Violation(
              "backup",
              "in %s, %s depends on a later state of slot %d"
                  .formatted(backup.getName(), getSlots(cut), slot));
        }
      }
    }
  }

  public static boolean hasJournalRowBefore(KeyValueReader store, long logTime) {
    try (KeyValueReader.Cursor cursor =
        store.openCursor(Table.BACKUP_CHANGES, Slots.encodeKeyPrefix(Slots.COUNT))) {
      for (boolean found = cursor.seek(Slots.encodeKeyPrefix(0)); found; found = cursor.next()) {
        ChangeRow row = Records.parse(ChangeRow.parser(), ByteString.copyFrom(cursor.getValue()));
        if (row.getLogTimesList().getLast() < logTime) {
          return true;
        }
      }
      return false;
    }
  }

  private static SlotRange getSlots(PartitionCut cut) {
    return new SlotRange(cut.getFirstSlot(), cut.getEndSlot());
  }

  private static String describeRow(RunRow row) {
    return "row of kind " + row.getItemKind() + " of " + row.getRunId();
  }
}
