package dev.mailrun.engine.index;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.Table;
import java.util.Map;

/**
 * A table whose rows are a function of each run's record, so that no command writes them. The
 * engine derives them before and after each change, which must be cheap and read nothing but the
 * record.
 *
 * <p>Nothing adds rows for runs that are already stored. A new index must therefore derive no row
 * from a record that an earlier release wrote. Every key starts with the slot of its run.
 */
public sealed interface RunIndex {
  Table getTable();

  /** An index of work for the leader, with at most one {@link DueIndex} key for each run. */
  non-sealed interface ByDueTime extends RunIndex {
    int NO_GROUP = -1;

    /**
     * Returns the log time at which the work is due, or {@link Long#MAX_VALUE} if there is none.
     */
    long deriveDueTime(Run run);

    /** Returns whether entries have a value, by which the leader divides its attention. */
    default boolean hasGroups() {
      return false;
    }

    /** Returns that value. */
    default int deriveGroup(Run run) {
      return NO_GROUP;
    }

    /**
     * Returns what the key of a run that has an entry holds in place of a workflow. Only LIMITED
     * has such names.
     */
    default String deriveQueueName(Run run) {
      return "";
    }

    default boolean isKeyedByWorkflow() {
      return false;
    }
  }

  /**
   * An index with any keys, and any number of them for each run. If a closed run without pending
   * work can have rows, it needs a table in {@link ArchivedIndexes}.
   */
  non-sealed interface ByKey extends RunIndex {
    /** Returns the values by key. For most runs it should be empty, which costs nothing. */
    Map<ByteString, ByteString> deriveRows(Run run);
  }
}
