package dev.mailrun.server.limit;

import dev.mailrun.server.limit.PermitClient.Window;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The unused permits of rate limits that a node's ended leaderships have left. A permit is only a
 * period on the node's clock, so a queue of the next leadership, as after a split, can use it.
 */
public final class SparePermits {
  private final Map<String, List<Window>> windowsByQueueName = new HashMap<>();

  /** Replaces the permits of {@code queueName}, and drops those of all queues that have expired. */
  void putWindows(String queueName, Collection<Window> windows, long nowNanos) {
    if (!windows.isEmpty()) {
      windowsByQueueName.values().removeIf(kept -> kept.getLast().expiryNanos() - nowNanos < 0);
      windowsByQueueName.put(queueName, List.copyOf(windows));
    }
  }

  /** Returns each permit at most once. */
  List<Window> takeWindows(String queueName, long nowNanos) {
    return Objects.requireNonNullElse(windowsByQueueName.remove(queueName), List.<Window>of())
        .stream()
        .filter(window -> window.expiryNanos() - nowNanos > 0)
        .toList();
  }
}
