package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.ThreadedWorker;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.testing.ExpectedToFail;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A concurrency limit of one holds while the replicas of its holder are cut off from its own. */
class LimitPartitionTest {
  private static final String LIMIT_NAME = "carrier";
  private static final Duration STEP_DURATION = Duration.ofSeconds(15);

  /** For the workers of the shape, which are not started. */
  private static final WorkflowDefinition<?> IDLE_WORKFLOW =
      WorkflowDefinition.of("idle", Void.class, (_, _) -> true);

  private final Scheduler scheduler = new Scheduler(null);
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(scheduler, drawShape(), List.of(IDLE_WORKFLOW), random.split());
  private final Operator operator = new Operator(scheduler, cluster, random.split());
  private final List<ThreadedWorker> workers = new ArrayList<>();
  private final List<String> startedRunIds = new ArrayList<>();

  @AfterEach
  void killWorkers() {
    workers.forEach(ThreadedWorker::kill);
  }

  @Test
  void workerRenewsThePermitThatItsLeaderCannot() {
    verifyLimit(false);
  }

  @Test
  @ExpectedToFail(
      reason = "journal/bugs/k24-concurrency-limit-exceeded-in-partition.md",
      messagePattern = "attempts during the first")
  void attemptCountsWhileItsWorkerIsCutOffToo() {
    verifyLimit(true);
  }

  private void verifyLimit(boolean isWorkerCutOff) {
    cluster.initialize();
    scheduler.runFor(Duration.ofSeconds(20));
    Machine holderMachine = addWorker("holder");
    addWorker("waiter");
    List<Machine> limitMachines = listReplicaMachines(LIMIT_NAME);
    String holderId = startRun("holder", machines -> Collections.disjoint(machines, limitMachines));
    cluster.waitUntil("the first attempt starts", () -> !startedRunIds.isEmpty(), Operator.TIMEOUT);
    String waiterId = startRun("waiter", limitMachines::equals);

    List<Machine> side = new ArrayList<>(listReplicaMachines(holderId));
    if (isWorkerCutOff) {
      side.add(holderMachine);
    }
    List<Machine> otherSide = listMachines(node -> !side.contains(node.getMachine()));
    Runnable endPartition = cluster.getNetwork().partition(side, otherSide);
    scheduler.runFor(STEP_DURATION.minusSeconds(2));
    assertThat(startedRunIds).as("attempts during the first").containsExactly(holderId);

    endPartition.run();
    cluster.waitUntil(
        "the second attempt starts", () -> startedRunIds.contains(waiterId), Operator.TIMEOUT);
  }

  private ClusterShape drawShape() {
    return Stream.generate(() -> ClusterShape.drawLarge(random))
        .filter(shape -> shape.nodeCount() == 9 && shape.replicationFactor() == 3)
        .findFirst()
        .orElseThrow();
  }

  private Machine addWorker(String workflow) {
    Machine machine = cluster.getNetwork().addMachine(workflow);
    workers.add(
        new ThreadedWorker(
            machine, cluster.getShape(), "build", worker -> defineWorkflow(workflow, worker)));
    return machine;
  }

  private WorkflowDefinition<?> defineWorkflow(String name, ThreadedWorker worker) {
    Workflow<Void, Boolean> handler =
        (context, _) ->
            context.step(
                "call",
                Boolean.class,
                StepOptions.DEFAULT.withConcurrencyLimit(LIMIT_NAME, 1),
                step -> {
                  startedRunIds.add(step.runId());
                  worker.sleep(STEP_DURATION);
                  return true;
                });
    return WorkflowDefinition.of(name, Void.class, handler);
  }

  private String startRun(String workflow, Predicate<List<Machine>> acceptsReplicas) {
    String runId =
        IntStream.range(0, 1_000)
            .mapToObj(index -> workflow + index)
            .filter(id -> acceptsReplicas.test(listReplicaMachines(id)))
            .findFirst()
            .orElseThrow();
    var start = StartRun.newBuilder().setWorkflow(workflow);
    operator.executeCommands(
        Stream.of(Command.newBuilder().setRunId(runId).setStart(start).build()));
    return runId;
  }

  private List<Machine> listReplicaMachines(String runId) {
    int slot = Slots.computeSlot(runId);
    return listMachines(
        node -> node.listReplicas().stream().anyMatch(replica -> replica.slots().contains(slot)));
  }

  private List<Machine> listMachines(Predicate<SimulatedNode> filter) {
    return cluster.getNodes().stream().filter(filter).map(SimulatedNode::getMachine).toList();
  }
}
