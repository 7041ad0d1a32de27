package dev.mailrun.simulator;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.ChildRequest;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.ParentClosePolicy;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Parents start children with each close policy, cancel those that exceed a timeout, and continue
 * as new. Some are closed at a random time, even while their children start. A child is stopped in
 * the way that its policy names, and never while its parent is open.
 */
final class ChildPolicyScenario {
  private static final List<String> PARENT_IDS = RunSendScenario.createRunIds("family-", 4);
  private static final List<ParentClosePolicy> POLICIES = List.of(ParentClosePolicy.values());
  private static final EventKey<Void> END = EventKey.of("end", Void.class);

  /** Exceeds one page of the policies that a record holds. */
  private static final int LARGE_CHILD_COUNT = 75;

  private static final int SMALL_CHILD_COUNT = 9;

  private final SimulatedCluster cluster;
  private final Operator operator;

  private ChildPolicyScenario(Simulation simulation, SimulatedCluster cluster) {
    this.cluster = cluster;
    operator = new Operator(simulation.scheduler, cluster, simulation.random.split());
  }

  static void run(Simulation simulation) {
    var disruption =
        new Disruption(
            simulation,
            List.of(
                WorkflowDefinition.of("family", Integer.class, ChildPolicyScenario::runParent),
                WorkflowDefinition.of("member", Integer.class, ChildPolicyScenario::runChild)));
    var source = new ChildPolicyScenario(simulation, simulation.cluster);
    source.operator.executeCommands(
        PARENT_IDS.stream()
            .map(runId -> RunSendScenario.createStart(runId, "family", countChildren(runId))));
    List<String> earlyIds =
        PARENT_IDS.stream().filter(_ -> simulation.random.nextInt(3) > 0).toList();
    for (String runId : earlyIds) {
      Command end = createEnd(runId, simulation.random.nextInt(3));
      simulation.scheduler.schedule(
          disruption.drawDelay().dividedBy(simulation.random.nextBoolean() ? 1 : 100),
          () -> source.operator.submitCommand(end, _ -> {}));
    }
    disruption.runAndHeal(() -> {});
    PARENT_IDS.stream().filter(runId -> !earlyIds.contains(runId)).forEach(source::checkOpenFamily);
    source.closeAndCheckFamilies();
    disruption.checkRestoredCluster(
        cluster -> new ChildPolicyScenario(simulation, cluster).closeAndCheckFamilies());
  }

  private static boolean runParent(WorkflowContext context, int childCount) {
    if (childCount == 0) {
      return context.waitFor(END).matches(END);
    }
    List<ChildRequest> requests =
        IntStream.range(0, childCount)
            .mapToObj(
                index ->
                    new ChildRequest(context.runId() + "/" + index, "member", index)
                        .withParentClosePolicy(getPolicy(index)))
            .toList();
    List<ChildRun<Boolean>> children = context.startChildren(requests, Boolean.class);
    // Child 0 has no policy and never ends by itself. Child 4 returns at once.
    var keys = List.of(children.getFirst().outcomeKey(), children.get(4).outcomeKey());
    while (context.waitForAny(keys, WaitOptions.timeout(Duration.ofMillis(300)))
        instanceof Received<Boolean> outcome) {
      if (!outcome.matches(children.get(4).outcomeKey()) || !outcome.payload()) {
        throw new TerminalException("Unexpected outcome " + outcome);
      }
    }
    children.getFirst().cancel();
    return context.continueAsNew(0);
  }

  private static boolean runChild(WorkflowContext context, int index) {
    return returnsAtOnce(index) || context.waitFor(END).matches(END);
  }

  private static boolean returnsAtOnce(int index) {
    return index % 5 == 4;
  }

  private static ParentClosePolicy getPolicy(int index) {
    return POLICIES.get(index % POLICIES.size());
  }

  private static int countChildren(String parentId) {
    return parentId.equals(PARENT_IDS.getFirst()) ? LARGE_CHILD_COUNT : SMALL_CHILD_COUNT;
  }

  private static Command createEnd(String runId, int variant) {
    Command.Builder command = Command.newBuilder().setRunId(runId);
    switch (variant) {
      case 0 -> command.getSendBuilder().setName(END.name()).setReferenceId("end");
      case 1 -> command.getCancelBuilder();
      default -> command.getTerminateBuilder();
    }
    return command.build();
  }

  private void checkOpenFamily(String parentId) {
    cluster.waitUntil(
        parentId + " cancels its first child",
        () ->
            operator.describeRun(parentId).getGeneration() == 1
                && operator.describeRun(parentId + "/0").getClosedAt() != 0,
        Operator.TIMEOUT);
    for (int index = 1; index < countChildren(parentId); index++) {
      RunDescription child = operator.describeRun(parentId + "/" + index);
      check(!child.getCancelRequested() && !child.getTerminated(), child);
    }
  }

  private void closeAndCheckFamilies() {
    PARENT_IDS.forEach(
        runId -> operator.submitCommand(RestoreScenario.createTermination(runId), _ -> {}));
    for (String parentId : PARENT_IDS) {
      cluster.waitUntil(
          parentId + " closes",
          () -> operator.describeRun(parentId).getClosedAt() != 0,
          Operator.TIMEOUT);
      RunDescription parent = operator.describeRun(parentId);
      check(parent.getStatus() != RunStatus.RUN_STATUS_FAILED, parent);
      if (parent.getGeneration() > 0 || parent.getHistoryLength() > 0) {
        IntStream.range(0, countChildren(parentId)).forEach(index -> checkChild(parent, index));
      }
    }
  }

  private void checkChild(RunDescription parent, int index) {
    String runId = parent.getRunId() + "/" + index;
    ParentClosePolicy policy = getPolicy(index);
    boolean isCancelledByHandler = index == 0 && parent.getGeneration() > 0;
    if (policy != ParentClosePolicy.ABANDON || isCancelledByHandler) {
      cluster.waitUntil(
          runId + " closes",
          () -> operator.describeRun(runId).getClosedAt() != 0,
          Operator.TIMEOUT);
    }
    RunDescription child = operator.describeRun(runId);
    // A cancellation of the parent replaces its continue-as-new, after it has cancelled child 0.
    boolean mayBeCancelled =
        policy == ParentClosePolicy.CANCEL
            || isCancelledByHandler
            || (index == 0 && parent.getCancelRequested());
    check(
        (!child.getCancelRequested() || mayBeCancelled)
            && (!child.getTerminated() || policy == ParentClosePolicy.TERMINATE),
        child);
  }

  private static void check(boolean condition, RunDescription run) {
    if (!condition) {
      throw new Violation("child policy", "unexpected state of " + run);
    }
  }
}
