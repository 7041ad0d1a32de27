package dev.mailrun.bench;

import dev.mailrun.bench.load.LoadPlan;
import dev.mailrun.bench.model.KeyUse;
import dev.mailrun.bench.model.PayloadSpec;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.bench.model.WorkloadKind;
import dev.mailrun.protocol.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that describe the load. Runs and rates are totals over all shards. */
final class LoadOptions {
  private static final Duration MAX_PHASE = Duration.ofHours(5);
  private static final int MAX_RUN_COUNT = 200_000_000;
  private static final int DEFAULT_LIVE_RUN_COUNT = 100_000;
  private static final int MAX_RATE = 10_000_000;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description = "One of ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  WorkloadKind kind = WorkloadKind.SHORT;

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "Live runs (default: " + DEFAULT_LIVE_RUN_COUNT + ").")
  @Nullable Integer liveRunCount;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Sends per second, including duplicates (default: ${DEFAULT-VALUE}).")
  double rate = 10_000;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "The measured phase, in whole seconds (default: 30s).")
  Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      description = "Unmeasured load before it (default: 10s).")
  Duration warmup = Duration.ofSeconds(10);

  @Option(
      names = "--duplicates",
      paramLabel = "FRACTION",
      description = "Sends that repeat one of the last 1,000 (default: ${DEFAULT-VALUE}).")
  double duplicateFraction = 0.15;

  @Option(
      names = "--skew",
      paramLabel = "FRACTION",
      description = "Unique sends that go to the busy runs (default: ${DEFAULT-VALUE}).")
  double skew = 0.02;

  @Option(
      names = "--busy-runs",
      paramLabel = "N",
      description = "Tracking runs that share the skewed sends (default: ${DEFAULT-VALUE}).")
  int busyRunCount = 20;

  @Option(
      names = "--payload-size",
      paramLabel = "BYTES",
      description = "The mean payload size (default: that of the workload).")
  @Nullable Integer payloadSize;

  @Option(
      names = "--payload-spread",
      paramLabel = "FRACTION",
      description = "How far sizes vary around the mean (default: ${DEFAULT-VALUE}).")
  double payloadSpread;

  @Option(
      names = "--compressibility",
      paramLabel = "FRACTION",
      description = "The part of a payload that is common text (default: ${DEFAULT-VALUE}).")
  double compressibility;

  @Option(names = "--json-payloads", description = "Send JSON objects instead of bytes.")
  boolean jsonPayloads;

  @Option(
      names = "--wait-timeout",
      paramLabel = "TIME",
      description = "The timeout of each wait of a shipment (default: 1h).")
  Duration waitTimeout = Duration.ofHours(1);

  @Option(
      names = "--steady-state",
      description = "First spread the live runs evenly over their three waits.")
  boolean steadyState;

  @Option(names = "--no-replace", description = "Do not start a new run for each finished one.")
  boolean noReplacement;

  @Option(
      names = "--hot-run-rate",
      paramLabel = "N",
      description = "Additional sends per second to one run (default: ${DEFAULT-VALUE}).")
  double hotRunRate;

  @Option(
      names = "--steps-rate",
      paramLabel = "N",
      description = "Additional sends per second that ten sequential steps follow (default: 0).")
  double stepsRate;

  @Option(
      names = "--backlog-events",
      paramLabel = "N",
      description = "Also time one run after another that reads N stored events (default: 0).")
  int backlogEventCount;

  @Option(
      names = "--storm-runs",
      paramLabel = "N",
      description = "Additional runs whose waits share one deadline (default: ${DEFAULT-VALUE}).")
  int stormRunCount;

  @Option(
      names = "--storm-at",
      split = ",",
      paramLabel = "TIME",
      defaultValue = "5s",
      description =
          "That deadline, from the start of the measured phase; one storm for each (default: 5s).")
  List<Duration> stormOffsets = new ArrayList<>();

  @Option(
      names = "--storm-spread",
      split = ",",
      paramLabel = "TIME",
      defaultValue = "0s",
      description =
          "Spreads each storm's deadlines over this time; the last value repeats (default: 0s).")
  List<Duration> stormSpreads = new ArrayList<>();

  @Option(
      names = "--unrelated-timeouts",
      paramLabel = "N",
      description = "Timeouts of another workflow, spread over the measured phase (default: 0).")
  int unrelatedTimeoutCount;

  @Option(
      names = "--keys",
      paramLabel = "USE",
      description =
          "claim: each shipment claims a key. send: it also gets its events by that key (default: none).")
  KeyUse keyUse = KeyUse.NONE;

  @Option(
      names = "--subscribers",
      split = ",",
      paramLabel = "N",
      description =
          "For each of up to three values, a key with N subscribers that gets an event every 6s.")
  List<Integer> subscriberCounts = new ArrayList<>();

  @Option(
      names = "--split-at",
      split = ",",
      paramLabel = "TIME",
      description = "Also report the parts of the measured phase between these times.")
  List<Duration> splitOffsets = new ArrayList<>();

  @Mixin FaultOptions fault = new FaultOptions();

  @Option(
      names = "--surge-rate",
      paramLabel = "N",
      description = "The rate during a surge (default: no surge).")
  double surgeRate;

  @Option(
      names = "--surge-at",
      paramLabel = "TIME",
      description = "Its start, from the start of the measured phase (default: 5s).")
  Duration surgeOffset = Duration.ofSeconds(5);

  @Option(
      names = "--surge-duration",
      paramLabel = "TIME",
      description = "Its length (default: 10s).")
  Duration surgeDuration = Duration.ofSeconds(10);

  @Option(
      names = "--retry-refused",
      description =
          "Repeat a send after each retryable refusal, after its Retry-After or a backoff.")
  boolean retriesRefused;

  @Option(
      names = "--max-backoff",
      paramLabel = "TIME",
      description = "The limit of that backoff, which doubles from 1s (default: 32s).")
  Duration maxBackoff = Duration.ofSeconds(32);

  @Option(
      names = "--max-in-flight",
      paramLabel = "N",
      description = "Open requests above which sends are skipped (default: ${DEFAULT-VALUE}).")
  int maxInFlight = 100_000;

  @Option(
      names = "--check-after",
      paramLabel = "TIME",
      description = "Check each finished run this long after its last send, not at the end.")
  @Nullable Duration checkDelay;

  @Option(
      names = "--check-every",
      paramLabel = "N",
      description = "Of the runs that are left at the end, read only each Nth (default: 1).")
  int checkInterval = 1;

  @Option(
      names = "--run-retention",
      paramLabel = "TIME",
      description = "The nodes' setting. A missing run that finished this long ago is unchecked.")
  @Nullable Duration runRetention;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Selects payloads and arrival times (default: new each time).")
  long seed = System.nanoTime();

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Starts every run ID (default: new each time).")
  String prefix = "b" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Generator processes that divide runs and rates (default: ${DEFAULT-VALUE}).")
  int shardCount = 1;

  @Option(
      names = "--shard",
      paramLabel = "INDEX",
      description = "The index of this process, from 0 (default: ${DEFAULT-VALUE}).")
  int shardIndex;

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_MS",
      description = "When the warm-up begins (default: once the runs are started).")
  long startAtMillis;

  void validate() {
    requireRange("--shards", shardCount, 1, 10_000);
    requireRange("--shard", shardIndex, 0, shardCount - 1);
    requireRange("--runs", getLiveRunCount(), shardCount, Integer.MAX_VALUE);
    requireRange("--storm-runs", stormRunCount, 0, Integer.MAX_VALUE);
    requireRange("--unrelated-timeouts", unrelatedTimeoutCount, 0, 10_000);
    for (Duration spread : stormSpreads) {
      requireRange("--storm-spread in seconds", spread.toSeconds(), 0, duration.toSeconds());
    }
    for (int count : subscriberCounts) {
      requireRange("--subscribers", count, 1, Limits.MAX_SUBSCRIBER_COUNT);
    }
    if (subscriberCounts.size() > 3
        || Set.copyOf(subscriberCounts).size() < subscriberCounts.size()) {
      throw new IllegalArgumentException("--subscribers takes up to three different values");
    }
    if (keyUse != KeyUse.NONE && kind != WorkloadKind.SHORT) {
      throw new IllegalArgumentException("--keys requires --workload short");
    }
    if (keyUse == KeyUse.SEND
        && waitTimeout.compareTo(warmup.plus(duration).multipliedBy(2)) <= 0) {
      throw new IllegalArgumentException(
          "--keys send requires a --wait-timeout that no run reaches, because a key would buffer its later events");
    }
    requireRange("--check-every", checkInterval, 1, 1_000);
    requireRange("--busy-runs", busyRunCount, 1, 10_000);
    requireRange("--rate", rate, 0, MAX_RATE);
    requireRange("--hot-run-rate", hotRunRate, 0, MAX_RATE);
    requireRange("--steps-rate", stepsRate, 0, 100_000);
    requireRange("--backlog-events", backlogEventCount, 0, 50_000);
    requireRange("--surge-rate", surgeRate, 0, MAX_RATE);
    requireRange("--duplicates", duplicateFraction, 0, 1);
    requireRange("--skew", skew, 0, 1);
    requireRange("--payload-spread", payloadSpread, 0, 1);
    requireRange("--compressibility", compressibility, 0, 1);
    requireRange("--max-in-flight", maxInFlight, 1, 10_000_000);
    requireRange("--warmup in seconds", warmup.toSeconds(), 0, MAX_PHASE.toSeconds() - 1);
    requireRange(
        "--duration in seconds", duration.toSeconds(), 1, MAX_PHASE.minus(warmup).toSeconds());
    for (int second : listStormSeconds()) {
      requireRange("--storm-at in seconds", second, 0, duration.toSeconds() - 1);
    }
    fault.validate(duration);
    if (fault.startOffset != null && !splitOffsets.isEmpty()) {
      throw new IllegalArgumentException("--fault-at excludes --split-at");
    }
    long previousSecond = 0;
    for (Duration offset : splitOffsets) {
      requireRange(
          "--split-at in seconds",
          offset.toSeconds(),
          previousSecond + 1,
          duration.toSeconds() - 1);
      previousSecond = offset.toSeconds();
    }
    requireRange("The number of runs per shard", estimateRunCount(), 1, MAX_RUN_COUNT);
    requireRange(
        "The number of sends of --steps-rate per shard",
        stepsRate / shardCount * (double) warmup.plus(duration).toSeconds(),
        0,
        10_000_000);
    if (!prefix.matches("[\\w.-]{1,100}")) {
      throw new IllegalArgumentException("--prefix must be 1 to 100 letters, digits, _, . or -");
    }
    if (shardCount > 1 && startAtMillis == 0) {
      throw new IllegalArgumentException("--shards requires --start-at");
    }
  }

  static void requireRange(String name, Number value, long minimum, long maximum) {
    if (!(value.doubleValue() >= (double) minimum && value.doubleValue() <= (double) maximum)) {
      throw new IllegalArgumentException(name + " must be between " + minimum + " and " + maximum);
    }
  }

  int getLiveRunCount() {
    return liveRunCount == null ? DEFAULT_LIVE_RUN_COUNT : liveRunCount;
  }

  /** Returns the runs that the load closes each second in the steady state. */
  double computeClosingRate() {
    return rate * (1 - duplicateFraction) * (1 - createPlan().skew()) / kind.getMeanEventCount();
  }

  /** Returns the deadline of each storm, from the start of the measured phase. */
  List<Integer> listStormSeconds() {
    return stormRunCount == 0
        ? List.of()
        : stormOffsets.stream().map(t -> Math.clamp(t.toSeconds(), -1, Integer.MAX_VALUE)).toList();
  }

  /** Returns the end of each part of the measured phase, from the start of the warm-up. */
  List<Integer> listPartEndSeconds() {
    return Stream.of(splitOffsets, fault.listSplitOffsets(), List.of(duration))
        .flatMap(List::stream)
        .map(offset -> (int) (warmup.toSeconds() + offset.toSeconds()))
        .toList();
  }

  /** Returns this process's part of {@code total}. */
  int computeShare(int total) {
    return total / shardCount + (shardIndex < total % shardCount ? 1 : 0);
  }

  /** Returns the runs of this process, with room for the replacements that it may start. */
  long estimateRunCount() {
    double sendCount = kind == WorkloadKind.SHORT ? createPlan().estimateSendCount() : 0;
    // A run finishes after three events, or after one refusal if its waits can time out.
    double replacementCount =
        waitTimeout.compareTo(warmup.plus(duration).multipliedBy(2)) > 0
            ? sendCount / 2
            : sendCount;
    long initialCount =
        computeShare(getLiveRunCount()) + (long) computeShare(stormRunCount) * stormOffsets.size();
    return initialCount + (noReplacement ? 0 : (long) (1.1 * replacementCount) + 1_000);
  }

  Workload createWorkload() {
    return new Workload(
        prefix + "-" + shardIndex,
        seed + shardIndex,
        new PayloadSpec(
            payloadSize == null ? kind.getPayloadBytes() : payloadSize,
            payloadSpread,
            compressibility,
            jsonPayloads),
        waitTimeout.toMillis());
  }

  LoadPlan createPlan() {
    int surgeSeconds =
        surgeRate > 0 ? (int) Math.min(surgeDuration.toSeconds(), duration.toSeconds()) : 0;
    return new LoadPlan(
        rate / shardCount,
        (int) warmup.toSeconds(),
        (int) duration.toSeconds(),
        duplicateFraction,
        kind == WorkloadKind.SHORT ? skew : 0,
        shardIndex == 0 ? hotRunRate : 0,
        new LoadPlan.Surge(surgeRate / shardCount, (int) surgeOffset.toSeconds(), surgeSeconds),
        maxInFlight);
  }
}
