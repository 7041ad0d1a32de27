package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.history.RunHistory;
import dev.mailrun.simulator.workload.Auditor;
import dev.mailrun.testing.ExpectedToFail;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The timeouts of a storm are decided within 100 ms, as readers see it. */
class SlowNodeStormTest {
  private static final int RUN_COUNT = 2_000;
  private static final int PROBE_INTERVAL = 50;
  private static final int DEADLINE_MILLIS = 5_000;
  private static final long MAX_DECISION_MILLIS = 100;
  private static final Duration COMPILED_TASK_DURATION = Duration.ofNanos(40_000);

  /** A JVM whose compilers get no CPU interprets its code. */
  private static final int INTERPRETER_SLOWDOWN = 15;

  private final Simulation simulation = Simulation.start(Scenario.MIXED_SPEEDS, 1, null);
  private final List<Long> decisionDelaysMillis = new ArrayList<>();

  @Test
  void timeoutsAreOnTimeOnceTheNodesHaveCompiledTheirCode() {
    verifyStorm(COMPILED_TASK_DURATION);
  }

  @Test
  @ExpectedToFail(
      reason = "journal/bugs/k20-limits-without-spare-cpu.md",
      messagePattern = "the longest decision delay")
  void timeoutsAreOnTimeBeforeTheNodesHaveCompiledTheirCode() {
    verifyStorm(COMPILED_TASK_DURATION.multipliedBy(INTERPRETER_SLOWDOWN));
  }

  private void verifyStorm(Duration taskDuration) {
    new Auditor(simulation.cluster, simulation.history).waitUntilPlacementSettles();
    setTaskDuration(taskDuration);
    long deadlineMillis = simulation.scheduler.getNowMillis() + DEADLINE_MILLIS;
    simulation.createWorkloads().planStorm(RUN_COUNT, DEADLINE_MILLIS);
    simulation.scheduler.runFor(Duration.ofMillis(DEADLINE_MILLIS + 10));
    List<RunHistory> runs = List.copyOf(simulation.history.getRuns());
    for (int index = 1; index < RUN_COUNT; index += PROBE_INTERVAL) {
      pollUntilDecided(runs.get(index).getRunId(), deadlineMillis);
    }
    simulation.cluster.waitUntil(
        "every probe has seen its timeout",
        () -> decisionDelaysMillis.size() == RUN_COUNT / PROBE_INTERVAL,
        Simulation.PROGRESS_TIMEOUT);
    setTaskDuration(Duration.ZERO);
    simulation.allowFailoverDelay();
    simulation.auditRuns();

    assertThat(decisionDelaysMillis.getLast())
        .as("the longest decision delay, in ms")
        .isLessThanOrEqualTo(MAX_DECISION_MILLIS);
  }

  private void setTaskDuration(Duration duration) {
    for (SimulatedNode node : simulation.cluster.getNodes()) {
      node.getProcess().setTaskDurationNanos(duration.toNanos());
    }
  }

  private void pollUntilDecided(String runId, long deadlineMillis) {
    Query query =
        Query.newBuilder().setRunId(runId).setDescribe(DescribeRun.getDefaultInstance()).build();
    simulation
        .cluster
        .getClients()
        .getFirst()
        .execute(
            client ->
                client.query(
                    query,
                    Simulation.PROGRESS_TIMEOUT.toNanos(),
                    result -> {
                      RunDescription run = result.getRun();
                      if (run.getHistoryLength() > 0 && !run.hasOpenWait()) {
                        decisionDelaysMillis.add(
                            simulation.scheduler.getNowMillis() - deadlineMillis);
                      } else {
                        pollUntilDecided(runId, deadlineMillis);
                      }
                    }));
  }
}
