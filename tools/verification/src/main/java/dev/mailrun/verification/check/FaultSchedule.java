package dev.mailrun.verification.check;

import dev.mailrun.verification.trace.Fault;
import java.util.List;

/**
 * Derives time limits from a fault log. A fault of a minority leaves a healthy majority, so its
 * limit counts from its start. The limit of any other fault counts from its end.
 *
 * @param faults ordered by their start
 */
record FaultSchedule(List<Fault> faults) {
  static final int NO_FAULT = -1;
  static final long NO_LIMIT = Long.MAX_VALUE;

  private static final long RECOVERY_LIMIT_MILLIS = 5_000;
  private static final long TASK_MOVE_LIMIT_MILLIS = 3_000;
  private static final long FAILOVER_LIMIT_MILLIS = 2_000;
  private static final long HEALTHY_DECISION_LIMIT_MILLIS = 1_000;

  /** Returns the index of the last fault that, with its recovery, overlaps the interval. */
  int findFault(long startMillis, long endMillis) {
    for (int index = faults.size() - 1; index >= 0; index--) {
      Fault fault = faults.get(index);
      if (fault.startMillis() <= endMillis && hasEffectAt(fault, startMillis)) {
        return index;
      }
    }
    return NO_FAULT;
  }

  /** Returns the end of the last loss of a majority within the interval, or else its start. */
  long findRecoveryMillis(long startMillis, long endMillis) {
    long recoveryMillis = startMillis;
    for (Fault fault : faults) {
      if (fault.scope() == Fault.Scope.MAJORITY && fault.startMillis() <= endMillis) {
        recoveryMillis = Math.max(recoveryMillis, fault.endMillis());
      }
    }
    return recoveryMillis;
  }

  /** Returns when a {@code delay} that starts at {@code startMillis} must have ended. */
  long getLimitMillis(Delay delay, long startMillis) {
    long allowedMillis =
        switch (delay) {
          case SEND -> FAILOVER_LIMIT_MILLIS;
          case DECISION, CLOCK_LAG -> HEALTHY_DECISION_LIMIT_MILLIS;
          case HANDLER, COMPLETION ->
              isActiveAt(Fault.Scope.WORKER, startMillis)
                  ? TASK_MOVE_LIMIT_MILLIS
                  : RECOVERY_LIMIT_MILLIS;
          case STORM_HANDLER -> NO_LIMIT;
        };
    if (allowedMillis == NO_LIMIT) {
      return NO_LIMIT;
    }
    long limitMillis = startMillis + allowedMillis;
    for (Fault fault : faults) {
      if (fault.startMillis() > limitMillis) {
        break;
      }
      if (hasEffectAt(fault, startMillis)) {
        limitMillis = Math.max(limitMillis, getLimitMillis(delay, startMillis, fault));
      }
    }
    return limitMillis;
  }

  private static long getLimitMillis(Delay delay, long startMillis, Fault fault) {
    boolean needsWorker = delay == Delay.HANDLER || delay == Delay.COMPLETION;
    long fromStartMillis = Math.max(startMillis, fault.startMillis());
    long fromEndMillis = Math.max(startMillis, fault.endMillis());
    return switch (fault.scope()) {
      case CRASH ->
          fromStartMillis + (delay == Delay.SEND ? FAILOVER_LIMIT_MILLIS : RECOVERY_LIMIT_MILLIS);
      // Sends have no promised limit here: a node with a full disk may refuse them.
      case MINORITY, CLIENTS ->
          (delay == Delay.SEND ? fromEndMillis : fromStartMillis) + RECOVERY_LIMIT_MILLIS;
      case ZONE -> fromStartMillis + RECOVERY_LIMIT_MILLIS;
      case MAJORITY -> fromEndMillis + RECOVERY_LIMIT_MILLIS;
      case NONE, RETURN, WORKER -> 0;
      case WORKERS -> needsWorker ? fromEndMillis + RECOVERY_LIMIT_MILLIS : 0;
    };
  }

  boolean isActiveAt(Fault.Scope scope, long millis) {
    return faults.stream()
        .anyMatch(f -> f.scope() == scope && f.startMillis() <= millis && millis <= f.endMillis());
  }

  private static boolean hasEffectAt(Fault fault, long millis) {
    return millis <= fault.endMillis() + RECOVERY_LIMIT_MILLIS;
  }
}
