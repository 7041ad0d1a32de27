package dev.mailrun.simulator.reset;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Orders with random programs, which a bad deploy fails and an operator repairs. */
public final class ResetWorkload {
  private static final int ORDER_COUNT = 12;

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Map<String, Long> counters;
  private final Map<String, Order> ordersById = new TreeMap<>();
  private final List<OrderRepair> repairs = new ArrayList<>();

  public ResetWorkload(Scheduler scheduler, SplittableRandom random, Map<String, Long> counters) {
    this.scheduler = scheduler;
    this.random = random;
    this.counters = counters;
    for (int index = 0; index < ORDER_COUNT; index++) {
      ordersById.put("repaired-" + index, new Order("repaired-" + index, random));
    }
  }

  public List<WorkflowDefinition<?>> createDefinitions() {
    return OrderHandler.createDefinitions(ordersById);
  }

  /** Starts the runs, and begins the repair of each after one of {@code delays}. */
  public void startRuns(SimulatedCluster cluster, Supplier<Duration> delays) {
    var operator = new Operator(scheduler, cluster, random);
    operator.executeCommands(Stream.of(createStart(OrderHandler.SINK_ID, "without-worker")));
    operator.executeCommands(
        ordersById.values().stream().map(order -> createStart(order.runId, order.workflow)));
    for (Order order : ordersById.values()) {
      var repair = new OrderRepair(scheduler, operator, random, order, counters);
      repairs.add(repair);
      scheduler.schedule(delays.get(), repair::pollRun);
    }
  }

  /** Repairs the runs again in a cluster that was restored from a backup. */
  public void repairRestoredRuns(SimulatedCluster cluster) {
    var operator = new Operator(scheduler, cluster, random);
    operator.setClusterHold(false);
    repairs.clear();
    for (Order order : ordersById.values()) {
      var repair = new OrderRepair(scheduler, operator, random, order, counters);
      repair.markRestored();
      repairs.add(repair);
      repair.endRival(repair::pollRun);
    }
    checkRuns(cluster);
  }

  /** Waits until every run is repaired, and checks it. */
  public void checkRuns(SimulatedCluster cluster) {
    scheduler.runUntil(() -> repairs.stream().allMatch(OrderRepair::isCompleted), Operator.TIMEOUT);
    repairs.forEach(OrderRepair::checkCompletedRun);
    ordersById.values().forEach(Order::forgetEffects);
    new Operator(scheduler, cluster, random)
        .executeCommands(
            Stream.of(
                Command.newBuilder()
                    .setRunId(OrderHandler.SINK_ID)
                    .setTerminate(TerminateRun.getDefaultInstance())
                    .build()));
  }

  private static Command createStart(String runId, String workflow) {
    return Command.newBuilder()
        .setRunId(runId)
        .setStart(StartRun.newBuilder().setWorkflow(workflow))
        .build();
  }
}
