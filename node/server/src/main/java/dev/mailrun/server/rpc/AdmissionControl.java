package dev.mailrun.server.rpc;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.server.environment.NodeLimits;
import dev.mailrun.server.partition.NodeResults;
import dev.mailrun.server.partition.PartitionContext;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler.Phase;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the client requests that a node holds, and so its memory and its queueing delay. Commits,
 * timeouts and purges do not pass through it: they drain the system, and have bounds of their own.
 */
public final class AdmissionControl {
  private static final long MAX_COMMAND_BYTES = 32 << 20;

  private final NodeLimits limits;
  private final CommandLimit commandLimit;
  private int commandCount;
  private long commandBytes;
  private int readCount;
  private int waitingReadCount;

  public AdmissionControl(PartitionContext context) {
    EventLoop loop = context.loop();
    limits = context.limits();
    commandLimit = new CommandLimit(limits.maxCommandCount(), loop.getNanoTime());
    context.turns().addStage(Phase.SEND, () -> commandLimit.recordTurn(loop.getNanoTime()));
    context
        .metrics()
        .addGauge("mailrun.admission.limit", "Commands admitted at once", commandLimit::getLimit);
    context
        .metrics()
        .addGauge(
            "mailrun.requests.admitted",
            "Unanswered commands and queries, without long polls",
            () -> commandCount + readCount);
    context
        .metrics()
        .addGauge(
            "mailrun.long.polls",
            "Queries that wait for a reply or for a run to close",
            () -> waitingReadCount);
  }

  /** Returns the refusal, or null if the caller must later call {@link #releaseCommand}. */
  @Nullable CommandResult admitCommand(Command command) {
    if (!commandLimit.admitCommand(commandCount) || commandBytes >= MAX_COMMAND_BYTES) {
      return NodeResults.OVERLOADED;
    }
    commandCount++;
    commandBytes += command.getSerializedSize();
    return null;
  }

  void releaseCommand(int sizeBytes) {
    commandLimit.recordAnswer();
    commandCount--;
    commandBytes -= sizeBytes;
  }

  /** Returns true if the caller may proceed, and must later call {@link #releaseRead}. */
  boolean admitRead(boolean isLongPoll) {
    if (isLongPoll
        ? waitingReadCount >= limits.maxLongPollCount()
        : readCount >= limits.maxQueryCount()) {
      return false;
    }
    countRead(isLongPoll, 1);
    return true;
  }

  void releaseRead(boolean isLongPoll) {
    countRead(isLongPoll, -1);
  }

  private void countRead(boolean isLongPoll, int change) {
    if (isLongPoll) {
      waitingReadCount += change;
    } else {
      readCount += change;
    }
  }
}
