package dev.mailrun.migration.log;

import dev.mailrun.engine.Migration;
import dev.mailrun.engine.build.BuildLedger;
import dev.mailrun.engine.cache.RunCache;
import dev.mailrun.engine.context.DeliveryRules;
import dev.mailrun.engine.context.EarlierLogRules;
import dev.mailrun.engine.context.RunUpgrader;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.format.PartitionMetadataOrBuilder;
import dev.mailrun.engine.restore.Restore;
import dev.mailrun.engine.time.LogClock;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.migration.record.EarlierRunUpgrader;
import dev.mailrun.migration.record.RunOrigin;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.SlotRange;

/** Applies the log entries of state machine versions 1 to 4 exactly as their releases did. */
public final class EarlierVersions implements Migration {
  @Override
  public int getMinVersion() {
    return 1;
  }

  @Override
  public PartitionClock openClock(PartitionMetadata stored) {
    return openClock(stored, getVersion(stored));
  }

  private static PartitionClock openClock(PartitionMetadata stored, int version) {
    if (version <= 3) {
      return new EarlierClock(stored);
    }
    return version == 4 ? new Version4Clock(stored) : new LogClock(stored);
  }

  @Override
  public DeliveryRules openDeliveries(PartitionMetadata stored) {
    return switch (getVersion(stored)) {
      case 1, 2 -> new Version2Deliveries(stored);
      case 3 -> new Version3Deliveries(stored);
      default -> Migration.super.openDeliveries(stored);
    };
  }

  @Override
  public Restore openRestore(SlotRange slots, RunCache cache, PartitionMetadata stored) {
    return switch (getVersion(stored)) {
      case 1, 2 -> new Version2Restore(slots, cache, stored);
      case 3 -> new Version3Restore(slots, cache, stored);
      default -> Migration.super.openRestore(slots, cache, stored);
    };
  }

  @Override
  public BuildLedger openBuilds(PartitionMetadata stored) {
    return switch (getVersion(stored)) {
      case 1, 2 -> new Version2BuildLedger(stored);
      case 3 -> new Version3BuildLedger(stored);
      default -> Migration.super.openBuilds(stored);
    };
  }

  @Override
  public EarlierLogRules openRules(PartitionMetadata stored) {
    return getVersion(stored) <= 4 ? createRules(stored) : EarlierLogRules.NONE;
  }

  @Override
  public RunUpgrader openUpgrader(PartitionMetadata stored) {
    return getVersion(stored) <= 3
        ? new DeferredUpgrader(createRules(stored))
        : new EarlierRunUpgrader(RunOrigin.readFrom(stored));
  }

  @Override
  public PartitionClock switchClock(PartitionClock previous, int version) {
    if ((version > 3 && previous instanceof EarlierClock)
        || (version > 4 && previous instanceof Version4Clock)) {
      PartitionMetadata.Builder metadata = PartitionMetadata.newBuilder();
      previous.writeTo(metadata);
      return openClock(metadata.build(), version);
    }
    return previous;
  }

  @Override
  public void switchVersion(PartitionMetadata.Builder metadata, int version, PartitionClock clock) {
    Version2BuildLedger.addUnknownBuilds(metadata);
    if (getVersion(metadata) < 3 && version >= 3) {
      switchToVersion3(metadata, clock);
    }
    if (getVersion(metadata) < 4 && version >= 4) {
      switchToVersion4(metadata);
      metadata.setVersion3EndTime(getVersion(metadata) == 3 ? clock.getIndexTime() : 0);
    }
  }

  @Override
  public void beginRestore(PartitionMetadata.Builder metadata, int backupVersion) {
    if (getVersion(metadata) >= 3) {
      metadata
          .setSkippedVersion2(backupVersion < 2)
          .setVersion1EndTime(backupVersion < 3 ? metadata.getLogTime() : 0);
    }
  }

  private static void switchToVersion3(PartitionMetadata.Builder metadata, PartitionClock clock) {
    boolean followsVersion1 = getVersion(metadata) == 1 && metadata.getLogTime() > 0;
    // Builds are unknown until the last entry of version 1, unless an evicted build or a backup of
    // version 2 has raised that time.
    boolean isStartOfVersion2Known =
        getVersion(metadata) == 2
            && metadata.getRewinds().getTotalMs() == 0
            && !metadata.getUnknownBuildsUseOccurrenceKeys()
            && metadata.getBuildsCount() < BuildLedger.MAX_INACTIVE_BUILDS;
    long version2StartTime = isStartOfVersion2Known ? metadata.getBuildsUnknownUntil() : 0;
    long protocol1ActiveAt =
        metadata.getUnknownBuildsUseOccurrenceKeys() ? 0 : metadata.getBuildsUnknownUntil();
    for (BuildRecord build : metadata.getBuildsList()) {
      if (build.getProtocolVersion() < 2) {
        protocol1ActiveAt = Math.max(protocol1ActiveAt, build.getTaskLostAt());
      }
    }
    metadata
        .setSkippedVersion2(followsVersion1)
        .setVersion2StartTime(version2StartTime)
        .setVersion1EndTime(version2StartTime > 0 ? version2StartTime : metadata.getLogTime())
        .setProtocol1ActiveAt(
            Math.max(protocol1ActiveAt, followsVersion1 ? clock.getIndexTime() : 0));
  }

  private static void switchToVersion4(PartitionMetadata.Builder metadata) {
    // The sweep of version 3 archived no run, and stored no conversions of the upgrader.
    metadata.clearSweptEndSlot();
    if (RunOrigin.readFrom(metadata).hasEarlierRuns() && metadata.getVersion2StartTime() == 0) {
      // Before a rewind, version 1 may have closed runs at higher log times.
      metadata.setVersion1EndTime(
          metadata.getVersion1EndTime() + metadata.getRewinds().getTotalMs());
    }
  }

  private static EarlierRules createRules(PartitionMetadata stored) {
    return new EarlierRules(getVersion(stored), RunOrigin.readFrom(stored));
  }

  private static int getVersion(PartitionMetadataOrBuilder metadata) {
    return metadata.getPolicy().getStateMachineVersion();
  }
}
