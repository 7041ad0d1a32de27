package dev.mailrun.sdk.internal.worker;

import dev.mailrun.protocol.Command;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** A registered workflow, the executor of its handlers, and the size of its recent results. */
final class HostedWorkflow {
  /** Smaller results are bounded by the number of tasks. */
  private static final long MIN_LARGE_RESULT_BYTES = 16 << 10;

  private static final int DECAY_DIVISOR = 256;

  final WorkflowDefinition<?> definition;
  final HandlerEnvironment environment;
  final Executor handlerExecutor;
  private final AtomicLong recentResultBytes = new AtomicLong();

  HostedWorkflow(
      WorkflowDefinition<?> definition, HandlerEnvironment environment, Executor handlerExecutor) {
    this.definition = definition;
    this.environment = environment;
    this.handlerExecutor = handlerExecutor;
  }

  /** Returns a decaying maximum of the sizes of decisions, or 0 while that is small. */
  long getLargeResultBytes() {
    long sizeBytes = recentResultBytes.get();
    return sizeBytes < MIN_LARGE_RESULT_BYTES ? 0 : sizeBytes;
  }

  /** Counts the commands of one decision. Any thread may call it. */
  void recordResults(List<Command> commands) {
    long sizeBytes = 0;
    for (Command command : commands) {
      sizeBytes += command.getSerializedSize();
    }
    if (sizeBytes >= MIN_LARGE_RESULT_BYTES || getLargeResultBytes() > 0) {
      recentResultBytes.accumulateAndGet(
          sizeBytes, (recent, size) -> Math.max(size, recent - recent / DECAY_DIVISOR));
    }
  }
}
