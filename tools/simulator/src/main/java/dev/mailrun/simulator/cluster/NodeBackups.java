package dev.mailrun.simulator.cluster;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.server.Node;
import dev.mailrun.server.backup.BackupSettings;
import dev.mailrun.server.objectstore.ObjectStore;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The continuous backups of a simulated node.
 *
 * @param snapshotListener gets each snapshot of the node's store that is restricted to some slots
 * @param failsReads whether the reads of those snapshots fail
 */
public record NodeBackups(
    BackupSettings settings,
    ObjectStore store,
    BiConsumer<KeyValueReader, List<SlotRange>> snapshotListener,
    BooleanSupplier failsReads) {
  private static final Latency LATENCY = Latency.ofMicros(50, 4_000);
  private static final int THREAD_COUNT = 4;

  public NodeBackups(
      BackupSettings settings,
      ObjectStore store,
      BiConsumer<KeyValueReader, List<SlotRange>> snapshotListener) {
    this(settings, store, snapshotListener, () -> false);
  }

  void enable(Node node, SimulatedProcess loop) {
    List<Executor> threads =
        Stream.generate(() -> loop.createThread(() -> LATENCY)).limit(THREAD_COUNT).toList();
    RandomGenerator random = loop.createRandom();
    node.getBackups()
        .enable(settings, store, task -> threads.get(random.nextInt(THREAD_COUNT)).execute(task));
  }
}
