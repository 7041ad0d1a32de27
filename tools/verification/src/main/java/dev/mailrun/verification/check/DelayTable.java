package dev.mailrun.verification.check;

import dev.mailrun.verification.trace.Fault;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * The distribution of each delay outside faults, and its maximum in each fault, in ms. A maximum
 * counts from the return of a lost majority, as its limit does.
 */
final class DelayTable {
  private record Sample(long delayMillis, long startMillis, String runId) {}

  private record Cell(Delay delay, int faultIndex) {}

  private final FaultSchedule schedule;
  private final Map<Delay, Histogram> healthyHistograms = new EnumMap<>(Delay.class);
  private final Histogram zoneReturnSends = new Histogram(3);
  private final Map<Delay, Sample> longestSamples = new EnumMap<>(Delay.class);
  private final Map<Cell, Long> faultMaxima = new HashMap<>();
  private final Map<Integer, Long> violationCountsByFault = new HashMap<>();

  DelayTable(FaultSchedule schedule) {
    this.schedule = schedule;
  }

  void addSample(Delay delay, long startMillis, long endMillis, String runId) {
    long delayMillis = Math.max(0, endMillis - startMillis);
    longestSamples.merge(
        delay, new Sample(delayMillis, startMillis, runId), DelayTable::pickLonger);
    if (delay == Delay.SEND && schedule.isActiveAt(Fault.Scope.RETURN, startMillis)) {
      zoneReturnSends.recordValue(delayMillis);
    }
    int faultIndex = schedule.findFault(startMillis, endMillis);
    if (faultIndex == FaultSchedule.NO_FAULT) {
      getHealthyHistogram(delay).recordValue(delayMillis);
    } else {
      long recoveryMillis = schedule.findRecoveryMillis(startMillis, endMillis);
      faultMaxima.merge(
          new Cell(delay, faultIndex), Math.max(0, endMillis - recoveryMillis), Math::max);
    }
  }

  /** Attributes a delay that exceeded its limit to the fault that it overlaps, if any. */
  void addViolation(long startMillis, long endMillis) {
    violationCountsByFault.merge(schedule.findFault(startMillis, endMillis), 1L, Long::sum);
  }

  Histogram getHealthyHistogram(Delay delay) {
    return healthyHistograms.computeIfAbsent(delay, _ -> new Histogram(3));
  }

  /** Returns the delays of the sends that began while a zone returned. */
  Histogram getZoneReturnSends() {
    return zoneReturnSends;
  }

  void addAll(DelayTable other) {
    zoneReturnSends.add(other.zoneReturnSends);
    other.healthyHistograms.forEach((delay, added) -> getHealthyHistogram(delay).add(added));
    other.longestSamples.forEach(
        (d, added) -> longestSamples.merge(d, added, DelayTable::pickLonger));
    other.faultMaxima.forEach((cell, added) -> faultMaxima.merge(cell, added, Math::max));
    other.violationCountsByFault.forEach(
        (index, added) -> violationCountsByFault.merge(index, added, Long::sum));
  }

  void printDelays(PrintWriter output) {
    output.printf(
        "%-12s%14s%7s%7s%7s   %s%n", "Delay, ms", "Without fault", "p50", "p99", "max", "Longest");
    longestSamples.forEach(
        (delay, longest) -> {
          Histogram healthy = getHealthyHistogram(delay);
          output.printf(
              "%-12s%,14d%7d%7d%7d   %d from %s (%s)%n",
              delay.getLabel(),
              healthy.getTotalCount(),
              healthy.getValueAtPercentile(50),
              healthy.getValueAtPercentile(99),
              healthy.getMaxValue(),
              longest.delayMillis(),
              Instant.ofEpochMilli(longest.startMillis()),
              longest.runId());
        });
    if (zoneReturnSends.getTotalCount() > 0) {
      output.printf(
          "%,d sends while a zone returned: p99 %d ms%n",
          zoneReturnSends.getTotalCount(), zoneReturnSends.getValueAtPercentile(99));
    }
    if (!schedule.faults().isEmpty()) {
      printFaults(output);
    }
  }

  private void printFaults(PrintWriter output) {
    output.printf("%n%-26s%9s", "Maxima per fault, ms", "duration");
    for (Delay delay : Delay.values()) {
      output.printf("%11s", delay.getLabel());
    }
    output.printf("%11s", "violations");
    for (int index = 0; index < schedule.faults().size(); index++) {
      Fault fault = schedule.faults().get(index);
      output.printf(
          "%n%-26s%9d",
          Instant.ofEpochMilli(fault.startMillis()), fault.endMillis() - fault.startMillis());
      for (Delay delay : Delay.values()) {
        Long maximum = faultMaxima.get(new Cell(delay, index));
        output.printf("%11s", maximum == null ? "-" : maximum);
      }
      output.printf(
          "%11d  %s", violationCountsByFault.getOrDefault(index, 0L), fault.description());
    }
    output.println();
  }

  private static Sample pickLonger(Sample first, Sample second) {
    return first.delayMillis() >= second.delayMillis() ? first : second;
  }
}
