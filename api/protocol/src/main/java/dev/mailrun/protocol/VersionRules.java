package dev.mailrun.protocol;

/** The rules for new version markers that workers apply and leaders check. */
public final class VersionRules {
  /** The first state machine and worker protocol version with {@link VersionConstraints}. */
  public static final int FIRST_VERSION = 5;

  /** The result of {@link #findRequiredVersion} if the constraints leave the version open. */
  public static final int UNCONSTRAINED = -1;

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

  /**
   * Returns the number of outcomes that {@code entry} gives the handler. Markers, retried attempts
   * and backoffs give none, so the sum does not depend on how often a step fails.
   */
  public static int countOutcomes(HistoryEntry entry) {
    return entry.hasMarker()
            || entry.getStep().getWillRetry()
            || !entry.getWait().getRetriedStep().isEmpty()
        ? 0
        : 1 + entry.getStartChild().getFollowingCount();
  }

  /**
   * Returns the version that a new marker of {@code changeId} must have, or {@link #UNCONSTRAINED}.
   *
   * @param outcomeCount the outcomes between the end of the constrained history and the marker
   * @param followsOnlyMarkers whether no other entry lies between them
   */
  public static int findRequiredVersion(
      VersionConstraints constraints,
      String changeId,
      int outcomeCount,
      boolean followsOnlyMarkers) {
    if (followsOnlyMarkers
        && (constraints.getStepStarted()
            || constraints.getContestedChangeIdsList().contains(changeId))) {
      return 0;
    }
    return constraints.getVersionsOrDefault(
        changeId, isTentative(constraints, changeId, outcomeCount) ? 0 : UNCONSTRAINED);
  }

  /**
   * Returns whether the discarded entries may have passed {@code changeId} without a marker. The
   * worker then selects version 0, and the state machine checks which operation that leads to.
   */
  public static boolean isTentative(
      VersionConstraints constraints, String changeId, int outcomeCount) {
    return outcomeCount < constraints.getDiscardedOutcomeCount()
        && !constraints.containsVersions(changeId)
        && !constraints.getUnreachedChangeId().equals(changeId);
  }

  /** Returns whether none of {@code builds} can have begun the old branch without a record. */
  public static boolean isCovered(EarlierBuilds builds, String changeId) {
    return builds.getCoversAllChanges() || builds.getChangeIdsList().contains(changeId);
  }
}
