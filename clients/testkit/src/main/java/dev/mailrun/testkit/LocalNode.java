package dev.mailrun.testkit;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;

import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.ExpireWait;
import dev.mailrun.protocol.KeyRouting;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListEvents;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Permit;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.WaitEntry;
import dev.mailrun.sdk.internal.client.RequestSession;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Does a leader's work for a {@link LocalPartition} after each request: timeouts, tasks, deliveries
 * and purges. A request from inside a step takes effect at once, and the work it causes comes
 * later.
 */
final class LocalNode implements RequestSession {
  private static final int MAX_DESCRIBED_EVENTS = 100;

  private final List<LocalPartition.DueWork> deferredTasks = new ArrayList<>();
  private LocalPartition partition;
  private LocalWorker worker;
  private boolean executing;

  LocalNode(LocalPartition partition, LocalWorker worker) {
    this.partition = partition;
    this.worker = worker;
  }

  @Override
  public void submit(Command command, long timeoutNanos, Consumer<CommandResult> callback) {
    execute(() -> callback.accept(applyCommand(command)));
  }

  private CommandResult applyCommand(Command command) {
    if (command.getSend().hasKey()) {
      return sendToKey(command);
    }
    CommandResult result = partition.apply(command);
    while (command.hasResendDeadLetter() && result.getCode() == RESULT_CODE_OK) {
      deliverMessage(command.getRunId());
      result = partition.apply(command);
    }
    while (command.hasErase() && result.getCode() == RESULT_CODE_QUEUED) {
      if (partition.hasDelivery(command.getRunId())) {
        deliverMessage(command.getRunId());
      }
      result = partition.apply(command);
    }
    while (command.hasReset() && result.getCode() == RESULT_CODE_QUEUED) {
      deliverMessage(command.getRunId());
      partition.serveDueKeys();
      result = partition.apply(command);
    }
    return result;
  }

  private CommandResult sendToKey(Command send) {
    Command attempt = send;
    while (true) {
      CommandResult result = partition.apply(attempt);
      Command next = KeyRouting.findNextAttempt(attempt, result);
      if (next == null) {
        return KeyRouting.addRunId(attempt, result);
      }
      attempt = next;
    }
  }

  @Override
  public void query(Query query, long timeoutNanos, Consumer<QueryResult> callback) {
    QueryResult result = callLocked(() -> partition.query(query));
    RunDescription run = result.getRun();
    if (query.getDescribe().getWaitMs() > 0 && result.hasRun() && run.getClosedAt() == 0) {
      throw new IllegalStateException(
          "Run \"%s\" is open and cannot close until the test acts; %s"
              .formatted(run.getRunId(), describeBlocker(run)));
    }
    callback.accept(result);
  }

  @Override
  public <T> T await(Consumer<Consumer<T>> request) {
    List<T> results = new ArrayList<>(1);
    request.accept(results::add);
    return results.getFirst();
  }

  @Override
  public boolean hasManualClock() {
    return true;
  }

  @Override
  public void close() {}

  RunHistory readHistory(String runId) {
    return callLocked(() -> partition.readHistory(runId));
  }

  /** Runs {@code action}, and then all work that is due. */
  void execute(Runnable action) {
    runLocked(
        () -> {
          if (executing) {
            action.run();
          } else {
            executeUntil(partition.getTime(), action);
          }
        });
  }

  void advanceTime(long durationMillis) {
    runLocked(
        () -> {
          if (executing) {
            throw new IllegalStateException(
                "advanceTime cannot be called from a handler or a step");
          }
          executeUntil(Math.addExact(partition.getTime(), durationMillis), () -> {});
        });
  }

  void replaceState(LocalPartition newPartition, LocalWorker newWorker) {
    runLocked(
        () -> {
          if (executing) {
            throw new IllegalStateException("reset cannot be called from a handler or a step");
          }
          partition = newPartition;
          worker = newWorker;
          deferredTasks.clear();
        });
  }

  /** Schedules the tasks that the worker could not take earlier. */
  void retryDeferredTasks() {
    deferredTasks.forEach(task -> partition.schedule(task.index(), task.runId(), task.dueTime()));
    deferredTasks.clear();
  }

  /** The thread that waits for an {@link AttemptThread} holds the lock on its behalf. */
  private <T> T callLocked(Supplier<T> action) {
    if (Thread.currentThread() instanceof AttemptThread) {
      return action.get();
    }
    synchronized (this) {
      return action.get();
    }
  }

  private void runLocked(Runnable action) {
    var unused =
        callLocked(
            () -> {
              action.run();
              return true;
            });
  }

