package dev.mailrun.bench.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.bench.model.ClosedRuns;
import dev.mailrun.bench.model.PreloadManifest;
import dev.mailrun.protocol.Slots;

/** The definition of an aged cluster, and the rows of a report that compare a cluster with it. */
public final class AgedFigures {
  public static final int MIN_CLOSED_RUN_COUNT = 50_000_000;
  public static final int MIN_CLOSED_RUNS_PER_LIVE_RUN = 10;
  public static final int MIN_LIVE_BYTES_PER_MEMORY_BYTE = 4;

  /** The due purges that must be done, as a fraction of those that the closing runs will need. */
  private static final double MIN_PURGE_FRACTION = 0.97;

  /** A run loses its history, and later the rest. */
  private static final int PURGES_PER_RUN = 2;

  private AgedFigures() {}

  /** Adds what the report needs of {@code manifest}, and of the planned load. */
  public static void addPreload(
      Summary summary, PreloadManifest manifest, double sendsPerSecond, double closingsPerSecond) {
    PreloadManifest.RunSizes sizes = manifest.sizes();
    summary.addCount("aged.liveRunBytes", sizes.live());
    summary.addCount("aged.nodeSlots", Math.round(manifest.nodeRunFraction() * Slots.COUNT));
    summary.addCount("aged.templates", manifest.workload().templateCount());
    summary.addCount("aged.closedRuns", manifest.closedRuns().countRuns());
    summary.addCount("aged.sendsPerHour", Math.round(3_600 * sendsPerSecond));
    summary.addCount("aged.closingsPerHour", Math.round(3_600 * closingsPerSecond));
    summary.addCount("aged.withHistoryBytes", sizes.closedWithHistory());
    summary.addCount("aged.withoutHistoryBytes", sizes.closedWithoutHistory());
    for (ClosedRuns.Cohort cohort : manifest.closedRuns().cohorts()) {
      long fullBytes =
          cohort.withHistory() ? sizes.closedWithHistory() : sizes.closedWithoutHistory();
      long smallBytes =
          cohort.withHistory() ? sizes.smallWithHistory() : sizes.smallWithoutHistory();
      summary.addCount("aged.fullBytes", fullBytes * cohort.runCount());
      summary.addCount(
          "aged.closedBytes", (cohort.fullSize() ? fullBytes : smallBytes) * cohort.runCount());
      summary.addCount("aged.fullSizeRuns", cohort.fullSize() ? cohort.runCount() : 0);
    }
  }

  static void addRows(Summary summary, ObjectNode figures) {
    long closedCount = summary.getCount("aged.closedRuns");
    if (closedCount == 0) {
      return;
    }
    long liveCount = summary.getCount("setup.liveRuns");
    long nodeSlotCount = summary.getCount("aged.nodeSlots");
    long liveBytes =
        liveCount * summary.getCount("aged.liveRunBytes") * nodeSlotCount / Slots.COUNT;
    long memoryBytes = summary.getMaximum(LocalNodeMeter.MEMORY_LIMIT);
    double seconds = (double) summary.getMaximum("seconds");
    double closingsPerSecond = (double) summary.getCount("aged.closingsPerHour") / 3_600;
    double purgesPerSecond =
        (double) summary.getCount("aged.duePurges")
            * (double) summary.getCount("aged.donePurges")
            / (double) Math.max(1, summary.getCount("aged.sampledPurges"))
            / seconds;
    figures
        .putObject("aged")
        .put("closedRuns", closedCount)
        .put("fullSizeRuns", summary.getCount("aged.fullSizeRuns"))
        .put(
            "closedMiB", (summary.getCount("aged.closedBytes") * nodeSlotCount / Slots.COUNT) >> 20)
        .put("liveMiB", liveBytes >> 20)
        .put("memoryLimitMiB", memoryBytes >> 20)
        .put("closingsPerSecond", Report.round(closingsPerSecond))
        .put("removalsPerSecond", Report.round(purgesPerSecond / PURGES_PER_RUN));
    addRunSizes(summary, figures.putObject("aged.runBytes"));

    double retainedCount = closingsPerSecond * (double) ClosedRuns.RUN_RETENTION_MILLIS / 1e3;
    figures
        .putObject("aged.scaledDownBy")
        .put("closedRuns", Report.round(retainedCount / (double) closedCount))
        .put("closedRunBytes", divideCounts(summary, "aged.fullBytes", "aged.closedBytes"))
        .put("distinctRuns", divideCounts(summary, "setup.liveRuns", "aged.templates"));
    ObjectNode conditions =
        figures
            .putObject("aged.conditions")
            .put(
                "defaultRetention",
                summary.getCount("check.closedRuns") > 0
                    && summary.getCount("check.wrongAnswers") == 0)
            .put("tenClosedPerLive", closedCount >= MIN_CLOSED_RUNS_PER_LIVE_RUN * liveCount)
            .put(
                "fiftyMillionClosed",
                closedCount * nodeSlotCount / Slots.COUNT >= MIN_CLOSED_RUN_COUNT)
            .put(
                "retentionKeepsUp",
                purgesPerSecond >= MIN_PURGE_FRACTION * PURGES_PER_RUN * closingsPerSecond)
            .put(
                "memoryLimit",
                memoryBytes > 0 && memoryBytes <= liveBytes / MIN_LIVE_BYTES_PER_MEMORY_BYTE);
    conditions.put("all", conditions.valueStream().allMatch(value -> value.asBoolean()));
  }

  /** A send's share of a closed run is what it stores until the retention ends. */
  private static void addRunSizes(Summary summary, ObjectNode row) {
    double runsPerSend =
        (double) summary.getCount("aged.closingsPerHour")
            / (double) summary.getCount("aged.sendsPerHour");
    long withHistory = summary.getCount("aged.withHistoryBytes");
    long withoutHistory = summary.getCount("aged.withoutHistoryBytes");
    row.put("live", summary.getCount("aged.liveRunBytes"))
        .put("withHistory", withHistory)
        .put("withoutHistory", withoutHistory)
        .put("perSendWithHistory", Math.round(runsPerSend * (double) withHistory))
        .put("perSendWithoutHistory", Math.round(runsPerSend * (double) withoutHistory));
  }

  private static double divideCounts(Summary summary, String dividend, String divisor) {
    return Report.round((double) summary.getCount(dividend) / (double) summary.getCount(divisor));
  }
}
