package dev.mailrun.protocol;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Logs failed runs, tasks and step attempts at a bounded rate. In each period it logs the first
 * failure of each workflow, subject and type, and at the end how many more of them have followed.
 * It is not thread-safe.
 */
public final class FailureLog {
  public static final int PERIOD_SECONDS = 10;
  public static final int MAX_GROUPS = 20;
  private static final int MAX_TEXT_LENGTH = 500;

  /** What has failed, as the text before a run ID and the text after a count. */
  public record Subject(String singular, String plural) {
    public static final Subject RUN = new Subject("Run", "runs");
    public static final Subject TASK = new Subject("A task of run", "tasks");
    public static final Subject PARKING_TASK =
        new Subject("A task that parks run", "tasks that park runs");

    public static Subject ofStep(String name) {
      return new Subject("Step \"" + name + "\" of run", "attempts of step \"" + name + "\"");
    }
  }

  private record Group(Subject subject, String workflow, String type) {
    String describe() {
      return "%s of workflow \"%s\" failed with %s".formatted(subject.plural(), workflow, type);
    }
  }

  private final Consumer<String> output;
  private final Map<Group, Long> omittedCounts = new LinkedHashMap<>();
  private long ungroupedCount;

  public FailureLog(Consumer<String> output) {
    this.output = line -> output.accept(PrintableText.escape(line));
  }

  /** Returns whether no failure has been recorded since {@link #endPeriod}. */
  public boolean isEmpty() {
    return omittedCounts.isEmpty();
  }

  public void recordFailure(Subject subject, String runId, String workflow, Failure failure) {
    var group = new Group(subject, workflow, truncateText(failure.getType()));
    if (omittedCounts.computeIfPresent(group, (unused, count) -> count + 1) != null) {
      return;
    }
    if (omittedCounts.size() == MAX_GROUPS) {
      ungroupedCount++;
      return;
    }
    omittedCounts.put(group, 0L);
    output.accept(
        "%s \"%s\" of workflow \"%s\" failed with %s: %s"
            .formatted(
                subject.singular(),
                runId,
                workflow,
                group.type(),
                truncateText(failure.getMessage())));
  }

  /** The owner calls it at most {@link #PERIOD_SECONDS} after the first failure of a period. */
  public void endPeriod() {
    omittedCounts.forEach((group, count) -> logOmitted(count, group.describe()));
    logOmitted(ungroupedCount, "runs or tasks failed with other workflows or types");
    omittedCounts.clear();
    ungroupedCount = 0;
  }

  private void logOmitted(long count, String description) {
    if (count > 0) {
      output.accept("%d more %s in the last %d s".formatted(count, description, PERIOD_SECONDS));
    }
  }

  private static String truncateText(String text) {
    return PrintableText.truncate(text, MAX_TEXT_LENGTH);
  }
}
