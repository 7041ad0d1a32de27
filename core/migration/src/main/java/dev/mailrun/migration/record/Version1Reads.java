package dev.mailrun.migration.record;

import dev.mailrun.engine.deadletter.LastReads;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.KeyScheme;

/** Recognizes a run whose record may lack a read of state machine version 1. */
final class Version1Reads {
  private Version1Reads() {}

  static boolean isSearchNeeded(Run run) {
    // The other key schemes are only recorded for a generation that began after version 1.
    KeyScheme scheme = run.record.getKeyScheme();
    boolean mayBeFromVersion1 =
        scheme == KeyScheme.KEY_SCHEME_UNSPECIFIED || scheme == KeyScheme.KEY_SCHEME_POSITION;
    return !run.record.hasReadSearch()
        && run.record.getReadBytes() > 0
        && (lacksRetainedCount(run)
            || (mayBeFromVersion1 && (!run.record.hasLastRead() || mayLackFirstPages(run))));
  }

  private static boolean lacksRetainedCount(Run run) {
    return LastReads.getRead(run).getDrainIncomplete() && !LastReads.isUndelivered(run);
  }

  /** Returns whether the last read may be a closeMailbox that began in version 1. */
  private static boolean mayLackFirstPages(Run run) {
    return LastReads.getRead(run).getFirstDrainedSequence() > 1
        && !LastReads.getRead(run).getHistoryDiscarded()
        && !LastReads.isUndelivered(run);
  }
}
