package dev.mailrun.server.dispatch;

import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.EarlierBuilds;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.VersionConstraints;
import dev.mailrun.protocol.VersionRules;

/**
 * Checks the commits of a reclaimed task, whose worker selects versions and keys by the earlier
 * builds of its delivery. Another build may have lost the run since then.
 */
final class StaleChoices {
  private StaleChoices() {}

  /**
   * Returns whether {@code commit} makes a choice that a task with {@code earlierBuilds} would not.
   * No step precedes such a choice, so a refusal repeats none.
   */
  static boolean contradicts(
      CommitTask commit, EarlierBuilds earlierBuilds, VersionConstraints constraints) {
    for (HistoryEntry entry : commit.getEntriesList()) {
      if (!entry.hasMarker()) {
        break;
      }
      MarkerEntry marker = entry.getMarker();
      if (marker.getKind() == MarkerKind.MARKER_KIND_VERSION
          && marker.getValue() > 0
          && !marker.getRetired()
          && (!constraints.containsVersions(marker.getName())
              || constraints.getContestedChangeIdsList().contains(marker.getName()))
          && !VersionRules.isCovered(earlierBuilds, marker.getName())) {
        return true;
      }
    }
    return earlierBuilds.getPositionKeys()
        && commit.getPosition() == 0
        && commit.getKeyScheme() == KeyScheme.KEY_SCHEME_OCCURRENCE
        && hasOnlyMarkers(commit);
  }

  static boolean hasOnlyMarkers(CommitTask commit) {
    return commit.getEntriesList().stream().allMatch(HistoryEntry::hasMarker);
  }
}
