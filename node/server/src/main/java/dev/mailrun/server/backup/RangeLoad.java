package dev.mailrun.server.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.RestoreAction;
import dev.mailrun.protocol.RestoreStep;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.transport.client.ClusterClient;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads one range of a backup, and submits its rows to their leaders. Only final values are
 * submitted, so a load may be repeated or overlap another. It is confined to the loop.
 */
public final class RangeLoad {
  private static final long ROW_TIMEOUT_NANOS = SECONDS.toNanos(30);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private final BackupEnvironment environment;
  private final ClusterClient client;
  private final String backupId;
  private final boolean isVerifyOnly;
  private int pendingCount;
  private long runCount;
  private boolean isDone;
  private @Nullable IOException readFailure;
  private @Nullable CommandResult refusal;

  RangeLoad(
      BackupEnvironment environment, ClusterClient client, String backupId, boolean isVerifyOnly) {
    this.environment = environment;
    this.client = client;
    this.backupId = backupId;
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
    environment.execute(open, this::readRows, this::fail);
  }

  private void readRows(RangeReader reader) {
    environment.execute(
        () -> Optional.ofNullable(reader.readRows()),
        rows -> rows.ifPresentOrElse(read -> loadRows(reader, read), () -> isDone = true),
        this::fail);
  }

  private void fail(IOException failure) {
    readFailure = failure;
    isDone = true;
  }

  private void loadRows(RangeReader reader, List<RunRow> rows) {
    runCount += rows.stream().filter(row -> row.getItemKind() == 0).count();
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
      submitRow(reader, command, deadlineNanos);
    }
  }

  private void submitRow(RangeReader reader, Command command, long deadlineNanos) {
    client.submit(
        command,
        ROW_TIMEOUT_NANOS,
        result -> {
          if (Results.isRetryable(result) && environment.loop().getNanoTime() - deadlineNanos < 0) {
            environment
                .loop()
                .schedule(RETRY_DELAY_NANOS, () -> submitRow(reader, command, deadlineNanos));
            return;
          }
          if (result.getCode() != ResultCode.RESULT_CODE_OK) {
            refusal = result;
          }
          if (--pendingCount == 0) {
            isDone = refusal != null;
            if (!isDone) {
              readRows(reader);
            }
          }
        });
  }
}
