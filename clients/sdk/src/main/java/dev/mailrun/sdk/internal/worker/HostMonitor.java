package dev.mailrun.sdk.internal.worker;

import dev.mailrun.sdk.internal.foreign.ForeignHandler;
import dev.mailrun.sdk.internal.foreign.ForeignHost;
import dev.mailrun.transport.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a {@link ForeignHost} can start handlers. It cannot while one of its threads holds
 * an interpreter's lock. Handlers therefore start only after the answer to a ping, and until then
 * their tasks are queued, and can go to another worker. The class is confined to the loop.
 */
final class HostMonitor {
  private final EventLoop loop;
  private final ForeignHost host;
  private final Runnable onAnswer;
  private final int maxReleasedCount;

  /** The latest tasks that were released during a stall. */
  private final SequencedSet<RunPosition> releasedTasks = new LinkedHashSet<>();

  /**
   * Those of {@link #releasedTasks} that have come back, since no other worker could execute them.
   */
  private final Set<ActiveTask> returnedTasks = new HashSet<>();

  private OptionalLong pingNanos = OptionalLong.empty();
  private boolean isStalled;

  private HostMonitor(EventLoop loop, ForeignHost host, int maxReleasedCount, Runnable onAnswer) {
    this.maxReleasedCount = maxReleasedCount;
    this.loop = loop;
    this.host = host;
    this.onAnswer = onAnswer;
  }

  /** Returns null if the handlers of {@code workflows} have no host that answers pings. */
  static @Nullable HostMonitor create(
      EventLoop loop, List<HostedWorkflow> workflows, int maxReleasedCount, Runnable onAnswer) {
    for (HostedWorkflow workflow : workflows) {
      if (workflow.definition.handler() instanceof ForeignHandler<?, ?> handler
          && handler.host() != null) {
        return new HostMonitor(loop, handler.host(), maxReleasedCount, onAnswer);
      }
    }
    return null;
  }

  /** Pings the host, unless a ping is unanswered. */
  void requestAnswer() {
    if (pingNanos.isEmpty()) {
      pingNanos = OptionalLong.of(loop.getNanoTime());
      host.ping(() -> loop.execute(this::handleAnswer));
    }
  }

  private void handleAnswer() {
    pingNanos = OptionalLong.empty();
    isStalled = false;
    onAnswer.run();
  }

  /** A stall lasts from the queue timeout of a ping until its answer. */
  void onTick() {
    requestAnswer();
    isStalled = loop.getNanoTime() - pingNanos.getAsLong() > HandlerScheduler.QUEUE_TIMEOUT_NANOS;
  }

  boolean isStalled() {
    return isStalled;
  }

  /** A task that has come back stays. Otherwise a host that stalls repeatedly would start none. */
  boolean mustRelease(ActiveTask task) {
    return isStalled && !returnedTasks.contains(task);
  }

  void onTaskAdded(ActiveTask task) {
    if (releasedTasks.remove(new RunPosition(task))) {
      returnedTasks.add(task);
    }
  }

  void onTaskEnded(ActiveTask task) {
    if (!returnedTasks.remove(task) && isStalled) {
      releasedTasks.add(new RunPosition(task));
      if (releasedTasks.size() > maxReleasedCount) {
        releasedTasks.removeFirst();
      }
    }
  }
}
