package dev.mailrun.storage.disk;

import org.jspecify.annotations.Nullable;

/**
 * Stored data failed a checksum, is missing or is unreadable, so the node must restore it from its
 * peers.
 */
public final class CorruptionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient @Nullable FailedRead failedRead;

  public CorruptionException(String message) {
    super(message);
    failedRead = null;
  }

  public CorruptionException(String message, Throwable cause) {
    this(message, cause, null);
  }

  public CorruptionException(String message, Throwable cause, @Nullable FailedRead failedRead) {
    super(message, cause);
    this.failedRead = failedRead;
  }

  /** Returns the read that has failed, or null if the data was read and is wrong. */
  public @Nullable FailedRead getFailedRead() {
    return failedRead;
  }
}
