package dev.mailrun.bench.model;

/**
 * Consecutive shipment runs that get no events, and whose first wait ends at one deadline.
 *
 * @param name the prefix of its rows in the report
 */
public record Storm(String name, int firstIndex, int runCount, long deadlineMillis) {
  boolean contains(int runIndex) {
    return runIndex >= firstIndex && runIndex - firstIndex < runCount;
  }
}
