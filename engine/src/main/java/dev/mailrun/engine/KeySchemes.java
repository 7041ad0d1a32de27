package dev.mailrun.engine;

import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_INHERITED_POSITION;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_OCCURRENCE;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_POSITION;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_UNSPECIFIED;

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
 */
final class KeySchemes {
  /** Covers workers that are down for a while, or rarely get a task of this partition. */
  private static final long PROTOCOL_1_EXPIRY_MILLIS = Duration.ofDays(1).toMillis();

  private KeySchemes() {}

  static void initializeRun(Run run, StartRun start, BuildLedger builds, LogContext context) {
    long activeAt = builds.getProtocol1ActiveAt();
    boolean expectsProtocol1 =
        !context.isVersionAtLeast(2)
            || (activeAt != 0
                && Rewinds.toIndexTime(run, context.now()) - activeAt < PROTOCOL_1_EXPIRY_MILLIS);
    run.record.setOccurrenceKeysAllowed(
        start.getInstanceId() == 0 ? !expectsProtocol1 : start.getOccurrenceKeysAllowed());
  }

  static boolean allowsOccurrence(Run run) {
    return run.record.getOccurrenceKeysAllowed()
        || run.record.getKeyScheme() == KEY_SCHEME_OCCURRENCE;
  }

  static void recordCommit(Run run, CommitTask commit) {
    if (run.record.getKeyScheme() == KEY_SCHEME_UNSPECIFIED) {
      run.record.setKeySchemeValue(commit.getKeySchemeValue()).clearOccurrenceKeysAllowed();
    }
  }

  static void recordContinueAsNew(Run run) {
    if (run.record.getKeyScheme() == KEY_SCHEME_POSITION) {
      run.record.setKeyScheme(KEY_SCHEME_INHERITED_POSITION);
    }
  }
}
