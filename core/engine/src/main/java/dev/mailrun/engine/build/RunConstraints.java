package dev.mailrun.engine.build;

import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_VERSION;

import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.protocol.VersionConstraints;
import dev.mailrun.protocol.VersionRules;
import java.util.Collections;

/** Keeps the {@link VersionConstraints} of a run relative to the end of its history. */
public final class RunConstraints {
  private RunConstraints() {}

  /** Removes what {@code entry}, which is appended to the history, has made obsolete. */
  public static void passEntry(RunRecord.Builder record, HistoryEntry entry) {
    if (!record.hasVersionConstraints()) {
      return;
    }
    VersionConstraints.Builder constraints = record.getVersionConstraints().toBuilder();
    if (entry.getMarker().getKind() == MARKER_KIND_VERSION) {
      removeVersion(constraints, entry.getMarker().getName());
    } else if (!entry.hasMarker()) {
      int outcomeCount = constraints.getDiscardedOutcomeCount() - VersionRules.countOutcomes(entry);
      constraints.clearStepStarted().setDiscardedOutcomeCount(Math.max(outcomeCount, 0));
      if (outcomeCount <= 0) {
        constraints.clearDiscardedOperationHashes().clearHasUnnamedStep().clearUnreachedChangeId();
      }
    }
    storeConstraints(record, constraints.build());
  }

  /** Sets the next version of a change. At the limit, it replaces the choice for another one. */
  public static void chooseVersion(RunRecord.Builder record, NamedNumber choice, long logTime) {
    VersionConstraints.Builder constraints = record.getVersionConstraintsBuilder();
    if (constraints.getVersionsCount() >= Limits.MAX_NAME_COUNT
        && !constraints.containsVersions(choice.getName())) {
      removeVersion(constraints, Collections.min(constraints.getVersionsMap().keySet()));
    }
    discardStepStart(constraints);
    constraints
        .putVersions(choice.getName(), choice.getNumber())
        .putChosenAt(choice.getName(), PartitionClock.toIndexTime(record, logTime));
  }

  /** Counts a started step as discarded, so that {@code step_started} follows every choice. */
  public static void discardStepStart(VersionConstraints.Builder constraints) {
    if (constraints.getStepStarted()) {
      constraints
          .clearStepStarted()
          .setHasUnnamedStep(true)
          .setDiscardedOutcomeCount(Math.max(constraints.getDiscardedOutcomeCount(), 1));
    }
  }

  public static void removeVersion(VersionConstraints.Builder constraints, String changeId) {
    constraints.removeVersions(changeId).removeChosenAt(changeId);
  }

  public static void storeConstraints(RunRecord.Builder record, VersionConstraints constraints) {
    if (constraints.getSerializedSize() == 0) {
      record.clearVersionConstraints();
    } else {
      record.setVersionConstraints(constraints);
    }
  }
}
