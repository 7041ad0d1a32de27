package dev.mailrun.testkit;

import dev.mailrun.engine.store.SortedMapStore;

/** Gives Mailrun's own tools the rows that a node would store. It is not a stable API. */
public final class StoredRows {
  private StoredRows() {}

  /** Returns the current rows of all runs of {@code environment}, which must be idle. */
  public static SortedMapStore readRows(TestEnvironment environment) {
    return environment.getPartition().storeChanges();
  }
}
