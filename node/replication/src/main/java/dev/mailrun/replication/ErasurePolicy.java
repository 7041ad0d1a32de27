package dev.mailrun.replication;

import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.archive.ArchiveStore;

/** What a host needs from its node in order to remove erased bytes from the disk. */
public interface ErasurePolicy {
  /** Returns the time from an erasure within which its bytes must be gone. */
  long getTimeoutMillis();

  /** Returns the time of the cluster's first erasure, or 0 if it has had none. */
  long getFirstErasureTime();

  long getWallMillis();

  /** Returns a deletion of the node's own rows that may hold erased bytes, for one scrub. */
  ArchiveStore.PagedTask createLocalDeletion(StateStore store);
}
