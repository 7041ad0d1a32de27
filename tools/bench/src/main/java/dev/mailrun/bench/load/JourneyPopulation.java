package dev.mailrun.bench.load;

import dev.mailrun.bench.model.Findings;
import dev.mailrun.bench.model.JourneyTotals;
import dev.mailrun.bench.model.PhaseClock;
import dev.mailrun.bench.model.PreloadManifest;
import dev.mailrun.bench.model.RunScript;
import dev.mailrun.bench.model.ScanPayloads;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.bench.model.WorkloadKind;
import dev.mailrun.examples.Scan;
import dev.mailrun.sdk.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The live long runs. Each event is its run's last with the same probability, so lifetimes are
 * geometric, and so are the ages in steady state. A finished run is replaced.
 */
public final class JourneyPopulation implements Population {
  private static final int MEAN_EVENT_COUNT = WorkloadKind.LONG.getMeanEventCount();
  private static final double ZIPF_FRACTION = 0.1;

  /** One event in this many has its latency reported in the handler's result. */
  private static final int TIMING_INTERVAL = 64;

  /** So many unread events stay in a run's record while its handler reads them. */
  private static final int AGEING_BURST_EVENTS = 6;

  private static final int MAX_BUSY_RUNS = 2_048;
  private static final int IDLE_CHECK_INTERVAL = 1_024;
  private static final int PREPARATION_WINDOW = 4_096;
  private static final int MAX_SELECTION_ATTEMPTS = 256;

  private final Workload workload;
  private final String workflow;
  private final Dispatcher dispatcher;
  private final Findings findings;
  private final List<LiveRun> liveRuns = new ArrayList<>();
  private Consumer<JourneyTotals> finishListener = _ -> {};
  private long originEpochMicros;
  private boolean replacesRuns = true;
  private long startedCount;

  public JourneyPopulation(
      Workload workload, String workflow, Dispatcher dispatcher, Findings findings) {
    this.workload = workload;
    this.workflow = workflow;
    this.dispatcher = dispatcher;
    this.findings = findings;
  }

  /** Starts {@code runCount} runs, and sends each the events of its age, in rounds. */
  public void startAgedRuns(int runCount, Duration timeout, IntConsumer progress) {
    var random = new SplittableRandom(~workload.seed());
    for (int index = 0; index < runCount; index++) {
      liveRuns.add(startRun(index));
      dispatcher.requireOpenCount(PREPARATION_WINDOW, timeout);
    }
    dispatcher.requireOpenCount(0, timeout);
    List<LiveRun> ageingRuns = liveRuns;
    long eventCount = 0;
    while (!ageingRuns.isEmpty()) {
      List<LiveRun> olderRuns = new ArrayList<>();
      for (int index = 0; index < ageingRuns.size(); index++) {
        if (index % IDLE_CHECK_INTERVAL == 0) {
          dispatcher.awaitEmptyMailbox(
              ageingRuns.get(Math.max(index - MAX_BUSY_RUNS, 0)).runId, timeout);
        }
        int sentCount = sendAgeingBurst(ageingRuns.get(index), random, timeout);
        if (sentCount == AGEING_BURST_EVENTS) {
          olderRuns.add(ageingRuns.get(index));
        }
        eventCount += sentCount;
        progress.accept((int) Math.min(eventCount / (MEAN_EVENT_COUNT - 1), runCount - 1));
      }
      ageingRuns = olderRuns;
    }
    dispatcher.requireOpenCount(0, timeout);
  }

  /** Takes one shard's part of the preloaded runs as the live ones. */
  public void adoptPreloadedRuns(PreloadManifest manifest, int shardIndex, int shardCount) {
    Workload preloaded = manifest.workload();
    List<JourneyTotals> templates =
        IntStream.range(0, preloaded.templateCount())
            .mapToObj(
                index -> RunScript.createLive(manifest.kind(), preloaded, index).computeTotals(""))
            .toList();
    startedCount = preloaded.preloadedRunCount();
    for (int index = shardIndex; index < preloaded.preloadedRunCount(); index += shardCount) {
      JourneyTotals totals = templates.get(index % templates.size());
      var run = new LiveRun(liveRuns.size(), preloaded.formatJourneyId(index));
      run.started = true;
      run.scanCount = totals.scanCount();
      run.weightGrams = totals.weightGrams();
      run.digest = totals.digest();
      liveRuns.add(run);
    }
  }

  /** Returns the number of events, which is less than a whole burst once the run has its age. */
  private int sendAgeingBurst(LiveRun run, RandomGenerator random, Duration timeout) {
    int sentCount = 0;
    while (sentCount < AGEING_BURST_EVENTS && random.nextInt(MEAN_EVENT_COUNT) != 0) {
      dispatcher.requireOpenCount(PREPARATION_WINDOW, timeout);
      dispatcher.sendUntilAdmitted(
          run.createEvent(random, PhaseClock.UNTIMED, false), (_, _) -> {});
      sentCount++;
    }
    return sentCount;
  }

