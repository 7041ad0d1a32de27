package dev.mailrun.server.dispatch;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.WorkerHello;
import java.util.ArrayList;
import java.util.List;

/** The commands with which a leader fails a task in place of its worker. */
final class FailureCommands {
  private static final Failure WORKER_CRASH =
      Failure.newBuilder()
          .setType("WorkerCrash")
          .setMessage(
              "Several workers in a row were lost while they executed this run. If it is parked, it is retried at doubling intervals, and at once after a resume or a deploy")
          .build();

  private FailureCommands() {}

  static Command createCrashReport(RunHandle run, WorkerHello worker) {
    FailTask.Builder failure =
        run.createTaskFailure().setStepStarted(true).setCrashedBuildId(worker.getBuildId());
    return createFailure(run, failure, WORKER_CRASH);
  }

  /**
   * Returns the commands that park a run in place of a command of its worker. They first record its
   * step results if those are valid, so that a retry does not repeat the steps.
   */
  static List<Command> createRefusalReport(
      Assignment assignment, Command refused, String type, String message) {
    RunHandle run = assignment.getRun();
    FailTask.Builder failure = run.createTaskFailure().setPark(true);
    List<HistoryEntry> entries = refused.getCommit().getEntriesList();
    int keptCount = entries.size();
    while (keptCount > 0 && !entries.get(keptCount - 1).hasStep()) {
      keptCount--;
    }
    var steps =
        CommitTask.newBuilder()
            .setInstanceId(failure.getInstanceId())
            .setGeneration(failure.getGeneration())
            .setPosition(failure.getPosition())
            .setKeySchemeValue(refused.getCommit().getKeySchemeValue())
            .addAllEntries(entries.subList(0, keptCount));
    if (refused.getCommit().hasCodec()) {
      steps.setCodec(refused.getCommit().getCodec());
    }
    Command commit = Command.newBuilder().setRunId(run.getRunId()).setCommit(steps).build();
    List<Command> commands = new ArrayList<>(2);
    if (keptCount > 0 && assignment.worker.link.validateCommand(commit) == null) {
      commands.add(commit);
      failure.setPosition(failure.getPosition() + keptCount);
    } else {
      failure.setStepStarted(keptCount > 0);
    }
    commands.add(
        createFailure(
            run, failure, Failure.newBuilder().setType(type).setMessage(message).build()));
    return commands;
  }

  /** Names the build in a failure that each of its tasks reaches before it starts a step. */
  static Command addDecodeFailureBuild(Command command, WorkerHello worker) {
    FailTask failure = command.getFailTask();
    if (!failure.getDecodingFailed() || failure.getStepStarted()) {
      return command;
    }
    Command.Builder changed = command.toBuilder();
    changed
        .getFailTaskBuilder()
        .getDecodeFailureBuildBuilder()
        .setBuildId(worker.getBuildId())
        .setProtocolVersion(worker.getProtocolVersion());
    return changed.build();
  }

  private static Command createFailure(RunHandle run, FailTask.Builder failure, Failure cause) {
    failure.setCause(cause);
    return Command.newBuilder().setRunId(run.getRunId()).setFailTask(failure).build();
  }
}
