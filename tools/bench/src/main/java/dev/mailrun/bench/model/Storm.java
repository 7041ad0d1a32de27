package dev.mailrun.bench.model;

/**
 * Consecutive shipment runs that get no events, and whose first waits end at about the same time.
 *
 * @param name the prefix of its rows in the report
 * @param deadlineMillis the earliest deadline
 * @param spreadMillis the length of the interval over which the deadlines are spread evenly
 */
public record Storm(
    String name, int firstIndex, int runCount, long deadlineMillis, long spreadMillis) {
  public long getDeadlineMillis(int runIndex) {
    return deadlineMillis + (runIndex - firstIndex) * spreadMillis / runCount;
  }

  boolean contains(int runIndex) {
    return runIndex >= firstIndex && runIndex - firstIndex < runCount;
  }
}
