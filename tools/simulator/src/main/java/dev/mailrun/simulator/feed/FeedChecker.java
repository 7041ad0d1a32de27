package dev.mailrun.simulator.feed;

import static java.util.stream.Collectors.groupingBy;

import dev.mailrun.protocol.Change;
import dev.mailrun.protocol.ChangeType;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.feed.FeedPositions;
import dev.mailrun.simulator.history.Violation;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Compares changes with each other, and with the runs. */
public final class FeedChecker {
  private FeedChecker() {}

  /** Checks that each run has the same changes, in the same order, in both lists. */
  public static void checkEqual(String reader, List<Change> actual, List<Change> expected) {
    Map<String, List<Change>> actualByRunId = groupByRunId(actual);
    Map<String, List<Change>> expectedByRunId = groupByRunId(expected);
    for (Change change : Stream.concat(actual.stream(), expected.stream()).toList()) {
      List<Change> received = actualByRunId.getOrDefault(change.getRunId(), List.of());
      List<Change> all = expectedByRunId.getOrDefault(change.getRunId(), List.of());
      if (!received.equals(all)) {
        throw new Violation(
            "feed",
            "%s got %s of %s, not %s"
                .formatted(reader, listTypes(received), change.getRunId(), listTypes(all)));
      }
    }
  }

  /** Checks the changes of {@code run}, which is closed, and was the only one with its ID. */
  public static void checkRun(RunDescription run, List<Change> allChanges) {
    List<Change> changes =
        allChanges.stream().filter(change -> change.getRunId().equals(run.getRunId())).toList();
    var lifecycle = new StringBuilder();
    Change close = Change.getDefaultInstance();
    long deadLetterCount = 0;
    for (Change change : changes) {
      lifecycle.append(
          switch (change.getType()) {
            case CHANGE_TYPE_STARTED -> "S";
            case CHANGE_TYPE_CLOSED -> "C";
            case CHANGE_TYPE_PARKED -> "P";
            default -> change.getAction().equals("reset") ? "R" : "";
          });
      close = change.getType() == ChangeType.CHANGE_TYPE_CLOSED ? change : close;
      deadLetterCount += change.getDeadLetterCount();
    }
    // A resume that repeats a failed step also counts as a reset.
    long repairCount =
        changes.stream().filter(change -> change.getAction().matches("reset|resume")).count();
    if (!lifecycle.toString().matches("SP*C(RP*C)*")
        || repairCount < run.getResetCount()
        || !changes.stream()
            .allMatch(
                change ->
                    change.getInstanceId() == run.getInstanceId()
                        && change.getWorkflow().equals(run.getWorkflow()))
        || close.getStatus() != run.getStatus()
        || FeedPositions.getLogTime(close.getFeedTime()) != run.getClosedAt()
        || !close.getLabelsList().equals(run.getLabelsList())
        || deadLetterCount < run.getDeadLetterCount()) {
      throw new Violation("feed", "the changes " + listTypes(changes) + " do not describe " + run);
    }
  }

  private static Map<String, List<Change>> groupByRunId(List<Change> changes) {
    return changes.stream().collect(groupingBy(Change::getRunId));
  }

  private static List<String> listTypes(List<Change> changes) {
    return changes.stream().map(change -> change.getType() + "#" + change.getSequence()).toList();
  }
}
