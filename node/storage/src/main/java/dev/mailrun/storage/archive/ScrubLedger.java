package dev.mailrun.storage.archive;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.WriteBatch;

/**
 * Stores the {@link ScrubState} with the writes that change it, so that a restart repeats an
 * interrupted scrub. The caller serializes the changes. Any thread may get the state.
 */
final class ScrubLedger {
  private volatile ScrubState stored;

  /** The reasons that have arisen since the running scrub began. */
  private ScrubState uncovered = ScrubState.CLEAN;

  ScrubLedger(KeyValueReader store) {
    stored = ArchiveManifest.readScrubState(store);
  }

  ScrubState getState() {
    return stored;
  }

  void recordErasure(long logTime, WriteBatch batch) {
    addReason(new ScrubState(logTime, false, 0), batch);
  }

  void recordForeignGarbage(WriteBatch batch) {
    addReason(new ScrubState(0, true, 0), batch);
  }

  void beginScrub() {
    uncovered = ScrubState.CLEAN;
  }

  void finishScrub(long startTime, WriteBatch batch) {
    storeState(uncovered.merge(new ScrubState(0, false, startTime)), batch);
  }

  private void addReason(ScrubState reason, WriteBatch batch) {
    uncovered = uncovered.merge(reason);
    storeState(stored.merge(reason), batch);
  }

  private void storeState(ScrubState state, WriteBatch batch) {
    if (!state.equals(stored)) {
      stored = state;
      ArchiveManifest.putScrubState(batch, state);
    }
  }
}
