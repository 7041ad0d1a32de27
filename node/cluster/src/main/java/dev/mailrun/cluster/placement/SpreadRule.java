package dev.mailrun.cluster.placement;

import dev.mailrun.cluster.map.FailureDomains.Level;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rates how a replica would share failure domains with the others of its group. In each domain, a
 * further replica costs at least as much as the previous one. The domains nest, so a group that no
 * single move improves is spread as evenly as possible, and a series of improving moves ends.
 */
final class SpreadRule {
  private static final Level[] LEVELS = Level.values();

  /** Exceeds the size of a group, so that each level outweighs all inner ones. */
  private static final int LEVEL_WEIGHT = 8;

  private final int zoneCount;

  /** Takes the domains of the nodes that can receive replicas. */
  SpreadRule(List<List<String>> paths) {
    zoneCount = (int) Math.max(1, paths.stream().map(SpreadRule::getZone).distinct().count());
  }

  /**
   * Returns 0 if {@code added} would exceed no limit in a group of {@code replicaCount}, beside
   * {@code members} other than {@code removed}.
   */
  <T> int computePenalty(
      int replicaCount,
      List<T> members,
      @Nullable T removed,
      T added,
      Function<T, List<String>> getPath) {
    int penalty = 0;
    for (int depth = 0; depth < LEVELS.length; depth++) {
      String domain = getPath.apply(added).get(depth);
      int count = 1;
      for (T member : members) {
        count += !member.equals(removed) && getPath.apply(member).get(depth).equals(domain) ? 1 : 0;
      }
      penalty = penalty * LEVEL_WEIGHT + Math.max(0, count - getLimit(LEVELS[depth], replicaCount));
    }
    return penalty;
  }

  /** Returns the part of {@code penalty} that stems from hosts and their addresses. */
  static int getHostPenalty(int penalty) {
    return penalty % (LEVEL_WEIGHT * LEVEL_WEIGHT);
  }

  /**
   * A zone may hold a minority if there are enough zones, and otherwise as few replicas as
   * possible. Allowing any minority lets unequal zones balance their load.
   */
  private int getLimit(Level level, int replicaCount) {
    return switch (level) {
      case ZONE -> Math.max((replicaCount - 1) / 2, Math.ceilDiv(replicaCount, zoneCount));
      case HOST, ADDRESS -> 1;
    };
  }

  private static String getZone(List<String> path) {
    return path.getFirst();
  }
}
