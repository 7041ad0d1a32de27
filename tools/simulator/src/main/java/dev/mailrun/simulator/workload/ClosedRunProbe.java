package dev.mailrun.simulator.workload;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Scheduler;
import java.util.function.Consumer;

/**
 * Checks what one cluster answers about one closed run. The run and its history must each be
 * unchanged until their retention ends, and must never return once they are gone.
 */
public final class ClosedRunProbe {
  private final Scheduler scheduler;
  private final Operator operator;
  private final QueryResult original;
  private final RunDescription run;
  private final Lifetime status;
  private final Lifetime history;

  private final class Lifetime {
    private final String name;
    private final long expiryTime;
    private boolean isGone;

    Lifetime(String name, long retentionMillis) {
      this.name = name;
      expiryTime = run.getClosedAt() + retentionMillis;
    }

    /** Is called before a request, and the result with whether its answer has the data. */
    Consumer<Boolean> beginRead() {
      boolean wasGone = isGone;
      return exists -> {
        long remainingMillis = expiryTime - scheduler.getNowMillis();
        check(exists || remainingMillis <= 0, name + " is gone " + remainingMillis + " ms early");
        check(!exists || !wasGone, name + " has returned");
        isGone |= !exists;
      };
    }
  }

  /** {@code original} is the answer to {@link #createHistoryQuery} after the run has closed. */
  public ClosedRunProbe(
      Scheduler scheduler, Operator operator, PartitionPolicy policy, QueryResult original) {
    this.scheduler = scheduler;
    this.operator = operator;
    this.original = original;
    run = original.getRun();
    status = new Lifetime("the run", policy.getRunRetentionMs());
    history = new Lifetime("its history", policy.getHistoryRetentionMs());
  }

  public static Query createHistoryQuery(String runId) {
    return Query.newBuilder()
        .setRunId(runId)
        .setReadHistory(ReadHistory.newBuilder().setIncludePayloads(true))
        .build();
  }

  /** Returns the send of the event with {@code sequence}. */
  public static Command.Builder createSend(String runId, long sequence) {
    Command.Builder command = Command.newBuilder().setRunId(runId);
    command
        .getSendBuilder()
        .setName("scan")
        .setReferenceId("scan-" + sequence)
        .getPayloadBuilder()
        .setData(ByteString.copyFromUtf8((runId + sequence).repeat((int) sequence)));
    return command;
  }

  public QueryResult getOriginal() {
    return original;
  }

  public void readHistory() {
    Consumer<Boolean> onStatus = status.beginRead();
    Consumer<Boolean> onHistory = history.beginRead();
    operator.submitQuery(
        createHistoryQuery(run.getRunId()),
        page -> {
          boolean exists = page.getCode() == ResultCode.RESULT_CODE_OK;
          boolean hasHistory = exists && !page.getRun().getHistoryPurged();
          onStatus.accept(exists);
          onHistory.accept(hasHistory);
          check(
              !exists || page.getRun().getResult().equals(run.getResult()),
              "the result differs: " + page);
          check(
              page.getHistoryList().equals(original.getHistoryList()) == hasHistory,
              "the history differs: " + page);
        });
  }

  public void repeatSend(long sequence) {
    Consumer<Boolean> onStatus = status.beginRead();
    operator.submitCommand(
        createSend(run.getRunId(), sequence).build(),
        result -> {
          boolean isDuplicate =
              result.getCode() == ResultCode.RESULT_CODE_DUPLICATE
                  && result.getSequence() == sequence
                  && !result.getConflict();
          checkAnswer(result, isDuplicate, onStatus);
        });
  }

  /** Sends like another run. The receiver records its refusal, for which it leaves the archive. */
  public void deliverLateEvent() {
    Consumer<Boolean> onStatus = status.beginRead();
    Command.Builder command = createSend(run.getRunId(), run.getEventCount() + 1);
    command
        .getSendBuilder()
        .setDeliveryStamp(scheduler.getNowMillis())
        .setTargetInstanceId(run.getInstanceId());
    operator.submitCommand(
        command.build(),
        result ->
            checkAnswer(result, result.getCode() == ResultCode.RESULT_CODE_RUN_CLOSED, onStatus));
  }

  /** Is called before a listing, and the result with whether that has the run. */
  public Consumer<Boolean> beginListing() {
    return status.beginRead();
  }

  private void checkAnswer(CommandResult result, boolean isExpected, Consumer<Boolean> onStatus) {
    check(
        isExpected || result.getCode() == ResultCode.RESULT_CODE_RUN_NOT_FOUND,
        "a send was answered " + result);
    onStatus.accept(isExpected);
  }

  private void check(boolean condition, String message) {
    if (!condition) {
      throw new Violation("archive", run.getRunId() + ": " + message);
    }
  }
}
