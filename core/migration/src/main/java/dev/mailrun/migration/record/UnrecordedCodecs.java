package dev.mailrun.migration.record;

import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Task;

/** Infers by which rules the values of a generation from before 0.3.0 were first decoded. */
final class UnrecordedCodecs {
  /** Sends and starts of children have no commit time, so the last entry is not enough. */
  private static final int INSPECTED_ENTRY_COUNT = 64;

  private UnrecordedCodecs() {}

  static void describeCodec(Task.Builder task, Run run, long protocol1ActiveAt) {
    if (task.getFirstPosition() == 0 && task.getHistoryLength() > 0) {
      // A task with a later first position is for a worker that has committed, and added no record.
      task.setHasProtocol2Commit(
          run.record.getMinWorkerProtocolVersion() >= 2 || hasCommitAfter(run, protocol1ActiveAt));
    }
  }

  private static boolean hasCommitAfter(Run run, long indexTime) {
    if (indexTime == 0) {
      return false;
    }
    int firstPosition = Math.max(0, run.history.getLength() - INSPECTED_ENTRY_COUNT);
    return run.history.readPage(firstPosition, INSPECTED_ENTRY_COUNT, false).stream()
        .mapToLong(UnrecordedCodecs::getCommitTime)
        .anyMatch(time -> time != 0 && PartitionClock.toIndexTime(run.record, time) > indexTime);
  }

  /** Returns 0 for an entry that has only the time of a later outcome. */
  private static long getCommitTime(HistoryEntry entry) {
    return entry.hasStep() || entry.hasMarker()
        ? entry.getRecordedAt()
        : entry.getWait().getOpenedAt();
  }
}
