package dev.mailrun.simulator;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ListEvents;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Events race the time at which their name closes, while the handlers sleep, wait for the name, or
 * continue as new. No send is refused before that time or during a hold, none is accepted after it,
 * and a later hold reopens no name.
 */
final class EventDeadlineScenario {
  private static final EventKey<Void> CHANGE = EventKey.of("change", Void.class);
  private static final int RUN_COUNT = 24;
  private static final int SENDS_PER_RUN = 6;

  private enum Behaviour {
    SLEEPS,
    WAITS,
    CONTINUES_AS_NEW,
    /** Gets no send before the end, so only the leader's timer closes its name. */
    SLEEPS_WITHOUT_SENDS
  }

  record Plan(int index, long closesAt) {
    String getRunId() {
      return "order-" + index;
    }

    private Behaviour selectBehaviour() {
      return List.of(Behaviour.values()).get(index % Behaviour.values().length);
    }

    private boolean hasHold() {
      return index % 3 == 0;
    }
  }

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final Operator operator;
  private final List<Plan> plans = new ArrayList<>();
  private int sendCount;
  private int unansweredCount;

  private EventDeadlineScenario(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
    operator = new Operator(scheduler, simulation.cluster, simulation.random.split());
  }

  static void run(Simulation simulation) {
    var scenario = new EventDeadlineScenario(simulation);
    var disruption =
        new Disruption(
            simulation,
            List.of(
                WorkflowDefinition.of("cut-off", long[].class, EventDeadlineScenario::runOrder)));
    scenario.startRuns(disruption);
    scenario.planSends();
    disruption.runAndHeal(() -> {});
    long backupEndTime = simulation.scheduler.getNowMillis() - Disruption.PERIOD.toMillis();
    scenario.checkAcceptedEvents();
    scenario.checkHolds();
    disruption.checkRestoredCluster(cluster -> scenario.checkRestoredRuns(cluster, backupEndTime));
  }

  /** The input is the index and the closing time of a {@link Plan}. */
  private static boolean runOrder(WorkflowContext context, long[] input) {
    var plan = new Plan((int) input[0], input[1]);
    if (plan.closesAt != 0) {
      context.closeEventAt(CHANGE, Instant.ofEpochMilli(plan.closesAt));
    }
    switch (plan.selectBehaviour()) {
      case WAITS -> {
        while (context.waitFor(CHANGE, WaitOptions.NO_TIMEOUT) instanceof Received) {}
      }
      case CONTINUES_AS_NEW -> {
        if (context.waitFor(CHANGE, WaitOptions.NO_TIMEOUT) instanceof Received) {
          return context.continueAsNew(new long[] {plan.index, 0});
        }
      }
      case SLEEPS, SLEEPS_WITHOUT_SENDS -> {}
    }
    context.sleep(Duration.ofDays(1));
    return true;
  }

  private void startRuns(Disruption disruption) {
    long earliestTime = scheduler.getNowMillis() + 1_000;
    for (int index = 0; index < RUN_COUNT; index++) {
      plans.add(new Plan(index, earliestTime + 2 * disruption.drawDelay().toMillis()));
    }
    // The cluster's hold keeps the names open until the runs have their own.
    operator.setClusterHold(true);
    operator.executeCommands(
        plans.stream()
            .map(
                plan ->
                    RunSendScenario.createStart(
                        plan.getRunId(), "cut-off", List.of(plan.index, plan.closesAt))));
    operator.setRunHolds(listHeldRunIds(), true);
    waitUntilAll(
        "has recorded its deadline", plan -> operator.describeRun(plan.getRunId()).hasOpenWait());
    operator.setClusterHold(false);
  }

