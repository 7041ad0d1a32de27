package dev.mailrun.simulator.order;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.Change;
import dev.mailrun.protocol.ChangeType;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.SimulatedBackup;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.history.LimitChecker;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.verification.order.ClusterTimeline;
import dev.mailrun.verification.order.ClusterTimeline.Hold;
import dev.mailrun.verification.order.OrderChecker;
import dev.mailrun.verification.order.OrderDriver;
import dev.mailrun.verification.order.OrderWorkflow;
import dev.mailrun.verification.trace.OrderTrace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** One cluster with the orders of the combined workload, and what its operator has done to it. */
public final class OrderCluster {
  /** Bounds the width of cluster time while no machine is suspended. */
  private static final long MAX_UNCERTAINTY_MILLIS = 1_000;

  /** Below the number of orders, so that their steps queue. */
  private static final int STEP_LIMIT = 4;

  public final SimulatedCluster cluster;
  public final Operator operator;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final List<OrderTrace.Builder> traces = new ArrayList<>();
  private final List<Hold> holds = new ArrayList<>();

  /** For each run ID, the closing times that resets have named. */
  private final Map<String, Set<Long>> resetClosingTimes = new HashMap<>();

  private SimulatedOrderEnvironment environment;
  private long bufferTimeoutLoweredMillis = Long.MAX_VALUE;
  private long minBufferTimeoutMillis = Long.MAX_VALUE;
  private long minRetentionMillis;
  private int activeDriverCount;
  private boolean hasFeed;

