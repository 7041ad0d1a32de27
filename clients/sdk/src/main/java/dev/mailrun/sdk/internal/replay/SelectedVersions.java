package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.protocol.ScopeRecord;
import java.util.ArrayDeque;
import java.util.HashMap;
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

  /** The position of the first call without a marker that no record of a scope replaces. */
  private final Map<String, Integer> unmarkedPositionsByChangeId = new HashMap<>();

  /** Returns whether each of {@code changes} has its version for the rest of the generation. */
  boolean hasVersionOfEach(DeclaredChanges changes) {
    return !changes.getHasUnlisted()
        && versionsByChangeId.keySet().containsAll(changes.getChangeIdsList());
  }

  boolean isInIteration() {
    return !iterationChangeIds.isEmpty();
  }

  /** Sets version 0 for a change whose call at {@code position} has no marker. */
  void addUnmarkedCall(String changeId, int position) {
    unmarkedPositionsByChangeId.putIfAbsent(changeId, position);
    addUnmarkedChange(changeId);
  }

  /** Returns whether every replay makes a call for the change that has no marker. */
  boolean replaysUnmarkedCall(String changeId) {
    return unmarkedPositionsByChangeId.containsKey(changeId);
  }

  /** Notes that a record replaces the code from {@code firstPosition} on in later replays. */
  void forgetUnmarkedCallsFrom(int firstPosition) {
    // The call of an iteration that is still open may precede the scope, at the same position.
    unmarkedPositionsByChangeId
        .entrySet()
        .removeIf(call -> call.getValue() >= firstPosition && !lastsForIteration(call.getKey()));
  }

  /** Returns whether the change has version 0 until an open iteration ends. */
  boolean lastsForIteration(String changeId) {
    return iterationChangeIds.stream().anyMatch(changeIds -> changeIds.contains(changeId));
  }

  /** Returns null if the handler has not passed the change, or its version has expired. */
  @Nullable Integer getVersion(String changeId) {
    return lastsForIteration(changeId) ? Integer.valueOf(0) : versionsByChangeId.get(changeId);
  }

  /** Sets the version of a change for the generation, unless it has one. */
  void addVersion(String changeId, int version) {
    versionsByChangeId.putIfAbsent(changeId, version);
  }

  private void addUnmarkedChange(String changeId) {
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
