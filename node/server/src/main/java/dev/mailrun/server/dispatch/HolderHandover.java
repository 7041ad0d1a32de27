package dev.mailrun.server.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.transport.EventLoop;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;

/**
 * Tells the successor of a leadership which holders of its tasks are still attached to this node.
 * The successor's {@link ReclaimWindow} cannot otherwise tell a dead worker from one whose
 * handshake is slow.
 */
final class HolderHandover {
  /** How long a report extends the window. */
  static final long REPORT_LIFETIME_MILLIS = 500;

  /** With the last report's lifetime, it leaves a second of the 5 s that a handler may be late. */
  private static final long MAX_DURATION_MILLIS = 3_500;

  private static final long REPORT_INTERVAL_MILLIS = 250;

  private final EventLoop loop;
  private final IntSupplier successorIds;
  private final List<WorkerSession> holders;
  private final BiConsumer<Integer, List<WorkerSession>> reporter;
  private final long endNanos;

  /**
   * {@code successorIds} returns 0 unless another node leads. {@code reporter} gets that node and
   * the attached holders.
   */
  HolderHandover(
      EventLoop loop,
      IntSupplier successorIds,
      List<WorkerSession> holders,
      BiConsumer<Integer, List<WorkerSession>> reporter) {
    this.loop = loop;
    this.successorIds = successorIds;
    this.holders = holders;
    this.reporter = reporter;
    endNanos = loop.getNanoTime() + MILLISECONDS.toNanos(MAX_DURATION_MILLIS);
  }

  void scheduleReport() {
    loop.schedule(MILLISECONDS.toNanos(REPORT_INTERVAL_MILLIS), this::reportHolders);
  }

  private void reportHolders() {
    List<WorkerSession> attached = holders.stream().filter(WorkerSession::isAttached).toList();
    if (attached.isEmpty() || loop.getNanoTime() - endNanos > 0) {
      return;
    }
    int successorId = successorIds.getAsInt();
    if (successorId != 0) {
      reporter.accept(successorId, attached);
    }
    scheduleReport();
  }
}
