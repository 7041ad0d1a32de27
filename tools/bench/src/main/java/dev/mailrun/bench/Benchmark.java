package dev.mailrun.bench;

import dev.mailrun.bench.check.EarlyChecker;
import dev.mailrun.bench.check.PreloadVerifier;
import dev.mailrun.bench.check.RunExpiry;
import dev.mailrun.bench.check.RunSample;
import dev.mailrun.bench.check.Verifier;
import dev.mailrun.bench.load.BenchException;
import dev.mailrun.bench.load.Dispatcher;
import dev.mailrun.bench.load.JourneyPopulation;
import dev.mailrun.bench.load.LoadGenerator;
import dev.mailrun.bench.load.LoadPlan;
import dev.mailrun.bench.load.Population;
import dev.mailrun.bench.load.Sender;
import dev.mailrun.bench.load.ShipmentPopulation;
import dev.mailrun.bench.load.TrackingPopulation;
import dev.mailrun.bench.model.Findings;
import dev.mailrun.bench.model.JourneyTotals;
import dev.mailrun.bench.model.PhaseClock;
import dev.mailrun.bench.model.PreloadManifest;
import dev.mailrun.bench.model.SavedState;
import dev.mailrun.bench.model.ShipmentLedger;
import dev.mailrun.bench.model.Storm;
import dev.mailrun.bench.model.TrackingLedger;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.bench.model.WorkloadKind;
import dev.mailrun.bench.report.AgedFigures;
import dev.mailrun.bench.report.LocalNodeMeter;
import dev.mailrun.bench.report.Summary;
import dev.mailrun.bench.report.Timeline;
import dev.mailrun.bench.report.UsageMeter;
import dev.mailrun.sdk.MailrunClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One benchmark, in three phases: it starts the runs, generates the load and checks every run. */
final class Benchmark {
  /**
   * What all phases use.
   *
   * @param timeout how long a phase may make no progress
   * @param manifest the preloaded runs, if there are any
   */
  record Context(
      MailrunClient client,
      Duration timeout,
      PrintWriter log,
      Findings findings,
      Summary summary,
      @Nullable PreloadManifest manifest) {}

  /** The storm's runs may take this many times as long to start as the live runs did, per run. */
  private static final int STORM_SETUP_MARGIN = 2;

  private static final long STORM_SETUP_EXTRA_MILLIS = 3_000;
  private static final int SAMPLED_UNCHANGED_RUNS = 30_000;

  private final Context context;
  private final LoadOptions options;
  private final LoadPlan plan;
  private final Workload workload;
  private final ShipmentLedger ledger;
  private final Sender sender;
  private final Dispatcher dispatcher;
  private final ShipmentPopulation shipments;
  private final JourneyPopulation journeys;
  private final TrackingPopulation trackingRuns;
  private final Timeline timeline;
  private final Timeline hotTimeline;
  private final int liveRunCount;
  private final int stormRunCount;
  private final List<StormMeter> stormMeters = new ArrayList<>();
  private final UnrelatedTimeouts unrelatedTimeouts;
  private final PipelineLoad pipelines;
  private final List<FanOut> fanOuts;
  private long warmupQueuedCount;

  Benchmark(Context context, LoadOptions options, Sender sender) {
    this.context = context;
    this.options = options;
    this.sender = sender;
    plan = options.createPlan();
    // Shipments derive their events from the workload, so preloaded ones need that of the manifest.
    workload =
        context.manifest != null && options.kind == WorkloadKind.SHORT
            ? context.manifest.workload()
            : options.createWorkload();
    liveRunCount = options.computeShare(options.getLiveRunCount());
    stormRunCount = options.computeShare(options.stormRunCount);
    ledger = new ShipmentLedger((int) options.estimateRunCount());
    dispatcher = new Dispatcher(context.client, sender, context.findings);
    shipments =
        new ShipmentPopulation(
            workload, ledger, liveRunCount, options.keyUse, dispatcher, context.findings);
    journeys =
        new JourneyPopulation(workload, options.kind.getWorkflow(), dispatcher, context.findings);
    int busyRunCount =
        plan.skew() > 0 ? Math.max(1, options.computeShare(options.busyRunCount)) : 0;
    trackingRuns =
        new TrackingPopulation(
            workload, busyRunCount, plan.hotRunRate() > 0, dispatcher, context.findings);
    timeline = new Timeline(plan.getTotalSeconds());
    unrelatedTimeouts = new UnrelatedTimeouts(context.client, workload.prefix(), context.timeout);
    hotTimeline = new Timeline(plan.getTotalSeconds());
    pipelines = new PipelineLoad(context, options, workload);
    fanOuts =
        options.subscriberCounts.stream()
            .map(
                count ->
                    new FanOut(
                        context, workload.prefix(), count, (int) options.duration.toSeconds()))
            .toList();
  }

