package dev.mailrun.simulator;

import static dev.mailrun.simulator.workload.BookingWorkflow.removeStackTrace;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.ResumeRun;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.VersionRules;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A worker is killed before or inside the step that a change replaces, and a build with the change
 * takes over. Then a run fails in that step, and is reset across deploys and rollbacks.
 */
final class VersionChoiceScenario {
  private static final String WORKFLOW = "versioned";
  private static final String CHANGE_ID = "carrier";
  private static final String REPAIRED_RUN_ID = "repaired";
  private static final String UNREACHED_RUN_ID = "unreached";
  private static final String MARKED_RUN_ID = "marked";
  private static final String PARKED_RUN_ID = "parked";
  private static final String INVALID_RUN_ID = "invalid";
  private static final List<String> RUN_IDS = RunSendScenario.createRunIds("order-", 8);
  private static final DeclaredChanges NO_CHANGE = DeclaredChanges.getDefaultInstance();
  private static final DeclaredChanges THE_CHANGE =
      DeclaredChanges.newBuilder().addChangeIds(CHANGE_ID).build();

  /** The code of the build that loses its tasks. */
  private enum LostBuild {
    WITHOUT_CALL,
    WITH_CALL,
    WITH_DISABLED_CALL,
    WITH_CALL_IN_ANOTHER_RUN,
    WITH_COMPUTED_ID,
    WITH_LATE_DECLARATION
  }

  private final Simulation simulation;
  private final SplittableRandom random;
  private final Operator operator;
  private final SimulatedWorker worker;
  private final Map<String, Set<Integer>> branchesByRunId = new HashMap<>();
  private boolean killsAtStart;
  private boolean killsInStep;
  private boolean failsStep;
  private boolean validatesAddress;
  private boolean packsOrder;
  private boolean failsHandler;

  private VersionChoiceScenario(Simulation simulation) {
    this.simulation = simulation;
    random = simulation.random.split();
    operator = new Operator(simulation.scheduler, simulation.cluster, random);
    simulation.cluster.addWorker(
        List.of(WorkflowDefinition.of("idle", Void.class, (_, _) -> true)));
    worker = simulation.cluster.getWorkers().getLast();
  }

  static void run(Simulation simulation) {
    var scenario = new VersionChoiceScenario(simulation);
    scenario.loseTasks();
    scenario.resetRun();
    scenario.resetBeforeUnreachedChange();
    scenario.resetParkedRun();
    scenario.resetBeforeMarker();
    scenario.resetAfterLostStep();
  }

  private void loseTasks() {
    LostBuild lost = LostBuild.values()[random.nextInt(LostBuild.values().length)];
    boolean makesCall =
        lost == LostBuild.WITH_CALL || (lost == LostBuild.WITH_COMPUTED_ID && random.nextBoolean());
    boolean hasMadeCall = lost == LostBuild.WITH_CALL_IN_ANOTHER_RUN;
    if (hasMadeCall || lost == LostBuild.WITH_LATE_DECLARATION) {
      deploy("lost", hasMadeCall ? THE_CHANGE : NO_CHANGE, hasMadeCall);
      startRuns(List.of("first"));
      waitForStatus("first", RunStatus.RUN_STATUS_COMPLETED);
    }
    killsAtStart = random.nextBoolean();
    killsInStep = !killsAtStart;
    deploy(
        "lost",
        switch (lost) {
          case WITHOUT_CALL -> NO_CHANGE;
          case WITH_COMPUTED_ID -> VersionRules.ALL_CHANGES;
          default -> THE_CHANGE;
        },
        makesCall);
    startRuns(RUN_IDS);
    simulation.cluster.waitUntil(
        "the worker is killed", () -> worker.getProcess() == null, Operator.TIMEOUT);
    killsAtStart = false;
    killsInStep = false;
    deploy("successor", THE_CHANGE, true);
    for (String runId : RUN_IDS) {
      if (lost == LostBuild.WITH_LATE_DECLARATION) {
        resumeIfUnknown(runId, 0);
      }
      waitForStatus(runId, RunStatus.RUN_STATUS_COMPLETED);
      Set<Integer> branches = branchesByRunId.getOrDefault(runId, Set.of());
      if (branches.size() != 1 || (makesCall && branches.contains(0))) {
        throw new Violation(
            "DEPLOY-3", runId + " executed versions " + branches + " after " + lost);
      }
    }
  }

