package dev.mailrun.bench;

import java.io.PrintWriter;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;

/** Prints how far a long phase has come, at most once a second. It is thread-safe. */
final class Progress implements IntConsumer {
  private static final long INTERVAL_NANOS = 1_000_000_000;

  private final PrintWriter output;
  private final String activity;
  private final int total;
  private final AtomicLong lastLineNanos = new AtomicLong(System.nanoTime());

  Progress(PrintWriter output, String activity, int total) {
    this.output = output;
    this.activity = activity;
    this.total = total;
    output.println(activity + ": " + total);
  }

  @Override
  public void accept(int count) {
    long lastNanos = lastLineNanos.get();
    long nowNanos = System.nanoTime();
    if (nowNanos - lastNanos >= INTERVAL_NANOS
        && lastLineNanos.compareAndSet(lastNanos, nowNanos)) {
      output.println(activity + ": " + count + " of " + total);
    }
  }
}
