package dev.mailrun.server.partition;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.server.NodeMetrics;
import dev.mailrun.storage.StateStore;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What the partitions of one node share.
 *
 * @param prefetchExecutor runs the point reads that commands wait for
 * @param scanExecutor runs index scans and listings, which can be slow
 * @param policy the policy that leaders on this node put into the log
 */
public record PartitionContext(
    EventLoop loop,
    TurnScheduler turns,
    NodeTime time,
    StateStore store,
    Executor prefetchExecutor,
    Executor scanExecutor,
    Supplier<PartitionPolicy> policy,
    NodeMetrics metrics) {
  /** How many tasks {@code prefetchExecutor} may get at once. */
  public static final int PREFETCH_THREADS = 4;

  /** Runs {@code scan} on a snapshot off the loop, then {@code callback} on it. */
  public <T> void scanStore(Function<KeyValueReader, T> scan, Consumer<T> callback) {
    scanExecutor.execute(
        () -> {
          try (StateStore.Snapshot snapshot = store.openSnapshot()) {
            T result = scan.apply(snapshot);
            loop.execute(() -> callback.accept(result));
          }
        });
  }
}
