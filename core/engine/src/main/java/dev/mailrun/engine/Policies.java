package dev.mailrun.engine;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.PartitionPolicy;
import java.util.Map;

/** Derives the policy of partitions from the cluster map, and orders policies by age. */
public final class Policies {
  private Policies() {}

  /** Returns the settings that a node with {@code configured} suggests for a new cluster. */
  public static ClusterSettings toInitialSettings(PartitionPolicy configured) {
    return ClusterSettings.newBuilder()
        .setRunRetentionMs(configured.getRunRetentionMs())
        .setHistoryRetentionMs(configured.getHistoryRetentionMs())
        .setRunQuotaBytes(configured.getRunQuotaBytes())
        .setKeyBufferTimeoutMs(configured.getKeyBufferTimeoutMs())
        .setErasureTimeoutMs(configured.getErasureTimeoutMs())
        .build();
  }

  /** Uses the values of {@code configured} only while an upgraded cluster has none of its own. */
  public static PartitionPolicy derivePolicy(ClusterMap map, PartitionPolicy configured) {
    ClusterSettings settings =
        toInitialSettings(configured).toBuilder().mergeFrom(map.getSettings()).build();
    return configured.toBuilder()
        .setStateMachineVersion(map.getStateMachineVersion())
        .setRunRetentionMs(settings.getRunRetentionMs())
        .setHistoryRetentionMs(settings.getHistoryRetentionMs())
        .setRunQuotaBytes(settings.getRunQuotaBytes())
        .setKeyBufferTimeoutMs(
            (map.getSettings().getRunRetentionMs() == 0 ? settings : map.getSettings())
                .getKeyBufferTimeoutMs())
        .setErasureTimeoutMs(
            (map.getSettings().getRunRetentionMs() == 0 ? settings : map.getSettings())
                .getErasureTimeoutMs())
        .setScrubNumber(settings.getScrubNumber())
        .setRandomSecret(settings.getRandomSecret())
        .setSettingsRevision(settings.getRevision())
        .setTimeoutsHeld(settings.getTimeoutsHeld())
        .setAwaitingRestore(settings.getAwaitingRestore())
        .setForkAcceptsDataLoss(settings.getForkAcceptsDataLoss())
        .setRestored(settings.getRestored())
        .putAllChosenVersions(settings.getRestored() ? settings.getChosenVersionsMap() : Map.of())
        .build();
  }

  /** Returns how often the cluster has been forked. */
  public static long getForkCount(PartitionPolicy policy) {
    return policy.getSettingsRevision() >>> 32;
  }

  /** Returns whether {@code policy} is from an earlier cluster map than {@code other}. */
  public static boolean isOlder(PartitionPolicy policy, PartitionPolicy other) {
    if (policy.getStateMachineVersion() != other.getStateMachineVersion()) {
      return policy.getStateMachineVersion() < other.getStateMachineVersion();
    }
    return policy.getSettingsRevision() == other.getSettingsRevision()
        ? policy.getScrubNumber() < other.getScrubNumber()
        : policy.getSettingsRevision() < other.getSettingsRevision();
  }
}
