package dev.mailrun.cluster.map;

import com.google.protobuf.ByteString;
import dev.mailrun.cluster.wire.GroupReport;
import dev.mailrun.cluster.wire.SettingsReport;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeState;
import dev.mailrun.protocol.RandomSeeds;
import java.util.Collection;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/**
 * Pure functions that change the settings in the map. None of them changes the map's version.
 *
 * <p>Every change raises the revision, and a partition ignores a policy with a lower revision than
 * its own. A leader with an outdated map therefore cannot undo a change, such as a timeout hold.
 */
public final class SettingsEdits {

  /** Exceeds the changes by which a copied partition can be ahead of the copied map. */
  private static final long COPY_REVISION_INCREMENT = 1L << 32;

  private static final int RESTORED_STATE_MACHINE_VERSION = 4;

  private static final int RANDOM_SECRET_VERSION = 5;

  private SettingsEdits() {}

  /** Applies the fields that {@code changes} has, apart from its revision. */
  public static ClusterMap changeSettings(ClusterMap map, ClusterSettings changes) {
    return replaceSettings(
        map, map.getSettings().toBuilder().mergeFrom(changes), map.getSettings().getRevision() + 1);
  }

  /**
   * Holds the timeouts of a forked cluster, all of whose nodes support {@code stateMachineVersion}.
   * It switches to that version directly, as an upgrade would.
   */
  public static ClusterMap holdTimeoutsOfCopy(
      ClusterMap map, int stateMachineVersion, boolean acceptsDataLoss) {
    int version = Math.max(map.getStateMachineVersion(), stateMachineVersion);
    return replaceSettings(
        map.toBuilder().setStateMachineVersion(version).build(),
        map.getSettings().toBuilder().setTimeoutsHeld(true).setForkAcceptsDataLoss(acceptsDataLoss),
        map.getSettings().getRevision() + COPY_REVISION_INCREMENT);
  }

  /** Gives {@code map} the fork count of {@code revision}, if that is higher. */
  public static ClusterMap raiseForkCount(ClusterMap map, long revision) {
    long ownRevision = map.getSettings().getRevision();
    long missedCount = revision / COPY_REVISION_INCREMENT - ownRevision / COPY_REVISION_INCREMENT;
    return missedCount <= 0
        ? map
        : replaceSettings(
            map,
            map.getSettings().toBuilder(),
            ownRevision + missedCount * COPY_REVISION_INCREMENT);
  }

  /** Gives {@code fork} the retention and quota of {@code original}, if it has later changes. */
  static ClusterSettings mergeIntoFork(ClusterSettings original, ClusterSettings fork) {
    long missedChangeCount =
        original.getRevision() % COPY_REVISION_INCREMENT
            - fork.getRevision() % COPY_REVISION_INCREMENT;
    if (missedChangeCount <= 0 || !isInitialized(original)) {
      return fork;
    }
    return fork.toBuilder()
        .setRunRetentionMs(original.getRunRetentionMs())
        .setHistoryRetentionMs(original.getHistoryRetentionMs())
        .setRunQuotaBytes(original.getRunQuotaBytes())
        .setKeyBufferTimeoutMs(original.getKeyBufferTimeoutMs())
        .setErasureTimeoutMs(original.getErasureTimeoutMs())
        .setRevision(fork.getRevision() + missedChangeCount)
        .build();
  }

  public static boolean isInitialized(ClusterSettings settings) {
    return settings.getRunRetentionMs() > 0;
  }

  /**
   * Gives a new or upgraded cluster the values that its nodes were configured with. Where they
   * differ, it takes the largest, which deletes and refuses nothing that some node would keep.
   */
  public static ClusterMap initializeSettings(ClusterMap map) {
    if (isInitialized(map.getSettings())
        || !map.getNodesList().stream()
            .allMatch(
                node ->
                    isInitialized(node.getInitialSettings())
                        || node.getState() == NodeState.NODE_STATE_DEAD)) {
      return map;
    }
    ClusterSettings initial =
        ClusterSettings.newBuilder()
            .setRunRetentionMs(findMaximum(map, ClusterSettings::getRunRetentionMs))
            .setHistoryRetentionMs(findMaximum(map, ClusterSettings::getHistoryRetentionMs))
            .setRunQuotaBytes(findMaximum(map, ClusterSettings::getRunQuotaBytes))
            .setKeyBufferTimeoutMs(findMaximum(map, ClusterSettings::getKeyBufferTimeoutMs))
            .setErasureTimeoutMs(findMaximum(map, ClusterSettings::getErasureTimeoutMs))
            .build();
    return isInitialized(initial) ? changeSettings(map, initial) : map;
  }