  private void resumeUnknownVersion(String runId, int version) {
    if (!resumeIfUnknown(runId, version)) {
      throw new Violation("DEPLOY-3", runId + " has guessed a version after a reset");
    }
  }

  /** Returns whether the run has parked for an unknown version. */
  private boolean resumeIfUnknown(String runId, int version) {
    simulation.cluster.waitUntil(
        runId + " closes or parks",
        () -> operator.describeRun(runId).getStatus() != RunStatus.RUN_STATUS_RUNNING,
        Operator.TIMEOUT);
    boolean isUnknown = operator.describeRun(runId).getFailure().getType().equals("VersionUnknown");
    if (isUnknown) {
      var resume = ResumeRun.newBuilder().setChosenVersion(createChoice(version));
      execute(Command.newBuilder().setRunId(runId).setResume(resume));
    }
    return isUnknown;
  }

  private void resetRun() {
    failsStep = true;
    deploy("old", NO_CHANGE, false);
    startRuns(List.of(REPAIRED_RUN_ID));
    waitForStatus(REPAIRED_RUN_ID, RunStatus.RUN_STATUS_FAILED);
    // Code without the call ignores a choice, and the next reset ends it.
    resetAndCheck(
        ResetRun.newBuilder().setChosenVersion(createChoice(1)),
        RunStatus.RUN_STATUS_FAILED,
        Set.of(0));
    deploy("new", THE_CHANGE, true);
    resetAndCheck(ResetRun.newBuilder(), RunStatus.RUN_STATUS_FAILED, Set.of(0));
    resetAndCheck(
        ResetRun.newBuilder().setChosenVersion(createChoice(1)),
        RunStatus.RUN_STATUS_FAILED,
        Set.of(1));
    failsStep = false;
    deploy("old", NO_CHANGE, false);
    resetAndCheck(ResetRun.newBuilder(), RunStatus.RUN_STATUS_PARKED, Set.of());
    resetAndCheck(
        ResetRun.newBuilder().setChosenVersion(createChoice(0)),
        RunStatus.RUN_STATUS_COMPLETED,
        Set.of(0));
  }

  /** The run fails in a step that a rollback removes, which may be in the old branch. */
  private void resetBeforeUnreachedChange() {
    deploy("bad", THE_CHANGE, true);
    failsStep = true;
    validatesAddress = true;
    startRuns(List.of(UNREACHED_RUN_ID));
    waitForStatus(UNREACHED_RUN_ID, RunStatus.RUN_STATUS_FAILED);
    failsStep = false;
    validatesAddress = false;
    deploy("rollback", THE_CHANGE, true);
    simulation.scheduler.runFor(Duration.ofSeconds(random.nextInt(30)));
    submitReset(UNREACHED_RUN_ID, ResetRun.newBuilder());
    resumeUnknownVersion(UNREACHED_RUN_ID, 1);
    waitForBranches(UNREACHED_RUN_ID, RunStatus.RUN_STATUS_COMPLETED, Set.of(1));
  }

  /** A run loses a task and parks. It discards a step before the branch that it has begun. */
  private void resetParkedRun() {
    failsStep = true;
    packsOrder = true;
    deploy("packing", NO_CHANGE, false);
    startRuns(List.of(PARKED_RUN_ID));
    waitForStatus(PARKED_RUN_ID, RunStatus.RUN_STATUS_FAILED);
    failsStep = false;
    packsOrder = false;
    deploy("unpacked", THE_CHANGE, true);
    killsAtStart = true;
    submitReset(PARKED_RUN_ID, ResetRun.newBuilder());
    simulation.cluster.waitUntil(
        "the worker is killed", () -> worker.getProcess() == null, Operator.TIMEOUT);
    killsAtStart = false;
    deploy("unpacked", THE_CHANGE, true);
    waitForStatus(PARKED_RUN_ID, RunStatus.RUN_STATUS_PARKED);
    submitReset(PARKED_RUN_ID, ResetRun.newBuilder().setPosition(0).setForce(true));
    resumeIfUnknown(PARKED_RUN_ID, 0);
    waitForBranches(PARKED_RUN_ID, RunStatus.RUN_STATUS_COMPLETED, Set.of(0));
  }

