package dev.mailrun.simulator.reset;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_PARKED;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.ResumeRun;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Sends events to one run, and repairs it whenever it fails or parks, until it completes. The
 * operator chooses positions at random, and uses force only after a refusal. Between a failure and
 * its reset, dead letters are acknowledged or re-sent, and the run's key is sent to or claimed by a
 * rival.
 */
final class OrderRepair {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(60);
  private static final int MAX_UNREAD_COUNT = 4;

  private final Scheduler scheduler;
  private final Operator operator;
  private final SplittableRandom random;
  private final Order order;
  private final OrderChecker checker;
  private final Map<String, Long> counters;
  private int failureCount;
  private boolean hasRival;
  private boolean isCompleted;

  OrderRepair(
      Scheduler scheduler,
      Operator operator,
      SplittableRandom random,
      Order order,
      Map<String, Long> counters) {
    this.scheduler = scheduler;
    this.operator = operator;
    this.random = random;
    this.order = order;
    this.checker = new OrderChecker(order);
    this.counters = counters;
  }

  boolean isCompleted() {
    return isCompleted;
  }

  void checkCompletedRun() {
    checker.checkCompletedRun(operator, isCompleted);
  }

  void pollRun() {
    checker.checkEffects();
    operator.submitQuery(
        createQuery().setDescribe(DescribeRun.getDefaultInstance()).build(),
        result -> {
          RunDescription run = result.getRun();
          switch (run.getStatus()) {
            case RUN_STATUS_COMPLETED, RUN_STATUS_CANCELLED -> {
              // Unread events of a closed run are still being forwarded.
              isCompleted = run.getUnreadCount() == 0;
              if (!isCompleted) {
                schedulePoll();
              }
            }
            case RUN_STATUS_FAILED, RUN_STATUS_PARKED ->
                readHistory(0, new ArrayList<>(), history -> repairRun(run, history));
            default -> sendScan(run);
          }
        });
  }

  private void schedulePoll() {
    scheduler.schedule(POLL_INTERVAL, this::pollRun);
  }

  private void sendScan(RunDescription run) {
    if (run.getUnreadCount() >= MAX_UNREAD_COUNT
        && !run.getOpenWait().getNamesList().contains(OrderHandler.SCAN.name())) {
      schedulePoll();
      return;
    }
    submitScan(
        result -> {
          if (result.getCode() == RESULT_CODE_ACCEPTED) {
            pollRun();
          } else {
            schedulePoll();
          }
        });
  }

  private void submitScan(Consumer<CommandResult> onResult) {
    Command.Builder send = createCommand();
    String referenceId = Long.toHexString(random.nextLong());
    send.getSendBuilder()
        .setName(OrderHandler.SCAN.name())
        .setReferenceId(referenceId)
        .getPayloadBuilder()
        .setData(
            ByteString.copyFromUtf8(
                OrderChecker.formatJson(OrderChecker.formatPayload(referenceId))));
    operator.submitCommand(
        send.build(),
        result -> {
          checker.recordSend(referenceId, result, scheduler.getNowNanos());
          onResult.accept(result);
        });
  }

  private void readHistory(
      int resetNumber, List<HistoryEntry> entries, Consumer<List<HistoryEntry>> onDone) {
    var read =
        ReadHistory.newBuilder()
            .setResetNumber(resetNumber)
            .setFromPosition(entries.size())
            .setIncludePayloads(true);
    operator.submitQuery(
        createQuery().setReadHistory(read).build(),
        page -> {
          entries.addAll(page.getHistoryList());
          if (page.getHasMore()) {
            readHistory(resetNumber, entries, onDone);
          } else {
            onDone.accept(entries);
          }
        });
  }

  private void repairRun(RunDescription run, List<HistoryEntry> history) {
    checker.checkFailure(run);
    order.isBroken = ++failureCount < 2 && order.isBroken && random.nextBoolean();
    if (run.getStatus() == RUN_STATUS_PARKED) {
      resumeRun(history);
      return;
    }
    ResetRun.Builder reset =
        ResetRun.newBuilder().setInstanceId(run.getInstanceId()).setClosedAt(run.getClosedAt());
    if (order.fault == Order.Fault.HANDLER || random.nextBoolean()) {
      reset.setPosition(drawPosition(history));
    }
    reset.setNewIdempotencyKeys(random.nextInt(8) == 0);
    Runnable next = () -> submitReset(reset, history);
    switch (failureCount > 2 ? -1 : random.nextInt(5)) {
      case 0, 1 -> resolveDeadLetter(run, next);
      case 2 -> startRival(() -> sendToRival(history, next));
      case 3 -> sendWhileFailed(next);
      default -> next.run();
    }
  }

