package dev.mailrun.bench.check;

import dev.mailrun.bench.model.ClosedRuns.Cohort;
import dev.mailrun.bench.model.PreloadManifest;
import dev.mailrun.bench.report.Summary;
import dev.mailrun.sdk.MailrunClient;
import java.time.InstantSource;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Checks random samples of the preloaded closed runs, and measures whether retention keeps up. */
public final class PreloadVerifier {
  private static final int SAMPLED_RUNS_PER_COHORT = 500;

  /** A purge that is this late still counts as keeping up. */
  private static final long MAX_PURGE_DELAY_MILLIS = 2_000;

  private final PreloadManifest manifest;
  private final Verifier verifier;
  private final Summary summary;
  private final ClosedRunChecker checker;
  private final SplittableRandom random;

  public PreloadVerifier(
      MailrunClient client, PreloadManifest manifest, Verifier verifier, Summary summary) {
    this.manifest = manifest;
    this.verifier = verifier;
    this.summary = summary;
    checker = new ClosedRunChecker(client, manifest, InstantSource.system());
    random = new SplittableRandom(manifest.workload().seed());
  }

  /** Counts the purges that were due in the measured phase, which has just ended, and are done. */
  public void measureRetention(long startMillis, long endMillis) {
    long dueEndMillis = Math.max(startMillis, endMillis - MAX_PURGE_DELAY_MILLIS);
    for (Cohort cohort :
        manifest.closedRuns().cohorts().stream().filter(Cohort::fullSize).toList()) {
      long delayMillis = cohort.computePurgeDelayMillis();
      int firstIndex = cohort.findFirstIndex(startMillis - delayMillis);
      int[] sample = selectSample(firstIndex, cohort.findFirstIndex(dueEndMillis - delayMillis));
      summary.addCount(
          "aged.duePurges", cohort.findFirstIndex(endMillis - delayMillis) - firstIndex);
      summary.addCount("aged.sampledPurges", sample.length);
      checkSample(
          sample, index -> summary.addCount("aged.donePurges", checker.isPurged(index) ? 1 : 0));
    }
  }

  public void checkClosedRuns() {
    List<Cohort> cohorts = manifest.closedRuns().cohorts();
    try (var listings = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Cohort cohort : cohorts) {
        String firstId = manifest.workload().formatClosedId(cohort.firstIndex());
        listings.execute(
            () -> verifier.repeatUntilSettled(firstId, () -> checker.checkListing(cohort)));
      }
      checkSample(
          cohorts.stream()
              .flatMapToInt(c -> IntStream.of(selectSample(c.firstIndex(), c.computeEndIndex())))
              .toArray(),
          index -> {
            checker.checkRun(index);
            summary.addCount("check.closedRuns", 1);
          });
    }
  }

  private interface RunCheck {
    void run(int runIndex) throws Mismatch;
  }

  private void checkSample(int[] runIndexes, RunCheck check) {
    verifier.runConcurrently(
        runIndexes.length,
        index ->
            verifier.repeatUntilSettled(
                manifest.workload().formatClosedId(runIndexes[index]),
                () -> check.run(runIndexes[index])));
  }

  private int[] selectSample(int firstIndex, int endIndex) {
    return endIndex - firstIndex <= SAMPLED_RUNS_PER_COHORT
        ? IntStream.range(firstIndex, endIndex).toArray()
        : random.ints(SAMPLED_RUNS_PER_COHORT, firstIndex, endIndex).toArray();
  }
}
