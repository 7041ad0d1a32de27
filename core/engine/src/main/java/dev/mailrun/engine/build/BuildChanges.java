package dev.mailrun.engine.build;

import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.protocol.VersionRules;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the record of a build proves about one change, after the build has lost a task.
 *
 * <p>A call in the code does not prove that the handler reaches it: it may be disabled, or belong
 * to another handler. So until a partition has seen the call, the build records the start of each
 * step in its run. A change is <em>covered</em> if the build has made the call or records the
 * starts. In both cases, a run without a marker and without a recorded start has not begun the old
 * branch.
 */
public final class BuildChanges {
  private BuildChanges() {}

  /** Returns {@code build} with the declaration of a worker that is about to get its tasks. */
  public static BuildRecord addDeclaration(
      BuildRecord build, DeclaredChanges declared, long indexTime) {
    if (build.hasDeclaredChanges() && build.getDeclaredChanges().equals(declared)) {
      return build;
    }
    DeclaredChanges merged = VersionRules.mergeDeclarations(build.getDeclaredChanges(), declared);
    return build.hasDeclaredChanges() && build.getDeclaredChanges().equals(merged)
        ? build
        : build.toBuilder()
            .setDeclaredChanges(merged)
            .setLateDeclarationAt(build.getActive() || build.getTaskLostAt() != 0 ? indexTime : 0)
            .build();
  }

  /** Returns the value of {@code Task.records_step_starts} for the tasks of {@code build}. */
  public static boolean recordsStepStarts(BuildRecord build) {
    DeclaredChanges declared = build.getDeclaredChanges();
    return declared.getHasUnlisted()
        || !build.getChangeIdsList().containsAll(declared.getChangeIdsList());
  }

  /** Returns {@code build} as it concerns the tasks from the index time {@code sinceTime} on. */
  static BuildRecord restrictToTasksSince(BuildRecord build, long sinceTime) {
    return build.getLateDeclarationAt() != 0 && build.getLateDeclarationAt() < sinceTime
        ? build.toBuilder().clearLateDeclarationAt().build()
        : build;
  }

  static boolean coversChange(BuildRecord build, String changeId) {
    return coversAllChanges(build) || listCoveredChanges(build).contains(changeId);
  }

  static boolean coversAllChanges(BuildRecord build) {
    return build.getDeclaredChanges().getHasUnlisted() && build.getLateDeclarationAt() == 0;
  }

  static List<String> listCoveredChanges(BuildRecord build) {
    return build.getLateDeclarationAt() != 0
        ? build.getChangeIdsList()
        : Stream.concat(
                build.getChangeIdsList().stream(),
                build.getDeclaredChanges().getChangeIdsList().stream())
            .distinct()
            .toList();
  }

  /** Returns whether the code of {@code build} is known to have no call for the change. */
  static boolean lacksChange(BuildRecord build, String changeId) {
    return build.hasDeclaredChanges()
        && !build.getDeclaredChanges().getHasUnlisted()
        && !build.getDeclaredChanges().getChangeIdsList().contains(changeId)
        && !build.getChangeIdsList().contains(changeId);
  }
}
