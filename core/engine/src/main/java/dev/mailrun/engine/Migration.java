package dev.mailrun.engine;

import dev.mailrun.engine.build.BuildLedger;
import dev.mailrun.engine.cache.RunCache;
import dev.mailrun.engine.context.DeliveryRules;
import dev.mailrun.engine.context.EarlierLogRules;
import dev.mailrun.engine.context.RunUpgrader;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.outbox.DeliveryFence;
import dev.mailrun.engine.restore.Restore;
import dev.mailrun.engine.time.LogClock;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.SlotRange;

/**
 * Opens the parts of a partition that depend on its state machine version. The defaults have the
 * present rules, and the migration module overrides them for the logs and runs of earlier releases.
 *
 * <p>At the entry that switches the version, the engine writes its metadata, converts it, and opens
 * the parts again. The commands of that entry already have the new version.
 */
public interface Migration {
  /** Supports only partitions that have had the present version from their first entry. */
  Migration NONE = new Migration() {};

  /** Returns the lowest state machine version whose entries this object can apply. */
  default int getMinVersion() {
    return PartitionEngine.STATE_MACHINE_VERSION;
  }

  default PartitionClock openClock(PartitionMetadata stored) {
    return new LogClock(stored);
  }

  default DeliveryRules openDeliveries(PartitionMetadata stored) {
    return new DeliveryFence(stored);
  }

  default Restore openRestore(SlotRange slots, RunCache cache, PartitionMetadata stored) {
    return new Restore(slots, cache, stored);
  }

  default BuildLedger openBuilds(PartitionMetadata stored) {
    return new BuildLedger(stored);
  }

  default EarlierLogRules openRules(PartitionMetadata stored) {
    return EarlierLogRules.NONE;
  }

  default RunUpgrader openUpgrader(PartitionMetadata stored) {
    return RunUpgrader.NONE;
  }

  /** Returns the clock that advances to the first entry of {@code version}. */
  default PartitionClock switchClock(PartitionClock previous, int version) {
    return previous;
  }

  /**
   * Converts the {@code metadata} of the last entry of its version to {@code version}.
   *
   * @param clock the clock of the first entry of {@code version}
   */
  default void switchVersion(
      PartitionMetadata.Builder metadata, int version, PartitionClock clock) {}

  /**
   * Records in {@code metadata} that the restore of a backup of {@code backupVersion} has begun.
   */
  default void beginRestore(PartitionMetadata.Builder metadata, int backupVersion) {}
}
