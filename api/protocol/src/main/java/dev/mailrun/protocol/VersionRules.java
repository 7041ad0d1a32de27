package dev.mailrun.protocol;

import java.util.List;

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

  /** Returns the constraints of a history to which {@code entry} is appended with its events. */
  public static VersionConstraints passEntry(VersionConstraints constraints, HistoryEntry entry) {
    return constraints.getSerializedSize() == 0
        ? constraints
        : passEntry(constraints, entry, UnrepeatedEntries.listEventSequences(entry));
  }

  /** Like {@link #passEntry(VersionConstraints, HistoryEntry)}, for an entry without its events. */
  public static VersionConstraints passEntry(
      VersionConstraints constraints, HistoryEntry entry, List<Long> eventSequences) {
    VersionConstraints.Builder next = constraints.toBuilder();
    if (!entry.hasMarker()) {
      next.clearStepStarted().clearContestedChangeIds();
    }
    UnrepeatedEntries.passEntry(next, entry, eventSequences);
    return next.build();
  }

  /**
   * Returns the version that a new marker of {@code changeId} must have, {@link #UNCONSTRAINED} or
   * {@link #UNKNOWN}. Only what the run has recorded decides it. What its builds have done in other
   * runs, or under other settings, does not show whether they have passed the change in this one.
   *
   * @param constraints those of a task, after all entries that precede the marker
   */
  public static int findRequiredVersion(VersionConstraints constraints, String changeId) {
    if (UnrepeatedEntries.hasLaterMarker(constraints, changeId)) {
      return UNKNOWN;
    }
    if (constraints.getStepStarted()
        || constraints.getContestedChangeIdsList().contains(changeId)) {
      return 0;
    }
    DeclaredChanges covered = constraints.getChangesOfLostTasks();
    boolean mayBeInOldBranch =
        UnrepeatedEntries.hasOperation(constraints)
            || (constraints.hasChangesOfLostTasks()
                && !covered.getHasUnlisted()
                && !covered.getChangeIdsList().contains(changeId));
    return constraints.getVersionsOrDefault(changeId, mayBeInOldBranch ? UNKNOWN : UNCONSTRAINED);
  }

  /** Returns the message with which a run parks if the version of a change is {@link #UNKNOWN}. */
  public static String describeUnknownVersion(VersionConstraints constraints, String changeId) {
    int version = constraints.getVersionsOrDefault(changeId, 0);
    if (UnrepeatedEntries.hasLaterMarker(constraints, changeId)) {
      return ("A reset has discarded version %d of change \"%s\", and the run has reached the call"
              + " without repeating the entries before that marker. Read them with 'mailrun history"
              + " --reset N', and run 'mailrun resume --choose-version %s:VERSION'. Choose 0 if"
              + " this call preceded the marker, and otherwise %d. In a loop, 0 applies only to this"
              + " iteration")
          .formatted(version, changeId, changeId, version);
    }
    if (version > 0) {
      return ("A reset has discarded version %d of change \"%s\", but an earlier call has given the"
              + " run version 0. Deploy code without that call, or stay in the old branch with"
              + " 'mailrun resume --choose-version %s:0'")
          .formatted(version, changeId, changeId);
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
