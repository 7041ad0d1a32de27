package dev.mailrun.engine.command;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.EraseLabels;
import dev.mailrun.protocol.RestoreStep;
import dev.mailrun.protocol.StartRun;

/** The operations of a partition that concern more than one feature, for {@link CommandHandler}. */
public interface CommandTarget {
  LogContext getContext();

  /**
   * Adjusts the times of {@code run}, and applies its deadlines that have passed. Returns whether
   * it changed.
   */
  boolean prepareRun(Run run);

  /** Creates the run of {@code handle}, which the caller then stores. */
  Run startRun(RunHandle handle, StartRun start);

  /**
   * Updates the schedules and index entries of a changed run, and adds it to the next checkpoint.
   */
  void storeRun(RunHandle handle, Run run);

  /** Adds an operator's {@code action} to the change feed, before the changed run is stored. */
  void recordOperation(Run run, String action, String tokenName);

  /**
   * Makes every replica of every partition scrub its disk of the log entries so far, and of the
   * rows that have been replaced or deleted. Any log may have a command that carried the erased
   * data, even one that was refused.
   */
  void recordErasure();

  /**
   * Removes a run's labels from a bounded number of rows of the change feed. Returns the row number
   * at which to continue, which is that of {@code request} if another partition has the rows, or 0.
   */
  long eraseLabels(EraseLabels request);

  /** Moves a run for which that is due to the archive. It may read the run's items. */
  void archiveRun(RunHandle handle, Run run);

  /** Deletes a run that has no item outside its record. */
  void deleteRun(RunHandle handle, Run run);

  CommandResult applyRestoreStep(RunHandle handle, RestoreStep step);

  /** Records that no record below {@code endSlot} awaits conversion. */
  void recordSweptSlots(int endSlot, long scanNumber);
}
