package dev.mailrun.server;

import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.Limits;
import dev.mailrun.replication.ErasurePolicy;
import dev.mailrun.server.partition.KeyNameDeletion;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.archive.ArchiveStore;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Connects a node's scrubs to the cluster's settings and to the journal of its backups. */
record NodeErasurePolicy(Supplier<ClusterSettings> settings, LongSupplier wallMillis)
    implements ErasurePolicy {
  @Override
  public long getTimeoutMillis() {
    return Limits.getErasureTimeoutMillis(settings.get().getErasureTimeoutMs());
  }

  @Override
  public long getFirstErasureTime() {
    return settings.get().getFirstErasureTime();
  }

  @Override
  public long getWallMillis() {
    return wallMillis.getAsLong();
  }

  @Override
  public ArchiveStore.PagedTask createLocalDeletion(StateStore store) {
    return new KeyNameDeletion(store);
  }
}
