package dev.mailrun.migration.log;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import org.jspecify.annotations.Nullable;

/**
 * The deliveries of state machine versions 1 and 2. Only sends have stamps, which are never
 * renewed. A receiver instead delays its refusal, or repeats it, until log time has passed the
 * stamp.
 */
final class Version2Deliveries extends Version3Deliveries {
  private static final CommandResult ABSENCE_NOT_FINAL =
      Results.create(
          RESULT_CODE_UNAVAILABLE, "The run may still start before the time of the send");

  private final int version;

  Version2Deliveries(PartitionMetadata stored) {
    super(stored);
    version = stored.getPolicy().getStateMachineVersion();
  }

  /** Waits until the start time of every later run is a fence. */
  @Override
  public CommandResult refuseForAbsentRun(Command command, LogContext context) {
    long stamp = getStamp(command);
    return stamp == 0 || stamp < context.now() ? RunResults.RUN_NOT_FOUND : ABSENCE_NOT_FINAL;
  }

  @Override
  public void recordRefusalWithoutRun(Command command) {}

  @Override
  public @Nullable CommandResult checkRepeatedStart(Run run, StartRun start, LogContext context) {
    return version == 1 ? null : super.checkRepeatedStart(run, start, context);
  }

  @Override
  public @Nullable CommandResult checkEarlierQuotaRefusal(Run run, SendEvent send) {
    return send.getDeliveryStamp() != 0 && send.getDeliveryStamp() <= run.record.getDeliveryFence()
        ? Results.create(
            RESULT_CODE_QUOTA_EXCEEDED, "The run was at its quota when the event was sent")
        : null;
  }

  @Override
  protected @Nullable CommandResult checkStamp(Command command, long fence, LogContext context) {
    return null;
  }

  @Override
  public boolean recordAnswer(Run run, Command command) {
    return false;
  }

  @Override
  public void addressChildStart(StartRun.Builder start, long stamp) {}

  @Override
  public void addressForward(SendEvent.Builder send, long stamp) {}

  @Override
  public CommandResult resolveAnswer(
      CommandResult answer, long stamp, boolean startsRun, LogContext context) {
    return answer;
  }
}
