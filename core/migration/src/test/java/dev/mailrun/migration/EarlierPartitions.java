package dev.mailrun.migration;

import dev.mailrun.engine.StorageMode;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.migration.log.EarlierVersions;

/** Creates test partitions that can apply every state machine version. */
public final class EarlierPartitions {
  private EarlierPartitions() {}

  public static TestPartition createPartition(int version) {
    return createPartition(StorageMode.INLINE_AND_CACHED, version);
  }

  public static TestPartition createPartition(StorageMode mode, int version) {
    return mode.createPartition(version, new EarlierVersions());
  }
}
