package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.sdk.internal.foreign.ForeignStep;
import dev.mailrun.sdk.workflow.Step;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Paces the steps with one name, which need memory for their results, and CPU after they have
 * blocked. Neither can be refused once they run.
 *
 * <p>A step starts only if its expected result fits in the {@link ResultBudget}, or if no other
 * runs. Steps start freely while their expected CPU time fits in one second of all cores. Beyond
 * that, as many start each second as fit, so steps of similar duration also end at that rate. Until
 * the first result, the largest is expected, and {@link #INITIAL_CPU_NANOS}. A parallel group
 * counts as one step, which has the first one's name and all of the results.
 *
 * <p>A higher CPU time applies only while measured steps keep ending, because the running ones may
 * only block. If they compute instead, their pool reports an overload, which suspends paced starts.
 */
final class StepPacer {
  private static final long PERIOD_NANOS = SECONDS.toNanos(1);

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /** The pool bounds longer computations, and they must not dominate the average. */
  private static final long MAX_CPU_SAMPLE_NANOS =
      PERIOD_NANOS * CORE_COUNT / HandlerThreadPool.MAX_COMPUTING_JOBS;

  /** See journal/worker-cpu.md. */
  private static final long INITIAL_CPU_NANOS = MILLISECONDS.toNanos(25);

  /** However many handlers a worker has, the assumed CPU time delays the last by at most this. */
  private static final long MAX_RAMP_NANOS = SECONDS.toNanos(60);

  private static final int CPU_DECAY_DIVISOR = 32;

  /** The pacer that measures the step in progress on a handler's thread. */
  private static final ThreadLocal<StepPacer> MEASURING_PACER = new ThreadLocal<>();

  private final ResultBudget resultBudget;
  private final BooleanSupplier isExecutorStalled;
  private final BooleanSupplier isOverloaded;

  /** Decaying averages of the CPU time on the handler's thread, and on that of an attempt. */
  private final AtomicLong handlerCpuNanos = new AtomicLong();

  private final AtomicLong attemptCpuNanos = new AtomicLong();

  /** What remains of {@link #INITIAL_CPU_NANOS} in the average. */
  private final AtomicLong assumedCpuNanos = new AtomicLong();

  private final AtomicInteger runningCount = new AtomicInteger();
  private final ResultSize resultSize = new ResultSize();
  private final LongSupplier reservation;
  private volatile boolean isSizeKnown;

  /** The most steps of one group whose results may be large. It applies until the first result. */
  private final AtomicLong unknownResultCount = new AtomicLong();

  private final AtomicBoolean hasNewCpuSample = new AtomicBoolean();
  private long cpuEstimateExpiryNanos = Long.MIN_VALUE;
  private long lastPacedStartNanos = Long.MIN_VALUE;

  /**
   * {@code isStepPoolStalled} tells whether a step with a timeout would find no thread, and {@code
   * isOverloaded} whether too many steps compute after they have blocked.
   */
  StepPacer(
      Step<?> step,
      ResultBudget resultBudget,
      int handlerCount,
      BooleanSupplier isStepPoolStalled,
      BooleanSupplier isOverloaded) {
    this.isOverloaded = isOverloaded;
    this.resultBudget = resultBudget;
    if (readCpuNanos() >= 0) {
      assumedCpuNanos.set(Math.min(INITIAL_CPU_NANOS, MAX_RAMP_NANOS * CORE_COUNT / handlerCount));
    }
    this.isExecutorStalled =
        step.options().attemptTimeout() == null ? () -> false : isStepPoolStalled;
    recordGroup(List.of(step));
    this.reservation = () -> runningCount.get() * getExpectedBytes();
    resultBudget.addReservation(reservation);
  }

  /** Call it before {@code group} asks to start. Any thread may call it. */
  void recordGroup(List<Step<?>> group) {
    if (!isSizeKnown) {
      long count = group.stream().filter(step -> !hasScalarResult(step)).count();
      unknownResultCount.accumulateAndGet(count, Math::max);
    }
  }

  private static boolean hasScalarResult(Step<?> step) {
    return step.function() instanceof ForeignStep foreign
        ? foreign.hasScalarResult()
        : step.resultType().getType() instanceof Class<?> type
            && (type.isEnum() || MethodType.methodType(type).unwrap().returnType().isPrimitive());
  }

  /** Counts a step as running, if its result and its CPU time fit. Any thread may call it. */
  boolean tryStart() {
    return tryAddStep(/* isPaced= */ false);
  }

  private boolean tryAddStep(boolean isPaced) {
    int count = runningCount.getAndIncrement();
    long expectedBytes = getExpectedBytes();
    if ((isPaced || count * getCpuIntervalNanos() < PERIOD_NANOS)
        && (expectedBytes == 0
            || count == 0
            || resultBudget.isWithinShare(reservation, (count + 1) * expectedBytes))
        && !isExecutorStalled.getAsBoolean()) {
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
    if (hasNewCpuSample.getAndSet(false)) {
      cpuEstimateExpiryNanos = nowNanos + PERIOD_NANOS;
    }
    long intervalNanos =
        nowNanos < cpuEstimateExpiryNanos
            ? getCpuIntervalNanos()
            : Math.min(getCpuIntervalNanos(), INITIAL_CPU_NANOS / CORE_COUNT);
    if (lastPacedStartNanos < nowNanos - intervalNanos - PERIOD_NANOS) {
      lastPacedStartNanos = nowNanos;
    }
    if (nowNanos - lastPacedStartNanos < intervalNanos
        || isOverloaded.getAsBoolean()
        || !tryAddStep(/* isPaced= */ true)) {
      return false;
    }
    lastPacedStartNanos += intervalNanos;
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

  /**
   * Returns the argument for {@link #endMeasurement}, or -1. A step is measured only among more
   * running ones than may compute at once, so that quick steps make no system call.
   */
  long beginMeasurement() {
    long cpuNanos = runningCount.get() > HandlerThreadPool.MAX_COMPUTING_JOBS ? readCpuNanos() : -1;
    if (cpuNanos >= 0) {
      MEASURING_PACER.set(this);
    }
    return cpuNanos;
  }

  /** Returns -1 outside a pool, as in the simulator, whose results must not depend on CPU time. */
  private static long readCpuNanos() {
    return Thread.currentThread() instanceof StepThread ? ThreadStates.getCurrentCpuNanos() : -1;
  }

  /** Does nothing unless the caller's thread has begun a measurement. */
  void endMeasurement(long startCpuNanos) {
    if (MEASURING_PACER.get() == this) {
      MEASURING_PACER.remove();
      recordCpuNanos(ThreadStates.getCurrentCpuNanos() - startCpuNanos);
    }
  }

  void recordCpuNanos(long cpuNanos) {
    addSample(handlerCpuNanos, cpuNanos);
    addSample(assumedCpuNanos, 0);
    hasNewCpuSample.set(true);
  }

  /** Includes an attempt that executes on another thread in the caller's measurement, if any. */
  static Runnable meterAttempt(Runnable attempt) {
    StepPacer pacer = MEASURING_PACER.get();
    if (pacer == null) {
      return attempt;
    }
    return () -> {
      long startCpuNanos = ThreadStates.getCurrentCpuNanos();
      attempt.run();
      addSample(pacer.attemptCpuNanos, ThreadStates.getCurrentCpuNanos() - startCpuNanos);
    };
  }

  private static void addSample(AtomicLong average, long cpuNanos) {
    long sampleNanos = Math.min(cpuNanos, MAX_CPU_SAMPLE_NANOS);
    average.updateAndGet(nanos -> nanos + (sampleNanos - nanos) / CPU_DECAY_DIVISOR);
  }

  private long getCpuIntervalNanos() {
    return (getMeasuredCpuNanos() + assumedCpuNanos.get()) / CORE_COUNT;
  }

  private long getMeasuredCpuNanos() {
    return Math.max(handlerCpuNanos.get(), attemptCpuNanos.get());
  }

  private long getExpectedBytes() {
    return isSizeKnown
        ? resultSize.getLargeBytes()
        : unknownResultCount.get() * Limits.MAX_PAYLOAD_BYTES;
  }
}
