package dev.mailrun.simulator.workload;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.simulator.cluster.Gateway;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures how long sends to all partitions take. Each is for a closed run, so it takes the path of
 * an accepted send through the log, and leaves nothing behind.
 */
public final class LatencyProbe {
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final String RUN_ID_PREFIX = "probe-";
  private static final int RUN_COUNT = 37;

  private final Scheduler scheduler;
  private final String phase;
  private final List<Duration> latencies = new ArrayList<>();
  private int submittedCount;

  private LatencyProbe(Scheduler scheduler, String phase) {
    this.scheduler = scheduler;
    this.phase = phase;
  }

  /** Creates the closed runs, which every measurement needs. */
  public static void createRuns(Operator operator) {
    List<String> runIds = IntStream.range(0, RUN_COUNT).mapToObj(i -> RUN_ID_PREFIX + i).toList();
    var start = StartRun.newBuilder().setWorkflow("probe").setRequestToken(1);
    operator.executeCommands(
        runIds.stream().map(id -> Command.newBuilder().setRunId(id).setStart(start).build()));
    var terminate = TerminateRun.getDefaultInstance();
    operator.executeCommands(
        runIds.stream()
            .map(id -> Command.newBuilder().setRunId(id).setTerminate(terminate).build()));
  }

  /**
   * Submits commands through all {@code gateways} for {@code duration}, and returns the 99th
   * percentile of their latencies. Each must have its answer within {@code timeout}.
   */
  public static Duration measureP99(
      Scheduler scheduler,
      String phase,
      List<Gateway> gateways,
      Duration duration,
      Duration timeout) {
    var probe = new LatencyProbe(scheduler, phase);
    for (long round = duration.dividedBy(INTERVAL); round > 0; round--) {
      gateways.forEach(gateway -> probe.submitCommand(gateway, timeout));
      scheduler.runFor(INTERVAL);
    }
    while (probe.latencies.size() < probe.submittedCount) {
      scheduler.runFor(INTERVAL);
    }
    probe.latencies.sort(null);
    return probe.latencies.get(probe.latencies.size() * 99 / 100);
  }

  private void submitCommand(Gateway gateway, Duration timeout) {
    Command command =
        Command.newBuilder()
            .setRunId(RUN_ID_PREFIX + submittedCount++ % RUN_COUNT)
            .setSend(Clients.createSend("probe", "probe"))
            .build();
    long startNanos = scheduler.getNowNanos();
    gateway.execute(
        client ->
            client.submit(
                command,
                timeout.toNanos(),
                result -> {
                  Duration latency = Duration.ofNanos(scheduler.getNowNanos() - startNanos);
                  scheduler.trace("probe", phase, latency.toMillis(), result.getCode());
                  if (result.getCode() != ResultCode.RESULT_CODE_RUN_CLOSED) {
                    throw new Violation(
                        "latency",
                        "%s, a command ended with %s after %s"
                            .formatted(phase, result.getCode(), latency));
                  }
                  latencies.add(latency);
                }));
  }
}
