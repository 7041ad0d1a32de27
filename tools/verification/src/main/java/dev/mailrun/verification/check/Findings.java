package dev.mailrun.verification.check;

import dev.mailrun.verification.promise.Promise;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Counts the checks and violations of each promise, and how often interesting cases occurred. The
 * counts make a pass that checked nothing visible. Not thread-safe.
 */
public final class Findings {
  private static final int MAX_EXAMPLES_PER_PROMISE = 8;

  private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);
  private final Map<String, Long> caseCounts = new TreeMap<>();
  private final NavigableMap<Long, Long> raceCountsBySecond = new TreeMap<>();

  private static final class Tally {
    long checkCount;
    long violationCount;
    final List<String> examples = new ArrayList<>();

    void addExample(String example) {
      if (examples.size() < MAX_EXAMPLES_PER_PROMISE) {
        examples.add(example);
      }
    }
  }

  public long getCheckCount(Promise promise) {
    return getTally(promise).checkCount;
  }

  public long getViolationCount(Promise promise) {
    return getTally(promise).violationCount;
  }

  public boolean hasViolations() {
    return tallies.values().stream().anyMatch(tally -> tally.violationCount > 0);
  }

  /** Counts one check of {@code promise}, and returns {@code holds}. */
  boolean expect(Promise promise, boolean holds, String runId, Supplier<String> violation) {
    Tally tally = getTally(promise);
    tally.checkCount++;
    if (!holds) {
      tally.violationCount++;
      tally.addExample(runId + ": " + violation.get());
    }
    return holds;
  }

  void countCase(String description) {
    caseCounts.merge(description, 1L, Long::sum);
  }

  /** Counts a wait whose event came within 5 ms of {@code deadlineMillis}. */
  void countRace(long deadlineMillis, String result) {
    countCase("races within 5 ms of the deadline: " + result);
    raceCountsBySecond.merge(deadlineMillis / 1_000, 1L, Long::sum);
  }

  void addAll(Findings other) {
    other.tallies.forEach(
        (promise, added) -> {
          Tally tally = getTally(promise);
          tally.checkCount += added.checkCount;
          tally.violationCount += added.violationCount;
          added.examples.forEach(tally::addExample);
        });
    other.caseCounts.forEach((name, count) -> caseCounts.merge(name, count, Long::sum));
    other.raceCountsBySecond.forEach(
        (second, count) -> raceCountsBySecond.merge(second, count, Long::sum));
  }

  void printCases(PrintWriter output) {
    caseCounts.forEach((name, count) -> output.printf("%,12d  %s%n", count, name));
    if (!raceCountsBySecond.isEmpty()) {
      long[] counts =
          LongStream.rangeClosed(raceCountsBySecond.firstKey(), raceCountsBySecond.lastKey())
              .map(second -> raceCountsBySecond.getOrDefault(second, 0L))
              .sorted()
              .toArray();
      output.printf(
          "%,12d  races a second on average over %d s; the median second has %,d%n",
          LongStream.of(counts).sum() / counts.length, counts.length, counts[counts.length / 2]);
    }
  }

  void printPromises(PrintWriter output) {
    output.printf("%-17s%13s%12s%n", "Promise", "Checks", "Violations");
    for (Promise promise : Promise.values()) {
      Tally tally = getTally(promise);
      output.printf(
          "%-17s%,13d%,12d  %s%n",
          promise, tally.checkCount, tally.violationCount, promise.getSummary());
    }
    tallies.forEach(
        (promise, tally) ->
            tally.examples.forEach(
                example -> output.println("VIOLATION " + promise + " " + example)));
  }

  private Tally getTally(Promise promise) {
    return tallies.computeIfAbsent(promise, _ -> new Tally());
  }
}
