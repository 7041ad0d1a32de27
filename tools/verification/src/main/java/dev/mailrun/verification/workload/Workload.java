package dev.mailrun.verification.workload;

import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.verification.trace.TraceWriter;
import dev.mailrun.verification.trace.TrueTime;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Starts runs in an open loop, and later reads all of them back. Run IDs are consecutive numbers
 * per scenario, so memory does not grow with the duration.
 */
public final class Workload implements AutoCloseable {
  /** Bounds memory during an outage. A run that is due above it is skipped and counted. */
  private static final int MAX_ACTIVE_RUN_COUNT = 50_000;

  private static final Duration FEED_POLL_INTERVAL = Duration.ofSeconds(1);

  private final WorkloadSettings settings;
  private final PrintWriter output;
  private final TraceWriter trace;
  private final SdkEndpoint sdk;
  private final List<HttpEndpoint> nodes;
  private final CombinedScenario combined;
  private final String runIdPrefix = "v" + Long.toString(TrueTime.getMillis(), 36) + "-";
  private final Map<Scenario, Long> runCounts = new ConcurrentHashMap<>();
  private final LongAdder skippedCount = new LongAdder();

  public Workload(
      ClusterAccess access, WorkloadSettings settings, Path traceDirectory, PrintWriter output)
      throws IOException {
    this.settings = settings;
    this.output = output;
    trace = new TraceWriter(traceDirectory, "sender");
    nodes = HttpEndpoint.createAll(access);
    ConnectionOptions connection = access.createConnectionOptions();
    sdk = new SdkEndpoint(MailrunClient.builder(connection).build());
    combined =
        new CombinedScenario(
            MailrunClient.builder(connection).build(),
            trace,
            runIdPrefix + Scenario.COMBINED,
            settings.settleTimeout());
  }

  /** Waits until a worker has completed a run. The run is recorded and checked like any other. */
  public void waitForWorker() throws InterruptedException {
    var run = new RunDriver(runIdPrefix + "first", sdk, nodes, trace);
    run.startRun(Scripts.createScript(Scripts.STEP));
    new FinalStateReader(sdk.client(), trace, settings.settleTimeout())
        .readRuns(Stream.of(run.runId()));
  }

  /** Starts runs until {@code faults} returns, and then waits for their requests. */
  public void generateLoadDuring(Task faults) throws IOException, InterruptedException {
    var stopped = new CountDownLatch(1);
    try (var _ =
            new PeriodicTask(
                settings.hasCombinedScenario() ? FEED_POLL_INTERVAL : Duration.ZERO,
                combined::tryReadChanges);
        var runs = new TaskGroup(MAX_ACTIVE_RUN_COUNT);
        var generators = new TaskGroup(Scenario.values().length)) {
      try {
        for (Map.Entry<Scenario, Double> rate : settings.rates().entrySet()) {
          if (rate.getValue() > 0) {
            generators.startTask(() -> generateRuns(rate.getKey(), rate.getValue(), runs, stopped));
          }
        }
        faults.run();
      } finally {
        stopped.countDown();
      }
    }
    output.printf("Started %s; skipped %d runs during backlogs%n", runCounts, skippedCount.sum());
  }

  /** Records the final state of every run. The cluster and a worker must be healthy. */
  public void readBack() throws InterruptedException {
    long startMillis = TrueTime.getMillis();
    var reader = new FinalStateReader(sdk.client(), trace, settings.settleTimeout());
    for (Scenario scenario : runCounts.keySet()) {
      if (scenario == Scenario.KEYS) {
        reader.readKeys(listRunIds(scenario));
      } else if (scenario == Scenario.COMBINED) {
        combined.readRemainingChanges();
      } else {
        reader.readRuns(listRunIds(scenario));
      }
    }
    reader.waitForFollowUpRuns();
    reader.readDeadLetters(runIdPrefix);
    output.printf("Read every run back in %d s%n", (TrueTime.getMillis() - startMillis) / 1_000);
  }

  @Override
  public void close() {
    sdk.client().close();
    combined.getClient().close();
    nodes.getFirst().client().shutdownNow();
  }

  private void generateRuns(Scenario scenario, double rate, TaskGroup runs, CountDownLatch stopped)
      throws InterruptedException {
    long startMicros = TrueTime.getMicros();
    long startedCount = 0;
    for (long index = 0; ; index++) {
      long dueMicros = startMicros + Math.round(index * 1e6 / rate);
      if (stopped.await(dueMicros - TrueTime.getMicros(), TimeUnit.MICROSECONDS)) {
        runCounts.put(scenario, startedCount);
        return;
      }
      long runIndex = startedCount;
      if (runs.tryStartTask(() -> driveRun(scenario, runIndex))) {
        startedCount++;
      } else {
        skippedCount.increment();
      }
    }
  }

  private void driveRun(Scenario scenario, long runIndex) throws InterruptedException {
    var run = new RunDriver(getRunId(scenario, runIndex), sdk, nodes, trace);
    switch (scenario) {
      case RACE -> TimeoutScenarios.runRace(run);
      case DUPLICATES -> MailboxScenarios.runDuplicates(run);
      case MAILBOX -> MailboxScenarios.runOrderedMailbox(run);
      case STORM ->
          TimeoutScenarios.runStorm(run, settings.getNextStormMillis(TrueTime.getMillis()));
      case HOT -> MailboxScenarios.runHotRun(run);
      case READS -> MailboxScenarios.runReads(run);
      case FAMILY -> MailboxScenarios.runFamily(run);
      case EDGE -> TimeoutScenarios.runEdgeCase(run, runIndex);
      case RECOVERY -> RecoveryScenarios.runCase(run, runIndex);
      case LIMITS -> MailboxScenarios.runLimits(run);
      case STEPS -> StepScenarios.runSlowSteps(run);
      case KEYS -> KeyScenario.run(run);
      case COMBINED -> combined.driveOrder(run.runId());
      case PIPELINE -> PipelineScenario.run(run);
      case LONG -> StepScenarios.runLongHistory(run, runIndex % 2 == 0);
    }
  }

  private Stream<String> listRunIds(Scenario scenario) {
    Stream<String> runIds =
        LongStream.range(0, runCounts.getOrDefault(scenario, 0L))
            .mapToObj(index -> getRunId(scenario, index));
    return scenario == Scenario.FAMILY
        ? runIds.flatMap(runId -> Stream.of(runId, Scripts.getChildId(runId)))
        : runIds;
  }

  private String getRunId(Scenario scenario, long runIndex) {
    return runIdPrefix + scenario + "-" + runIndex;
  }
}
