package dev.mailrun.protocol;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_STEP_START;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_VERSION;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** The rules for new version markers that workers apply and leaders check. */
public final class VersionRules {
  /** The first state machine and worker protocol version with {@link VersionConstraints}. */
  public static final int FIRST_VERSION = 5;

  /** The result of {@link #findRequiredVersion} if the constraints leave the version open. */
  public static final int UNCONSTRAINED = -1;

  /** The result of {@link #findRequiredVersion} if discarded work may be in the old branch. */
  public static final int UNKNOWN = -2;

  /** The type of the failure with which a run parks instead of guessing a version. */
  public static final String UNKNOWN_FAILURE_TYPE = "VersionUnknown";

  /** Stands for discarded operations that are not identified, and so never count as repeated. */
  public static final int UNIDENTIFIED_OPERATION_HASH = 0;

  /** Every checkpoint stores a declaration. A larger one becomes {@link #ALL_CHANGES}. */
  public static final int MAX_DECLARATION_BYTES = 2 << 10;

  public static final DeclaredChanges ALL_CHANGES =
      DeclaredChanges.newBuilder().setHasUnlisted(true).build();

  private VersionRules() {}

  /** Returns a declaration of bounded size with the changes of both arguments, in sorted order. */
  public static DeclaredChanges mergeDeclarations(DeclaredChanges first, DeclaredChanges second) {
    DeclaredChanges both = first.toBuilder().mergeFrom(second).build();
    DeclaredChanges merged =
        DeclaredChanges.newBuilder()
            .addAllChangeIds(both.getChangeIdsList().stream().distinct().sorted().toList())
            .build();
    return both.getHasUnlisted() || merged.getSerializedSize() > MAX_DECLARATION_BYTES
        ? ALL_CHANGES
        : merged;
  }

  /** Returns whether {@code entry} is a send, a start of children, or an attempt of a step. */
  public static boolean isOperation(HistoryEntry entry) {
    return entry.hasStep()
        || entry.hasStartChild()
        || entry.hasSendEvent()
        || entry.getMarker().getKind() == MARKER_KIND_STEP_START;
  }

  /** Returns whether {@code entry} is the last entry of an {@linkplain #isOperation operation}. */
  public static boolean endsOperation(HistoryEntry entry) {
    return isOperation(entry) && !entry.hasMarker() && !entry.getStep().getWillRetry();
  }

  /** Returns the name of the step that {@code entry} attempts or announces, or an empty text. */
  public static String getStepName(HistoryEntry entry) {
    return entry.getMarker().getKind() == MARKER_KIND_STEP_START
        ? entry.getMarker().getName()
        : entry.getStep().getName();
  }

  /** Identifies the {@linkplain #isOperation operation} of {@code entry} by its names. */
  public static int hashOperation(HistoryEntry entry) {
    SendEventEntry send = entry.getSendEvent();
    if (entry.hasSendEvent()) {
      // With a key, the run ID is part of the outcome.
      return send.getKey().isEmpty()
          ? hashNames("send", send.getRunId(), send.getName())
          : hashNames("key", send.getKey(), send.getName());
    }
    return entry.hasStartChild()
        ? hashNames("child", entry.getStartChild().getRunId())
        : hashNames("step", getStepName(entry));
  }

  /** Never returns {@link #UNIDENTIFIED_OPERATION_HASH}. */
  static int hashNames(String... names) {
    var checksum = new CRC32C();
    checksum.update(String.join("\n", names).getBytes(UTF_8));
    return (int) checksum.getValue() | 1;
  }

  /** Returns the constraints of a history to which {@code entry} is appended. */
  public static VersionConstraints passEntry(VersionConstraints constraints, HistoryEntry entry) {
    if (constraints.getSerializedSize() == 0) {
      return constraints;
    }
    VersionConstraints.Builder next = constraints.toBuilder();
    MarkerEntry marker = entry.getMarker();
    if (marker.getKind() == MARKER_KIND_VERSION) {
      next.removeVersions(marker.getName()).removeChosenAt(marker.getName());
      PrecedingEntries.removeChange(next, marker.getName());
    } else if (!entry.hasMarker()) {
      next.clearStepStarted().clearContestedChangeIds();
    }
    if (marker.getKind() != MARKER_KIND_VERSION
        || (marker.getValue() != 0 && !marker.getRetired())) {
      next.clearNextStepName();
    }
    if (endsOperation(entry)) {
      List<Integer> hashes = new ArrayList<>(constraints.getDiscardedOperationHashesList());
      hashes.remove(Integer.valueOf(hashOperation(entry)));
      for (StartChildEntry child : entry.getStartChild().getFollowingList()) {
        hashes.remove(Integer.valueOf(hashNames("child", child.getRunId())));
      }
      next.clearDiscardedOperationHashes().addAllDiscardedOperationHashes(hashes);
    }
    PrecedingEntries.passEntry(next, entry);
    return next.build();
  }

  /**
   * Returns the version that a new marker of {@code changeId} must have, {@link #UNCONSTRAINED} or
   * {@link #UNKNOWN}. Only the entries of the run decide it. What its builds have done in other
   * runs, or under other settings, does not show whether they have passed the change in this one.
   *
   * @param constraints those of a task, after all entries that precede the marker
   */
  public static int findRequiredVersion(VersionConstraints constraints, String changeId) {
    if (constraints.containsPrecedingEntryCounts(changeId)) {
      return UNKNOWN;
    }
    if (constraints.getStepStarted()
        || constraints.getContestedChangeIdsList().contains(changeId)) {
      return 0;
    }
    boolean isKnown = constraints.getDiscardedOperationHashesCount() == 0;
    return constraints.getVersionsOrDefault(changeId, isKnown ? UNCONSTRAINED : UNKNOWN);
  }

  /** Returns the message with which a run parks if the version of a change is {@link #UNKNOWN}. */
  public static String describeUnknownVersion(VersionConstraints constraints, String changeId) {
    if (constraints.containsPrecedingEntryCounts(changeId)) {
      return ("A reset has discarded version %d of change \"%s\", and the run has reached the call"
              + " without repeating the entries before that marker. Read them with 'mailrun history"
              + " --reset N'. If none is in the old branch, run 'mailrun resume --choose-version"
              + " %s:%d'. Otherwise either version repeats an effect, so terminate the run")
          .formatted(
              constraints.getVersionsOrThrow(changeId),
              changeId,
              changeId,
              constraints.getVersionsOrThrow(changeId));
    }
    return ("A reset or resume has discarded work that may be in the old branch of change \"%s\"."
            + " Read it with 'mailrun history --reset N', and run 'mailrun resume --choose-version"
            + " %s:VERSION' with 0 if it is, and otherwise with the latest version")
        .formatted(changeId, changeId);
  }

  /** Returns whether none of {@code builds} can have begun the old branch without a record. */
  public static boolean isCovered(EarlierBuilds builds, String changeId) {
    return builds.getCoversAllChanges() || builds.getChangeIdsList().contains(changeId);
  }
}