  public List<String> listRunIds() {
    return liveRuns.stream().map(run -> run.runId).toList();
  }

  /** {@code listener} receives each run whose last event is stored from now on. */
  public void beginLoad(PhaseClock clock, Consumer<JourneyTotals> listener) {
    originEpochMicros = clock.originEpochMicros();
    finishListener = listener;
  }

  /**
   * Sends one live run in {@code interval} its last event, and returns what their handlers must
   * report.
   */
  public List<JourneyTotals> finishRuns(int interval, Duration timeout) {
    List<JourneyTotals> totals = new ArrayList<>();
    finishListener = totals::add;
    replacesRuns = false;
    var random = new SplittableRandom(~workload.seed() - 1);
    for (LiveRun run : liveRuns) {
      if (!run.started || run.openEventCount > 0 || run.finished) {
        findings.addIncompleteCheck(run.runId, "a request never got a definite answer");
      } else if (run.liveIndex % interval == 0) {
        dispatcher.sendUntilAdmitted(
            run.createEvent(random, PhaseClock.UNTIMED, true), (_, _) -> {});
        dispatcher.requireOpenCount(PREPARATION_WINDOW, timeout);
      }
    }
    if (!liveRuns.isEmpty()) {
      dispatcher.requireOpenCount(0, timeout);
    }
    return totals;
  }

  @Override
  public @Nullable Event createRandomEvent(RandomGenerator random, int sendTick) {
    boolean skewed = random.nextDouble() < ZIPF_FRACTION;
    int runCount = liveRuns.size();
    for (int attempt = 0; attempt < MAX_SELECTION_ATTEMPTS; attempt++) {
      LiveRun run =
          liveRuns.get(
              skewed
                  ? TrackingPopulation.drawZipfIndex(random, runCount)
                  : random.nextInt(runCount));
      if (!run.started) {
        continue;
      }
      run.ending |= random.nextInt(MEAN_EVENT_COUNT) == 0;
      // Requests over HTTP overtake each other, so the last event waits for the earlier ones.
      if (!run.ending || run.openEventCount == 0) {
        return run.createEvent(random, sendTick, run.ending);
      }
    }
    return null;
  }

  private LiveRun startRun(int liveIndex) {
    var run = new LiveRun(liveIndex, workload.formatJourneyId(startedCount++));
    dispatcher.start(run.runId, workflow, null, () -> run.started = true);
    return run;
  }

  private final class LiveRun {
    final int liveIndex;
    final String runId;
    boolean started;
    boolean ending;
    boolean finished;
    int openEventCount;
    long scanCount;
    long weightGrams;
    long digest;

    LiveRun(int liveIndex, String runId) {
      this.liveIndex = liveIndex;
      this.runId = runId;
    }

    Event createEvent(RandomGenerator random, int sendTick, boolean last) {
      boolean timed = sendTick != PhaseClock.UNTIMED && random.nextInt(TIMING_INTERVAL) == 0;
      long sentAtMicros = timed ? originEpochMicros + PhaseClock.toElapsedMicros(sendTick) : 0;
      Scan scan =
          ScanPayloads.generateScan(random, workload.payloads().meanSize(), sentAtMicros, last);
      String referenceId = new UUID(random.nextLong(), random.nextLong()).toString();
      openEventCount++;
      var content =
          new Event.Content(
              runId, ScanPayloads.ENCODED_SCAN, referenceId, ScanPayloads.encodeScan(scan));
      return new Event(content, sendTick, new ScanOwner(this, scan), findings);
    }
  }

  private final class ScanOwner implements Event.Owner {
    private final LiveRun run;
    private final Scan scan;

    ScanOwner(LiveRun run, Scan scan) {
      this.run = run;
      this.scan = scan;
    }

    @Override
    public void onStored(Event event, long sequence) {
      run.openEventCount--;
      run.scanCount++;
      run.weightGrams += scan.sumWeightGrams();
      run.digest += scan.computeDigest(sequence);
      if (scan.delivered()) {
        run.finished = true;
        finishListener.accept(
            new JourneyTotals(run.runId, run.scanCount, run.weightGrams, run.digest));
        if (replacesRuns) {
          liveRuns.set(run.liveIndex, startRun(run.liveIndex));
        }
      }
    }

    @Override
    public void onRefused(Event event, ErrorCode code) {
      run.openEventCount--;
      if (!code.isRetryable()) {
        event.reportWrongAnswer("was refused with " + code);
      }
    }
  }
}
