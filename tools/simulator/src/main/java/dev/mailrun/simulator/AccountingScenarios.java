package dev.mailrun.simulator;

import dev.mailrun.simulator.accounting.ChildWorkload;
import dev.mailrun.simulator.accounting.LedgerAudit;
import dev.mailrun.simulator.accounting.PaymentWorkload;
import dev.mailrun.simulator.accounting.Requests;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.fault.DelayedDeliveries;
import java.time.Duration;
import java.util.List;

/** Scenarios in which events and outcomes move between runs while faults strike. */
final class AccountingScenarios {
  private static final Duration FAULT_PERIOD = Duration.ofMillis(PaymentWorkload.DURATION_MILLIS);

  private AccountingScenarios() {}

  static void runDeadLetters(Simulation simulation) {
    delayDeliveries(simulation);
    Requests requests = createRequests(simulation);
    new PaymentWorkload(simulation.ledger, requests, simulation.random.split()).planRequests();
    injectFaults(simulation);
    new LedgerAudit(simulation.ledger, requests).checkPayments();
  }

  /** The faults strike either the first or the second child with each run ID. */
  static void runChildReuse(Simulation simulation) {
    delayDeliveries(simulation);
    var workload = new ChildWorkload(simulation.ledger, createRequests(simulation));
    workload.planStarts(simulation.random);
    if (simulation.random.nextBoolean()) {
      simulation.scheduler.runFor(
          Duration.ofMillis(simulation.cluster.getShape().policy().getRunRetentionMs()));
    }
    injectFaults(simulation);
    workload.checkParents();
  }

  static void delayDeliveries(Simulation simulation) {
    new DelayedDeliveries(simulation.scheduler, simulation.clients, simulation.random.split())
        .observeFrames(simulation.cluster);
  }

  private static Requests createRequests(Simulation simulation) {
    return new Requests(simulation.scheduler, simulation.cluster, simulation.clients);
  }

  private static void injectFaults(Simulation simulation) {
    if (simulation.random.nextInt(4) == 0) {
      replaceNodeToken(simulation);
    } else {
      simulation.faults.planRandomFaults(FAULT_PERIOD);
      simulation.scheduler.runFor(FAULT_PERIOD);
    }
    simulation.heal();
  }

  /** Restarts one node after another with a new token, which the remaining nodes refuse. */
  private static void replaceNodeToken(Simulation simulation) {
    List<SimulatedNode> nodes = simulation.cluster.getNodes();
    for (SimulatedNode node : nodes) {
      node.kill();
      node.setNodeToken("replaced-token");
      node.start();
      simulation.scheduler.runFor(FAULT_PERIOD.dividedBy(nodes.size() - 1));
    }
  }
}