  /** A discarded marker applies only if the run repeats the step that preceded it. */
  private void resetBeforeMarker() {
    failsStep = true;
    packsOrder = true;
    startRuns(List.of(MARKED_RUN_ID));
    waitForStatus(MARKED_RUN_ID, RunStatus.RUN_STATUS_FAILED);
    submitReset(MARKED_RUN_ID, ResetRun.newBuilder().setPosition(0).setForce(true));
    waitForBranches(MARKED_RUN_ID, RunStatus.RUN_STATUS_FAILED, Set.of(1));
    failsStep = false;
    packsOrder = false;
    submitReset(MARKED_RUN_ID, ResetRun.newBuilder().setPosition(0).setForce(true));
    resumeUnknownVersion(MARKED_RUN_ID, 1);
    waitForBranches(MARKED_RUN_ID, RunStatus.RUN_STATUS_COMPLETED, Set.of(1));
  }

  /** A worker is killed in the old branch, and the next build fails the run before the call. */
  private void resetAfterLostStep() {
    killsInStep = true;
    deploy("killed", NO_CHANGE, false);
    startRuns(List.of(INVALID_RUN_ID));
    simulation.cluster.waitUntil(
        "the worker is killed", () -> worker.getProcess() == null, Operator.TIMEOUT);
    killsInStep = false;
    failsHandler = true;
    deploy("invalid", THE_CHANGE, true);
    waitForStatus(INVALID_RUN_ID, RunStatus.RUN_STATUS_FAILED);
    failsHandler = false;
    submitReset(INVALID_RUN_ID, ResetRun.newBuilder().setPosition(0));
    waitForBranches(INVALID_RUN_ID, RunStatus.RUN_STATUS_COMPLETED, Set.of(0));
  }

  private void submitReset(String runId, ResetRun.Builder reset) {
    branchesByRunId.clear();
    reset.setRequestToken(random.nextLong() | 1);
    execute(Command.newBuilder().setRunId(runId).setReset(reset));
  }

  private void resetAndCheck(ResetRun.Builder reset, RunStatus status, Set<Integer> expected) {
    submitReset(REPAIRED_RUN_ID, reset);
    waitForBranches(REPAIRED_RUN_ID, status, expected);
  }

  private void waitForBranches(String runId, RunStatus status, Set<Integer> expected) {
    waitForStatus(runId, status);
    Set<Integer> branches = branchesByRunId.getOrDefault(runId, Set.of());
    if (!branches.equals(expected)) {
      throw new Violation(
          "DEPLOY-3", "a reset executed versions " + branches + ", not " + expected);
    }
  }

  private static NamedNumber.Builder createChoice(int version) {
    return NamedNumber.newBuilder().setName(CHANGE_ID).setNumber(version);
  }

  private void execute(Command.Builder command) {
    operator.executeCommands(Stream.of(command.build()));
  }

  private void startRuns(List<String> runIds) {
    operator.executeCommands(
        runIds.stream().map(runId -> RunSendScenario.createStart(runId, WORKFLOW, 0)));
  }

  private void waitForStatus(String runId, RunStatus status) {
    simulation.cluster.waitUntil(
        runId + " has the status " + status,
        () -> {
          RunDescription run = operator.describeRun(runId);
          if (run.getFailure().getType().equals("VersionUnknown")) {
            throw new Violation("deploy", "the version of a run is needlessly unknown: " + run);
          }
          return run.getStatus() == status;
        },
        Operator.TIMEOUT);
  }

  private void deploy(String buildId, DeclaredChanges declared, boolean makesCall) {
    worker.declareChanges(WORKFLOW, declared);
    worker.deploy(
        buildId,
        List.of(
            WorkflowDefinition.of(
                WORKFLOW, Integer.class, (context, _) -> ship(context, makesCall))));
  }

  private int ship(WorkflowContext context, boolean makesCall) {
    if (killsAtStart) {
      simulation.scheduler.schedule(Duration.ZERO, worker::kill);
    }
    if (failsHandler) {
      throw removeStackTrace(new TerminalException("the configuration is invalid"));
    }
    String runId = context.runId();
    try {
      if (packsOrder) {
        context.step("pack", _ -> {});
      }
      if (validatesAddress) {
        context.step("validate", _ -> executeBranch(runId, 0));
      }
      int version = makesCall ? context.getVersion(CHANGE_ID, 1) : 0;
      context.step("ship-" + version, _ -> executeBranch(runId, version));
      return version;
    } catch (StepFailedException e) {
      throw removeStackTrace(e);
    }
  }

  private void executeBranch(String runId, int version) {
    branchesByRunId.computeIfAbsent(runId, _ -> new TreeSet<>()).add(version);
    if (killsInStep) {
      worker.kill();
    } else if (failsStep) {
      throw removeStackTrace(new TerminalException("the carrier is down"));
    }
  }
}
