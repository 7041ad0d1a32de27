package dev.mailrun.simulator;

import dev.mailrun.protocol.CancelRun;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.history.BookingRecord;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.workload.BookingWorkflow;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Bookings run and are cancelled while workers die inside steps. At first one worker is a canary,
 * and the others switch between the old and the new build. Then all have the new build, and every
 * new run must take the new branches. Without other faults the canary stays up, so no run may park.
 */
final class DeployScenario {
  private static final Duration PHASE = Duration.ofSeconds(4);
  private static final Latency TIME_IN_PHASE = new Latency(0, PHASE.toNanos());
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_POLL_COUNT = 240;
  private static final int RUNS_PER_PHASE = 12;
  private static final int KILLS_PER_PHASE = 6;

  private final Simulation simulation;
  private final SplittableRandom random;
  private final List<SimulatedWorker> workers;
  private final boolean hasRandomFaults;

  /** Whether steps restart their run's leader instead of killing their worker. */
  private final boolean restartsLeaders;

  private final Map<String, BookingRecord> bookingsByRunId = new LinkedHashMap<>();
  private final Set<String> openRunIds = new LinkedHashSet<>();
  private int remainingKillCount;

  /** Whether the run's leader dies with the next worker, and so cannot note the lost task. */
  private boolean killsLeader;

  private DeployScenario(Simulation simulation, boolean restartsLeaders) {
    this.simulation = simulation;
    this.random = simulation.random.split();
    this.workers = simulation.cluster.getWorkers();
    this.restartsLeaders = restartsLeaders;
    this.hasRandomFaults = !restartsLeaders && random.nextInt(3) > 0;
  }

  static void run(Simulation simulation) {
    var scenario = new DeployScenario(simulation, false);
    scenario.runWithBothBuilds();
    scenario.runWithNewBuild();
  }

  /** The leadership of marked runs moves, in a large cluster to nodes without the only canary. */
  static void runCanary(Simulation simulation) {
    var scenario = new DeployScenario(simulation, true);
    scenario.workers.forEach(worker -> scenario.deploy(worker, scenario.isCanary(worker)));
    scenario.runPhase(false);
    simulation.heal();
  }

  private boolean isCanary(SimulatedWorker worker) {
    return worker.equals(workers.getFirst());
  }

  private void runWithBothBuilds() {
    deploy(workers.getFirst(), true);
    for (SimulatedWorker worker : workers.subList(1, workers.size())) {
      deploy(worker, false);
      for (int count = 0; count < 2; count++) {
        planAfter(TIME_IN_PHASE.draw(random), () -> deploy(worker, random.nextBoolean()));
      }
    }
    runPhase(false);
  }

  private void runWithNewBuild() {
    workers.forEach(SimulatedWorker::kill);
    if (!hasRandomFaults) {
      simulation.cluster.getNodes().forEach(SimulatedNode::losePower);
    }
    simulation.waitUntilReplicasConverge();
    // Leaders record within 10 s that a build has no worker.
    simulation.scheduler.runFor(Duration.ofSeconds(15));
    workers.forEach(worker -> deploy(worker, true));
    runPhase(true);
  }

  private void runPhase(boolean expectsChange) {
    remainingKillCount = KILLS_PER_PHASE;
    for (int count = 0; count < RUNS_PER_PHASE; count++) {
      planBooking(expectsChange);
    }
    if (hasRandomFaults) {
      simulation.faults.planRandomFaults(PHASE);
      killsLeader = true;
      simulation.scheduler.runFor(PHASE);
      killsLeader = false;
      simulation.heal();
    }
    for (int count = 0; !openRunIds.isEmpty() || !simulation.clients.isIdle(); count++) {
      if (count == MAX_POLL_COUNT) {
        throw new Violation("progress", openRunIds + " did not close");
      }
      openRunIds.forEach(this::describeRun);
      simulation.scheduler.runFor(POLL_INTERVAL);
      bookingsByRunId.values().forEach(BookingRecord::throwFirstViolation);
    }
  }

  private void planBooking(boolean expectsChange) {
    String runId = "booking-" + bookingsByRunId.size();
    var booking = new BookingRecord(runId, random.nextInt(3) == 0, random.nextInt(-3, 3));
    bookingsByRunId.put(runId, booking);
    openRunIds.add(runId);
    if (expectsChange) {
      booking.expectChange();
    }
    Duration startDelay = TIME_IN_PHASE.draw(random);
    var start =
        StartRun.newBuilder().setWorkflow(BookingWorkflow.NAME).setInput(Payloads.encode(0));
    planCommand(startDelay, Command.newBuilder().setRunId(runId).setStart(start));
    if (random.nextBoolean()) {
      booking.recordCancelRequested();
      planCommand(
          startDelay.plusMillis(random.nextInt(1_000)),
          Command.newBuilder().setRunId(runId).setCancel(CancelRun.getDefaultInstance()));
    }
  }

  private void planCommand(Duration delay, Command.Builder command) {
    planAfter(delay, () -> simulation.clients.submit(command.build()));
  }

  private void planAfter(Duration delay, Runnable action) {
    simulation.clients.planAt(simulation.scheduler.getNowNanos() + delay.toNanos(), action);
  }

  private void deploy(SimulatedWorker worker, boolean hasChange) {
    Consumer<String> onEffect =
        restartsLeaders
            ? runId -> restartLeader(worker, runId)
            : runId -> killAtRandom(worker, runId);
    var build = new BookingWorkflow.Build(hasChange, random.split(), onEffect);
    worker.deploy(
        hasChange ? "new" : "old",
        List.of(BookingWorkflow.createDefinition(build, bookingsByRunId)));
  }

  private void restartLeader(SimulatedWorker worker, String runId) {
    if (isCanary(worker) && random.nextInt(4) == 0 && remainingKillCount-- > 0) {
      FaultKind kind = random.nextBoolean() ? FaultKind.GRACEFUL_RESTART : FaultKind.KILL_NODE;
      injectLeaderFault(kind, runId, Duration.ofSeconds(1));
    }
  }

  private void injectLeaderFault(FaultKind kind, String runId, Duration duration) {
    simulation
        .cluster
        .findLeader(runId)
        .ifPresent(leader -> simulation.faults.inject(kind, leader, duration));
  }

  private void killAtRandom(SimulatedWorker worker, String runId) {
    boolean isProtectedCanary = !hasRandomFaults && isCanary(worker);
    if (!isProtectedCanary && random.nextInt(12) == 0 && remainingKillCount-- > 0) {
      worker.kill();
      planAfter(Duration.ofMillis(random.nextInt(200)), worker::start);
      if (killsLeader) {
        killsLeader = false;
        injectLeaderFault(FaultKind.POWER_LOSS, runId, PHASE);
      }
    }
  }

  private void describeRun(String runId) {
    Query query =
        Query.newBuilder().setRunId(runId).setDescribe(DescribeRun.getDefaultInstance()).build();
    simulation
        .clients
        .drawGateway()
        .execute(
            client -> client.query(query, PHASE.toNanos(), result -> checkRun(result.getRun())));
  }

  private void checkRun(RunDescription run) {
    if (run.getStatus() == RunStatus.RUN_STATUS_PARKED && !hasRandomFaults) {
      throw new Violation("deploy", "a run is parked although the canary is attached: " + run);
    }
    BookingRecord booking = bookingsByRunId.get(run.getRunId());
    if (booking != null && run.getClosedAt() != 0) {
      booking.checkClosedRun(run);
      openRunIds.remove(run.getRunId());
    }
  }
}
