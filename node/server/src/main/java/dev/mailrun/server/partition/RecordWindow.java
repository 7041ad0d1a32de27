package dev.mailrun.server.partition;

import dev.mailrun.engine.cache.RunHandle;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds the heap for the records that a partition keeps for commands that are not yet applied. A
 * command of a few bytes can load hundreds of KiB, and only the read reveals how much. So a record
 * counts as a large one until it is loaded.
 */
final class RecordWindow {
  /** This many records that are being loaded fill the window. */
  static final int MAX_UNLOADED_COUNT = 128;

  /** This many records fit into the window whatever their size. */
  private static final int MIN_RECORD_COUNT = 16;

  private final long capacityBytes;
  private final long unloadedBytes;
  private final Set<Charge> chargesWithLoads = new LinkedHashSet<>();
  private long chargedBytes;

  RecordWindow(PartitionContext context) {
    ReadBudget.Share share = context.readBudget().getShare(ReadBudget.Purpose.COMMAND);
    capacityBytes = Math.max(share.getCapacityBytes(), MAX_UNLOADED_COUNT);
    // With the simulator's small queues, a few runs fill the window.
    unloadedBytes =
        Math.ceilDiv(capacityBytes, Math.min(MAX_UNLOADED_COUNT, context.limits().queueCapacity()));
  }

  boolean hasRoom() {
    if (chargedBytes >= capacityBytes) {
      chargesWithLoads.removeIf(Charge::recordLoads);
    }
    return chargedBytes < capacityBytes;
  }

  /** Returns whether the end of a load may make room, after {@link #hasRoom} has found none. */
  boolean hasLoads() {
    return !chargesWithLoads.isEmpty();
  }

  /** The records of one log entry, or of one held command. */
  final class Charge {
    private final List<RunHandle> unloadedRuns = new ArrayList<>();
    private long sizeBytes;

    void addRun(RunHandle run) {
      if (!run.isLoaded()) {
        if (unloadedRuns.isEmpty()) {
          chargesWithLoads.add(this);
        }
        unloadedRuns.add(run);
      }
      addBytes(run.isLoaded() ? getLoadedBytes(run) : unloadedBytes);
    }

    void releaseRuns() {
      addBytes(-sizeBytes);
      if (!unloadedRuns.isEmpty()) {
        unloadedRuns.clear();
        chargesWithLoads.remove(this);
      }
    }

    /** Charges the runs that are now loaded for their real size. Returns whether all are. */
    private boolean recordLoads() {
      for (RunHandle run : unloadedRuns) {
        addBytes(run.isLoaded() ? getLoadedBytes(run) - unloadedBytes : 0);
      }
      unloadedRuns.removeIf(RunHandle::isLoaded);
      return unloadedRuns.isEmpty();
    }

    private void addBytes(long byteDelta) {
      sizeBytes += byteDelta;
      chargedBytes += byteDelta;
    }

    private long getLoadedBytes(RunHandle run) {
      return Math.min(run.getEncodedSize(), capacityBytes / MIN_RECORD_COUNT);
    }
  }
}
