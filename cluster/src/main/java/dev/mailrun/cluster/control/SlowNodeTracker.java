package dev.mailrun.cluster.control;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds the nodes that commit much more slowly than the median node, and gives each a penalty that
 * moves leaderships away from it. One slow machine among twelve otherwise sets every latency
 * percentile above the 92nd. The penalty rises within seconds and falls over minutes, because a
 * relieved node looks healthy. See journal/fleet-load.md.
 */
final class SlowNodeTracker {
  static final int WINDOW_TICKS = 8;
  static final int RECOVERY_TICKS = 300;

  /** A node is slow if this many of its last {@link #WINDOW_TICKS} samples are. */
  private static final int MIN_SLOW_SAMPLES = 6;

  private static final long MIN_SLOW_LATENCY_MICROS = 20_000;
  private static final double MIN_RATIO_TO_MEDIAN = 3;

  private final Map<Integer, History> historiesByNodeId = new HashMap<>();

  /**
   * Takes one sample.
   *
   * @param latenciesMicros the commit latency of each node that has one, by node ID
   */
  void tick(Map<Integer, Long> latenciesMicros) {
    long[] sorted = latenciesMicros.values().stream().mapToLong(Long::longValue).sorted().toArray();
    long median = sorted.length == 0 ? 0 : sorted[sorted.length / 2];
    double threshold = Math.max(MIN_SLOW_LATENCY_MICROS, MIN_RATIO_TO_MEDIAN * (double) median);
    latenciesMicros
        .keySet()
        .forEach(id -> historiesByNodeId.computeIfAbsent(id, _ -> new History()));
    historiesByNodeId.forEach(
        (nodeId, history) ->
            history.addSample(latenciesMicros.getOrDefault(nodeId, 0L) > threshold));
    historiesByNodeId
        .values()
        .removeIf(history -> history.penalty == 0 && history.slowSamples == 0);
  }

  /**
   * Returns, by node ID, how many partitions a node counts as leading beyond those that it does.
   */
  Map<Integer, Integer> indexLeaderPenalties() {
    Map<Integer, Integer> penalties = new HashMap<>();
    historiesByNodeId.forEach((nodeId, history) -> penalties.put(nodeId, history.penalty));
    return penalties;
  }

  private static final class History {
    /** The balancer ignores a difference of one partition. */
    private static final int MIN_PENALTY = 2;

    private static final int MAX_PENALTY = 8;

    /** One bit for each recent tick. */
    int slowSamples;

    int penalty;
    private int ticksSinceChange;

    void addSample(boolean slow) {
      slowSamples = ((slowSamples << 1) | (slow ? 1 : 0)) & ((1 << WINDOW_TICKS) - 1);
      ticksSinceChange++;
      if (Integer.bitCount(slowSamples) >= MIN_SLOW_SAMPLES
          && (penalty == 0 || ticksSinceChange >= WINDOW_TICKS)) {
        penalty = Math.clamp(penalty + 1L, MIN_PENALTY, MAX_PENALTY);
        ticksSinceChange = 0;
      } else if (penalty > 0 && ticksSinceChange >= RECOVERY_TICKS) {
        penalty--;
        ticksSinceChange = 0;
      }
    }
  }
}
