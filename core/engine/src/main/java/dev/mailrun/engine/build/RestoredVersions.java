package dev.mailrun.engine.build;

import dev.mailrun.engine.format.BackupBuilds;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.parking.RunnableTime;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.EarlierBuilds;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.SourceBuild;
import dev.mailrun.protocol.StartRun;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The versions that one build may record for one restored run. The backup's cluster may have taken
 * the run past any change after the backup, and the same branch must be taken again.
 *
 * <p>If that cluster had one last build, the branch is certain on the same build, and for a change
 * whose latest version that build had recorded. So is version 0 after a task that a departed build
 * without the change had lost. Any other version needs the operator's choice. With two builds
 * nothing is certain, since a task that either loses can give version 0 on the other.
 *
 * <p>A worker commits a version before any step of its branch. The leader therefore enforces this
 * on commits, whatever the worker's SDK knows of restores.
 */
public final class RestoredVersions {
  private static final int MAX_DESCRIBED_BUILDS = 8;

  private final PartitionPolicy policy;
  private final BuildRecord current;
  private final List<SourceBuild> sourceBuilds;
  private final @Nullable SourceBuild onlyBuild;

  /** The builds that may have started a step and recorded nothing, in either cluster. */
  private final List<BuildRecord> lostBuilds;

  /** Those of them that lost the task in this cluster, and so say nothing of the backup's. */
  private final List<BuildRecord> laterLostBuilds;

  /** {@code record} must be of a restored run. */
  public RestoredVersions(
      RunRecord.Builder record,
      BuildRecord current,
      BuildLedger ledger,
      LastBuilds lastBuilds,
      PartitionPolicy policy) {
    this.policy = policy;
    this.current = current;
    sourceBuilds = lastBuilds.listBuilds(record.getWorkflow());
    onlyBuild = findOnlyBuild(record, sourceBuilds);
    lostBuilds = new ArrayList<>();
    for (BuildRecord lost : ledger.listLostBuilds(current, RunnableTime.getRunnableSince(record))) {
      lostBuilds.add(addSourceChanges(lost));
    }
    laterLostBuilds =
        lostBuilds.stream().filter(lost -> !lost.equals(BuildRecord.getDefaultInstance())).toList();
    BackupBuilds backupBuilds = record.getBackupBuilds();
    if (backupBuilds.getBuildsList().contains(BuildRecord.getDefaultInstance())) {
      lostBuilds.add(BuildRecord.getDefaultInstance());
    }
    backupBuilds.getLostBuildsList().stream().filter(this::hasDeparted).forEach(lostBuilds::add);
  }

  private static @Nullable SourceBuild findOnlyBuild(
      RunRecord.Builder record, List<SourceBuild> builds) {
    boolean isOnly =
        builds.size() == 1
            && (!record.getRestored().hasEarlierBuildId()
                || record.getRestored().getEarlierBuildId().equals(builds.getFirst().getBuildId()));
    return isOnly ? builds.getFirst() : null;
  }

  /** This cluster's ledger learns of a change only when the build records it here. */
  private BuildRecord addSourceChanges(BuildRecord build) {
    BuildRecord.Builder known =
        build.toBuilder().clearChangeIds().addAllChangeIds(BuildChanges.listCoveredChanges(build));
    sourceBuilds.stream()
        .filter(source -> source.getBuildId().equals(build.getBuildId()))
        .flatMap(source -> source.getVersionsMap().keySet().stream())
        .filter(changeId -> !known.getChangeIdsList().contains(changeId))
        .forEach(known::addChangeIds);
    return known.build();
  }

  /**
   * A last build may have got the run again, and its own loss does not change its versions. The end
   * of the restored state deletes the last builds, and the loss then counts as one in this cluster.
   */
  private boolean hasDeparted(BuildRecord lost) {
    if (!policy.getRestored()) {
      return !lost.getBuildId().equals(current.getBuildId());
    }
    return !sourceBuilds.isEmpty()
        && sourceBuilds.stream().noneMatch(last -> last.getBuildId().equals(lost.getBuildId()));
  }

  /** Marks the run of {@code start} as restored if its {@code sender} is. */
  public static void addOrigin(
      StartRun.Builder start, RunRecord.Builder sender, PartitionPolicy policy) {
    if (policy.getRestored() && sender.hasRestored()) {
      start.setRestored(sender.getRestored());
    }
  }

  /** Keeps in a backup what a restored run still depends on of the previous backup's builds. */
  public static void exportRecord(
      RunRecord.Builder record, LastBuilds lastBuilds, PartitionPolicy policy) {
    if (record.hasRestored() && policy.getRestored()) {
      SourceBuild onlyBuild = findOnlyBuild(record, lastBuilds.listBuilds(record.getWorkflow()));
      String buildId = onlyBuild == null ? "" : onlyBuild.getBuildId();
      boolean hasOtherLoss =
          record.getBackupBuilds().getLostBuildsList().stream()
              .anyMatch(lost -> !lost.getBuildId().equals(buildId));
      record.getRestoredBuilder().setEarlierBuildId(hasOtherLoss ? "" : buildId);
    } else {
      record.clearRestored();
    }
  }

