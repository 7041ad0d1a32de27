package dev.mailrun.simulator.feed;

import dev.mailrun.protocol.AcknowledgeDeadLetter;
import dev.mailrun.protocol.CancelRun;
import dev.mailrun.protocol.Change;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.SetTimeoutHold;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Runs without a worker, whose changes are known. Each of the operator's commands arrives twice.
 */
public final class FeedProbes {
  public static final String PREFIX = "feed-probe-";

  private static final List<String> EXPECTED_CHANGES =
      List.of(
          "STARTED",
          "hold_timeouts",
          "release_timeouts",
          "cancel",
          "terminate",
          "CLOSED",
          "DEAD_LETTER",
          "acknowledge_dead_letter");

  /** A few changes fill a row. */
  private static final List<String> LABELS =
      List.of("a:" + "a".repeat(200), "b:" + "b".repeat(200));

  private final Scheduler scheduler;
  private final Operator operator;
  private final SplittableRandom random;
  private final List<String> runIds = new ArrayList<>();
  private int finishedCount;

  public FeedProbes(Scheduler scheduler, Operator operator, SplittableRandom random) {
    this.scheduler = scheduler;
    this.operator = operator;
    this.random = random;
  }

  /** Plans {@code count} runs, each of which takes about {@code period} on average. */
  public void planRuns(int count, Duration period) {
    var delay = new Latency(0, period.toNanos() / 5);
    for (int index = 0; index < count; index++) {
      String runId = PREFIX + runIds.size();
      runIds.add(runId);
      submitCommands(runId, listCommands(), delay);
    }
  }

  public boolean areFinished() {
    return finishedCount == runIds.size();
  }

  private List<Command.Builder> listCommands() {
    List<Command.Builder> commands = new ArrayList<>();
    commands.add(
        Command.newBuilder()
            .setStart(StartRun.newBuilder().setWorkflow(PREFIX + "workflow").addAllLabels(LABELS)));
    commands.add(
        Command.newBuilder().setSend(SendEvent.newBuilder().setName("unread").setReferenceId("r")));
    for (Command.Builder operation :
        List.of(
            Command.newBuilder()
                .setSetTimeoutHold(SetTimeoutHold.newBuilder().setHeld(true).setRequestToken(1)),
            Command.newBuilder().setSetTimeoutHold(SetTimeoutHold.newBuilder().setRequestToken(2)),
            Command.newBuilder().setCancel(CancelRun.getDefaultInstance()),
            Command.newBuilder().setTerminate(TerminateRun.getDefaultInstance()),
            Command.newBuilder()
                .setAcknowledgeDeadLetter(AcknowledgeDeadLetter.newBuilder().setSequence(1)))) {
      commands.addAll(List.of(operation, operation));
    }
    return commands;
  }

  private void submitCommands(String runId, List<Command.Builder> commands, Latency delay) {
    if (commands.isEmpty()) {
      finishedCount++;
      return;
    }
    Command command = commands.getFirst().setRunId(runId).build();
    scheduler.schedule(
        delay.draw(random),
        () ->
            operator.submitCommand(
                command, _ -> submitCommands(runId, commands.subList(1, commands.size()), delay)));
  }

  /** Checks that {@code changes} has exactly the changes of each probe, in their order. */
  public void checkChanges(List<Change> changes) {
    for (String runId : runIds) {
      List<String> actual =
          changes.stream()
              .filter(
                  change ->
                      change.getRunId().equals(runId) && change.getLabelsList().equals(LABELS))
              .map(
                  change ->
                      change.getAction().isEmpty()
                          ? change.getType().name().replace("CHANGE_TYPE_", "")
                          : change.getAction())
              .toList();
      if (!actual.equals(EXPECTED_CHANGES)) {
        throw new Violation("feed", runId + " has the changes " + actual);
      }
    }
  }
}
