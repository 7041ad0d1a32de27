package dev.mailrun.server.backup;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.server.backup.format.Layer;
import dev.mailrun.server.backup.format.Manifest;
import dev.mailrun.server.backup.format.PartitionCut;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A complete backup in a repository. It is thread-safe. */
public final class StoredBackup {
  /** Enough ranges for the nodes of a restore to share. */
  private static final int RANGE_COUNT = 256;

  private static final long MAX_RANGE_WEIGHT = 1 << 30;

  /** The layers of one partition in one backup of the chain. */
  record Link(BackupName name, String exportId, int partitionSlot, List<Layer> layers) {}

  private final BackupRepository repository;
  private final BackupName name;
  private final Manifest manifest;
  private @Nullable List<Link> chain;

  /** Reads the manifest of {@code name}. */
  public StoredBackup(BackupRepository repository, BackupName name) throws IOException {
    this.repository = repository;
    this.name = name;
    manifest = repository.readManifest(name);
  }

  public BackupName getName() {
    return name;
  }

  public Manifest getManifest() {
    return manifest;
  }

  /**
   * Divides all slots into the ranges that a restore loads one by one. A range is several bases
   * large, since it reads whole ones. Its increments are bounded, since their keys stay in memory.
   */
  public List<SlotRange> listRanges(BackupSettings.Limits limits) {
    long totalWeight =
        manifest.getPartitionsList().stream()
            .flatMap(cut -> cut.getBaseWeightsList().stream())
            .mapToLong(Long::longValue)
            .sum();
    long maxIncrementWeight = 2 * limits.baseBytes();
    long maxBaseWeight =
        Math.clamp(totalWeight / RANGE_COUNT, 4 * limits.baseBytes(), MAX_RANGE_WEIGHT);
    List<SlotRange> ranges = new ArrayList<>();
    for (PartitionCut cut : manifest.getPartitionsList()) {
      int firstSlot = cut.getFirstSlot();
      long baseWeight = 0;
      long incrementWeight = 0;
      for (int slot = firstSlot; slot < cut.getEndSlot(); slot++) {
        baseWeight += cut.getBaseWeights(slot - cut.getFirstSlot());
        incrementWeight += cut.getIncrementWeights(slot - cut.getFirstSlot());
        if (baseWeight >= maxBaseWeight
            || incrementWeight >= maxIncrementWeight
            || slot + 1 == cut.getEndSlot()) {
          ranges.add(new SlotRange(firstSlot, slot + 1));
          firstSlot = slot + 1;
          baseWeight = 0;
          incrementWeight = 0;
        }
      }
    }
    return ranges;
  }

  /** Opens one of {@link #listRanges}. The first call reads all manifests of the chain. */
  public RangeReader openRange(SlotRange range) throws IOException {
    if (manifest.getStateMachineVersion() > PartitionEngine.STATE_MACHINE_VERSION) {
      throw new IOException(
          "Backup %s has state machine version %d, but this release supports only %d"
              .formatted(
                  name.id(),
                  manifest.getStateMachineVersion(),
                  PartitionEngine.STATE_MACHINE_VERSION));
    }
    PartitionCut cut =
        manifest.getPartitionsList().stream()
            .filter(partition -> PartitionExport.getSlots(partition).contains(range.firstSlot()))
            .findFirst()
            .orElseThrow();
    return new RangeReader(repository, cut, range, loadChain());
  }

  /** Returns the links from the newest to the oldest. */
  synchronized List<Link> loadChain() throws IOException {
    if (chain != null) {
      return chain;
    }
    List<Link> links = new ArrayList<>();
    BackupName current = name;
    for (Manifest read = manifest; ; read = repository.readManifest(current)) {
      for (PartitionCut cut : read.getPartitionsList()) {
        if (cut.getLayersCount() > 0) {
          links.add(new Link(current, read.getExportId(), cut.getFirstSlot(), cut.getLayersList()));
        }
      }
      if (current.getSequence() <= name.firstSequence()) {
        chain = links;
        return links;
      }
      BackupName parent = BackupName.parse(read.getParentName());
      if (parent == null || parent.getSequence() != current.getSequence() - 1) {
        throw new DamagedBackupException(current.toObjectName(), "does not name its parent");
      }
      current = parent;
    }
  }
}
