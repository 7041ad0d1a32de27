package dev.mailrun.sdk;

import dev.mailrun.protocol.ResultCode;

/** Why a request was refused. A refused request changed nothing, and never will. */
public enum ErrorCode {
  RUN_NOT_FOUND,
  RUN_CLOSED,
  /** {@code closeOnTimeout} or {@code closeEventAt} has closed this event name. */
  EVENT_CLOSED,
  EVENT_NOT_FOUND,
  /** The dead letter is acknowledged, or was re-sent to another run. */
  DEAD_LETTER_RESOLVED,
  /**
   * A handler received the dead letter, or the target has an equal event; see {@link
   * ResendOptions#withForce} and {@link ResendOptions#withForceDuplicate}.
   */
  FORCE_REQUIRED,
  PAYLOAD_TOO_LARGE,
  /** The run has reached its byte quota. */
  QUOTA_EXCEEDED,
  INVALID_ARGUMENT,
  UNAUTHENTICATED,
  PERMISSION_DENIED,
  /** The cluster, or this client's queue, is full. */
  OVERLOADED,
  /** No leader could be reached before the request timeout. */
  UNAVAILABLE,
  DISK_FULL,
  /** Changes after the cursor of {@link MailrunClient#readChanges} may be missing. */
  CURSOR_EXPIRED,
  /** The key has neither a holder nor a subscriber. */
  KEY_NOT_FOUND,
  /** The run cannot be reset, or not without {@link ResetOptions#withForce}. See the message. */
  RESET_REFUSED,
  /** The run is open, or has dead letters or pending deliveries. See the message. */
  ERASE_REFUSED;

  /** Returns whether the cause is temporary, so that the same request may succeed later. */
  public boolean isRetryable() {
    return this == OVERLOADED || this == UNAVAILABLE || this == DISK_FULL;
  }

  static ErrorCode fromProto(ResultCode code) {
    return valueOf(code.name().substring("RESULT_CODE_".length()));
  }
}
