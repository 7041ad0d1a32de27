package dev.mailrun.engine.start;

import static dev.mailrun.engine.command.Checks.checkName;
import static dev.mailrun.engine.command.Checks.checkPayload;
import static dev.mailrun.engine.command.Checks.checkText;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandTarget;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.label.LabelChecks;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.StartRun;
import java.util.function.Function;

/** The part of a start that a send-with-start shares. */
public final class RunStarts {
  public static final String RESERVED_ID =
      "Run IDs that start with " + Keys.RECORD_ID_PREFIX + " are reserved for keys";

  private static final CommandResult DELETION_PENDING =
      Results.create(RESULT_CODE_UNAVAILABLE, "An expired run with this ID is still being deleted");

  private RunStarts() {}

  public static void validateStart(StartRun start) {
    checkName("workflow", start.getWorkflow());
    checkPayload("input", start.getInput());
    LabelChecks.checkStartLabels(start.getLabelsList());
    checkText("parentRunId", start.getParentRunId(), Limits.MAX_NAME_BYTES);
  }

  /** Starts the absent run of {@code command}, applies {@code operation} to it, and stores it. */
  public static Outcome startRun(
      CommandTarget partition,
      RunHandle handle,
      Command command,
      StartRun start,
      Function<Run, CommandResult> operation) {
    LogContext context = partition.getContext();
    CommandResult refusal =
        handle.getRun() != null
            ? DELETION_PENDING
            : context.deliveries().checkStart(command, context);
    if (refusal != null) {
      return Outcome.unchanged(refusal);
    }
    Run run = partition.startRun(handle, start);
    context.deliveries().recordAnswer(run, command);
    CommandResult result = operation.apply(run);
    partition.storeRun(handle, run);
    return Outcome.changed(result);
  }
}
