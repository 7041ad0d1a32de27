package dev.mailrun.engine.task;

import dev.mailrun.engine.build.BuildLedger;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.time.Rewinds;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Task;

/** Tells a worker by which rules the values of a generation were first decoded. */
public final class CodecRecords {
  /** Sends and starts of children have no commit time, so the last entry is not enough. */
  private static final int INSPECTED_ENTRY_COUNT = 64;

  private CodecRecords() {}

  public static void addCodec(Task.Builder task, Run run, BuildLedger builds) {
    if (run.record.hasCodec()) {
      task.setCodec(run.record.getCodec());
    } else if (task.getFirstPosition() == 0 && task.getHistoryLength() > 0) {
      // A task with a later first position is for a worker that has committed, and added no record.
      task.setHasProtocol2Commit(
          run.record.getMinWorkerProtocolVersion() >= 2
              || hasCommitAfter(run, builds.getProtocol1ActiveAt()));
    }
  }

  private static boolean hasCommitAfter(Run run, long indexTime) {
    if (indexTime == 0) {
      return false;
    }
    int firstPosition = Math.max(0, run.history.getLength() - INSPECTED_ENTRY_COUNT);
    return run.history.readPage(firstPosition, INSPECTED_ENTRY_COUNT, false).stream()
        .mapToLong(CodecRecords::getCommitTime)
        .anyMatch(time -> time != 0 && Rewinds.toIndexTime(run, time) > indexTime);
  }

  /** Returns 0 for an entry that has only the time of a later outcome. */
  private static long getCommitTime(HistoryEntry entry) {
    return entry.hasStep() || entry.hasMarker()
        ? entry.getRecordedAt()
        : entry.getWait().getOpenedAt();
  }
}
