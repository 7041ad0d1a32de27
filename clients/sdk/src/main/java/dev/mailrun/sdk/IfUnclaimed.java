package dev.mailrun.sdk;

/** What happens to a send to a key that has neither a holder nor a subscriber. */
public enum IfUnclaimed {
  /** It is refused with {@link ErrorCode#KEY_NOT_FOUND}. */
  REFUSE,

  /**
   * It is queued for the next holder or first subscriber, and becomes a dead letter after the
   * cluster's {@code key-buffer-timeout}.
   */
  BUFFER
}