  void run(
      Map<String, UsageMeter> clusterMeters, LocalNodeMeter nodeMeter, @Nullable Path stateFile)
      throws IOException {
    PhaseClock clock = prepareRuns();
    var expiry = new RunExpiry(options.runRetention, clock, InstantSource.system());
    var verifier =
        new Verifier(
            context.client,
            new Verifier.Expectations(workload, ledger, expiry),
            context.findings,
            new OutcomeRecorder(ledger, clock, plan.warmupSeconds(), timeline, context.summary),
            context.timeout);
    Optional<PreloadVerifier> preload =
        createPreloadVerifier(context, verifier).filter(_ -> options.shardIndex == 0);
    Runnable load =
        () -> {
          try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            CompletableFuture<Void> pipelineLoad = pipelines.startLoad(clock, executor);
            generateLoad(clock, clusterMeters, nodeMeter);
            pipelineLoad.join();
          }
          long originMillis = clock.originEpochMicros() / 1_000;
          preload.ifPresent(
              checks ->
                  checks.measureRetention(
                      originMillis + plan.warmupSeconds() * 1_000L,
                      originMillis + plan.getTotalSeconds() * 1_000L));
        };
    if (options.kind != WorkloadKind.SHORT) {
      try (ExecutorService checks = Executors.newVirtualThreadPerTaskExecutor()) {
        journeys.beginLoad(
            clock, totals -> checks.execute(() -> verifier.checkJourneyAfterDelay(totals)));
        load.run();
      }
    } else if (options.checkDelay == null) {
      load.run();
    } else {
      try (var earlyChecker = new EarlyChecker(verifier, ledger, options.checkDelay)) {
        shipments.setFinishListener(earlyChecker::scheduleCheck);
        load.run();
      }
    }
    preload.ifPresent(PreloadVerifier::checkClosedRuns);
    skipUnsampledShipments();
    List<JourneyTotals> lastJourneys = journeys.finishRuns(options.checkInterval, context.timeout);
    if (stateFile != null) {
      saveState(stateFile, lastJourneys);
    }
    verifier.checkJourneys(lastJourneys);
    verifier.finishTrackingRuns(trackingRuns.getLedgers());
    verifier.checkShipments(createProgress("Checking runs", ledger.getRunCount()));
    unrelatedTimeouts.checkRuns(context.findings, context.summary);
    fanOuts.forEach(FanOut::checkRuns);
    summarizeTimelines();
  }

  private PhaseClock prepareRuns() {
    trackingRuns.startRuns(context.timeout);
    pipelines.startRuns(dispatcher);
    fanOuts.forEach(fanOut -> fanOut.startSubscribers(dispatcher));
    PreloadManifest manifest = context.manifest;
    double millisPerRequest = manifest == null ? startLiveRuns() : adoptLiveRuns(manifest);
    long startMillis = options.startAtMillis;
    List<Integer> stormSeconds = options.listStormSeconds();
    int unrelatedCount = options.computeShare(options.unrelatedTimeoutCount);
    if (startMillis == 0 && (!stormSeconds.isEmpty() || unrelatedCount > 0)) {
      double setupMillis =
          STORM_SETUP_MARGIN
              * millisPerRequest
              * ((double) stormRunCount * stormSeconds.size() + unrelatedCount);
      startMillis = System.currentTimeMillis() + (long) setupMillis + STORM_SETUP_EXTRA_MILLIS;
    }
    if (options.startAtMillis == 0 && manifest != null) {
      // Retention must be removing runs when the measured phase begins.
      long earliestMillis = manifest.closedRuns().computeWindowStart() - options.warmup.toMillis();
      if (earliestMillis > Math.max(startMillis, System.currentTimeMillis() + 1_000)) {
        startMillis = earliestMillis;
      }
    }
    for (int second : stormSeconds) {
      startStorm(startMillis, plan.warmupSeconds() + second);
    }
    unrelatedTimeouts.startRuns(
        dispatcher,
        unrelatedCount,
        startMillis + plan.warmupSeconds() * 1_000L,
        options.duration.toMillis());
    if (startMillis == 0) {
      return PhaseClock.startingAt(System.currentTimeMillis() + 100);
    }
    long remainingMillis = startMillis - System.currentTimeMillis();
    if (remainingMillis < 0) {
      throw new BenchException(
          "Starting the runs ended " + -remainingMillis + " ms too late; set a later --start-at");
    }
    context.log.println("The warm-up begins in " + remainingMillis / 1_000 + " s");
    return PhaseClock.startingAt(startMillis);
  }

  /** Returns the time per start or send, in milliseconds, until the runs were waiting. */
  private double startLiveRuns() {
    long beginNanos = System.nanoTime();
    IntConsumer progress = createProgress("Starting runs", liveRunCount);
    if (options.kind == WorkloadKind.SHORT) {
      shipments.startLiveRuns(options.steadyState, context.timeout, progress);
      new RunSample(context.client, workload, 0, liveRunCount).awaitHandlers(context.timeout);
    } else {
      journeys.startAgedRuns(liveRunCount, context.timeout, progress);
      createUntimedVerifier(context, new Verifier.Expectations(workload, ledger, RunExpiry.NEVER))
          .awaitIdleJourneys(journeys.listRunIds());
    }
    double millisPerRun = (System.nanoTime() - beginNanos) / 1e6 / liveRunCount;
    context.summary.addCount("setup.liveRuns", liveRunCount);
    context.summary.addCount("setup.startsPerSecond", (long) (1_000 / millisPerRun));
    return options.steadyState ? millisPerRun / 2 : millisPerRun;
  }

  /** Returns a guess of what {@link #startLiveRuns} measures. */
  private double adoptLiveRuns(PreloadManifest manifest) {
    if (options.kind == WorkloadKind.SHORT) {
      shipments.adoptPreloadedRuns();
    } else {
      journeys.adoptPreloadedRuns(manifest, options.shardIndex, options.shardCount);
    }
    context.summary.addCount("setup.liveRuns", liveRunCount);
    if (options.shardIndex == 0) {
      AgedFigures.addPreload(context.summary, manifest, options.rate, options.computeClosingRate());
    }
    return 1_000 / Math.max(options.rate, 1_000);
  }

  /** Applies {@code --check-every}, and samples the preloaded runs that the load did not reach. */
  private void skipUnsampledShipments() {
    for (int index = 0; index < ledger.getRunCount(); index++) {
      boolean unchanged =
          index < workload.preloadedRunCount()
              && ledger.getEventCount(index) == workload.countPreloadedEvents(index);
      int interval = unchanged ? 1 + liveRunCount / SAMPLED_UNCHANGED_RUNS : options.checkInterval;
      // Three consecutive preloaded runs have the three ages, so each sample includes all.
      if (index / ShipmentLedger.EVENTS_PER_RUN % interval != 0
          && !ledger.hasFlag(index, ShipmentLedger.Flag.IN_FLIGHT)) {
        ledger.setFlag(index, ShipmentLedger.Flag.CHECKED, true);
      }
    }
  }

  private void startStorm(long startMillis, int deadlineSecond) {
    int stormIndex = stormMeters.size();
    var storm =
        new Storm(
            Summary.formatStormName(stormIndex),
            ledger.getRunCount(),
            stormRunCount,
            startMillis + deadlineSecond * 1_000L,
            options
                .stormSpreads
                .get(Math.min(stormIndex, options.stormSpreads.size() - 1))
                .toMillis());
    shipments.startStorm(
        storm, context.timeout, createProgress("Starting storm runs", stormRunCount));
    var sample = new RunSample(context.client, workload, storm.firstIndex(), stormRunCount);
    sample.awaitHandlers(context.timeout);
    var meter = new StormMeter(storm, deadlineSecond, sample, context.timeout);
    Duration retention = options.runRetention;
    if (retention != null && retention.toSeconds() < plan.getTotalSeconds() - deadlineSecond) {
      meter.schedulePurgeMeasurement(retention);
    }
    stormMeters.add(meter);
  }

  private void generateLoad(
      PhaseClock clock, Map<String, UsageMeter> clusterMeters, LocalNodeMeter nodeMeter) {
    UsageMeter generatorCpu = UsageMeter.ofProcesses(List.of(ProcessHandle.current().pid()));
    List<UsageMeter> meters = new ArrayList<>(clusterMeters.values());
    meters.add(generatorCpu);
    Population population = options.kind == WorkloadKind.SHORT ? shipments : journeys;
    var generator =
        new LoadGenerator(plan, clock, dispatcher, population, trackingRuns, workload.seed());
    dispatcher.setMaxBackoff(options.retriesRefused ? options.maxBackoff : null);
    var faultCommands = new FaultCommands(options.fault, context.findings);
    int cpuEndSecond = options.listPartEndSeconds().getFirst();
    generator.generateLoad(
        timeline,
        hotTimeline,
        second -> {
          if (second == plan.warmupSeconds()) {
            meters.forEach(UsageMeter::start);
            nodeMeter.start();
            warmupQueuedCount = sender.getQueuedCount();
          } else if (second == cpuEndSecond) {
            meters.forEach(UsageMeter::stop);
            nodeMeter.stop();
          }
          for (int index = 0; index < fanOuts.size(); index++) {
            // Two seconds apart, so that each is measured alone.
            fanOuts.get(index).sendIfDue(second - plan.warmupSeconds() - 2 * index);
          }
          faultCommands.startDueCommand(second - plan.warmupSeconds());
          printLoadProgress(second, generator.getOpenCount());
        });
    generator.drainRequests(context.timeout);
    faultCommands.checkExitCodes(context.timeout);
    clusterMeters.forEach((name, meter) -> context.summary.addMaximum(name, meter.getUsage()));
    nodeMeter.addUsage(context.summary);
    context.summary.addCount("cpu.generator", generatorCpu.getUsage());
    context.summary.addCount("unknownAttempts", dispatcher.getUnknownCount());
    if (dispatcher.getUnknownCount() > 0) {
      context.log.println("The last unknown outcome: " + dispatcher.getLastUnknownCause());
    }
    context.summary.addCount("queuedForConnection", sender.getQueuedCount() - warmupQueuedCount);
  }

  private void printLoadProgress(int second, int openCount) {
    if (second > 0) {
      boolean warmup = second <= plan.warmupSeconds();
      context.log.printf(
          "%-7s %4d s  %s  retried %d  open %d  wrong %d%n",
          warmup ? "warm-up" : "measure",
          warmup ? second : second - plan.warmupSeconds(),
          timeline.takeProgress(),
          dispatcher.takeRetriedRefusalCount(),
          openCount,
          context.findings.getWrongAnswerCount());
    }
  }

  private void saveState(Path stateFile, List<JourneyTotals> lastJourneys) throws IOException {
    List<TrackingLedger.Totals> totals =
        trackingRuns.getLedgers().stream().map(TrackingLedger::getTotals).toList();
    new SavedState(
            SavedState.VERSION,
            workload,
            ledger.getStorms(),
            ledger.exportStates(),
            totals,
            lastJourneys)
        .write(stateFile);
  }

  private void summarizeTimelines() {
    Summary summary = context.summary;
    timeline.addTotals(summary, "", plan.warmupSeconds(), plan.getTotalSeconds());
    timeline.addSeries(summary, plan.warmupSeconds());
    hotTimeline.addTotals(summary, "hot.", plan.warmupSeconds(), plan.getTotalSeconds());
    stormMeters.forEach(meter -> meter.summarize(timeline, summary));
    if (options.fault.startOffset != null) {
      summary.addMaximum(Summary.FAULT_SECONDS, options.fault.duration.toSeconds());
    }
    if (options.listPartEndSeconds().size() > 1) {
      timeline.addParts(summary, plan.warmupSeconds(), options.listPartEndSeconds());
    }
  }

  private IntConsumer createProgress(String activity, int total) {
    return new Progress(context.log, activity, total);
  }

  /** Checks the runs of an earlier benchmark again. */
  static void verifyState(Context context, SavedState state) {
    var expectations = Verifier.Expectations.of(state);
    Verifier verifier = createUntimedVerifier(context, expectations);
    createPreloadVerifier(context, verifier).ifPresent(PreloadVerifier::checkClosedRuns);
    verifier.checkJourneys(state.journeys());
    verifier.recheckTrackingRuns(state.trackingRuns());
    verifier.checkShipments(
        new Progress(context.log, "Checking runs", expectations.ledger().getRunCount()));
  }

  private static Optional<PreloadVerifier> createPreloadVerifier(
      Context context, Verifier verifier) {
    return Optional.ofNullable(context.manifest)
        .map(manifest -> new PreloadVerifier(context.client, manifest, verifier, context.summary));
  }

  private static Verifier createUntimedVerifier(
      Context context, Verifier.Expectations expectations) {
    var recorder =
        new OutcomeRecorder(
            expectations.ledger(), new PhaseClock(0, 0), 0, new Timeline(0), context.summary);
    return new Verifier(context.client, expectations, context.findings, recorder, context.timeout);
  }
}
