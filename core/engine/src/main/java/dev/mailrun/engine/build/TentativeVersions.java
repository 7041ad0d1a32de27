package dev.mailrun.engine.build;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_STEP_START;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_VERSION;

import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.VersionConstraints;
import dev.mailrun.protocol.VersionRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the entries that a reset has discarded passed a change without a marker. Version
 * 0 is the code without the call. So if they did, version 0 leads to an operation among them. If it
 * leads to another, they never reached the change, and it is selected as in any other run.
 */
public final class TentativeVersions {
  private static final String UNKNOWN_MESSAGE =
      "It is unknown whether the attempts that a reset has discarded passed change \"CHANGE\"."
          + " Run 'mailrun resume --choose-version CHANGE:VERSION', with 0 if they did";

  private TentativeVersions() {}

  /**
   * A marker that a commit may not record.
   *
   * @param failure why the run must park, or null if the change is known to be unreached
   */
  public record Rejection(int entryIndex, String changeId, @Nullable Failure failure) {}

  /** Adds the operations of {@code discarded} to {@code constraints}. */
  public static void addOperations(
      VersionConstraints.Builder constraints, List<HistoryEntry> discarded) {
    for (HistoryEntry entry : discarded) {
      int hash = hashOperation(entry);
      if (hash != 0
          && constraints.getDiscardedOperationHashesCount() < Limits.MAX_NAME_COUNT
          && !constraints.getDiscardedOperationHashesList().contains(hash)) {
        constraints.addDiscardedOperationHashes(hash);
      }
    }
  }

  /** Returns the first tentative marker of {@code commit} that is not confirmed, or null. */
  public static @Nullable Rejection findRejection(
      VersionConstraints constraints, CommitTask commit) {
    if (constraints.getDiscardedOutcomeCount() == 0 || constraints.getHasUnnamedStep()) {
      return null;
    }
    int outcomeCount = 0;
    for (int index = 0; index < commit.getEntriesCount(); index++) {
      MarkerEntry marker = commit.getEntries(index).getMarker();
      if (marker.getKind() == MARKER_KIND_VERSION
          && marker.getValue() == 0
          && VersionRules.isTentative(constraints, marker.getName(), outcomeCount)) {
        int hash = hashNextOperation(commit, index);
        if (!constraints.getDiscardedOperationHashesList().contains(hash)) {
          boolean isUnreached =
              (hash != 0 || commit.getEndCase() != CommitTask.EndCase.END_NOT_SET)
                  && constraints.getDiscardedOperationHashesCount() < Limits.MAX_NAME_COUNT;
          Failure failure =
              Failure.newBuilder()
                  .setType("VersionUnknown")
                  .setMessage(UNKNOWN_MESSAGE.replace("CHANGE", marker.getName()))
                  .build();
          return new Rejection(index, marker.getName(), isUnreached ? null : failure);
        }
      }
      outcomeCount += VersionRules.countOutcomes(commit.getEntries(index));
    }
    return null;
  }

  /** Returns {@code commit} without the entry at {@code entryIndex} and all that may follow it. */
  public static CommitTask truncateCommit(CommitTask commit, int entryIndex) {
    CommitTask.Builder truncated =
        commit.toBuilder()
            .clearEnd()
            .clearStartsStep()
            .clearPermitRequest()
            .clearStatusValue()
            .clearCommitId()
            .clearEntries()
            .addAllEntries(commit.getEntriesList().subList(0, entryIndex));
    if (commit.getLabelChanges().getEntryIndex() >= entryIndex) {
      truncated.clearLabelChanges();
    }
    return truncated.build();
  }

  /** Returns 0 if {@code commit} does not show the operation after {@code entryIndex}. */
  private static int hashNextOperation(CommitTask commit, int entryIndex) {
    for (int index = entryIndex; index < commit.getEntriesCount(); index++) {
      int hash = hashOperation(commit.getEntries(index));
      if (hash != 0) {
        return hash;
      }
    }
    return commit.getNextStepName().isEmpty() ? 0 : hashName("step", commit.getNextStepName());
  }

  /** Returns 0 for a marker that announces no step. */
  private static int hashOperation(HistoryEntry entry) {
    if (entry.hasStep()) {
      return hashName("step", entry.getStep().getName());
    } else if (entry.getMarker().getKind() == MARKER_KIND_STEP_START) {
      return hashName("step", entry.getMarker().getName());
    }
    return entry.hasMarker()
        ? 0
        : hashName(entry.getKindCase().name(), String.join(",", entry.getWait().getNamesList()));
  }

  /** The Java specification defines {@link String#hashCode}, so all replicas agree on it. */
  private static int hashName(String kind, String name) {
    int hash = (kind + ":" + name).hashCode();
    return hash == 0 ? 1 : hash;
  }
}
