package dev.mailrun.verification.check;

import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.Fault;
import dev.mailrun.verification.trace.TraceFiles;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceRecord.KindCase;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Judges a trace against the promises. Runs are independent, so each shard is loaded and checked by
 * itself, and the results are added up.
 */
public final class HistoryChecker {
  private static final long HEALTHY_DECISION_P99_MILLIS = 100;
  private static final long ZONE_RETURN_SEND_P99_MILLIS = 100;
  private static final long REGION_RETURN_SEND_P99_MILLIS = 150;

  /** Bounds memory to this many shards, whatever the number of cores. */
  private static final int MAX_CONCURRENT_SHARD_COUNT = 8;

  private final Settings settings;
  private final FaultSchedule schedule;
  private final WorkerFaults workerFaults;
  private final Findings findings = new Findings();
  private final DelayTable delays;

  /**
   * What the checker assumes.
   *
   * @param clockTolerance the largest offset between the recording machine's clock and correct
   *     clocks of nodes
   * @param faults every fault that was injected, ordered by start
   * @param enforcesTimeLimits false to measure delays without judging them
   * @param hasRegions whether the nodes are in three regions
   */
  public record Settings(
      Duration clockTolerance, List<Fault> faults, boolean enforcesTimeLimits, boolean hasRegions) {
    public Settings(Duration clockTolerance, List<Fault> faults, boolean enforcesTimeLimits) {
      this(clockTolerance, faults, enforcesTimeLimits, /* hasRegions= */ false);
    }
  }

  HistoryChecker(Settings settings, WorkerFaults workerFaults) {
    this.workerFaults = workerFaults;
    this.settings = settings;
    schedule = new FaultSchedule(settings.faults());
    delays = new DelayTable(schedule);
  }

  /** Checks every run in {@code traceDirectory}, and prints the report. */
  public static Findings checkTrace(Path traceDirectory, Settings settings, PrintWriter output) {
    var workerFaults =
        new WorkerFaults(
            loadRun(traceDirectory, Conventions.WORKER_FAULTS_RUN_ID), settings.faults());
    var total = new HistoryChecker(settings, workerFaults);
    for (int first = 0; first < TraceFiles.SHARD_COUNT; first += MAX_CONCURRENT_SHARD_COUNT) {
      IntStream.range(first, first + MAX_CONCURRENT_SHARD_COUNT)
          .parallel()
          .mapToObj(shard -> checkShard(traceDirectory, shard, settings, workerFaults))
          .forEachOrdered(total::addAll);
    }
    total.checkTotals();
    total.printReport(output);
    return total.findings;
  }

  /** Prints the records of one run in the order of their times. */
  public static void printRun(Path traceDirectory, String runId, PrintWriter output) {
    loadRun(traceDirectory, runId).stream()
        .sorted(Comparator.comparingLong(TraceRecord::getTimeMicros))
        .map(record -> RunCheck.formatMessage(record.toBuilder().clearRunId()))
        .forEach(output::println);
  }

  Findings getFindings() {
    return findings;
  }

  void checkRuns(Map<String, List<TraceRecord>> recordsByRunId) {
    long toleranceMicros = settings.clockTolerance().toNanos() / 1_000;
    Set<String> idempotencyKeys = new HashSet<>();
    FaultSchedule limits = settings.enforcesTimeLimits() ? schedule : null;
    recordsByRunId.forEach(
        (runId, records) -> {
          var run = new RunTrace(runId, records);
          if (!run.getRecords(KindCase.KEY_SEND).isEmpty()) {
            new KeyCheck(run, findings).checkRun();
            return;
          }
          if (!run.getRecords(KindCase.ORDER).isEmpty()) {
            new OrderCheck(run, findings, Math.ceilDiv(toleranceMicros, 1_000)).checkRun();
            return;
          }
          if (runId.equals(Conventions.BACKUPS_RUN_ID)) {
            new BackupCheck(run, findings).checkRun();
            return;
          }
          boolean readBack = !run.getRecords(KindCase.READ_BACK).isEmpty();
          if (findings.expect(Promise.PROGRESS, readBack, runId, () -> "was not read back")) {
            List.of(
                    new SendCheck(run, findings, toleranceMicros),
                    new WaitCheck(run, findings, toleranceMicros),
                    new HandlerCheck(run, findings, idempotencyKeys),
                    new StepRepeatCheck(run, findings, workerFaults),
                    new LifecycleCheck(run, findings),
                    new ConsistencyCheck(run, findings))
                .forEach(RunCheck::checkRun);
          }
          // The delays of sends need no read-back, so a recording in progress already shows them.
          new TimingCheck(run, findings, delays, limits).checkRun();
        });
  }

  void checkTotals() {
    if (findings.getCheckCount(Promise.PROGRESS) == 0) {
      findings.expect(Promise.PROGRESS, false, "all runs", () -> "the trace is empty");
    }
    checkP99(
        Promise.TIMER_LATENESS,
        delays.getHealthyHistogram(Delay.DECISION),
        HEALTHY_DECISION_P99_MILLIS,
        "decision p99 outside faults");
    checkP99(
        Promise.ZONE_RETURN,
        delays.getZoneReturnSends(),
        settings.hasRegions() ? REGION_RETURN_SEND_P99_MILLIS : ZONE_RETURN_SEND_P99_MILLIS,
        "send p99 while a zone returned");
  }

  private void checkP99(Promise promise, Histogram delayMillis, long limitMillis, String label) {
    if (settings.enforcesTimeLimits() && delayMillis.getTotalCount() > 0) {
      long p99Millis = delayMillis.getValueAtPercentile(99);
      findings.expect(
          promise, p99Millis <= limitMillis, "all runs", () -> label + " is " + p99Millis + " ms");
    }
  }

  private static HistoryChecker checkShard(
      Path traceDirectory, int shard, Settings settings, WorkerFaults workerFaults) {
    Map<String, List<TraceRecord>> recordsByRunId = loadShard(traceDirectory, shard);
    recordsByRunId.remove(Conventions.WORKER_FAULTS_RUN_ID);
    var checker = new HistoryChecker(settings, workerFaults);
    checker.checkRuns(recordsByRunId);
    return checker;
  }

  private static List<TraceRecord> loadRun(Path traceDirectory, String runId) {
    return loadShard(traceDirectory, TraceFiles.getShard(runId)).getOrDefault(runId, List.of());
  }

  private static Map<String, List<TraceRecord>> loadShard(Path traceDirectory, int shard) {
    Map<String, List<TraceRecord>> recordsByRunId = new HashMap<>();
    try {
      TraceFiles.readShard(
          traceDirectory,
          shard,
          record ->
              recordsByRunId
                  .computeIfAbsent(record.getRunId(), _ -> new ArrayList<>())
                  .add(record));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the trace in " + traceDirectory, e);
    }
    return recordsByRunId;
  }

  private void addAll(HistoryChecker shard) {
    findings.addAll(shard.findings);
    delays.addAll(shard.delays);
  }

  private void printReport(PrintWriter output) {
    findings.printCases(output);
    output.println();
    delays.printDelays(output);
    output.println();
    findings.printPromises(output);
    if (!settings.enforcesTimeLimits()) {
      output.println("Time limits were not enforced.");
    }
    output.println(findings.hasViolations() ? "FAILED" : "PASSED");
    output.flush();
  }
}