  /** Returns a new {@code random_secret}, or no bytes if the version of {@code map} has none. */
  public static ByteString createRandomSecret(ClusterMap map, RandomGenerator secretRandom) {
    byte[] secret =
        new byte[map.getStateMachineVersion() < RANDOM_SECRET_VERSION ? 0 : RandomSeeds.SEED_BYTES];
    secretRandom.nextBytes(secret);
    return ByteString.copyFrom(secret);
  }

  /** Gives an upgraded cluster its {@code random_secret}. */
  public static ClusterMap initializeRandomSecret(ClusterMap map, RandomGenerator secretRandom) {
    if (map.getStateMachineVersion() < RANDOM_SECRET_VERSION
        || !map.getSettings().getRandomSecret().isEmpty()) {
      return map;
    }
    ByteString secret = createRandomSecret(map, secretRandom);
    return changeSettings(map, ClusterSettings.newBuilder().setRandomSecret(secret).build());
  }

  /** Returns {@code map} as clients and logs may show it. */
  public static ClusterMap removeRandomSecret(ClusterMap map) {
    return map.getSettings().getRandomSecret().isEmpty()
        ? map
        : map.toBuilder().setSettings(map.getSettings().toBuilder().clearRandomSecret()).build();
  }

  /**
   * Raises a run retention that a release before 0.4.0 has accepted to the minimum. A server cannot
   * be configured with less, so only the embedded clusters of the warm-up and the simulator keep
   * less.
   */
  public static ClusterMap raiseRunRetention(ClusterMap map) {
    long minMillis =
        Math.min(
            Limits.MIN_RUN_RETENTION_MILLIS, findMaximum(map, ClusterSettings::getRunRetentionMs));
    return isInitialized(map.getSettings()) && map.getSettings().getRunRetentionMs() < minMillis
        ? changeSettings(map, ClusterSettings.newBuilder().setRunRetentionMs(minMillis).build())
        : map;
  }

  /**
   * Holds timeouts and sets {@code restored} for a partition that is loading a backup. The report
   * must be of the current revision, so that one from before an operator's release does not renew
   * the hold.
   *
   * <p>A partition is ahead of the map only if a recovery of the controller group has lost changes.
   * The map then takes a higher revision, and keeps the partition's hold.
   *
   * <p>A restore begins on all partitions before any loads, so the cluster then stops awaiting it.
   *
   * <p>The first erasure concerns all nodes, since each may have bytes of a partition that has
   * left. The scrub number changes without the revision, so that erasures cause no conflict with an
   * operator's change.
   */
  public static ClusterMap applyReports(ClusterMap map, Collection<GroupReport> groups) {
    ClusterSettings settings = map.getSettings();
    long revision = settings.getRevision();
    boolean held = settings.getTimeoutsHeld();
    boolean awaitingRestore = settings.getAwaitingRestore();
    boolean isLoading = false;
    long firstErasureTime = settings.getFirstErasureTime();
    long scrubNumber = settings.getScrubNumber();
    for (GroupReport group : groups) {
      SettingsReport report = group.getSettings();
      firstErasureTime = firstErasureTime == 0 ? report.getFirstErasureTime() : firstErasureTime;
      scrubNumber = Math.max(scrubNumber, report.getRequiredScrubNumber());
      boolean isAhead = report.getRevision() > settings.getRevision();
      awaitingRestore &= !report.getLoadingBackup() && (!isAhead || report.getAwaitingRestore());
      if (report.getRevision() >= settings.getRevision()) {
        revision = Math.max(revision, report.getRevision());
        held |= report.getLoadingBackup() || report.getTimeoutsHeld();
        isLoading |= report.getLoadingBackup();
      }
    }
    ClusterSettings.Builder changed =
        settings.toBuilder().setFirstErasureTime(firstErasureTime).setScrubNumber(scrubNumber);
    if (isLoading && map.getStateMachineVersion() >= RESTORED_STATE_MACHINE_VERSION) {
      changed.setRestored(true);
    }
    if (revision == settings.getRevision()
        && held == settings.getTimeoutsHeld()
        && awaitingRestore == settings.getAwaitingRestore()
        && changed.getRestored() == settings.getRestored()
        && firstErasureTime == settings.getFirstErasureTime()) {
      return scrubNumber == settings.getScrubNumber()
          ? map
          : replaceSettings(map, changed, revision);
    }
    return replaceSettings(
        map, changed.setTimeoutsHeld(held).setAwaitingRestore(awaitingRestore), revision + 1);
  }

  private static long findMaximum(ClusterMap map, ToLongFunction<ClusterSettings> getValue) {
    return map.getNodesList().stream()
        .map(NodeInfo::getInitialSettings)
        .mapToLong(getValue)
        .max()
        .orElse(0);
  }

  private static ClusterMap replaceSettings(
      ClusterMap map, ClusterSettings.Builder settings, long revision) {
    return map.toBuilder().setSettings(settings.setRevision(revision)).build();
  }
}
