package dev.mailrun.sdk;

/**
 * A send or start repeated an ID, and 0.1.0 or 0.2.0 kept too little of the first request to
 * compare the two. The first request stands, and this one changed nothing.
 *
 * @see MailrunClient.Builder#failOnUnknownConflict
 */
public final class ConflictUnknownException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** {@code sequence} is that of the first event, or 0 for a start. */
  ConflictUnknownException(long sequence) {
    super(
        sequence == 0
            ? "The run exists, and its first input can no longer be compared"
            : "Event %d has this reference ID, and its payload can no longer be compared"
                .formatted(sequence));
  }
}
