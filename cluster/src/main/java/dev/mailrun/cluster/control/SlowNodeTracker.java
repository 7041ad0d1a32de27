package dev.mailrun.cluster.control;

import dev.mailrun.cluster.placement.PlacementRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
  private static final Logger LOG = LoggerFactory.getLogger(SlowNodeTracker.class);

  private final Map<Integer, History> historiesByNodeId = new HashMap<>();

  /** An idle node keeps its last latency. Otherwise the only busy node would be the median. */
  private final Map<Integer, Long> lastLatenciesMicros = new HashMap<>();

  /**
   * Takes one sample.
   *
   * @param latenciesMicros the commit latency of each reporting node by ID, or 0 if it is idle
   * @param reconfiguring whether a move or split is in progress. It makes loaded nodes and cold
   *     ones slow for the moment, so only nodes that already have a penalty are judged.
   */
  void tick(Map<Integer, Long> latenciesMicros, boolean reconfiguring) {
    long median = updateMedianLatency(latenciesMicros);
    double threshold = Math.max(MIN_SLOW_LATENCY_MICROS, MIN_RATIO_TO_MEDIAN * (double) median);
    latenciesMicros
        .keySet()
        .forEach(id -> historiesByNodeId.computeIfAbsent(id, _ -> new History()));
    historiesByNodeId.forEach(
        (nodeId, history) -> {
          int previousPenalty = history.penalty;
          boolean judged = !reconfiguring || previousPenalty > 0;
          history.addSample(judged && latenciesMicros.getOrDefault(nodeId, 0L) > threshold);
          if (history.penalty != previousPenalty) {
            LOG.info("Node {} has leader penalty {} for slow commits", nodeId, history.penalty);
          }
        });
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

  private long updateMedianLatency(Map<Integer, Long> latenciesMicros) {
    lastLatenciesMicros.keySet().retainAll(latenciesMicros.keySet());
    latenciesMicros.forEach(
        (nodeId, latency) -> {
          if (latency > 0) {
            lastLatenciesMicros.put(nodeId, latency);
          }
        });
    List<Long> sorted = lastLatenciesMicros.values().stream().sorted().toList();
    return sorted.isEmpty() ? 0 : sorted.get(sorted.size() / 2);
  }

  private static final class History {
    /** The balancer ignores a difference of one partition. */
    private static final int MIN_PENALTY = 2;

    /** One bit for each recent tick. */
    int slowSamples;

    int penalty;
    private int ticksSinceChange;

    void addSample(boolean slow) {
      slowSamples = ((slowSamples << 1) | (slow ? 1 : 0)) & ((1 << WINDOW_TICKS) - 1);
      ticksSinceChange++;
      if (Integer.bitCount(slowSamples) >= MIN_SLOW_SAMPLES
          && (penalty == 0 || ticksSinceChange >= WINDOW_TICKS)) {
        penalty = Math.clamp(penalty + 1L, MIN_PENALTY, PlacementRules.MAX_LEADER_PENALTY);
        ticksSinceChange = 0;
      } else if (penalty > 0 && ticksSinceChange >= RECOVERY_TICKS) {
        penalty--;
        ticksSinceChange = 0;
      }
    }
  }
}
