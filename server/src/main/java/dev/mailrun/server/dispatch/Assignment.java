package dev.mailrun.server.dispatch;

import dev.mailrun.engine.RunHandle;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskToken;

/** A task that a worker holds. It pins the run, and exists only in the leader's memory. */
final class Assignment {
  final PartitionDispatcher dispatcher;
  final WorkerPool pool;
  final WorkerSession worker;
  final RunHandle run;
  final TaskToken token;
  final boolean isolated;
  private final long instanceId;
  private final int generation;

  /** The history length after the last applied commit. */
  int position;

  int commandsInFlight;
  boolean executingAlone;

  /** The worker has submitted a command for the task. */
  boolean answered;

  /** The worker can no longer commit. The run is free once no command is in flight. */
  boolean revoked;

  Assignment(
      PartitionDispatcher dispatcher,
      WorkerPool pool,
      WorkerSession worker,
      RunHandle run,
      Task task) {
    this.dispatcher = dispatcher;
    this.pool = pool;
    this.worker = worker;
    this.run = run;
    this.token = task.getToken();
    this.isolated = task.getIsolated();
    this.instanceId = task.getInstanceId();
    this.generation = task.getGeneration();
    this.position = task.getHistoryLength();
  }

  Command createCrashReport() {
    return Command.newBuilder()
        .setRunId(run.getRunId())
        .setFailTask(
            FailTask.newBuilder()
                .setInstanceId(instanceId)
                .setGeneration(generation)
                .setPosition(position)
                .setCause(
                    Failure.newBuilder()
                        .setType("WorkerCrash")
                        .setMessage("The worker died while it executed only this run")))
        .build();
  }
}
