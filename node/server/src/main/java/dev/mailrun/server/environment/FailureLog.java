package dev.mailrun.server.environment;

import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.PrintableText;
import dev.mailrun.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Logs failed runs and tasks at a bounded rate. In each period it logs the first failure of each
 * workflow and type, and at the end how many more of them have followed.
 */
final class FailureLog {
  static final int PERIOD_SECONDS = 10;
  static final int MAX_GROUPS = 20;
  private static final int MAX_TEXT_LENGTH = 500;

  private record Group(boolean isTask, String workflow, String type) {
    String describe() {
      return "%s of workflow \"%s\" failed with %s"
          .formatted(isTask ? "tasks" : "runs", workflow, type);
    }
  }

  private final EventLoop loop;
  private final Consumer<String> output;
  private final Map<Group, Long> omittedCounts = new LinkedHashMap<>();
  private long ungroupedCount;

  FailureLog(EventLoop loop, Consumer<String> output) {
    this.loop = loop;
    this.output = line -> output.accept(PrintableText.escape(line));
  }

  void recordFailure(String runId, String workflow, boolean isTask, Failure failure) {
    var group = new Group(isTask, workflow, truncateText(failure.getType()));
    if (omittedCounts.computeIfPresent(group, (_, count) -> count + 1) != null) {
      return;
    }
    if (omittedCounts.size() == MAX_GROUPS) {
      ungroupedCount++;
      return;
    }
    if (omittedCounts.isEmpty()) {
      loop.schedule(TimeUnit.SECONDS.toNanos(PERIOD_SECONDS), this::endPeriod);
    }
    omittedCounts.put(group, 0L);
    output.accept(
        "%s \"%s\" of workflow \"%s\" failed with %s: %s"
            .formatted(
                isTask ? "A task of run" : "Run",
                runId,
                workflow,
                group.type(),
                truncateText(failure.getMessage())));
  }

  private void endPeriod() {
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