  private void executeUntil(long endTime, Runnable action) {
    executing = true;
    try {
      worker.resetExecutionCounts();
      action.run();
      for (var work = partition.pollDueWork(endTime);
          work != null;
          work = partition.pollDueWork(endTime)) {
        if (work.dueTime() > partition.getTime()) {
          worker.resetExecutionCounts();
          partition.advanceTo(work.dueTime());
        }
        executeWork(work);
      }
      partition.advanceTo(endTime);
    } finally {
      executing = false;
    }
  }

  private void executeWork(LocalPartition.DueWork work) {
    Command.Builder command = Command.newBuilder().setRunId(work.runId());
    switch (work.index()) {
      case TIMERS -> partition.apply(command.setExpire(ExpireWait.getDefaultInstance()).build());
      case RETENTION -> partition.apply(command.setPurge(PurgeRun.getDefaultInstance()).build());
      case KEYS -> partition.serveKey(work.runId());
      case OUTBOX -> deliverMessage(work.runId());
      default -> {
        if (!worker.canExecute(partition.getWorkflow(work.runId()))) {
          partition.limits.removeRun(work.runId());
          deferredTasks.add(work);
        } else if (work.index() != Table.LIMITED) {
          worker.executeTask(partition.buildTask(work.runId()));
        } else {
          executeLimitedTask(work.runId());
        }
      }
    }
  }

  private void executeLimitedTask(String runId) {
    Permit permit = partition.limits.acquirePermit(runId);
    if (permit != null) {
      worker.executeTask(partition.buildTask(runId).toBuilder().setPermit(permit).build());
    }
  }

  private void deliverMessage(String senderId) {
    Delivery delivery = partition.getNextDelivery(senderId);
    Query lookup = delivery.lookup();
    if (lookup != null) {
      QueryResult found = partition.query(lookup);
      if (found.hasReceiver()) {
        partition.apply(delivery.createBinding(senderId, found.getReceiver()));
      } else {
        partition.schedule(Table.OUTBOX, senderId, partition.getTime());
      }
      return;
    }
    Command message = delivery.command();
    CommandResult answer = partition.apply(message);
    if (answer.getCode() == RESULT_CODE_UNAVAILABLE) {
      partition.schedule(Table.OUTBOX, senderId, partition.getTime());
      return;
    }
    partition.apply(delivery.createCompletion(senderId, Map.of(message.getRunId(), answer)));
  }

  private String describeBlocker(RunDescription run) {
    if (run.hasOpenWait()) {
      WaitEntry wait = run.getOpenWait();
      return (wait.getNamesCount() == 0 ? "it sleeps" : "it waits for " + wait.getNamesList())
          + (wait.hasDeadline() ? " until " + Instant.ofEpochMilli(wait.getDeadline()) : "")
          + describeUnreadEvents(run)
          + describeUnregisteredChildren(wait);
    }
    if (run.hasPermitRequest() && worker.canExecute(run.getWorkflow())) {
      return "step \"%s\" waits for its rate limit".formatted(run.getPermitRequest().getStepName());
    }
    if (!worker.isRegistered(run.getWorkflow())) {
      return "workflow \"" + run.getWorkflow() + "\" is not registered";
    }
    return worker.isPaused() ? "handlers are paused" : "its task failed and awaits a retry";
  }

  /** Names the unread events among the run's last ones, which reveals a misspelled name. */
  private String describeUnreadEvents(RunDescription run) {
    var listing =
        ListEvents.newBuilder()
            .setAfterSequence(Math.max(0, run.getEventCount() - MAX_DESCRIBED_EVENTS))
            .setLimit(MAX_DESCRIBED_EVENTS);
    List<String> names =
        queryRun(run.getRunId(), Query.newBuilder().setListEvents(listing)).getEventsList().stream()
            .filter(event -> event.getState() == EventState.EVENT_STATE_UNREAD)
            .map(MailboxEvent::getName)
            .distinct()
            .toList();
    return names.isEmpty() ? "" : "; it has unread events named " + names;
  }

  private String describeUnregisteredChildren(WaitEntry wait) {
    var describe = Query.newBuilder().setDescribe(DescribeRun.getDefaultInstance());
    return wait.getNamesList().stream()
        .filter(name -> name.startsWith(Limits.CHILD_EVENT_PREFIX))
        .map(name -> queryRun(name.substring(Limits.CHILD_EVENT_PREFIX.length()), describe))
        .filter(QueryResult::hasRun)
        .map(child -> child.getRun().getWorkflow())
        .filter(workflow -> !worker.isRegistered(workflow))
        .distinct()
        .map(workflow -> "; the child's workflow \"" + workflow + "\" is not registered")
        .collect(Collectors.joining());
  }

  private QueryResult queryRun(String runId, Query.Builder query) {
    return callLocked(() -> partition.query(query.setRunId(runId).build()));
  }
}
