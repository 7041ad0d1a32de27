package dev.mailrun.server.partition;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.restore.BackupExporter;
import dev.mailrun.engine.store.SortedMapStore;
import dev.mailrun.protocol.SlotRange;

/** What the metadata of one checkpoint says about a partition. It needs no store and no loop. */
public final class StoredPartition {
  private final PartitionEngine engine;
  private final long position;

  public StoredPartition(SlotRange slots, ByteString metadata) {
    engine =
        new PartitionEngine(
            slots, metadata, new SortedMapStore(), 0, InlineLimits.DEFAULT, Partition.MIGRATION);
    position = new DeliveryDependencies(metadata).getPosition();
  }

  /** Returns a number that grows with each log entry, and that both halves of a split continue. */
  public long getPosition() {
    return position;
  }

  public long getLogTime() {
    return engine.getLogTime();
  }

  public int getStateMachineVersion() {
    return engine.getPolicy().getStateMachineVersion();
  }

  public boolean isAwaitingRestore() {
    return engine.isRestoring() || engine.getPolicy().getAwaitingRestore();
  }

  public BackupExporter createBackupExporter() {
    return engine.createBackupExporter();
  }
}
