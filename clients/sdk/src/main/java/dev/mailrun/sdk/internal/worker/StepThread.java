package dev.mailrun.sdk.internal.worker;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * A platform thread of a {@link HandlerThreadPool}, whose priority falls with the number of steps
 * in progress in this process.
 *
 * <p>A step that blocks does not show how much it will compute afterwards, so thousands may need
 * the processors at once. The event loop, which sends the heartbeats, would then wait for a time
 * slice of each. By that time no thread gets enough CPU to intervene. So a step that starts among n
 * others takes a weight in proportion to 1/n squared. See journal/worker-cpu.md.
 */
final class StepThread extends Thread {
  /** With time slices of 4 ms, this many threads delay the event loop by 64 ms. */
  static final int MAX_FULL_PRIORITY_STEPS = 16 * Runtime.getRuntime().availableProcessors();

  /** Linux divides the weight of a thread by this for each increment of its nice value. */
  private static final double WEIGHT_FACTOR = 1.25;

  private static final int MAX_NICE_INCREMENT = 19;
  private static final AtomicInteger STEP_COUNT = new AtomicInteger();

  /** What has been added to the nice value of the process. */
  private int niceIncrement;

  private boolean isInStep;

  StepThread(String name, Runnable body) {
    super(null, body, name, 0, /* inheritInheritableThreadLocals= */ false);
    setDaemon(true);
    niceIncrement = currentThread() instanceof StepThread parent ? parent.niceIncrement : 0;
  }

  /** Is called before a step on the current thread, which may be any. */
  static void beginStep() {
    if (currentThread() instanceof StepThread thread && !thread.isInStep) {
      thread.isInStep = true;
      int increment = computeNiceIncrement(STEP_COUNT.incrementAndGet());
      if (increment > thread.niceIncrement
          && NiceValues.tryAddToCurrentThread(increment - thread.niceIncrement)) {
        thread.niceIncrement = increment;
      }
    }
  }

  /** Ends the step of the current thread, if it has one. */
  static void endStep() {
    if (currentThread() instanceof StepThread thread && thread.isInStep) {
      thread.isInStep = false;
      STEP_COUNT.decrementAndGet();
    }
  }

  /**
   * Returns whether the current thread has a lower priority than twice the steps would need. Only a
   * privileged process can raise it again, so a new thread must replace this one.
   */
  static boolean isPriorityTooLow() {
    return currentThread() instanceof StepThread thread
        && thread.niceIncrement > computeNiceIncrement(2 * STEP_COUNT.get());
  }

  static int computeNiceIncrement(int stepCount) {
    if (stepCount <= MAX_FULL_PRIORITY_STEPS) {
      return 0;
    }
    double excessFactor = (double) stepCount / MAX_FULL_PRIORITY_STEPS;
    return Math.min(
        MAX_NICE_INCREMENT, (int) Math.ceil(2 * Math.log(excessFactor) / Math.log(WEIGHT_FACTOR)));
  }
}
