package dev.mailrun.verification.check;

import dev.mailrun.verification.trace.Fault;
import dev.mailrun.verification.trace.TraceRecord;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** When workers were killed, frozen or cut off, in true time. */
final class WorkerFaults {
  /** A worker that resumes can still lose its tasks until its next heartbeat has arrived. */
  private static final long RECOVERY_MICROS = 1_000_000;

  private final Map<Long, List<TraceRecord>> faultsByPid;
  private final List<Fault> disconnections;

  /** {@code records} are the trace's kills and pauses, and {@code faults} is the fault log. */
  WorkerFaults(List<TraceRecord> records, List<Fault> faults) {
    faultsByPid = records.stream().collect(Collectors.groupingBy(TraceRecord::getFaultyWorkerPid));
    disconnections =
        faults.stream()
            .filter(
                fault -> fault.scope() == Fault.Scope.CLIENTS || fault.scope() == Fault.Scope.ZONE)
            .toList();
  }

  boolean wasKilledOrFrozen(long pid, long startMicros, long endMicros) {
    return faultsByPid.getOrDefault(pid, List.of()).stream()
        .anyMatch(f -> overlaps(f.getInvokedMicros(), f.getTimeMicros(), startMicros, endMicros));
  }

  /** Returns whether workers may have lost their path to the leader of the run. */
  boolean wereCutOff(String runId, long startMicros, long endMicros) {
    return disconnections.stream()
        .filter(
            f -> overlaps(f.startMillis() * 1_000, f.endMillis() * 1_000, startMicros, endMicros))
        .anyMatch(fault -> fault.affectsRun(runId));
  }

  private static boolean overlaps(
      long faultStartMicros, long faultEndMicros, long startMicros, long endMicros) {
    return faultStartMicros <= endMicros && startMicros <= faultEndMicros + RECOVERY_MICROS;
  }
}
