package dev.mailrun.storage.disk;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Stored data failed a checksum or is missing, so the node must restore it from its peers. See
 * {@link FailedReadException#toDamage} for data that is unreadable.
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

  /** Repeats the failed read, and returns whether it succeeds. Returns false if there is none. */
  public boolean isReadableAgain() {
    try {
      return failedRead != null && !failedRead.failsAgain();
    } catch (IOException cannotOpen) {
      return false;
    }
  }
}
