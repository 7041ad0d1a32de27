package dev.mailrun.storage.disk;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A read of an open file has failed. Unlike a {@link CorruptionException}, it says nothing about
 * the stored bytes, which may be intact and the only copy. So no handler may discard the file.
 */
public final class FailedReadException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  private final transient FailedRead failedRead;

  public FailedReadException(String message, IOException cause, FailedRead failedRead) {
    super(message, cause);
    this.failedRead = failedRead;
  }

  public FailedRead getFailedRead() {
    return failedRead;
  }

  /**
   * Returns the report of a background task, which may stop the node only once other replicas have
   * its data.
   */
  public CorruptionException toDamage() {
    return new CorruptionException(String.valueOf(getMessage()), this, failedRead);
  }
}
