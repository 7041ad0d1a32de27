package dev.mailrun.server.environment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.command.RunActivity;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.FailureLog;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.transport.ManualEventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkflowMetricsTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<String> lines = new ArrayList<>();
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final WorkflowMetrics metrics = new WorkflowMetrics(registry, loop, lines::add);

  @Test
  void namesOfUnhostedWorkflowsDoNotDisplaceHostedOnes() {
    for (int index = 0; index < 1_000; index++) {
      recordFailure("unhosted-" + index);
    }
    metrics.registerHostedWorkflow("shipment");
    assertThat(countFailures("shipment")).isZero();
    recordFailure("shipment");

    assertThat(countFailures("shipment")).isEqualTo(1);
    assertThat(countFailures(WorkflowMetrics.OTHER_WORKFLOWS))
        .isEqualTo(1_000 - WorkflowMetrics.MAX_UNHOSTED_WORKFLOWS);

    for (int index = 0; index < 1_000; index++) {
      metrics.registerHostedWorkflow("hosted-" + index);
    }
    assertThat(registry.get("mailrun.workflow.starts").counters())
        .hasSize(WorkflowMetrics.MAX_WORKFLOWS + 1);
  }

  @Test
  void gaugesFallToZeroWhenAWorkflowHasNoRunsLeft() {
    metrics.setRunCounts(Map.of("shipment", 7L), Map.of("shipment", 2L), _ -> true);
    assertThat(readGauges()).containsExactly(7.0, 7.0, 2.0);
    metrics.setRunCounts(Map.of("shipment", 3L), Map.of(), _ -> false);
    assertThat(readGauges()).containsExactly(3.0, 0.0, 0.0);
  }

  @Test
  void theLogAccountsForEveryFailureInABoundedNumberOfLines() {
    for (int index = 0; index < 5_000; index++) {
      recordFailure("shipment");
      recordFailure("workflow-" + index);
    }
    assertThat(lines)
        .hasSize(FailureLog.MAX_GROUPS)
        .contains("Run \"run\" of workflow \"shipment\" failed with Declined: a\\u000ab");

    lines.clear();
    loop.advance(TimeUnit.SECONDS.toNanos(FailureLog.PERIOD_SECONDS));
    recordFailure("shipment");
    assertThat(lines)
        .containsExactly(
            "4999 more runs of workflow \"shipment\" failed with Declined in the last 10 s",
            "4981 more runs or tasks failed with other workflows or types in the last 10 s",
            "Run \"run\" of workflow \"shipment\" failed with Declined: a\\u000ab");
  }

  private void recordFailure(String workflow) {
    Failure failure = Failure.newBuilder().setType("Declined").setMessage("a\nb").build();
    metrics.recordActivity(
        "run", new RunActivity(workflow, false, RunStatus.RUN_STATUS_FAILED, 0, 0, false, failure));
  }

  private double countFailures(String workflow) {
    return registry
        .get("mailrun.workflow.closes")
        .tags("workflow", workflow, "status", "failed")
        .counter()
        .count();
  }

  private List<Double> readGauges() {
    return Stream.of("backlog", "unhosted.backlog", "parked.runs")
        .map(
            name ->
                registry
                    .get("mailrun.workflow." + name)
                    .tag("workflow", "shipment")
                    .gauge()
                    .value())
        .toList();
  }
}
