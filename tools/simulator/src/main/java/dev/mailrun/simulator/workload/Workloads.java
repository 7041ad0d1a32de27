package dev.mailrun.simulator.workload;

import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.simulator.cluster.Gateway;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.history.History;
import dev.mailrun.simulator.history.Operation;
import dev.mailrun.simulator.history.RunHistory;
import dev.mailrun.simulator.runtime.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Plans random runs and the calls of their clients. Times are milliseconds from the creation of
 * this object, and everything is due within {@link #DURATION_MILLIS}.
 */
public final class Workloads {
  public static final int DURATION_MILLIS = 7_000;
  public static final String REFERENCE_PREFIX = "ref-";

  private static final double RACE_WINDOW_MILLIS = 5;
  private static final List<String> NAMES = List.of("a", "b");
  private static final Operation STEP = new Operation.Step();

  private final History history;
  private final SimulatedCluster cluster;
  private final Clients clients;
  private final SplittableRandom random;
  private final long originMillis;
  private int referenceCount;

  public Workloads(
      Scheduler scheduler,
      History history,
      SimulatedCluster cluster,
      Clients clients,
      SplittableRandom random) {
    this.history = history;
    this.cluster = cluster;
    this.clients = clients;
    this.random = random;
    this.originMillis = scheduler.getNowMillis();
  }

  /**
   * Every wait's event is sent within 5 ms of its deadline. Each round's deadlines arrive at 5,000
   * a second, and half of the waits close their name on timeout.
   */
  public void planRace(int runCount, int roundCount) {
    int roundMillis = (DURATION_MILLIS - 1_000) / roundCount;
    for (int i = 0; i < runCount; i++) {
      List<Operation> script = new ArrayList<>();
      List<Integer> deadlines = new ArrayList<>();
      for (int round = 0; round < roundCount; round++) {
        deadlines.add(1_000 + round * roundMillis + i / 5);
        WaitOptions options = getDeadline(deadlines.getLast());
        script.add(
            random.nextBoolean()
                ? Operation.Wait.of("payment-" + round, options.closeOnTimeout())
                : Operation.Wait.of("scan", options));
        if (random.nextInt(4) == 0) {
          script.add(STEP);
        }
      }
      RunHistory run = planRun(script, random.nextInt(500));
      for (Operation operation : script) {
        if (operation instanceof Operation.Wait wait) {
          int deadline = deadlines.removeFirst();
          planSend(run, wait.names().getFirst(), drawNear(deadline, RACE_WINDOW_MILLIS));
          if (random.nextInt(3) == 0) {
            planRead(run, drawNear(deadline, 2 * RACE_WINDOW_MILLIS));
          }
        }
      }
    }
  }

  /** Sends each reference ID through all nodes at once, also at the moment that the run closes. */
  public void planDuplicates(int runCount) {
    for (int i = 0; i < runCount; i++) {
      int closeMillis = random.nextInt(1_000, DURATION_MILLIS - 1_000);
      int ending = random.nextInt(5);
      List<Operation> script = new ArrayList<>();
      script.add(Operation.Wait.of("a", WaitOptions.NO_TIMEOUT));
      script.add(STEP);
      script.add(Operation.Wait.of("never", getDeadline(closeMillis + (ending < 2 ? 500 : 0))));
      if (ending > 2) {
        script.add(ending == 3 ? new Operation.Fail() : new Operation.CloseMailbox());
      }
      RunHistory run = history.addRun(script);
      planAt(random.nextInt(500), () -> sendThroughAllNodes(run, "first", true));
      if (ending < 2) {
        planAt(closeMillis, ending == 0 ? () -> clients.cancel(run) : () -> clients.terminate(run));
      }
      for (double millis : List.of(drawNear(closeMillis + 2, 6), random.nextDouble(closeMillis))) {
        String referenceId = createReferenceId();
        planAt(millis, () -> sendThroughAllNodes(run, referenceId, false));
        planAt(drawAfter(millis), () -> clients.send(run, drawName(), referenceId));
        planRead(run, drawAfter(millis));
      }
    }
  }

  private void sendThroughAllNodes(RunHistory run, String referenceId, boolean withStart) {
    for (Gateway gateway : cluster.getNodeGateways()) {
      if (withStart) {
        clients.sendWithStart(run, "a", referenceId, gateway);
      } else {
        clients.send(run, "a", referenceId, gateway);
      }
    }
  }

  /** All waits expire at {@code deadlineMillis}, while a few runs receive live events. */
  public void planStorm(int runCount, int deadlineMillis) {
    for (int i = 0; i < runCount; i++) {
      Operation wait = Operation.Wait.of("payment", getDeadline(deadlineMillis).closeOnTimeout());
      RunHistory run = planRun(List.of(wait, STEP), random.nextInt(1_000));
      if (i % 8 == 0) {
        planSend(run, "payment", drawNear(deadlineMillis, 1_000));
        planRead(run, drawAfter(deadlineMillis));
      }
    }
  }

  /** Random scripts with relative timeouts, batches, continue-as-new and follow-up runs. */
  public void planMixed(int runCount) {
    for (int i = 0; i < runCount; i++) {
      List<Operation> script = new ArrayList<>();
      int operationCount = random.nextInt(3, 12);
      if (random.nextInt(4) == 0) {
        script.add(new Operation.ReadTime());
      }
      while (script.size() < operationCount) {
        script.add(drawOperation());
      }
      RunHistory run = history.addRun(script);
      int startMillis = random.nextInt(DURATION_MILLIS / 2);
      String workflow =
          random.nextBoolean() ? ScriptedWorkflow.NAME : ScriptedWorkflow.FORWARDING_NAME;
      planAt(startMillis, () -> clients.start(run, workflow));
      for (int send = 0; send < operationCount; send++) {
        planSend(run, drawName(), startMillis + random.nextDouble(2_500));
        planRead(run, startMillis + random.nextDouble(-10, 2_500));
      }
      if (random.nextInt(6) == 0) {
        planAt(startMillis + random.nextDouble(2_500), () -> clients.cancel(run));
      }
    }
  }

  private Operation drawOperation() {
    WaitOptions timeout = WaitOptions.timeout(Duration.ofMillis(random.nextInt(900)));
    return switch (random.nextInt(10)) {
      case 0, 1 -> STEP;
      case 2 -> new Operation.ContinueAsNew();
      case 3 -> new Operation.Wait(NAMES, timeout, 1);
      case 4 -> new Operation.Wait(NAMES, timeout, 3);
      case 5 -> Operation.Wait.of(drawName(), WaitOptions.timeout(Duration.ZERO));
      case 6 -> new Operation.Wait(List.of(), getDeadline(random.nextInt(DURATION_MILLIS)), 1);
      default -> Operation.Wait.of(drawName(), timeout);
    };
  }

  /** Parents start children, and both send events to a third run that may close first. */
  public void planFamilies(int familyCount) {
    for (int i = 0; i < familyCount; i++) {
      int startMillis = random.nextInt(DURATION_MILLIS - 2_000);
      Operation receive = Operation.Wait.of("a", WaitOptions.timeout(Duration.ofMillis(400)));
      RunHistory receiver = planRun(List.of(receive, receive, STEP), startMillis);
      Operation send = new Operation.Send(receiver.getRunId(), "a");
      String childRunId = history.addRun(List.of(STEP, send, receive)).getRunId();
      planRun(
          List.of(
              send,
              new Operation.StartChild(childRunId),
              send,
              new Operation.AwaitChild(childRunId),
              new Operation.ContinueAsNew(),
              send),
          startMillis + random.nextInt(400));
    }
  }

  private RunHistory planRun(List<Operation> script, int startMillis) {
    RunHistory run = history.addRun(script);
    planAt(startMillis, () -> clients.start(run, ScriptedWorkflow.NAME));
    return run;
  }

  private void planSend(RunHistory run, String name, double millis) {
    String referenceId = createReferenceId();
    planAt(millis, () -> clients.send(run, name, referenceId));
  }

  private void planRead(RunHistory run, double millis) {
    planAt(millis, () -> clients.describe(run, clients.drawGateway()));
  }

  private void planAt(double millis, Runnable call) {
    clients.planAt(Scheduler.toEpochNanos(originMillis) + (long) (millis * 1e6), call);
  }

  private WaitOptions getDeadline(int millis) {
    return WaitOptions.deadline(Instant.ofEpochMilli(originMillis + millis));
  }

  private double drawNear(double millis, double distanceMillis) {
    return millis + random.nextDouble(-distanceMillis, distanceMillis);
  }

  private double drawAfter(double millis) {
    return random.nextDouble(millis, DURATION_MILLIS);
  }

  private String drawName() {
    return NAMES.get(random.nextInt(NAMES.size()));
  }

  private String createReferenceId() {
    return REFERENCE_PREFIX + ++referenceCount;
  }
}
