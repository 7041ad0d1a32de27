package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.protocol.ScopeRecord;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The version of each change that a handler has passed. It lasts for the generation, except for a
 * version 0 without a marker inside a loop. That one says only that code without the change has
 * executed this iteration, and ends with it.
 */
final class SelectedVersions implements ScopedState {
  private final Map<String, Integer> versionsByChangeId = new TreeMap<>();

  /** For each open iteration, from the outermost: the changes that have version 0 until it ends. */
  private final ArrayDeque<Set<String>> iterationChangeIds = new ArrayDeque<>();

  private final Set<String> expiredChangeIds = new HashSet<>();

  /** Returns null if the handler has not passed the change, or its version has expired. */
  @Nullable Integer getVersion(String changeId) {
    return iterationChangeIds.stream().anyMatch(changeIds -> changeIds.contains(changeId))
        ? Integer.valueOf(0)
        : versionsByChangeId.get(changeId);
  }

  /** Sets the version of a change for the generation, unless it has one. */
  void addVersion(String changeId, int version) {
    versionsByChangeId.putIfAbsent(changeId, version);
  }

  /** Sets version 0 for a change that the history has passed without a marker. */
  void addUnmarkedChange(String changeId) {
    if (iterationChangeIds.isEmpty()) {
      addVersion(changeId, 0);
    } else if (getVersion(changeId) == null) {
      iterationChangeIds.getLast().add(changeId);
    }
  }

  /** Returns whether an iteration of this execution had version 0 without a marker. */
  boolean hasExpired(String changeId) {
    return expiredChangeIds.contains(changeId);
  }

  void beginIteration() {
    iterationChangeIds.addLast(new TreeSet<>());
  }

  void endIteration() {
    expiredChangeIds.addAll(iterationChangeIds.removeLast());
  }

  @Override
  public void saveState(ScopeRecord.Builder scope) {
    versionsByChangeId.forEach(
        (changeId, version) -> scope.addVersionsBuilder().setName(changeId).setNumber(version));
    iterationChangeIds.forEach(scope::addAllIterationChangeIds);
  }

  @Override
  public void restoreState(ScopeRecord scope) {
    scope.getIterationChangeIdsList().forEach(this::addUnmarkedChange);
    for (NamedNumber version : scope.getVersionsList()) {
      addVersion(version.getName(), version.getNumber());
    }
  }
}
