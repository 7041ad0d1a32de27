package dev.mailrun.cluster;

import dev.mailrun.cluster.wire.SettingsReport;

/** What a node reports to the controller about its partitions. */
public interface LoadSource {
  /** Returns the cumulative command count of a local partition. The count may restart. */
  long getCommandCount(int partitionId);

  /** Returns the settings that a partition which this node leads has applied. */
  default SettingsReport getSettingsReport(int partitionId) {
    return SettingsReport.getDefaultInstance();
  }
}
