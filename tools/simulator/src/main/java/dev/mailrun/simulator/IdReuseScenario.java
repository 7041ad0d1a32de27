package dev.mailrun.simulator;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Runs are terminated, purged and started again under the same ID while slow reads of them are in
 * flight. Successive runs store different values under one key, and no read may mix two runs.
 */
final class IdReuseScenario {
  private static final List<String> RUN_IDS = List.of("reused-1", "reused-2", "reused-3");
  private static final int REQUEST_COUNT = 300;
  private static final Latency REQUEST_INTERVAL = Latency.ofMillis(0, 40);
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /** A value of this size has a key of its own. */
  private static final int VALUE_BYTES = 4_200;

  private static final String REASON = "?".repeat(VALUE_BYTES);

  private IdReuseScenario() {}

  static ClusterShape drawShape(RandomGenerator random) {
    return ClusterShape.draw(
        random,
        PartitionEngine.DEFAULT_POLICY.toBuilder()
            .setRunRetentionMs(random.nextInt(20, 200))
            .build());
  }

  static void run(Simulation simulation) {
    SplittableRandom random = simulation.random.split();
    Latency readLatency = Latency.ofMillis(0, random.nextInt(20, 400));
    simulation.cluster.getNodes().forEach(node -> node.setSlowReadLatency(readLatency));
    for (int count = 0; count < REQUEST_COUNT; count++) {
      String runId = RUN_IDS.get(random.nextInt(RUN_IDS.size()));
      Command command = drawCommand(random, count).setRunId(runId).build();
      Query query =
          Query.newBuilder().setRunId(runId).setDescribe(DescribeRun.getDefaultInstance()).build();
      simulation
          .clients
          .drawGateway()
          .execute(
              client -> {
                client.submit(command, TIMEOUT_NANOS, _ -> {});
                client.query(query, TIMEOUT_NANOS, result -> checkValues(result.getRun()));
              });
      simulation.scheduler.runFor(REQUEST_INTERVAL.draw(random));
    }
    simulation.cluster.getNodes().forEach(node -> node.setSlowReadLatency(null));
    simulation.scheduler.runFor(Duration.ofNanos(2 * TIMEOUT_NANOS));
    var operator = new Operator(simulation.scheduler, simulation.cluster, random);
    RUN_IDS.forEach(
        runId -> operator.submitCommand(createTermination().setRunId(runId).build(), _ -> {}));
  }

  private static Command.Builder createTermination() {
    return Command.newBuilder().setTerminate(TerminateRun.newBuilder().setReason(REASON));
  }

  private static Command.Builder drawCommand(RandomGenerator random, int number) {
    if (random.nextBoolean()) {
      return createTermination();
    }
    StartRun.Builder start = StartRun.newBuilder().setWorkflow("without-worker-" + number);
    if (random.nextBoolean()) {
      start.getInputBuilder().setData(createInput(start.getWorkflow()));
    }
    return Command.newBuilder().setStart(start);
  }

  private static ByteString createInput(String workflow) {
    return ByteString.copyFromUtf8(workflow.repeat(VALUE_BYTES / workflow.length()));
  }

  private static void checkValues(RunDescription run) {
    ByteString input = run.getInput().getData();
    if ((!input.isEmpty() && !input.equals(createInput(run.getWorkflow())))
        || (run.hasFailure() && !run.getFailure().getMessage().equals(REASON))) {
      throw new Violation("P8", run.getRunId() + " shows a value of another run with its ID");
    }
  }
}
