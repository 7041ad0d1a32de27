package dev.mailrun.engine.build;

import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.protocol.VersionRules;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the record of a build proves about one change, after the build has lost a task.
 *
 * <p>A call in the code does not prove that the handler reaches it, and neither does a call in
 * another run: it may be disabled, or be on another path. So until a run has a version of each
 * declared change, the build records the start of each of its steps. The change is then
 * <em>covered</em>: a run without a marker and without a recorded start has not begun the old
 * branch. A build of 0.4.0 records no starts, and is trusted for the calls that it has made.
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

  /** Returns the value of {@code Task.declared_changes} for a build that has a declaration. */
  public static DeclaredChanges listTaskChanges(BuildRecord build) {
    DeclaredChanges declared = build.getDeclaredChanges();
    // The scan of the code can miss a call.
    return declared.getChangeIdsList().containsAll(build.getChangeIdsList())
        ? declared
        : VersionRules.mergeDeclarations(
            declared,
            DeclaredChanges.newBuilder().addAllChangeIds(build.getChangeIdsList()).build());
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

  /** Returns the listed changes for which all tasks of {@code build} have recorded their starts. */
  static List<String> listDeclaredChanges(BuildRecord build) {
    return build.getLateDeclarationAt() != 0
        ? List.of()
        : build.getDeclaredChanges().getChangeIdsList();
  }

  /** Returns whether the code of {@code build} is known to have no call for the change. */
  static boolean lacksChange(BuildRecord build, String changeId) {
    return build.hasDeclaredChanges()
        && !build.getDeclaredChanges().getHasUnlisted()
        && !build.getDeclaredChanges().getChangeIdsList().contains(changeId)
        && !build.getChangeIdsList().contains(changeId);
  }
}
