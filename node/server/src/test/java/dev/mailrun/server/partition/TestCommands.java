package dev.mailrun.server.partition;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.WaitEntry;

/** The commands of a workflow that waits for one event and completes. */
public final class TestCommands {
  public static final String WORKFLOW = "test";
  private static final String EVENT_NAME = "payment";

  private TestCommands() {}

  public static Command createStart(String runId) {
    return Command.newBuilder()
        .setRunId(runId)
        .setStart(StartRun.newBuilder().setWorkflow(WORKFLOW))
        .build();
  }

  public static Command createSend(String runId) {
    return Command.newBuilder()
        .setRunId(runId)
        .setSend(SendEvent.newBuilder().setName(EVENT_NAME).setReferenceId("reference"))
        .build();
  }

  public static Request createWait(Task task, long deadline) {
    return createWait(task, WaitEntry.newBuilder().setDeadline(deadline));
  }

  static Request createWait(Task task, WaitEntry.Builder wait) {
    wait.addNames(EVENT_NAME);
    return createCommit(
        task, CommitTask.newBuilder().addEntries(HistoryEntry.newBuilder().setWait(wait)));
  }

  public static Request createCompletion(Task task) {
    return createCommit(task, CommitTask.newBuilder().setComplete(Payload.getDefaultInstance()));
  }

  public static Request createCommit(Task task, CommitTask.Builder commit) {
    commit.setInstanceId(task.getInstanceId()).setPosition(task.getHistoryLength());
    return Request.newBuilder()
        .setTaskToken(task.getToken())
        .setCommand(Command.newBuilder().setRunId(task.getRunId()).setCommit(commit))
        .build();
  }
}
