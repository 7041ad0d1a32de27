package dev.mailrun.migration.record;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.context.RunUpgrader;
import dev.mailrun.engine.deadletter.ReadSearches;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.index.ListingIndex;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.keyscheme.KeySchemes;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.Task;
import java.time.Duration;
import java.util.List;

/**
 * Converts the runs of releases 0.1.0 and 0.2.0, which 0.3.0 left as they were. What needs only the
 * record and the partition's {@link RunOrigin} is written into the record. What needs the history
 * is computed when it is first used, because an idle run may have a history of any length.
 */
public class EarlierRunUpgrader implements RunUpgrader {
  /** Covers workers that are down for a while, or rarely get a task of this partition. */
  private static final long PROTOCOL_1_EXPIRY_MILLIS = Duration.ofDays(1).toMillis();

  /** From this protocol version, a worker parks a run whose first worker is unknown. */
  private static final int ASSUMPTION_PROTOCOL_VERSION = 4;

  private final RunOrigin origin;

  public EarlierRunUpgrader(RunOrigin origin) {
    this.origin = origin;
  }

  @Override
  public boolean upgradeRecord(RunRecord.Builder record) {
    // Version 1 stored no first sequence.
    boolean hasVersion1Letters =
        record.getDeadLetterCount() > 0
            && (record.getFirstDeadLetterSequence() == 0 || origin.mayHaveClosedAtVersion1(record));
    boolean isChanged = storeOrigin(record, hasVersion1Letters);
    // An earlier worker would select a key scheme, and either can differ from the source's.
    if (isSourceSchemeUnknown(record)
        && record.getMinWorkerProtocolVersion() < ASSUMPTION_PROTOCOL_VERSION) {
      record.setMinWorkerProtocolVersion(ASSUMPTION_PROTOCOL_VERSION);
      isChanged = true;
    }
    return isChanged;
  }

  @Override
  public void exportRecord(RunRecord.Builder record, PartitionClock clock) {
    upgradeRecord(record);
  }

  /** Returns whether {@code record} changed. */
  protected final boolean storeOrigin(RunRecord.Builder record, boolean hasVersion1Letters) {
    boolean isChanged = false;
    // The descendants of a run of version 1 have position keys, also after a restore.
    if (origin.skippedVersion2() && KeySchemes.isUndecided(record)) {
      record.setOccurrenceKeysAllowed(false);
      isChanged = true;
    }
    if (hasVersion1Letters && !record.getHasVersion1DeadLetters()) {
      record.setHasVersion1DeadLetters(true);
      isChanged = true;
    }
    return isChanged;
  }

  @Override
  public boolean isReadSearchNeeded(Run run) {
    return Version1Reads.isSearchNeeded(run) || mayHaveLostReadAtReset(run);
  }

  @Override
  public void recoverLastRead(Run run, LogContext context) {
    if (isReadSearchNeeded(run)
        && (Version1Reads.isSearchNeeded(run) || context.rules().restoresWholeState())) {
      ReadSearches.beginSearch(run, context);
    }
  }

  /** A reset of version 4 did not restore the read before those that it discarded. */
  private static boolean mayHaveLostReadAtReset(Run run) {
    return run.getResetCount() > 0
        && !run.record.hasLastRead()
        && !run.record.hasReadSearch()
        && run.record.getReadBytes() > 0;
  }

  @Override
  public DiscardedStates completePriorStates(Run run, List<HistoryEntry> discarded) {
    return MissingPriorStates.completeEntries(
        run, discarded, entry -> mayPrecedeVersion4(run, entry));
  }

  private boolean mayPrecedeVersion4(Run run, HistoryEntry entry) {
    if (entry.getRecordedAt() <= origin.version3EndTime()) {
      return true;
    }
    // Neither a backup nor an upgrade that skips version 3 records when version 4 began.
    boolean isEndTimeUnknown =
        run.record.hasRestored() || (origin.hasEarlierRuns() && origin.version3EndTime() == 0);
    return isEndTimeUnknown
        && (!run.record.hasUnmarkedEventCount() || run.record.getUnmarkedEventCount() > 0);
  }

  @Override
  public void describeUnrecordedCodec(Task.Builder task, Run run, long protocol1ActiveAt) {
    UnrecordedCodecs.describeCodec(task, run, protocol1ActiveAt);
  }

  /**
   * A later generation without a scheme or a decision follows one that only 0.1.0 has executed, and
   * began at version 1 or 2. They do not store when, and a resume replaces the time that shows it.
   */
  @Override
  public boolean isFirstWorkerUnknown(Run run) {
    RunRecord.Builder record = run.record;
    return isSourceSchemeUnknown(record)
        || (record.getGeneration() > 0
            && record.getKeyScheme() == KeyScheme.KEY_SCHEME_UNSPECIFIED
            && KeySchemes.isUndecided(record)
            && run.history.getLength() == 0);
  }

  /**
   * Returns whether a restored generation without a history has position keys in the backup's
   * cluster if a worker of 0.1.0 got its task there, and otherwise occurrence keys. Version 2
   * recorded no decision at the start, and its backups name no builds. The decision of version 3
   * does not cover a worker of 0.1.0 that attached later.
   */
  private boolean isSourceSchemeUnknown(RunRecord.Builder record) {
    return origin.isRestored()
        && record.getKeyScheme() == KeyScheme.KEY_SCHEME_UNSPECIFIED
        && record.getHistoryBytes() == 0
        && record.getFinalStatusValue() == 0
        && (KeySchemes.isUndecided(record)
            || (record.getOccurrenceKeysAllowed()
                && record.getBackupBuilds().getBuildsList().stream()
                    .anyMatch(build -> build.getProtocolVersion() < 2)));
  }

  /**
   * A worker of protocol version 1 numbers idempotency keys by position. A backup cannot record
   * which worker will get a later task, so a run that starts while such workers are in use has
   * position keys on every worker.
   */
  @Override
  public boolean requiresPositionKeys(long indexTime, long protocol1ActiveAt) {
    return protocol1ActiveAt != 0 && indexTime - protocol1ActiveAt < PROTOCOL_1_EXPIRY_MILLIS;
  }

  /** Such an attempt reached only a run that had started by its stamp. */
  @Override
  public boolean mayHaveReachedPurgedRun(long stamp, CommandResult receiver, LogContext context) {
    return (receiver.getInstanceId() == 0 || receiver.getStartedAt() > stamp)
        && context
            .deliveries()
            .resolveAnswer(RunResults.RUN_NOT_FOUND, stamp, false, context)
            .equals(RunResults.RECEIVER_MAY_BE_PURGED);
  }

  /**
   * Release 0.1.0 listed a slot by status first, and its cursors are index keys. So are most
   * cursors of 0.2.0 and 0.3.0, whose order is the present one. An index key therefore continues
   * only where 0.1.0 cannot have listed the runs. The cursors of this release have status 0.
   */
  @Override
  public boolean isObsoleteCursor(byte[] position) {
    return position.length > RunKeys.SLOT_BYTES
        && ListingIndex.decodeStatus(position) != 0
        && mayHaveVersion1Runs();
  }

  /** Neither version 2 nor a backup always records whether version 1 preceded it. */
  protected boolean mayHaveVersion1Runs() {
    return origin.hasEarlierRuns() || origin.isRestored();
  }

  @Override
  public void writeTo(PartitionMetadata.Builder metadata) {
    origin.writeTo(metadata);
  }
}
