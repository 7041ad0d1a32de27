package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.sdk.workflow.Step;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Paces the steps with one name, whose results need memory that cannot be refused once they run.
 *
 * <p>Steps start freely while their expected results fit in {@code maxBytes}. Beyond that, results
 * of {@code maxBytes} start each second, so steps of similar duration also end at that rate. Until
 * the first result, the largest is expected. A parallel group counts as its first step.
 */
final class StepPacer {
  private static final long PERIOD_NANOS = SECONDS.toNanos(1);

  private final long maxBytes;
  private final AtomicInteger runningCount = new AtomicInteger();
  private final ResultSize resultSize = new ResultSize();
  private volatile boolean isSizeKnown;
  private long lastPacedStartNanos = Long.MIN_VALUE;

  StepPacer(Step<?> step, long maxBytes) {
    this.maxBytes = maxBytes;
    this.isSizeKnown =
        step.resultType().getType() instanceof Class<?> type
            && MethodType.methodType(type).unwrap().returnType().isPrimitive();
  }

  /** Counts a step as running, if its result fits. Any thread may call it. */
  boolean tryStart() {
    if (runningCount.getAndIncrement() * getExpectedBytes() < maxBytes) {
      return true;
    }
    runningCount.decrementAndGet();
    return false;
  }

  /** Like {@link #tryStart}, but also succeeds at the paced rate. Only the loop calls it. */
  boolean tryStartAt(long nowNanos) {
    if (tryStart()) {
      return true;
    }
    long intervalNanos = PERIOD_NANOS * getExpectedBytes() / maxBytes;
    if (lastPacedStartNanos < nowNanos - intervalNanos - PERIOD_NANOS) {
      lastPacedStartNanos = nowNanos;
    }
    if (nowNanos - lastPacedStartNanos < intervalNanos) {
      return false;
    }
    lastPacedStartNanos += intervalNanos;
    runningCount.incrementAndGet();
    return true;
  }

  /** Ends a running step, whose result is among those in {@code commands} if it has one. */
  void finish(List<Command> commands) {
    long sizeBytes = 0;
    boolean hasResult = false;
    for (Command command : commands) {
      for (int index = 0; index < command.getCommit().getEntriesCount(); index++) {
        StepEntry entry = command.getCommit().getEntries(index).getStep();
        sizeBytes += entry.getResult().getData().size();
        hasResult |= entry.hasResult();
      }
    }
    if (hasResult) {
      resultSize.recordBytes(sizeBytes);
      isSizeKnown = true;
    }
    runningCount.decrementAndGet();
  }

  private long getExpectedBytes() {
    return isSizeKnown ? resultSize.getLargeBytes() : Limits.MAX_PAYLOAD_BYTES;
  }
}