  private boolean permitsAnyVersion() {
    return !policy.getRestored()
        || (onlyBuild != null && onlyBuild.getBuildId().equals(current.getBuildId()));
  }

  /** Returns the operator's choices, except where a lost task requires version 0. */
  public Map<String, Integer> listChoices() {
    Map<String, Integer> choices =
        new LinkedHashMap<>(permitsAnyVersion() ? Map.of() : policy.getChosenVersionsMap());
    lostBuilds.forEach(lost -> choices.keySet().retainAll(lost.getChangeIdsList()));
    return choices;
  }

  /**
   * Returns the earlier builds of a task, given those of the ledger. The backup's last builds stay
   * among them for the sake of decoding errors, but cause no version 0 where another is permitted.
   */
  public @Nullable EarlierBuilds adjustEarlierBuilds(@Nullable EarlierBuilds logged) {
    EarlierBuilds.Builder adjusted =
        logged == null
            ? EarlierBuilds.newBuilder()
                .setAllowsDecodeError(true)
                .setMinProtocolVersion(current.getProtocolVersion())
            : logged.toBuilder().clearChangeIds().clearCoversAllChanges();
    if (!lostBuilds.isEmpty()) {
      var changeIds = lostBuilds.stream().map(lost -> List.copyOf(lost.getChangeIdsList()));
      Map<String, Integer> choices = listChoices();
      BuildLedger.intersectChangeIds(changeIds).stream()
          .filter(changeId -> choices.getOrDefault(changeId, -1) != 0)
          .forEach(adjusted::addChangeIds);
      return adjusted.build();
    }
    if (logged == null || (permitsAnyVersion() && !logged.getPositionKeys())) {
      return null;
    }
    Map<String, Integer> versions =
        new LinkedHashMap<>(onlyBuild == null ? Map.of() : onlyBuild.getVersionsMap());
    versions.putAll(listChoices());
    versions.values().removeIf(version -> version == 0);
    return adjusted.addAllChangeIds(versions.keySet()).build();
  }

  /** Returns why the run may not record the version {@code marker}, or null if it may. */
  @Nullable String findObjection(MarkerEntry marker) {
    return isPermitted(marker) ? null : describeObjection(marker);
  }

  private boolean isPermitted(MarkerEntry marker) {
    int certainVersion =
        onlyBuild == null ? -1 : onlyBuild.getVersionsOrDefault(marker.getName(), -1);
    if (findConflictingLoss(marker) != null) {
      return policy.getChosenVersionsOrDefault(marker.getName(), -1) == 0;
    }
    return permitsAnyVersion()
        || (marker.getValue() == 0 && lostBuilds.size() > laterLostBuilds.size())
        || marker.getValue() == policy.getChosenVersionsOrDefault(marker.getName(), certainVersion);
  }

  /**
   * Returns a build whose loss in this cluster alone has caused version 0, or null. It may have
   * begun the old branch here, while the backup's cluster may have taken the new one. If no build
   * lacks the change any longer, the ledger has learned of it since the task was dispatched.
   */
  private @Nullable BuildRecord findConflictingLoss(MarkerEntry marker) {
    List<BuildRecord> lacking =
        lostBuilds.stream()
            .filter(lost -> !lost.getChangeIdsList().contains(marker.getName()))
            .toList();
    return policy.getRestored()
            && marker.getValue() == 0
            && !laterLostBuilds.isEmpty()
            && laterLostBuilds.containsAll(lacking)
        ? (lacking.isEmpty() ? laterLostBuilds : lacking).getFirst()
        : null;
  }

  private String describeObjection(MarkerEntry marker) {
    String changeId = marker.getName();
    BuildRecord lost = findConflictingLoss(marker);
    if (lost != null) {
      return ("The run is restored, and build \"%s\", which was not known to have change \"%s\", has lost its task since."
              + " Start a worker of that build, or choose version 0 with 'mailrun versions set' if the old cluster's code lacked the change")
          .formatted(lost.getBuildId(), changeId);
    }
    if (policy.containsChosenVersions(changeId)) {
      return ("Version %d of change \"%s\" is chosen for restored runs, but build \"%s\" selected %d."
              + " Deploy code that has that version, or choose another with 'mailrun versions set'")
          .formatted(
              policy.getChosenVersionsOrThrow(changeId),
              changeId,
              current.getBuildId(),
              marker.getValue());
    }
    List<String> builds =
        sourceBuilds.stream()
            .limit(MAX_DESCRIBED_BUILDS)
            .map(build -> describeBuild(build, changeId))
            .toList();
    return ("The run is restored, and may have passed change \"%s\" after the backup, whose last builds are %s."
            + " Run 'mailrun versions set CHANGE VERSION' with the version that ran then, or 0 for code without the change")
        .formatted(changeId, builds.isEmpty() ? "unknown" : String.join(", ", builds));
  }

  private static String describeBuild(SourceBuild build, String changeId) {
    return build.containsVersions(changeId)
        ? "\"%s\" (version %d)".formatted(build.getBuildId(), build.getVersionsOrThrow(changeId))
        : "\"%s\" (no version recorded)".formatted(build.getBuildId());
  }
}