  /** Half of the positions discard exactly one effect, which no other refusal can then hide. */
  private int drawPosition(List<HistoryEntry> history) {
    if (random.nextBoolean()) {
      return random.nextInt(history.size() + 1);
    }
    int position = history.size() - 1;
    while (position > 0 && !OrderChecker.hasEffect(history.get(position))) {
      position--;
    }
    return Math.max(position, 0);
  }

  private void resumeRun(List<HistoryEntry> history) {
    checker.recordRepair(history);
    operator.submitCommand(
        createCommand().setResume(ResumeRun.getDefaultInstance()).build(),
        result -> {
          if (result.getCode() == RESULT_CODE_RUN_CLOSED) {
            // An earlier attempt has resumed the run.
            schedulePoll();
            return;
          }
          boolean cannotRetry =
              !result.getMessage().isEmpty() || order.fault == Order.Fault.HANDLER;
          counters.merge(cannotRetry ? "resumes.refused" : "resumes.retried", 1L, Long::sum);
          checker.checkResume(result);
          if (cannotRetry) {
            operator.submitCommand(
                createCommand().setTerminate(TerminateRun.getDefaultInstance()).build(),
                _ -> isCompleted = true);
          } else {
            schedulePoll();
          }
        });
  }

  private void resolveDeadLetter(RunDescription run, Runnable next) {
    long sequence = Math.max(run.getEventCount() - random.nextInt(MAX_UNREAD_COUNT + 2), 1);
    Command.Builder command = createCommand();
    if (random.nextInt(3) == 0) {
      command
          .getResendDeadLetterBuilder()
          .setSequence(sequence)
          .setTargetRunId(OrderHandler.SINK_ID)
          .setForce(true)
          .setRequestToken(random.nextLong() | 1);
    } else {
      command.getAcknowledgeDeadLetterBuilder().setSequence(sequence);
    }
    operator.submitCommand(
        command.build(),
        result -> {
          if (result.getCode() == RESULT_CODE_OK || result.getCode() == RESULT_CODE_ACCEPTED) {
            checker.recordResolution(sequence, run.getClosedAt(), command.hasResendDeadLetter());
          }
          next.run();
        });
  }

  private void startRival(Runnable next) {
    Command.Builder start = Command.newBuilder().setRunId(getRivalId());
    start
        .getStartBuilder()
        .setWorkflow("rival-order")
        .getInputBuilder()
        .setData(ByteString.copyFromUtf8(OrderChecker.formatJson(order.getKey())));
    hasRival = true;
    operator.submitCommand(
        start.build(),
        _ -> scheduler.schedule(POLL_INTERVAL.multipliedBy(random.nextInt(3)), next));
  }

  /** An event for the run's key that has reached the rival makes force necessary. */
  private void sendToRival(List<HistoryEntry> history, Runnable next) {
    if (!checker.holdsKey(history) || random.nextInt(4) == 0) {
      next.run();
      return;
    }
    sendToKey(
        () ->
            describeRival(
                rival -> {
                  if (checker.recordRivalEvents(rival)) {
                    counters.merge("resets.redirected", 1L, Long::sum);
                  }
                  next.run();
                }));
  }

  private void sendToKey(Runnable next) {
    var send =
        SendEvent.newBuilder()
            .setName(OrderHandler.NOTE.name())
            .setReferenceId("note-" + failureCount);
    operator.submitCommand(
        Keys.createSend(order.getKey(), send, true),
        _ -> {
          // The key's last holder, the failed run, may have refused it first.
          checker.recordRefusal(scheduler.getNowNanos());
          next.run();
        });
  }

  private void describeRival(Consumer<RunDescription> onResult) {
    operator.submitQuery(
        Query.newBuilder()
            .setRunId(getRivalId())
            .setDescribe(DescribeRun.getDefaultInstance())
            .build(),
        result -> onResult.accept(result.getRun()));
  }