  private void planSends() {
    for (Plan plan : plans) {
      for (int count = 0;
          count < SENDS_PER_RUN && plan.selectBehaviour() != Behaviour.SLEEPS_WITHOUT_SENDS;
          count++) {
        long time = plan.closesAt + simulation.random.nextInt(-300, 300) / (1 + count * count);
        unansweredCount++;
        scheduler.schedule(
            Duration.ofMillis(Math.max(time - scheduler.getNowMillis(), 0)),
            () -> operator.submitCommand(createSend(plan), result -> checkAnswer(plan, result)));
      }
    }
  }

  private void checkAnswer(Plan plan, CommandResult result) {
    unansweredCount--;
    boolean mayRefuse = !plan.hasHold() && scheduler.getNowMillis() >= plan.closesAt;
    check(result.getSequence() > 0 || (mayRefuse && isClosed(result)), plan, result);
  }

  private void checkAcceptedEvents() {
    simulation.cluster.waitUntil(
        "every send is answered", () -> unansweredCount == 0, Operator.TIMEOUT);
    for (Plan plan : plans) {
      var query =
          Query.newBuilder()
              .setRunId(plan.getRunId())
              .setListEvents(ListEvents.getDefaultInstance());
      for (MailboxEvent event : operator.executeQuery(query.build()).getEventsList()) {
        check(plan.hasHold() || event.getAcceptedAt() < plan.closesAt, plan, event);
      }
    }
  }

  private void checkHolds() {
    scheduler.runFor(Disruption.PERIOD.multipliedBy(2));
    waitUntilAll("sleeps unless it is held", plan -> plan.hasHold() || isSleeping(plan));
    scheduler.runFor(Duration.ofSeconds(5).plus(simulation.faults.getMaxClockLag()));
    operator.setClusterHold(true);
    plans.forEach(plan -> checkSend(operator, plan, plan.hasHold()));
    operator.setClusterHold(false);
    operator.setRunHolds(listHeldRunIds(), false);
    waitUntilAll("sleeps", this::isSleeping);
    plans.forEach(plan -> checkSend(operator, plan, false));
  }

  /** A name that was open in the backup stays open until the release. */
  private void checkRestoredRuns(SimulatedCluster cluster, long backupEndTime) {
    var restored = new Operator(scheduler, cluster, simulation.random.split());
    plans.stream()
        .filter(plan -> plan.closesAt > backupEndTime)
        .forEach(plan -> checkSend(restored, plan, true));
    restored.setClusterHold(false);
    plans.forEach(plan -> checkSend(restored, plan, plan.hasHold()));
  }

  private void checkSend(Operator sender, Plan plan, boolean isOpen) {
    List<CommandResult> results = new ArrayList<>();
    sender.submitCommand(createSend(plan), results::add);
    check(scheduler.runUntil(() -> !results.isEmpty(), Operator.TIMEOUT), plan, "no answer");
    check(
        isOpen ? results.getFirst().getSequence() > 0 : isClosed(results.getFirst()),
        plan,
        results);
  }

  private Command createSend(Plan plan) {
    var send =
        SendEvent.newBuilder().setName(CHANGE.name()).setReferenceId("change-" + sendCount++);
    return Command.newBuilder().setRunId(plan.getRunId()).setSend(send).build();
  }

  private boolean isSleeping(Plan plan) {
    RunDescription run = operator.describeRun(plan.getRunId());
    return run.hasOpenWait() && run.getOpenWait().getNamesCount() == 0;
  }

  private void waitUntilAll(String description, Predicate<Plan> condition) {
    simulation.cluster.waitUntil(
        "every run " + description, () -> plans.stream().allMatch(condition), Operator.TIMEOUT);
  }

  private List<String> listHeldRunIds() {
    return plans.stream().filter(Plan::hasHold).map(Plan::getRunId).toList();
  }

  private static boolean isClosed(CommandResult result) {
    return result.getCode() == ResultCode.RESULT_CODE_EVENT_CLOSED;
  }

  private static void check(boolean condition, Plan plan, Object observation) {
    if (!condition) {
      throw new Violation("event deadline", plan + " has " + observation);
    }
  }
}
