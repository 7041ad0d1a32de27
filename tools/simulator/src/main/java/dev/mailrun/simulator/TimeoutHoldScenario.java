package dev.mailrun.simulator;

import dev.mailrun.protocol.RunDescription;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.simulator.workload.OrderWorkflows;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * An operator holds the timeouts of the cluster, and of some runs, while faults strike. No wait
 * that was open when a hold was confirmed times out before its release, a late payment wins, sleeps
 * go on, and after the release every overdue wait times out without a request for its run.
 */
final class TimeoutHoldScenario {
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(6);
  private static final int ORDER_COUNT = 8;
  private static final int MAX_TIMEOUT_MILLIS = 2_000;

  private final Simulation simulation;
  private final Operator operator;
  private final OrderWorkflows orders = new OrderWorkflows();
  private final Set<String> heldRunIds = new TreeSet<>();
  private boolean healed;

  private TimeoutHoldScenario(Simulation simulation) {
    this.simulation = simulation;
    operator = new Operator(simulation.scheduler, simulation.cluster, simulation.random.split());
    simulation.cluster.addWorker(orders.createDefinitions());
  }

  static void run(Simulation simulation) {
    var scenario = new TimeoutHoldScenario(simulation);
    scenario.holdDuringFaults();
    scenario.payLate();
    scenario.releaseHolds();
  }

  private void holdDuringFaults() {
    simulation.faults.planRandomFaults(FAULT_PERIOD);
    simulation.scheduler.schedule(
        FAULT_PERIOD,
        () -> {
          simulation.heal();
          healed = true;
        });
    simulation.scheduler.runFor(Latency.ofMillis(0, 3_000).draw(simulation.random));
    List<String> earlierRunIds = startOrders("earlier-");
    operator.setClusterHold(true);
    heldRunIds.addAll(startOrders("later-"));
    for (String runId : earlierRunIds) {
      RunDescription run = operator.describeRun(runId);
      if (run.hasOpenWait() || run.getHistoryLength() == 0) {
        heldRunIds.add(runId);
      }
    }
  }

  private List<String> startOrders(String prefix) {
    List<String> runIds =
        IntStream.range(0, ORDER_COUNT).mapToObj(index -> prefix + index).toList();
    operator.executeCommands(
        runIds.stream()
            .map(
                runId ->
                    OrderWorkflows.createStart(
                        runId, Math.max(0, simulation.random.nextInt(-500, MAX_TIMEOUT_MILLIS)))));
    return runIds;
  }

  private void payLate() {
    simulation.scheduler.runFor(Duration.ofMillis(MAX_TIMEOUT_MILLIS));
    List<String> runIds = drawHeldRunIds();
    operator.executeCommands(
        runIds.stream().map(runId -> OrderWorkflows.createSend(runId, OrderWorkflows.PAYMENT)));
    waitUntil(
        "the late payments are processed",
        () -> healed && orders.getPaidRunIds().containsAll(runIds));
    runIds.forEach(heldRunIds::remove);
    waitUntil(
        "exactly the unpaid orders are listed as overdue",
        () -> operator.listOverdueRunIds().equals(List.copyOf(heldRunIds)));
  }

  private void releaseHolds() {
    List<String> singleRunIds = drawHeldRunIds();
    List<String> otherRunIds =
        heldRunIds.stream().filter(runId -> !singleRunIds.contains(runId)).toList();
    operator.setRunHolds(singleRunIds, true);
    releaseOverlappingHolds(otherRunIds);
    heldRunIds.retainAll(singleRunIds);
    operator.setClusterHold(false);
    waitUntil(
        "the cluster's overdue waits time out",
        () -> orders.getCancelledRunIds().containsAll(otherRunIds));
    waitUntil(
        "only the runs with a hold of their own are overdue",
        () -> operator.listOverdueRunIds().equals(singleRunIds));
    heldRunIds.clear();
    operator.setRunHolds(singleRunIds, false);
    waitUntil(
        "the released runs time out", () -> orders.getCancelledRunIds().containsAll(singleRunIds));
  }

  /** The leaders first skip the timeouts for the runs' holds, which end during the cluster's. */
  private void releaseOverlappingHolds(List<String> runIds) {
    if (simulation.random.nextBoolean()) {
      operator.setRunHolds(runIds, true);
      operator.setClusterHold(false);
      simulation.scheduler.runFor(Duration.ofSeconds(1));
      operator.setClusterHold(true);
      operator.setRunHolds(runIds, false);
    }
  }

  private List<String> drawHeldRunIds() {
    return heldRunIds.stream().filter(_ -> simulation.random.nextInt(3) == 0).toList();
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    simulation.cluster.waitUntil(
        description,
        () -> {
          if (!Collections.disjoint(heldRunIds, orders.getCancelledRunIds())) {
            throw new Violation(
                "hold",
                orders.getCancelledRunIds() + " timed out while " + heldRunIds + " were held");
          }
          return condition.getAsBoolean();
        },
        Operator.TIMEOUT);
  }
}
