package dev.mailrun.engine.build;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_VERSION;

import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.parking.RunnableTime;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.protocol.EarlierBuilds;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.VersionConstraints;
import dev.mailrun.protocol.VersionRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the build {@code current} may record the version markers of a commit. A worker
 * commits a version before any step of its branch, so a refusal is early enough, whatever its SDK.
 *
 * @param ledger includes the losses that are not in the log
 * @param restored null unless the run and its cluster are in the restored state
 * @param canChooseVersion whether a resume can end the parking for an unknown build
 */
public record VersionChecks(
    RunRecord.Builder record,
    BuildRecord current,
    BuildLedger ledger,
    @Nullable RestoredVersions restored,
    boolean canChooseVersion) {
  private static final String REMEDY = "'mailrun resume --choose-version %s:VERSION'";

  /** Restates the constraints of {@code task} in the fields that a worker of 0.4.0 reads. */
  public static void translateConstraints(Task.Builder task, int protocolVersion) {
    VersionConstraints constraints = task.getVersionConstraints();
    if (constraints.getStepStarted()) {
      task.clearChosenVersions()
          .setEarlierBuilds(
              task.hasEarlierBuilds()
                  ? task.getEarlierBuilds().toBuilder().clearChangeIds()
                  : EarlierBuilds.newBuilder()
                      .setAllowsDecodeError(true)
                      .setMinProtocolVersion(protocolVersion));
    } else {
      task.putAllChosenVersions(constraints.getVersionsMap());
      constraints.getContestedChangeIdsList().forEach(task::removeChosenVersions);
    }
  }

  /** Returns the constraints of the run for a task of {@code current}. */
  public VersionConstraints createTaskConstraints() {
    VersionConstraints.Builder constraints = addLostStep();
    return constraints
        .addAllContestedChangeIds(
            constraints.getChosenAtMap().keySet().stream()
                .filter(this::isContested)
                .sorted()
                .toList())
        .build();
  }

  /** Returns the constraints of the run, with the step that a discarded task may have started. */
  private VersionConstraints.Builder addLostStep() {
    VersionConstraints.Builder constraints = record.getVersionConstraints().toBuilder();
    DeclaredChanges covered =
        constraints.hasLostTaskRange()
            ? ledger.findChangesOfLostTasks(current.getWorkflow(), constraints.getLostTaskRange())
            : null;
    if (covered != null) {
      constraints.setChangesOfLostTasks(covered);
    }
    return constraints;
  }

  /** Returns whether a lost task may have begun the old branch after the choice of another. */
  private boolean isContested(String changeId) {
    return record.getVersionConstraints().getVersionsOrDefault(changeId, 0) > 0
        && record.getVersionConstraints().containsChosenAt(changeId)
        && listLostBuilds(changeId).stream()
            .anyMatch(lost -> !BuildChanges.coversChange(lost, changeId));
  }

  /** Omits the losses that a choice for {@code changeId} has overridden. */
  private List<BuildRecord> listLostBuilds(String changeId) {
    long chosenAt = record.getVersionConstraints().getChosenAtOrDefault(changeId, 0);
    return ledger.listLostBuilds(
        current, Math.max(RunnableTime.getRunnableSince(record), chosenAt));
  }

  /** Returns why the run must park in place of {@code commit}, or null if it need not. */
  public @Nullable String findObjection(CommitTask commit) {
    VersionConstraints constraints = addLostStep().build();
    for (HistoryEntry entry : commit.getEntriesList()) {
      if (entry.getMarker().getKind() == MARKER_KIND_VERSION) {
        String objection = findObjection(entry.getMarker(), constraints);
        if (objection != null) {
          return objection;
        }
      }
      constraints = VersionRules.passEntry(constraints, entry);
    }
    return null;
  }

  private @Nullable String findObjection(MarkerEntry marker, VersionConstraints constraints) {
    String changeId = marker.getName();
    int requiredVersion = VersionRules.findRequiredVersion(constraints, changeId);
    if (requiredVersion == VersionRules.UNKNOWN && marker.getRetired()) {
      // The code has one branch, wherever the discarded marker was.
      requiredVersion = constraints.getVersionsOrDefault(changeId, requiredVersion);
    } else if (requiredVersion == VersionRules.UNKNOWN) {
      // A later SDK parks the run itself, unless it has replayed the discarded step.
      if (current.getProtocolVersion() < VersionRules.FIRST_VERSION) {
        return VersionRules.describeUnknownVersion(constraints, changeId);
      } else if (marker.getValue() == 0) {
        return null;
      }
    }
    if (marker.getValue() == 0 && requiredVersion > 0 && isContested(changeId)) {
      return findUnknownBuild(changeId);
    }
    if (requiredVersion >= 0) {
      // As in a replay, a retired change may have been passed by code that has removed its call.
      return marker.getValue() == requiredVersion
              || (marker.getRetired() && !constraints.containsVersions(changeId))
          ? null
          : ("The run needs version %d of change \"%s\", but build \"%s\" selected %d."
                  + " Deploy code that has that version, or choose another with "
                  + REMEDY)
              .formatted(
                  requiredVersion, changeId, current.getBuildId(), marker.getValue(), changeId);
    }
    if (restored != null) {
      return restored.findObjection(marker);
    }
    return marker.getValue() == 0 && canChooseVersion ? findUnknownBuild(changeId) : null;
  }

  /** A lost task justifies version 0 only if its build is known to lack the change. */
  private @Nullable String findUnknownBuild(String changeId) {
    List<BuildRecord> lostBuilds = listLostBuilds(changeId);
    if (lostBuilds.isEmpty()
        || lostBuilds.stream().anyMatch(lost -> BuildChanges.lacksChange(lost, changeId))) {
      return null;
    }
    String buildId =
        lostBuilds.stream()
            .filter(lost -> !BuildChanges.coversChange(lost, changeId))
            .findFirst()
            .orElse(lostBuilds.getFirst())
            .getBuildId();
    return ("%s may have lost a task of the run, and it is unknown whether it has change \"%s\"."
            + " Start a worker of that build, or run "
            + REMEDY
            + " with its version, or 0 for code without the change")
        .formatted(
            buildId.isEmpty() ? "An earlier build" : "Build \"" + buildId + "\"",
            changeId,
            changeId);
  }
}
