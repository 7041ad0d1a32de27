package dev.mailrun.sdk;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A request may or may not have taken effect, and may still do so. Repeat it: a send with the same
 * reference ID, and any other request unchanged.
 */
public final class OutcomeUnknownException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final @Nullable String referenceId;

  OutcomeUnknownException(String message, @Nullable String referenceId) {
    super(message);
    this.referenceId = referenceId;
  }

  /** Returns the reference ID to repeat a send with, or nothing for other requests. */
  public Optional<ReferenceId> getReferenceId() {
    return Optional.ofNullable(referenceId).map(ReferenceId::of);
  }
}