  private void sendWhileFailed(Runnable next) {
    boolean holdsKey =
        order.actions.lastIndexOf(Order.Action.CLAIM)
            > order.actions.lastIndexOf(Order.Action.RELEASE);
    if (holdsKey && !order.parks) {
      sendToKey(next);
    } else if (!order.parks) {
      // The failed run refuses it, and must not accept a delayed attempt after its reset.
      submitScan(_ -> next.run());
    } else {
      next.run();
    }
  }

  private void submitReset(ResetRun.Builder reset, List<HistoryEntry> history) {
    order.mayHaveNewKeys |= reset.getNewIdempotencyKeys();
    if (reset.getForce()) {
      checker.recordForce();
    } else {
      checker.recordRepair(history);
    }
    ResetRun request = reset.setRequestToken(random.nextLong() | 1).build();
    long requestNanos = scheduler.getNowNanos();
    operator.submitCommand(
        createCommand().setReset(request).build(),
        result -> {
          if (result.getCode() == RESULT_CODE_OK) {
            counters.merge(request.getForce() ? "resets.forced" : "resets.accepted", 1L, Long::sum);
            checker.checkAcceptance(request);
            endRival(() -> checkReset(request, result.getResetPosition(), history));
          } else {
            counters.merge("resets.refused", 1L, Long::sum);
            describeRival(
                rival -> {
                  checker.checkRefusal(result.getMessage(), rival, requestNanos);
                  handleRefusal(reset, result.getMessage(), history);
                });
          }
        });
  }

  private void handleRefusal(ResetRun.Builder reset, String reason, List<HistoryEntry> history) {
    if (reason.contains("in use")) {
      counters.merge("resets.key_in_use", 1L, Long::sum);
    } else if (reason.contains("set force")) {
      checker.checkForceIsNeeded(reset.build(), reason);
      if (reset.hasPosition() && order.fault != Order.Fault.HANDLER && random.nextBoolean()) {
        reset.clearPosition();
      } else {
        reset.setForce(true);
      }
    } else if (reason.contains("closeMailbox") || reason.contains("position is required")) {
      reset.setPosition(0);
    } else if (reason.contains("earlier attempt may still arrive")) {
      counters.merge("resets.send_in_doubt", 1L, Long::sum);
    } else if (!reason.contains("pending deliveries")) {
      // A restored run may be in the middle of the backup's reset.
      checker.checkRestored("a reset is refused: " + reason);
      schedulePoll();
      return;
    }
    endRival(() -> scheduler.schedule(POLL_INTERVAL, () -> submitReset(reset, history)));
  }

  private void checkReset(ResetRun request, int position, List<HistoryEntry> history) {
    operator.submitQuery(
        createQuery().setReadHistory(ReadHistory.newBuilder().setIncludePayloads(true)).build(),
        result ->
            readHistory(
                result.getRun().getResetCount(),
                new ArrayList<>(),
                discarded -> {
                  checker.checkKeys(result);
                  checker.checkDiscarded(history.subList(position, history.size()), discarded);
                  // A delayed attempt must not reset a later failure.
                  operator.submitCommand(
                      createCommand().setReset(request).build(), _ -> schedulePoll());
                }));
  }

  /** Checks that the rival and the run do not both hold the key, and terminates the rival. */
  void endRival(Runnable next) {
    if (!hasRival) {
      next.run();
      return;
    }
    hasRival = false;
    Query describe = createQuery().setDescribe(DescribeRun.getDefaultInstance()).build();
    Query readRival =
        Query.newBuilder()
            .setRunId(getRivalId())
            .setReadHistory(ReadHistory.getDefaultInstance())
            .build();
    Command terminate =
        Command.newBuilder()
            .setRunId(getRivalId())
            .setTerminate(TerminateRun.getDefaultInstance())
            .build();
    operator.submitQuery(
        readRival,
        rival ->
            operator.submitQuery(
                describe,
                run -> {
                  checker.checkOneHolder(run.getRun(), rival);
                  operator.submitCommand(terminate, _ -> next.run());
                }));
  }

  /** Prepares the repair of a restored run, which may have a rival and earlier resets. */
  void markRestored() {
    hasRival = true;
    checker.markRestored();
  }

  private String getRivalId() {
    return order.runId + "/rival";
  }

  private Command.Builder createCommand() {
    return Command.newBuilder().setRunId(order.runId);
  }

  private Query.Builder createQuery() {
    return Query.newBuilder().setRunId(order.runId);
  }
}
