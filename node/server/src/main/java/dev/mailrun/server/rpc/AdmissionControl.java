package dev.mailrun.server.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.SizeClasses;
import dev.mailrun.server.dispatch.Dispatcher;
import dev.mailrun.server.environment.NodeLimits;
import dev.mailrun.server.partition.NodeResults;
import dev.mailrun.server.partition.PartitionContext;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler.Phase;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the client requests that a node holds, and so its memory and its queueing delay. Commits,
 * timeouts and purges do not pass through it: they drain the system, and have bounds of their own.
 *
 * <p>Commands are admitted in the order of arrival up to a limit, which one connection can fill.
 * Beyond it there is a reserve, of which each connection that has lately sent a command gets an
 * equal share. So no connection starves, whatever the order in which their frames are read. A
 * command that is in doubt may use all of the reserve, because its sender cannot take a refusal as
 * the answer. See journal/zone-return.md.
 *
 * <p>Each {@linkplain SizeClasses size class} also has some bytes that no other can take, so large
 * commands cause no refusals of small ones.
 */
public final class AdmissionControl {
  private static final long SHARED_BYTES = 24 << 20;
  private static final long RESERVED_BYTES = 8 << 20;
  private static final long CLASS_RESERVED_BYTES = RESERVED_BYTES / SizeClasses.COUNT;

  /** A connection is active for one to two periods, which exceeds a client's longest backoff. */
  private static final long ACTIVITY_PERIOD_NANOS = MILLISECONDS.toNanos(500);

  private final NodeLimits limits;
  private final CommandLimit commandLimit;
  private final ProposalWindow proposalWindow;
  private final long[] bytesBySizeClass = new long[SizeClasses.COUNT];
  private LongSupplier getPropagationNanos = () -> 0;
  private int commandCount;
  private long commandBytes;
  private int readCount;
  private int waitingReadCount;
  private long period;
  private long periodStartNanos;
  private int activeCount;
  private int previousActiveCount;

  public AdmissionControl(PartitionContext context, Dispatcher dispatcher) {
    EventLoop loop = context.loop();
    limits = context.limits();
    commandLimit =
        new CommandLimit(
            limits.maxCommandCount(),
            dispatcher::countBlockedRuns,
            dispatcher::isHoldingTasks,
            loop.getNanoTime());
    proposalWindow = new ProposalWindow(loop, () -> getPropagationNanos.getAsLong());
    periodStartNanos = loop.getNanoTime();
    context.turns().addStage(Phase.SEND, () -> recordTurn(loop.getNanoTime()));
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

  /** Sets the source of the propagation delay that a commit can include. */
  public void setPropagationSource(LongSupplier getPropagationNanos) {
    this.getPropagationNanos = getPropagationNanos;
    commandLimit.setPropagationSource(getPropagationNanos);
  }

  /** Returns the group through which the admitted commands of one request reach the log. */
  ProposalWindow.CommandGroup createCommandGroup(Supplier<OptionalLong> getExpiryNanos) {
    return proposalWindow.createGroup(getExpiryNanos);
  }

  private void recordTurn(long nowNanos) {
    commandLimit.recordTurn(nowNanos);
    if (nowNanos - periodStartNanos >= ACTIVITY_PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      period++;
      previousActiveCount = activeCount;
      activeCount = 0;
    }
  }

  /** Returns the refusal, or null if the caller must later call {@link #releaseCommand}. */
  @Nullable CommandResult admitCommand(
      AdmissionAccount account, Command command, boolean isInDoubt) {
    if (account.lastActivePeriod != period) {
      account.lastActivePeriod = period;
      activeCount++;
    }
    commandLimit.recordArrival(commandCount);
    int limit = commandLimit.getLimit();
    int sizeBytes = command.getSerializedSize();
    boolean hasRoomForBytes =
        hasRoom(isInDoubt ? 0 : account.commandBytes, commandBytes, SHARED_BYTES, RESERVED_BYTES)
            || bytesBySizeClass[SizeClasses.classifySize(sizeBytes)] + sizeBytes
                <= CLASS_RESERVED_BYTES;
    if (!hasRoomForBytes
        || !hasRoom(isInDoubt ? 0 : account.commandCount, commandCount, limit, limit)) {
      return NodeResults.OVERLOADED;
    }
    countCommand(account, 1, sizeBytes);
    return null;
  }

  private boolean hasRoom(long ownAmount, long totalAmount, long limit, long reserve) {
    return totalAmount < limit
        || (totalAmount < limit + reserve
            && ownAmount * Math.max(activeCount, previousActiveCount) < reserve);
  }

  void releaseCommand(AdmissionAccount account, int sizeBytes) {
    commandLimit.recordAnswer();
    countCommand(account, -1, -sizeBytes);
  }

  private void countCommand(AdmissionAccount account, int countChange, int bytesChange) {
    account.commandCount += countChange;
    account.commandBytes += bytesChange;
    commandCount += countChange;
    commandBytes += bytesChange;
    bytesBySizeClass[SizeClasses.classifySize(Math.abs(bytesChange))] += bytesChange;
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
