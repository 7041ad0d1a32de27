package dev.mailrun.simulator;

import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.reset.ResetWorkload;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.simulator.workload.SearchChecker;
import java.util.List;

/** Failed and parked runs are repaired through faults, splits and restores. No effect repeats. */
final class ResetScenario {
  private ResetScenario() {}

  static void run(Simulation simulation) {
    var workload =
        new ResetWorkload(
            simulation.scheduler, simulation.random.split(), simulation.scenarioCounters);
    var disruption = new Disruption(simulation, workload.createDefinitions());
    workload.startRuns(simulation.cluster, disruption::drawDelay);
    disruption.runAndHeal(() -> {});
    workload.checkRuns(simulation.cluster);
    checkVersionFilters(simulation);
    disruption.checkRestoredCluster(workload::repairRestoredRuns);
  }

  private static void checkVersionFilters(Simulation simulation) {
    var operator = new Operator(simulation.scheduler, simulation.cluster, simulation.random);
    simulation.cluster.addWorker(
        List.of(
            WorkflowDefinition.of(
                "versioned",
                Integer.class,
                (context, version) -> {
                  if (version > 0) {
                    context.getVersion("carrier", version);
                  }
                  return context.waitFor(EventKey.of("end", Void.class)).sequence();
                })));
    List<String> runIds = RunSendScenario.createRunIds("versioned-", 3);
    operator.executeCommands(
        runIds.stream()
            .map(runId -> RunSendScenario.createStart(runId, "versioned", runIds.indexOf(runId))));
    simulation.cluster.waitUntil(
        "the versioned runs wait",
        () -> runIds.stream().allMatch(runId -> operator.describeRun(runId).hasOpenWait()),
        Operator.TIMEOUT);
    var checker = new SearchChecker(simulation.scheduler, simulation.cluster, simulation.random);
    checker.checkExactCount(ListRuns.newBuilder().setNeedsVersionCall("carrier"), 2);
    checker.checkExactCount(
        ListRuns.newBuilder()
            .setWorkflow("versioned")
            .setLacksVersion(NamedNumber.newBuilder().setName("carrier").setNumber(1)),
        1);
    operator.executeCommands(runIds.stream().map(RestoreScenario::createTermination));
  }
}
