package dev.mailrun.simulator.cluster;

import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.SealLimits;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.server.NodeConfig;
import dev.mailrun.server.environment.NodeLimits;
import java.util.random.RandomGenerator;

/**
 * The limits of a seed's nodes. Each is drawn independently, as its production value or as one so
 * small that a few runs cause spills, sealed blocks, evictions, storms, refusals and waits for the
 * read budget.
 *
 * @param maxBacklogBytes the unapplied entries at which a leader stops proposing
 */
public record DrawnLimits(NodeLimits node, long runCacheBytes, long maxBacklogBytes) {
  public static final DrawnLimits PRODUCTION =
      new DrawnLimits(
          NodeLimits.createForHeap(1_536 << 20),
          NodeConfig.Resources.DEFAULT.runCacheBytes(),
          ReplicationSettings.DEFAULT.apply().maxBacklogBytes());

  public DrawnLimits withMaxCommandCount(int count) {
    var limits =
        new NodeLimits(
            node.inline(),
            node.queueCapacity(),
            count,
            node.maxQueryCount(),
            node.maxLongPollCount(),
            node.readBudgetBytes(),
            node.assignmentBytes());
    return new DrawnLimits(limits, runCacheBytes, maxBacklogBytes);
  }

  static DrawnLimits draw(RandomGenerator random) {
    NodeLimits node = PRODUCTION.node;
    var inline =
        new InlineLimits(
            drawLimit(random, 0, 40, node.inline().valueBytes()),
            drawLimit(random, 0, 100, node.inline().largePayloadBytes()),
            drawLimit(random, 0, 200, node.inline().listBytes()),
            drawLimit(random, 0, 2, node.inline().nameCount()),
            random.nextInt(4) == 0
                ? SealLimits.DEFAULT
                : new SealLimits(
                    random.nextInt(60),
                    random.nextInt(1, 3),
                    random.nextInt(400),
                    random.nextInt(1, 4),
                    random.nextInt(6)));
    return new DrawnLimits(
        new NodeLimits(
            inline,
            drawLimit(random, 4, 24, node.queueCapacity()),
            drawLimit(random, 4, 24, node.maxCommandCount()),
            drawLimit(random, 4, 16, node.maxQueryCount()),
            drawLimit(random, 4, 16, node.maxLongPollCount()),
            drawLimit(random, 0, 16 << 10, node.readBudgetBytes()),
            node.assignmentBytes()),
        drawLimit(random, 0, 8 << 10, PRODUCTION.runCacheBytes),
        drawLimit(random, 64, 1_024, PRODUCTION.maxBacklogBytes));
  }

  private static int drawLimit(RandomGenerator random, int min, int max, long productionValue) {
    return random.nextBoolean() ? random.nextInt(min, max + 1) : Math.toIntExact(productionValue);
  }
}
