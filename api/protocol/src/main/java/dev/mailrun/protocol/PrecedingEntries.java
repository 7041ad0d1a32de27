package dev.mailrun.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * Tracks the entries that preceded the discarded version markers of a run, until it repeats them. A
 * marker proves its version only from its own position on. Before that, code without the call may
 * have executed the old branch, as in an earlier iteration of a loop.
 */
public final class PrecedingEntries {
  private PrecedingEntries() {}

  /**
   * Adds the entries that a reset discards, and the versions of the markers among them. All of them
   * precede the markers that earlier resets have discarded.
   */
  public static void addDiscarded(
      VersionConstraints.Builder constraints, List<HistoryEntry> discarded) {
    List<Integer> hashes = new ArrayList<>();
    int addedCount = (int) discarded.stream().filter(PrecedingEntries::isCounted).count();
    for (String changeId : List.copyOf(constraints.getVersionsMap().keySet())) {
      setCount(
          constraints,
          changeId,
          addedCount + constraints.getPrecedingEntryCountsOrDefault(changeId, 0));
    }
    for (HistoryEntry entry : discarded) {
      MarkerEntry marker = entry.getMarker();
      if (isCounted(entry)) {
        hashes.add(hashEntry(entry));
      } else if (marker.getKind() == MarkerKind.MARKER_KIND_VERSION
          && constraints.getVersionsCount() < Limits.MAX_NAME_COUNT) {
        constraints.putVersions(marker.getName(), (int) marker.getValue());
        setCount(constraints, marker.getName(), hashes.size());
      }
    }
    hashes.addAll(constraints.getPrecedingEntryHashesList());
    storeHashes(constraints, hashes);
  }

  /** Notes that the run has recorded {@code entry}, which may repeat a discarded one. */
  public static void passEntry(VersionConstraints.Builder constraints, HistoryEntry entry) {
    if (constraints.getPrecedingEntryCountsCount() == 0 || !isCounted(entry)) {
      return;
    }
    removeHash(constraints, hashEntry(entry));
    for (StartChildEntry child : entry.getStartChild().getFollowingList()) {
      removeHash(constraints, VersionRules.hashNames("child", child.getRunId()));
    }
  }

  /** Forgets what preceded the marker of a change whose version is recorded or chosen. */
  public static void removeChange(VersionConstraints.Builder constraints, String changeId) {
    constraints.removePrecedingEntryCounts(changeId);
    storeHashes(constraints, List.copyOf(constraints.getPrecedingEntryHashesList()));
  }

  /** Waits and operations on keys count too, because an old branch may have no operation. */
  private static boolean isCounted(HistoryEntry entry) {
    return VersionRules.endsOperation(entry)
        || entry.hasKey()
        || (entry.hasWait() && entry.getWait().getRetriedStep().isEmpty());
  }

  private static int hashEntry(HistoryEntry entry) {
    if (entry.hasWait()) {
      List<String> names = entry.getWait().getNamesList().stream().distinct().sorted().toList();
      return VersionRules.hashNames("wait", String.join("\n", names));
    }
    return entry.hasKey()
        ? VersionRules.hashNames("membership", entry.getKey().getKey())
        : VersionRules.hashOperation(entry);
  }

  private static void removeHash(VersionConstraints.Builder constraints, int hash) {
    List<Integer> hashes = new ArrayList<>(constraints.getPrecedingEntryHashesList());
    int index = hashes.indexOf(hash);
    if (index < 0) {
      return;
    }
    hashes.remove(/* index */ index);
    for (String changeId : List.copyOf(constraints.getPrecedingEntryCountsMap().keySet())) {
      int count = constraints.getPrecedingEntryCountsOrThrow(changeId);
      setCount(constraints, changeId, index < count ? count - 1 : count);
    }
    storeHashes(constraints, hashes);
  }

  /** Version 0 is also that of the unmarked calls, and an operator's choice has no position. */
  private static void setCount(VersionConstraints.Builder constraints, String changeId, int count) {
    if (count == 0
        || constraints.getVersionsOrThrow(changeId) == 0
        || constraints.containsChosenAt(changeId)) {
      constraints.removePrecedingEntryCounts(changeId);
    } else {
      constraints.putPrecedingEntryCounts(changeId, count);
    }
  }

  /** Keeps the hashes that a count covers. A count that exceeds the limit never reaches 0. */
  private static void storeHashes(VersionConstraints.Builder constraints, List<Integer> hashes) {
    int maxCount = constraints.getPrecedingEntryCountsMap().values().stream().reduce(0, Math::max);
    int keptCount = Math.min(Math.min(maxCount, hashes.size()), Limits.MAX_NAME_COUNT);
    constraints
        .clearPrecedingEntryHashes()
        .addAllPrecedingEntryHashes(hashes.subList(0, keptCount));
  }
}
