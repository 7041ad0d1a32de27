package dev.mailrun.server.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.engine.restore.RunRowReader;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.RestoreAction;
import dev.mailrun.protocol.RestoreStep;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.transport.client.ClusterClient;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one range of a backup, and submits its rows to their leaders. Only final values are
 * submitted, so a load may be repeated or overlap another. Each partition of the range then records
 * it, and a later load skips a range that all of them have. It is confined to the loop.
 */
public final class RangeLoad {
  private static final long ROW_TIMEOUT_NANOS = SECONDS.toNanos(30);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private record CountedRows(List<RunRow> rows, long runCount) {}

  private final BackupEnvironment environment;
  private final ClusterClient client;
  private final String backupId;
  private final SlotRange range;
  private final boolean isVerifyOnly;
  private int pendingCount;
  private long runCount;
  private boolean isDone;
  private @Nullable IOException readFailure;
  private @Nullable CommandResult refusal;

  RangeLoad(
      BackupEnvironment environment,
      ClusterClient client,
      String backupId,
      SlotRange range,
      boolean isVerifyOnly) {
    this.environment = environment;
    this.client = client;
    this.backupId = backupId;
    this.range = range;
    this.isVerifyOnly = isVerifyOnly;
  }

  /** Returns whether the load has ended, which it may have done with a failure or a refusal. */
  public boolean isDone() {
    return isDone;
  }

  public long getRunCount() {
    return runCount;
  }

  public @Nullable IOException getReadFailure() {
    return readFailure;
  }

  public @Nullable CommandResult getRefusal() {
    return refusal;
  }

  void start(BackupEnvironment.Call<RangeReader> open) {
    Runnable load = () -> environment.execute(open, this::readRows, this::fail);
    if (isVerifyOnly) {
      load.run();
    } else {
      skipIfRecorded(range.firstSlot(), load);
    }
  }

  /** Asks the partitions from {@code slot} on, and runs {@code load} if one lacks the range. */
  private void skipIfRecorded(int slot, Runnable load) {
    submitRangeStep(
        RestoreAction.RESTORE_ACTION_FIND_RANGE,
        slot,
        result -> {
          if (result.getRestoreFinished()) {
            // All rows are loaded. Logging them again would bring back bytes that have been erased.
            isDone = true;
          } else if (!result.hasLoadedRange()) {
            load.run();
          } else if (result.getEndSlot() < range.endSlot()) {
            skipIfRecorded(result.getEndSlot(), load);
          } else {
            runCount = result.getLoadedRange().getRunCount();
            isDone = true;
          }
        });
  }

  private void recordRange(int slot) {
    if (isVerifyOnly || slot >= range.endSlot()) {
      isDone = true;
    } else {
      submitRangeStep(
          RestoreAction.RESTORE_ACTION_RECORD_RANGE,
          slot,
          result -> recordRange(result.getEndSlot()));
    }
  }

  private void submitRangeStep(RestoreAction action, int slot, Consumer<CommandResult> onSuccess) {
    RestoreStep.Builder step = RestoreStep.newBuilder().setBackupId(backupId).setAction(action);
    step.getRangeBuilder()
        .setFirstSlot(range.firstSlot())
        .setEndSlot(range.endSlot())
        .setRunCount(runCount);
    submitCommand(
        Command.newBuilder().setRunId(Slots.findRunId(slot)).setRestore(step).build(),
        environment.loop().getNanoTime() + ROW_TIMEOUT_NANOS,
        result -> {
          isDone = refusal != null;
          if (!isDone) {
            onSuccess.accept(result);
          }
        });
  }

  private void readRows(RangeReader reader) {
    environment.execute(
        () ->
            Optional.ofNullable(reader.readRows())
                .map(rows -> new CountedRows(rows, RunRowReader.countRuns(rows))),
        rows ->
            rows.ifPresentOrElse(
                read -> loadRows(reader, read), () -> recordRange(range.firstSlot())),
        this::fail);
  }

  private void fail(IOException failure) {
    readFailure = failure;
    isDone = true;
  }

  private void loadRows(RangeReader reader, CountedRows read) {
    List<RunRow> rows = read.rows();
    runCount += read.runCount();
    if (isVerifyOnly || rows.isEmpty()) {
      readRows(reader);
      return;
    }
    pendingCount = rows.size();
    long deadlineNanos = environment.loop().getNanoTime() + ROW_TIMEOUT_NANOS;
    RestoreStep.Builder step =
        RestoreStep.newBuilder()
            .setBackupId(backupId)
            .setAction(RestoreAction.RESTORE_ACTION_LOAD_ROW);
    for (RunRow row : rows) {
      Command command =
          Command.newBuilder().setRunId(row.getRunId()).setRestore(step.setRow(row)).build();
      submitCommand(
          command,
          deadlineNanos,
          result -> {
            if (--pendingCount == 0) {
              isDone = refusal != null || result.getRestoreFinished();
              if (!isDone) {
                readRows(reader);
              }
            }
          });
    }
  }

  private void submitCommand(Command command, long deadlineNanos, Consumer<CommandResult> onEnd) {
    client.submit(
        command,
        ROW_TIMEOUT_NANOS,
        result -> {
          if (Results.isRetryable(result) && environment.loop().getNanoTime() - deadlineNanos < 0) {
            environment
                .loop()
                .schedule(RETRY_DELAY_NANOS, () -> submitCommand(command, deadlineNanos, onEnd));
            return;
          }
          if (result.getCode() != ResultCode.RESULT_CODE_OK) {
            refusal = result;
          }
          onEnd.accept(result);
        });
  }
}
