package dev.mailrun.engine.keyscheme;

import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_INHERITED_POSITION;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_OCCURRENCE;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_POSITION;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_UNSPECIFIED;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.StartRun;

/**
 * Decides how the idempotency keys of a run are numbered.
 *
 * <p>A run that has position keys must pass them to its later generations and to the runs that it
 * starts, which may repeat steps after a restore. The record holds that decision. Without one, the
 * descendants have occurrence keys.
 */
public final class KeySchemes {

  private KeySchemes() {}

  public static void initializeRun(
      Run run, StartRun start, long protocol1ActiveAt, LogContext context) {
    if (start.hasOccurrenceKeysAllowed() && start.getInstanceId() != 0) {
      run.record.setOccurrenceKeysAllowed(start.getOccurrenceKeysAllowed());
    } else if (context.rules().recordsKeySchemeDecisions()) {
      run.record.setOccurrenceKeysAllowed(
          !context
              .upgrader()
              .requiresPositionKeys(context.clock().getIndexTime(), protocol1ActiveAt));
    }
  }

  public static void setInheritedScheme(StartRun.Builder start, Run sender, LogContext context) {
    if (context.rules().recordsKeySchemeDecisions()) {
      start.setOccurrenceKeysAllowed(
          allowsOccurrence(sender) || defaultsToOccurrence(sender, context));
    }
  }

  static boolean allowsOccurrence(Run run) {
    return run.record.getOccurrenceKeysAllowed()
        || run.record.getKeyScheme() == KEY_SCHEME_OCCURRENCE;
  }

  private static boolean defaultsToOccurrence(Run run, LogContext context) {
    return isUndecided(run.record) && !context.rules().defaultsToPositionKeys();
  }

  public static boolean isUndecided(RunRecord.Builder record) {
    return !record.hasOccurrenceKeysAllowed() && !isInherited(record.getKeyScheme());
  }

  /** Returns whether {@code scheme} also determines the scheme of the run's descendants. */
  private static boolean isInherited(KeyScheme scheme) {
    return scheme == KEY_SCHEME_OCCURRENCE || scheme == KEY_SCHEME_INHERITED_POSITION;
  }

  /** Returns the value of {@code Task.inherits_position_keys}. */
  public static boolean inheritsPositionKeys(Run run, LogContext context) {
    return context.rules().recordsKeySchemeDecisions()
        && run.history.getLength() == 0
        && !allowsOccurrence(run)
        && !defaultsToOccurrence(run, context);
  }

  public static void recordCommit(Run run, CommitTask commit) {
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
    boolean usesOccurrence =
        !context.rules().recordsKeySchemeDecisions() || defaultsToOccurrence(run, context);
    if (run.record.getKeyScheme() == KEY_SCHEME_POSITION) {
      run.record.setKeyScheme(
          usesOccurrence ? KEY_SCHEME_OCCURRENCE : KEY_SCHEME_INHERITED_POSITION);
    } else if (usesOccurrence && context.rules().recordsKeySchemeDecisions()) {
      run.record.setOccurrenceKeysAllowed(true);
    }
  }
}