  public OrderCluster(Scheduler scheduler, SimulatedCluster cluster, SplittableRandom random) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.random = random;
    operator = new Operator(scheduler, cluster, random);
    environment = new SimulatedOrderEnvironment(scheduler, cluster, random, this::observeCommand);
    minRetentionMillis = cluster.getShape().policy().getHistoryRetentionMs();
  }

  public void addOrders(int orderCount) {
    for (int index = 0; index < orderCount; index++) {
      traces.add(OrderDriver.drawTrace("combined-" + index, environment));
    }
    startWorkers();
  }

  private void startWorkers() {
    var limits = new LimitChecker(scheduler);
    List<WorkflowDefinition<?>> workflows =
        new OrderWorkflow(
                runId -> resetClosingTimes.getOrDefault(runId, Set.of()).size(),
                STEP_LIMIT,
                (runId, options) -> limits.recordStart(runId, options, () -> false))
            .createDefinitions();
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      cluster.addWorker(workflows);
    }
  }

  private void observeCommand(Command command) {
    if (command.hasReset()) {
      resetClosingTimes
          .computeIfAbsent(command.getRunId(), _ -> new HashSet<>())
          .add(command.getReset().getClosedAt());
    }
  }

  /** Starts {@code phase} for every order. */
  public void startPhase(OrderDriver.Phase phase) {
    if (phase == OrderDriver.Phase.REPEAT) {
      // A client with a cached route would ask the earlier holder in place of the key.
      environment = new SimulatedOrderEnvironment(scheduler, cluster, random, this::observeCommand);
    }
    for (OrderTrace.Builder trace : traces) {
      var driver = new OrderDriver(environment, trace);
      activeDriverCount++;
      environment.startThread(
          () -> {
            try {
              driver.runPhase(phase);
              activeDriverCount--;
            } catch (InterruptedException e) {
              throw new IllegalStateException("A simulated thread was interrupted", e);
            }
          });
    }
  }

  /** Runs the simulation until the phase has ended, and fails it if an order could not continue. */
  public void finishPhase() {
    cluster.waitUntil(
        "every order has ended its phase",
        () -> activeDriverCount == 0,
        Operator.TIMEOUT.multipliedBy(3));
    for (OrderTrace.Builder trace : traces) {
      if (!trace.getError().isEmpty()) {
        throw new Violation("PROGRESS", trace.getError() + " " + trace.getPlan());
      }
    }
  }

  public boolean isHeld() {
    return !holds.isEmpty() && holds.getLast().releaseInvokedMillis() == Long.MAX_VALUE;
  }

  public void holdTimeouts() {
    long invokedMillis = scheduler.getNowMillis();
    operator.setClusterHold(true);
    addHold(invokedMillis);
  }

  private void addHold(long invokedMillis) {
    holds.add(new Hold(invokedMillis, scheduler.getNowMillis(), Long.MAX_VALUE, Long.MAX_VALUE));
  }

  public void releaseTimeouts() {
    long invokedMillis = scheduler.getNowMillis();
    operator.setClusterHold(false);
    Hold hold = holds.removeLast();
    holds.add(
        new Hold(
            hold.invokedMillis(), hold.answeredMillis(), invokedMillis, scheduler.getNowMillis()));
  }

  public void setBufferTimeout(long timeoutMillis) {
    bufferTimeoutLoweredMillis = Math.min(bufferTimeoutLoweredMillis, scheduler.getNowMillis());
    minBufferTimeoutMillis = Math.min(minBufferTimeoutMillis, timeoutMillis);
    operator.changeSettings(ClusterSettings.newBuilder().setKeyBufferTimeoutMs(timeoutMillis));
  }

  public void setRetentions(Duration retention) {
    minRetentionMillis = Math.min(minRetentionMillis, retention.toMillis());
    operator.changeSettings(
        ClusterSettings.newBuilder()
            .setRunRetentionMs(retention.toMillis())
            .setHistoryRetentionMs(retention.toMillis()));
  }

  /** Sends an event to every order, so that each open one applies a command. */
  public void sendScans() {
    var send =
        SendEvent.newBuilder()
            .setName(OrderWorkflow.SCAN.name())
            .setReferenceId("scan-" + scheduler.getNowMillis());
    for (OrderTrace.Builder trace : traces) {
      operator.submitCommand(
          Command.newBuilder().setRunId(trace.getPlan().getOrderId()).setSend(send).build(),
          _ -> {});
    }
    cluster.waitUntil("the scans are answered", operator::isIdle, Operator.TIMEOUT);
  }

  /** Backs up this cluster between two phases, and returns its restored copy, which is held. */
  public OrderCluster restoreCopy(ClusterShape shape) {
    long startMillis = scheduler.getNowMillis();
    List<RunRow> rows = new ArrayList<>();
    cluster.waitUntil(
        "a backup is complete",
        () -> rows.addAll(new SimulatedBackup(scheduler, random).readRows(cluster)),
        Operator.TIMEOUT);
    var target = new SimulatedCluster(scheduler, shape, List.of(), random.split());
    target.initializeForRestore();
    target.waitUntil(
        "the cluster forms",
        () -> target.getNodes().stream().allMatch(SimulatedNode::isReady),
        Operator.TIMEOUT);
    var copy = new OrderCluster(scheduler, target, random.split());
    traces.forEach(trace -> copy.traces.add(trace.build().toBuilder()));
    resetClosingTimes.forEach(
        (runId, times) -> copy.resetClosingTimes.put(runId, new HashSet<>(times)));
    copy.holds.addAll(holds);
    copy.bufferTimeoutLoweredMillis = bufferTimeoutLoweredMillis;
    copy.minBufferTimeoutMillis = minBufferTimeoutMillis;
    copy.minRetentionMillis = Math.min(copy.minRetentionMillis, minRetentionMillis);
    copy.startWorkers();
    copy.operator.restoreRows(rows, PartitionEngine.STATE_MACHINE_VERSION);
    copy.addHold(startMillis);
    return copy;
  }

  /** Adds all that the readers of the feed got to the traces. */
  public void addChanges(List<Change> changes) {
    hasFeed = true;
    for (OrderTrace.Builder trace : traces) {
      String orderId = trace.getPlan().getOrderId();
      for (Change change : changes) {
        boolean isOfChild = change.getRunId().equals(OrderWorkflow.formatChildId(orderId));
        if (isOfChild || change.getRunId().equals(orderId)) {
          trace
              .addChangesBuilder()
              .setIsOfChild(isOfChild)
              .setKind(
                  change.getType() == ChangeType.CHANGE_TYPE_OPERATION
                      ? change.getAction()
                      : change
                          .getType()
                          .name()
                          .replace("CHANGE_TYPE_", "")
                          .toLowerCase(Locale.ROOT))
              .setLabel(
                  String.join("", change.getLabelsList()).replace(OrderWorkflow.LABEL + ":", ""));
        }
      }
    }
  }

  /** Checks every order, and counts the checks of each promise in {@code counters}. */
  public void checkOrders(Duration maxClockLag, Map<String, Long> counters) {
    var timeline =
        new ClusterTimeline(
            holds,
            bufferTimeoutLoweredMillis,
            minBufferTimeoutMillis,
            minRetentionMillis,
            maxClockLag.toMillis() + MAX_UNCERTAINTY_MILLIS,
            /* maxLeadMillis= */ 0,
            hasFeed);
    for (OrderTrace.Builder trace : traces) {
      OrderChecker.checkOrder(
          trace.build(),
          timeline,
          (promise, isKept, violation) -> {
            counters.merge("combined." + promise, 1L, Long::sum);
            if (!isKept) {
              scheduler.trace(trace);
              throw new Violation(
                  promise.name(), trace.getPlan().getOrderId() + ": " + violation.get());
            }
          });
    }
  }
}
