package dev.mailrun.engine.task;

import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_INHERITED_POSITION;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_OCCURRENCE;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_POSITION;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_UNSPECIFIED;

import dev.mailrun.engine.build.BuildLedger;
import dev.mailrun.engine.command.LogContext;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.time.Rewinds;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.StartRun;
import java.time.Duration;

/**
 * Decides how the idempotency keys of a run are numbered.
 *
 * <p>A worker of protocol version 1 numbers them by position. A backup cannot record which worker
 * will get a later task, so a run that starts while such workers are in use has position keys on
 * every worker. Its later generations and the runs that it starts inherit the decision. Any other
 * run goes to such a worker only while its workflow has no newer one.
 *
 * <p>State machine versions 1 and 2 record no such decision, and leave it to the first worker. A
 * run from before version 3 goes on as its version did, because a backup of that version may be
 * restored: its descendants have position keys after version 1, and occurrence keys after version
 * 2.
 */
public final class KeySchemes {
  /** Covers workers that are down for a while, or rarely get a task of this partition. */
  private static final long PROTOCOL_1_EXPIRY_MILLIS = Duration.ofDays(1).toMillis();

  private KeySchemes() {}

  public static void initializeRun(
      Run run, StartRun start, BuildLedger builds, LogContext context) {
    if (start.hasOccurrenceKeysAllowed() && start.getInstanceId() != 0) {
      run.record.setOccurrenceKeysAllowed(start.getOccurrenceKeysAllowed());
    } else if (context.isVersionAtLeast(3)) {
      long activeAt = builds.getProtocol1ActiveAt();
      run.record.setOccurrenceKeysAllowed(
          activeAt == 0
              || Rewinds.toIndexTime(run, context.now()) - activeAt >= PROTOCOL_1_EXPIRY_MILLIS);
    }
  }

  public static void setInheritedScheme(StartRun.Builder start, Run sender, LogContext context) {
    if (context.isVersionAtLeast(3)) {
      start.setOccurrenceKeysAllowed(allowsOccurrence(sender) || followsVersion2(sender, context));
    }
  }

  public static boolean allowsOccurrence(Run run) {
    return run.record.getOccurrenceKeysAllowed()
        || run.record.getKeyScheme() == KEY_SCHEME_OCCURRENCE;
  }

  private static boolean followsVersion2(Run run, LogContext context) {
    return isUndecided(run.record) && !context.skippedVersion2();
  }

  private static boolean isUndecided(RunRecord.Builder record) {
    return !record.hasOccurrenceKeysAllowed() && !isInherited(record.getKeyScheme());
  }

  /** Returns whether {@code scheme} also determines the scheme of the run's descendants. */
  private static boolean isInherited(KeyScheme scheme) {
    return scheme == KEY_SCHEME_OCCURRENCE || scheme == KEY_SCHEME_INHERITED_POSITION;
  }

  /** Returns the value of {@code Task.inherits_position_keys}. */
  public static boolean inheritsPositionKeys(Run run, LogContext context) {
    return context.isVersionAtLeast(3)
        && run.history.getLength() == 0
        && !allowsOccurrence(run)
        && !followsVersion2(run, context);
  }

  /** Stores a decision that depends on the partition's metadata, which a backup lacks. */
  public static void exportRecord(RunRecord.Builder record, LogContext context) {
    if (context.skippedVersion2() && isUndecided(record)) {
      record.setOccurrenceKeysAllowed(false);
    }
  }

  static void recordCommit(Run run, CommitTask commit) {
    RunRecord.Builder record = run.record;
    if (record.getKeyScheme() != KEY_SCHEME_UNSPECIFIED) {
      return;
    }
    record.setKeySchemeValue(commit.getKeySchemeValue());
    if (isInherited(record.getKeyScheme())) {
      record.clearOccurrenceKeysAllowed();
    } else if (record.hasOccurrenceKeysAllowed()) {
      record.setOccurrenceKeysAllowed(false);
    }
  }

  public static void recordContinueAsNew(Run run, LogContext context) {
    boolean usesOccurrence = !context.isVersionAtLeast(3) || followsVersion2(run, context);
    if (run.record.getKeyScheme() == KEY_SCHEME_POSITION) {
      run.record.setKeyScheme(
          usesOccurrence ? KEY_SCHEME_OCCURRENCE : KEY_SCHEME_INHERITED_POSITION);
    } else if (usesOccurrence && context.isVersionAtLeast(3)) {
      run.record.setOccurrenceKeysAllowed(true);
    }
  }
}
