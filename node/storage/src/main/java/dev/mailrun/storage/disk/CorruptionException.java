package dev.mailrun.storage.disk;

/** Stored data failed a checksum or is missing, so the node must restore it from its peers. */
public final class CorruptionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CorruptionException(String message) {
    super(message);
  }

  public CorruptionException(String message, Throwable cause) {
    super(message, cause);
  }
}
