package dev.mailrun.engine.lifecycle;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredPayload;
import dev.mailrun.engine.item.Match;
import dev.mailrun.engine.item.PayloadStore;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.StartRun;

/** Compares a start with the one that created the run. */
public final class StartConflicts {
  private static final ByteString JSON_NULL = ByteString.copyFromUtf8("null");

  private StartConflicts() {}

  /** Keeps a digest of the first input. The caller then replaces or deletes the input. */
  public static void retainInputDigest(Run run, LogContext context) {
    if (context.rules().detectsStartConflicts() && run.record.getGeneration() == 0) {
      run.record.setStartInput(run.payloads.toDigest(run.record.getInput()));
    }
  }

  static Match compareStart(Run run, StartRun start) {
    if (run.record.hasErasure()) {
      return Match.UNKNOWN;
    }
    return start.getWorkflow().equals(run.record.getWorkflow())
        ? compareFirstInput(run, start.getInput().getData())
        : Match.DIFFERENT;
  }

  private static Match compareFirstInput(Run run, ByteString input) {
    RunRecord.Builder record = run.record;
    if (!record.hasStartInput() && (record.getGeneration() > 0 || record.getHistoryPurged())) {
      // State machine version 1 kept no digest.
      return Match.UNKNOWN;
    }
    StoredPayload first = record.hasStartInput() ? record.getStartInput() : record.getInput();
    boolean isAbsent = input.isEmpty() || input.equals(JSON_NULL);
    return isAbsent && PayloadStore.getSize(first) == 0
        ? Match.EQUAL
        : run.payloads.compareData(first, isAbsent ? JSON_NULL : input);
  }
}
