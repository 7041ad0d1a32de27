package dev.mailrun.engine;

import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_INHERITED_POSITION;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_OCCURRENCE;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_POSITION;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_UNSPECIFIED;

import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.protocol.CommitTask;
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
 * <p>State machine versions 1 and 2 record no such decision, and leave it to the first worker.
 */
final class KeySchemes {
  /** Covers workers that are down for a while, or rarely get a task of this partition. */
  private static final long PROTOCOL_1_EXPIRY_MILLIS = Duration.ofDays(1).toMillis();

  private KeySchemes() {}

  static void initializeRun(Run run, StartRun start, BuildLedger builds, LogContext context) {
    if (start.hasOccurrenceKeysAllowed() && start.getInstanceId() != 0) {
      run.record.setOccurrenceKeysAllowed(start.getOccurrenceKeysAllowed());
    } else if (context.isVersionAtLeast(3)) {
      long activeAt = builds.getProtocol1ActiveAt();
      run.record.setOccurrenceKeysAllowed(
          activeAt == 0
              || Rewinds.toIndexTime(run, context.now()) - activeAt >= PROTOCOL_1_EXPIRY_MILLIS);
    }
  }

  static void setInheritedScheme(StartRun.Builder start, Run sender, LogContext context) {
    if (context.isVersionAtLeast(3)) {
      start.setOccurrenceKeysAllowed(allowsOccurrence(sender));
    }
  }

  static boolean allowsOccurrence(Run run) {
    return run.record.getOccurrenceKeysAllowed()
        || run.record.getKeyScheme() == KEY_SCHEME_OCCURRENCE;
  }

  /** Returns the value of {@code Task.inherits_position_keys}. */
  static boolean inheritsPositionKeys(Run run, BuildLedger builds, LogContext context) {
    if (!context.isVersionAtLeast(3) || run.history.getLength() > 0 || allowsOccurrence(run)) {
      return false;
    }
    // Otherwise version 2 started the run, and its first worker would have selected OCCURRENCE.
    return run.record.hasOccurrenceKeysAllowed()
        || run.record.getGeneration() > 0
        || Rewinds.toIndexTime(run, run.record.getStartedAt()) <= builds.getProtocol1ActiveAt();
  }

  static void recordCommit(Run run, CommitTask commit) {
    RunRecord.Builder record = run.record;
    if (record.getKeyScheme() != KEY_SCHEME_UNSPECIFIED) {
      return;
    }
    record.setKeySchemeValue(commit.getKeySchemeValue());
    if (record.getKeyScheme() != KEY_SCHEME_UNSPECIFIED) {
      record.clearOccurrenceKeysAllowed();
    } else if (record.hasOccurrenceKeysAllowed()) {
      record.setOccurrenceKeysAllowed(false);
    }
  }

  static void recordContinueAsNew(Run run, LogContext context) {
    if (run.record.getKeyScheme() == KEY_SCHEME_POSITION) {
      run.record.setKeyScheme(
          context.isVersionAtLeast(3) ? KEY_SCHEME_INHERITED_POSITION : KEY_SCHEME_OCCURRENCE);
    }
  }
}
