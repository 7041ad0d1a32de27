package dev.mailrun.engine.command;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;

import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.CommandResult;
import java.util.List;

/**
 * What a handler has done.
 *
 * @param changedRun whether the run must be stored
 * @param renewedIndexes the due indexes whose work the leader must do again, even if the run's
 *     entry keeps its time
 */
public record Outcome(CommandResult result, boolean changedRun, List<Table> renewedIndexes) {
  public Outcome(CommandResult result, boolean changedRun) {
    this(result, changedRun, List.of());
  }

  public static Outcome changed(CommandResult result) {
    return new Outcome(result, true);
  }

  public static Outcome unchanged(CommandResult result) {
    return new Outcome(result, false);
  }

  /** Suits a command that changes nothing unless its result is OK. */
  public static Outcome changedIfOk(CommandResult result) {
    return changedIfOk(result, List.of());
  }

  public static Outcome changedIfOk(CommandResult result, List<Table> renewedIndexes) {
    return result.getCode() == RESULT_CODE_OK
        ? new Outcome(result, true, renewedIndexes)
        : unchanged(result);
  }
}
