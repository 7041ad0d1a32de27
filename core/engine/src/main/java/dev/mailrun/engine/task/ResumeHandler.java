package dev.mailrun.engine.task;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;

import dev.mailrun.engine.build.RunConstraints;
import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.Checks;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.command.RunCommandHandler;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.parking.Parking;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.reset.Resets;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.engine.wait.Waits;
import dev.mailrun.protocol.Command;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Ends what delays a run's next attempt: its parking, or the backoff of its handler or step. */
public final class ResumeHandler extends RunCommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return Permission.OPERATE;
  }

  @Override
  public String findOperatorAction(Command command) {
    return "resume";
  }

  @Override
  public void validateCommand(Command command) {
    if (command.getResume().hasChosenVersion()) {
      Checks.checkChosenVersion(command.getResume().getChosenVersion());
    }
  }

  @Override
  public boolean mayReadItems(RunHandle handle) {
    return true;
  }

  @Override
  public @Nullable ItemPrefetch createPrefetch(
      RunHandle handle, Command command, LogContext context) {
    Run run = handle.getRun();
    return run != null && run.record.getHasReplacedFailure()
        ? handle.createPrefetch(copy -> Resets.retryFailedStep(copy, context))
        : null;
  }

  @Override
  protected boolean needsHistory(Run purged, Command command) {
    return false;
  }

  @Override
  protected Outcome applyToRun(Run run, Command command, LogContext context) {
    if (!run.matchesInstanceId(command.getResume().getInstanceId())) {
      return Outcome.unchanged(RunResults.RUN_NOT_FOUND);
    }
    if (run.isClosed()) {
      return Outcome.unchanged(RunResults.createRunClosed(run));
    }
    boolean endsBackoffs = context.rules().endsBackoffsAtResume();
    boolean hasFailedTask =
        run.record.getParked() || (endsBackoffs && run.record.getTaskFailureCount() > 0);
    boolean hasFailedStep = endsBackoffs && !run.record.getOpenWait().getRetriedStep().isEmpty();
    if (run.record.getParked()) {
      allowDecodeError(run.record, context);
    }
    String refusal =
        run.record.getHasReplacedFailure()
                && hasFailedTask
                && !command.getResume().getKeepsFailedStep()
            ? Resets.retryFailedStep(run, context)
            : "";
    // It follows the retry, which ends the choices that precede it.
    if (run.record.getParked() && command.getResume().hasChosenVersion()) {
      RunConstraints.resolveVersion(
          run.record, command.getResume().getChosenVersion(), context.now());
    }
    if (hasFailedTask) {
      Parking.resumeRun(run, context);
    }
    if (hasFailedStep) {
      // The history shows no timeout before its deadline.
      run.record.getOpenWaitBuilder().setDeadline(context.now());
      Waits.resolveOpenWait(run, WAIT_RESOLUTION_TIMEOUT, List.of(), context.now());
    }
    return hasFailedTask || hasFailedStep || !endsBackoffs
        ? Outcome.changed(RunResults.createBuilder(RESULT_CODE_OK, run).setMessage(refusal).build())
        : Outcome.unchanged(RunResults.createSuccess(run).toBuilder().setUnchanged(true).build());
  }

  /** Records the operator's answer to what a parked run cannot know of a lost task. */
  private static void allowDecodeError(RunRecord.Builder record, LogContext context) {
    if (record.getDecodeFailureBuildsCount() > 0 && context.rules().constrainsVersions()) {
      record.setDecodeErrorAllowedAt(PartitionClock.toIndexTime(record, context.now()));
    }
  }
}
