package dev.mailrun.sdk;

import dev.mailrun.protocol.RunStatus;

/** The status of a run. */
public enum RunState {
  RUNNING,
  /** The handler cannot proceed. The run still accepts sends. */
  PARKED,
  /** The mailbox is closed, and the handler may still run compensation steps. */
  CANCELLING,
  COMPLETED,
  FAILED,
  /** Cancelled or terminated. */
  CANCELLED;

  public boolean isClosed() {
    return this == COMPLETED || this == FAILED || this == CANCELLED;
  }

  static RunState fromProto(RunStatus status) {
    return switch (status) {
      case RUN_STATUS_RUNNING, RUN_STATUS_UNSPECIFIED, UNRECOGNIZED -> RUNNING;
      case RUN_STATUS_PARKED -> PARKED;
      case RUN_STATUS_CANCELLING -> CANCELLING;
      case RUN_STATUS_COMPLETED -> COMPLETED;
      case RUN_STATUS_FAILED -> FAILED;
      case RUN_STATUS_CANCELLED -> CANCELLED;
    };
  }

  RunStatus toProto() {
    return RunStatus.valueOf("RUN_STATUS_" + name());
  }
}
