package dev.mailrun.sdk.internal.replay;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_VERSION;

import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.VersionRules;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Replays or records the values that a worker chooses, such as times, random seeds and versions.
 *
 * <p>A run never executes both branches of a change. A build that has the change commits its marker
 * before any step of either branch. A build without it can start a step of the old branch and leave
 * no entry. If such a build may have lost a task of the run, the next task records version 0. So it
 * does where the run has recorded the start of a step. The leader parks the run in place of a
 * version 0 that rests on a build whose changes it does not know. For a run that was reset, see
 * {@link HistoryCursor#replayDiscardedCall}.
 */
final class MarkerRecorder {
  private final HistoryCursor cursor;

  MarkerRecorder(HistoryCursor cursor) {
    this.cursor = cursor;
  }

  long recordValue(MarkerKind kind, LongSupplier source) {
    HistoryEntry recorded = cursor.peek();
    if (recorded == null) {
      long value = source.getAsLong();
      cursor.append(createEntry(kind, "", value));
      return value;
    }
    if (recorded.getMarker().getKind() != kind) {
      throw cursor.diverge(recorded, Failures.describeCall(createEntry(kind, "", 0)));
    }
    cursor.advance();
    return recorded.getMarker().getValue();
  }

  void recordReply(MailboxEvent event, Supplier<Payload> encoder) {
    HistoryEntry attempted =
        createEntry(MarkerKind.MARKER_KIND_REPLY, event.getName(), event.getSequence());
    do {
      if (replayAction(attempted, marker -> marker.getValue() == event.getSequence())) {
        return;
      }
    } while (cursor.commitIfFull());
    HistoryEntry.Builder entry = attempted.toBuilder();
    entry.getMarkerBuilder().setReply(encoder.get());
    cursor.append(entry.build());
    cursor.requireMemory();
  }

  /**
   * Replays or records an action that its kind and name identify. New code may change its value.
   */
  void recordAction(HistoryEntry entry) {
    if (!replayAction(entry, marker -> marker.getName().equals(entry.getMarker().getName()))) {
      cursor.append(entry);
    }
  }

  /**
   * Passes the marker of an action that the node applies, or returns false if the action is new.
   *
   * @param isSameAction compares a recorded marker that has the kind of {@code attempted}
   */
  private boolean replayAction(HistoryEntry attempted, Predicate<MarkerEntry> isSameAction) {
    HistoryEntry recorded = cursor.peek();
    if (recorded == null) {
      return false;
    }
    if (recorded.getMarker().getKind() != attempted.getMarker().getKind()
        || !isSameAction.test(recorded.getMarker())) {
      throw cursor.diverge(recorded, Failures.describeCall(attempted));
    }
    cursor.advance();
    return true;
  }

  /**
   * Replays or records the version of a change.
   *
   * @param retired whether the code has only the branch of {@code latestVersion}
   */
  int selectVersion(String changeId, int latestVersion, boolean retired) {
    HistoryEntry recorded = cursor.peek();
    SelectedVersions versions = cursor.getVersions();
    Integer knownVersion = versions.getVersion(changeId);
    int oldestVersion = retired ? latestVersion : 0;
    int version = oldestVersion;
    if (knownVersion != null) {
      version = knownVersion;
      if (versions.lastsForIteration(changeId)) {
        versions.addUnmarkedCall(changeId, cursor.getPosition());
      }
    } else if (recorded == null && !retired && cursor.replayCallBeforeMarker(changeId)) {
      versions.addUnmarkedCall(changeId, cursor.getPosition());
      return 0;
    } else if (recorded == null) {
      version = selectNewVersion(changeId, oldestVersion, latestVersion);
      HistoryEntry.Builder entry = createEntry(MARKER_KIND_VERSION, changeId, version).toBuilder();
      entry.getMarkerBuilder().setRetired(retired);
      if (cursor.getTask().getStateMachineVersion() >= VersionRules.FIRST_VERSION) {
        entry.getMarkerBuilder().setFollowsUnmarkedCall(versions.replaysUnmarkedCall(changeId));
      }
      cursor.append(entry.build());
    } else if (isVersionMarker(recorded) && recorded.getMarker().getName().equals(changeId)) {
      version = (int) recorded.getMarker().getValue();
      cursor.advance();
    } else if (!retired) {
      versions.addUnmarkedCall(changeId, cursor.getPosition());
      return 0;
    }
    if (version < oldestVersion || version > latestVersion) {
      throw cursor.diverge(
          createEntry(MARKER_KIND_VERSION, changeId, version),
          (retired ? "retireVersion with version " : "getVersion with latestVersion ")
              + latestVersion,
          latestVersion);
    }
    if (knownVersion == null) {
      versions.addVersion(changeId, version);
    }
    return version;
  }

  /** The node parks a run whose required or chosen version the code lacks, and names both. */
  private int selectNewVersion(String changeId, int oldestVersion, int latestVersion) {
    int requiredVersion = cursor.findRequiredVersion(changeId);
    if (requiredVersion == VersionRules.UNKNOWN) {
      if (oldestVersion < latestVersion) {
        cursor.replayDiscardedCall(changeId);
      }
      return oldestVersion;
    }
    int chosenVersion =
        requiredVersion == VersionRules.UNCONSTRAINED
            ? cursor.getTask().getChosenVersionsOrDefault(changeId, VersionRules.UNCONSTRAINED)
            : requiredVersion;
    if (chosenVersion >= 0) {
      return Math.clamp(chosenVersion, oldestVersion, latestVersion);
    }
    return mayHavePassedWithout(changeId) ? oldestVersion : latestVersion;
  }

  /** Returns whether a build without the change may have passed the handler's position. */
  private boolean mayHavePassedWithout(String changeId) {
    Task task = cursor.getTask();
    return task.hasEarlierBuilds()
        && cursor.hasOnlyMarkersFrom(task.getHistoryLength())
        // Under worker protocol 2, a build with the change keeps an expired version.
        && (!VersionRules.isCovered(task.getEarlierBuilds(), changeId)
            || (cursor.getVersions().hasExpired(changeId)
                && task.getEarlierBuilds().getMinProtocolVersion() <= 2));
  }

  static boolean isVersionMarker(HistoryEntry entry) {
    return entry.getMarker().getKind() == MARKER_KIND_VERSION;
  }

  /** Returns whether {@code entry} selects the branch that code without the change's call has. */
  static boolean isSkippable(HistoryEntry entry) {
    return isVersionMarker(entry)
        && (entry.getMarker().getValue() == 0 || entry.getMarker().getRetired());
  }

  static HistoryEntry createEntry(MarkerKind kind, String name, long value) {
    return HistoryEntry.newBuilder()
        .setMarker(MarkerEntry.newBuilder().setKind(kind).setName(name).setValue(value))
        .build();
  }
}
